//! A call that is piped on `open` just after the home has died finds the keeper that takes over.

use grano::{Fallible, Node};

use crate::stage::{check, drop_packets, is_control, members, site};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

pub async fn run() -> Fallible<()> {
    let ((home, _keepers), (_a, alice)) =
        (members(|| Node::builder().restore(|_| Ok(Doc))).await?, site().await?);
    let grant = home.peer("carol").await?.mint::<Doc>("plan").await?;
    let earlier = alice.open::<Doc>(grant.ticket());
    earlier.read().await?;

    drop_packets("meta l4proto tcp");
    drop_packets(&format!("udp dport {}", home.local_addr().port()));
    drop_packets(&format!("udp sport {}", home.local_addr().port()));
    let doc = alice.open::<Doc>(grant.ticket());
    let read = if is_control() { doc.await?.read().await } else { doc.read().await };
    check!(read.is_ok(), "the piped call did not reach the keeper: {read:?}");
    Ok(())
}
