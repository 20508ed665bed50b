//! An object is freed within 60 s of its release, also if its last messages are a burst on a slow path.

use std::sync::Arc;

use grano::Fallible;

use crate::stage::{check, eventually, is_control, offer, secs, shell, site};

struct File {
    _resource: Arc<()>,
}

#[grano::object]
impl File {
    pub fn write(&mut self, _content: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    let ((_a, alice), (_c, carol), resource) = (site().await?, site().await?, Arc::new(()));
    let file = offer(&carol, File { _resource: resource.clone() }, &alice).await?;
    shell("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 1mbit burst 70k latency 50ms");
    (0..if is_control() { 32 } else { 16_000 }).try_for_each(|_| file.oneway().write(vec![7u8; 1000]))?;
    drop(file);
    let is_freed = eventually(secs(65), || Arc::strong_count(&resource) == 1).await;
    check!(is_freed, "65 s after its release, the object is still there");
    Ok(())
}
