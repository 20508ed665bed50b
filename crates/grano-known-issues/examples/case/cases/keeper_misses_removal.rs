//! Nothing that a peer sent starts after its removal, even from a keeper that is stopping and cut off.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use grano::testing::Network;
use grano::{Fallible, Node};
use tokio::sync::Notify;

use crate::stage::{check, eventually, is_control, member_of, pause, secs};

static TAKINGS: AtomicU32 = AtomicU32::new(0);
static OPENING: Notify = Notify::const_new();

struct Till;

#[grano::object]
impl Till {
    pub async fn stay_closed(&mut self) {
        OPENING.notified().await;
    }

    pub fn credit(&mut self) {
        TAKINGS.fetch_add(1, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = async |index| network.node(member_of(index, Node::builder())).await;
    let (home, keepers) = (start(0).await?, [start(1).await?, start(2).await?]);
    let shop = network.node(Node::builder().temporary()).await?;
    let owner = shop.peer("owner").await?;
    home.peer("carol").await?;
    let till = owner.host(Till);
    till.oneway().stay_closed()?;
    let ticket = owner.mint_for(&till, "till").outright().await?.into_ticket();

    let is_in_step = |node: &Node| node.ledger_status().iter().all(|it| it.is_in_step);
    assert!(eventually(secs(30), || keepers.iter().chain([&home]).all(is_in_step)).await);
    home.drain().await?;
    let server = || keepers.iter().find(|keeper| !keeper.hosted_peers().is_empty());
    assert!(eventually(secs(30), || server().is_some()).await);
    let keeper = server().expect("just seen").clone();
    keeper.hosted_peers()[0].open::<Till>(&ticket).await?.oneway().credit()?;
    home.undrain();
    assert!(eventually(secs(30), || home.ledger_status()[0].is_serving).await);
    if !is_control() {
        keepers
            .iter()
            .chain([&home])
            .filter(|it| it.key() != keeper.key())
            .for_each(|it| network.cut(it, &keeper));
    }
    tokio::spawn(async move { keeper.shutdown().await });

    home.remove_peer("carol").await?;
    OPENING.notify_one();
    pause(1000).await;
    check!(TAKINGS.load(SeqCst) == 0, "a removed peer's message started");
    Ok(())
}
