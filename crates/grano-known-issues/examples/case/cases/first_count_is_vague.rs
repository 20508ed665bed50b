//! The count of lost one-way messages is exact for a sender who hears of a stop.
//!
//! Alice holds Carol's object through a ticket. Five of her messages wait behind a slow one when Carol's node runs out of
//! grace.

use grano::testing::Network;
use grano::{Fallible, Lost, Node};

use crate::stage::{check, is_control, pause, secs};

struct Doc;

#[grano::object]
impl Doc {
    pub async fn append(&mut self) {
        pause(100_000).await;
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(Node::builder().data_dir("data").grace(secs(1))).await?;
    let (carol, alice) = (node.peer("carol").await?, network.peer().await);
    let doc = carol.host(Doc);
    let hers = alice.open::<Doc>(carol.mint_for(&doc, "doc").outright().await?.ticket()).await?;
    (0..6).try_for_each(|_| hers.oneway().append())?;
    pause(1000).await;
    let (_, first) = tokio::join!(node.shutdown(), hers.broken());
    let lost = if is_control() { hers.broken().await.lost() } else { first.lost() };
    check!(lost == Lost { not_started: 5, unconfirmed: 0 }, "after a stop she was told that {lost}");
    Ok(())
}
