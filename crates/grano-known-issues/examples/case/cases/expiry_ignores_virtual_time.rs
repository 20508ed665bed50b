//! On the test network, a grant expires by tokio's clock.

use grano::testing::Network;
use grano::{Fallible, Node};
use tokio::time::{pause, resume, sleep};

use crate::stage::{check, secs};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

pub async fn run() -> Fallible<()> {
    // Tokio does not know to wait for the ledger's thread.
    resume();
    let network = Network::new();
    let (alice, node) =
        (network.peer().await, network.node(Node::builder().temporary().restore(|_| Ok(Doc))).await?);
    let grant = node.peer("carol").await?.mint::<Doc>("plan").expires_in(secs(600)).await?;
    pause();
    sleep(secs(1200)).await;
    resume();
    let read = alice.open::<Doc>(grant.ticket()).read().await;
    check!(read.is_err(), "a grant for 10 minutes works after 20");
    Ok(())
}
