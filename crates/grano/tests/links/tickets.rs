//! Opening a ticket takes no longer than the documented 15 s.

use grano::testing::Network;
use grano::{Node, Result};
use tokio::time::Instant;

use crate::support::{Mirror, secs};

#[tokio::test]
async fn a_silent_host_fails_an_open_in_time() -> Result<()> {
    let network = Network::new();
    let host = network.node(Node::builder().temporary().restore(|_| Ok(Mirror))).await?;
    let grant = host.peer("carol").await?.mint::<Mirror>("door").outright().await?;
    let alice = network.peer().await;
    network.isolate(&host);

    tokio::time::pause();
    let began = Instant::now();
    alice.open::<Mirror>(grant.ticket()).await.expect_err("nobody is there");
    assert!(began.elapsed() < secs(16), "it took {:?}", began.elapsed());
    Ok(())
}
