//! An upload is only slow, or goes over TCP, if a policer limits UDP to 16 kB/s.

use grano::Fallible;
use tokio::time::timeout;

use crate::stage::{check, drop_packets, is_control, offer, secs, shell, site};

struct Sink;

#[grano::object]
impl Sink {
    pub fn put(&mut self, _bytes: &[u8]) {}
}

pub async fn run() -> Fallible<()> {
    // The policer must see single packets, as on a wire.
    shell("ip link set lo mtu 1500 gso_max_segs 1");
    let ((a, alice), (c, carol)) = (site().await?, site().await?);
    let (sink, rate) = (offer(&carol, Sink, &alice).await?, if is_control() { 200 } else { 16 });
    for port in [a.local_addr().port(), c.local_addr().port()] {
        drop_packets(&format!("udp dport {port} limit rate over {rate} kbytes/second"));
    }
    let uploads = async {
        loop {
            let sent = sink.put(vec![1u8; 1_000_000]).await;
            check!(sent.is_ok(), "the upload broke its own link: {sent:?}");
        }
    };
    let _ = timeout(secs(100), uploads).await;
    Ok(())
}
