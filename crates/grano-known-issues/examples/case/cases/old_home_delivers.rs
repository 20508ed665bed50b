//! Nothing that a tenant has sent starts once its removal has returned.
//!
//! Carol sends to a till that starts nothing yet. She moves, and is removed at her new home.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Fallible, Fleet, Node};
use grano_vat::untyped::AsCap;
use tokio::time::sleep;

use crate::stage::{check, is_control};

#[derive(Default)]
struct Till(u32);

#[grano::object]
impl Till {
    pub fn credit(&mut self) {
        self.0 += 1;
    }

    pub fn takings(&self) -> u32 {
        self.0
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = || network.node(Node::builder().temporary());
    let (nodes, shop) = ([start().await?, start().await?], network.peer().await);
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let (carol, till) = (nodes[0].peer("carol").await?, shop.host(Till::default()));
    let carols = give(&shop, &till, &carol).await?;
    let closed = till.as_cap().pause();
    carols.oneway().credit()?;

    let home = &nodes[usize::from(!is_control())];
    if !is_control() {
        nodes[0].move_peer(&carol, home.key()).await?;
    }
    home.remove_peer("carol").await?;
    sleep(Duration::from_secs(1)).await;
    drop(closed);
    sleep(Duration::from_secs(1)).await;
    check!(till.takings().await? == 0, "her message started after her removal");
    Ok(())
}
