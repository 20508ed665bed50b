//! An outage of 3.8 s breaks no idle link that TCP carries, also of clients that the host cannot dial.

use grano::{Fallible, Node};

use crate::stage::{check, drop_packets, home_with, is_control, pause, shell};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

pub async fn run() -> Fallible<()> {
    let (c, carol) = home_with(Node::builder().restore(|_| Ok(Doc))).await?;
    let (grant, port, mut holders) = (carol.mint::<Doc>("plan").await?, c.local_addr().port(), Vec::new());
    drop_packets(&format!("tcp flags == syn tcp dport != {port}"));
    if !is_control() {
        drop_packets("meta l4proto udp");
    }
    for _ in 0..40 {
        let node = Node::builder().threads(1).start().await?;
        holders.push((node.transient_peer().open::<Doc>(grant.ticket()), node));
        // So that their heartbeats are out of step.
        pause(60).await;
    }
    for (doc, _) in &holders {
        doc.read().await?;
    }
    pause(8000).await;

    let chain = format!("chain in {{ type filter hook input priority 0; th dport {port} drop; }}");
    let began = std::time::Instant::now();
    shell(&format!("nft 'table inet outage {{ {chain}; }}'; sleep 3.75; nft delete table inet outage"));
    assert!(began.elapsed().as_secs() < 4, "the outage was too long");
    pause(10_000).await;
    for (doc, _) in &holders {
        let read = doc.read().await;
        check!(read.is_ok(), "an idle reference broke: {read:?}");
    }
    Ok(())
}
