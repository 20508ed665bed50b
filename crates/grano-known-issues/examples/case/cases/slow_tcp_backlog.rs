//! A backlog of small calls is only slow, also over TCP at 64 kbit/s behind a queue of 10 s.

use futures_util::future::try_join_all;
use grano::Fallible;

use crate::stage::{check, drop_packets, is_control, offer, pause, shell, site};

struct Sink;

#[grano::object]
impl Sink {
    pub fn put(&mut self, _bytes: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    shell("ip link set lo mtu 1500 gso_max_segs 1");
    shell(&format!(
        "tc qdisc add dev lo root tbf rate {}kbit burst 3000 limit 80000",
        if is_control() { 1000 } else { 64 }
    ));
    drop_packets("meta l4proto udp");
    let ((_a, alice), (_c, carol)) = (site().await?, site().await?);
    let (sink, mut calls) = (offer(&carol, Sink, &alice).await?, Vec::new());
    for _ in 0..240 {
        calls.push(sink.put(vec![1u8; 1000]));
        pause(2).await;
    }
    let sent = try_join_all(calls.into_iter().map(IntoFuture::into_future)).await;
    check!(sent.is_ok(), "the calls broke their own link: {sent:?}");
    Ok(())
}
