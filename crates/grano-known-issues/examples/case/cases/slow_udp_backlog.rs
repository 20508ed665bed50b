//! An upload is only slow, also at 24 kbit/s behind a deep queue.

use grano::Fallible;
use tokio::time::timeout;

use crate::stage::{check, drop_packets, is_control, offer, secs, shell, site};

struct Sink;

#[grano::object]
impl Sink {
    pub fn put(&mut self, _bytes: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    shell("ip link set lo mtu 1500 gso_max_segs 1");
    drop_packets("meta l4proto tcp");
    let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
    let sink = offer(&carol, Sink, &alice).await?;
    let rate = if is_control() { 1000 } else { 24 };
    shell(&format!("tc qdisc add dev lo root tbf rate {rate}kbit burst 3000 limit 80000"));
    let sent = timeout(secs(40), sink.put(vec![1u8; 400_000])).await;
    check!(!matches!(sent, Ok(Err(_))), "the upload broke its own link: {sent:?}");
    Ok(())
}
