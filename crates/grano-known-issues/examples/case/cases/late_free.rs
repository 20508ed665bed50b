//! An object is freed within 60 s of its release, also if its last message waits behind a backlog on a slow path.

use std::sync::Arc;

use grano::Fallible;

use crate::stage::{check, eventually, is_control, offer, pause, secs, shell, site};

struct File {
    _resource: Arc<()>,
}

#[grano::object]
impl File {
    pub fn write(&mut self, _content: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    let ((a, alice), (c, carol), resource) = (site().await?, site().await?, Arc::new(()));
    let (file, mut others) = (offer(&carol, File { _resource: resource.clone() }, &alice).await?, Vec::new());
    for _ in 0..32 {
        others
            .push(offer(&c.transient_peer(), File { _resource: Arc::default() }, &a.transient_peer()).await?);
    }
    shell("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 1mbit burst 70k latency 50ms");
    for other in others.iter().cycle().take(if is_control() { 32 } else { 16_000 }) {
        other.oneway().write(vec![7u8; 1000])?;
    }
    pause(1000).await;
    file.oneway().write(vec![7u8])?;
    drop(file);
    let is_freed = eventually(secs(65), || Arc::strong_count(&resource) == 1).await;
    check!(is_freed, "65 s after its release, the object is still there");
    Ok(())
}
