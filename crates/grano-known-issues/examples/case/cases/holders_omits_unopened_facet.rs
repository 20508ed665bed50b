//! `holders` lists the tickets to an object's facets, also one that has not been opened yet.

use grano::testing::Network;
use grano::{Fallible, Forward, Peer, Ref, Trace};

use crate::pages::{Page, builder, make};
use crate::stage::{check, is_control, pause};

#[derive(Trace)]
struct Guest(Ref<Page>);

#[grano::object]
impl Guest {
    pub fn add(&self, line: String) -> Forward<()> {
        self.0.forward().add(line)
    }
}

pub async fn run() -> Fallible<()> {
    let restore = |host: Peer, _| async move { host.load("plan").await.map(Guest) };
    let network = Network::new();
    let node = network.node(builder().restore_with(restore).show_holders::<Guest>()).await?;
    let (carol, bob) = (node.peer("carol").await?, network.peer().await);
    make(&carol, "plan").await?;
    let grant = carol.mint::<Guest>("bob@plan").outright().await?;
    if is_control() {
        bob.open::<Guest>(grant.ticket()).await?;
    }
    pause(1_000).await;
    let holders = carol.holders::<Page>("plan").await?;
    bob.open::<Guest>(grant.ticket()).add("Bob was here.").await?;
    let is_told = holders.iter().any(|holder| holder.share.id == grant.id() || holder.may_hide_others);
    check!(is_told, "the list of holders lacks a guest who can write");
    Ok(())
}
