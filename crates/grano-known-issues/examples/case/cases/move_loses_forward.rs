//! A tenant's move loses no one-way message that its node has accepted.
//!
//! Alice's message waits at Dave's busy facet, which then forwards it to an object of his neighbour Carol.

use grano::testing::Network;
use grano::{Fallible, Fleet, Forward, Node, Ref};

use crate::stage::{check, is_control, offer, pause};

struct Page;

#[grano::object]
impl Page {
    pub fn write(&self) {}
}

#[derive(grano::Trace)]
struct Margin(Ref<Page>);

#[grano::object]
impl Margin {
    pub async fn tidy(&mut self) {
        pause(2_000).await;
    }

    pub fn write(&self) -> Forward<()> {
        self.0.forward().write()
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = || network.node(Node::builder().temporary());
    let (nodes, alice) = ([start().await?, start().await?], network.peer().await);
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[0].peer("dave").await?);
    let margin = offer(&dave, Margin(offer(&carol, Page, &dave).await?), &alice).await?;
    if !is_control() {
        margin.oneway().tidy()?;
    }
    margin.oneway().write()?;
    pause(100).await;

    nodes[0].move_peer(&carol, nodes[1].key()).await?;
    let flushed = Ref::flush(&margin).await;
    check!(flushed.is_ok(), "her forwarded message never started: {flushed:?}");
    Ok(())
}
