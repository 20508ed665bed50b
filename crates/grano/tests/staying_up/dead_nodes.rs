//! Output that waits for dead nodes breaks no reference between healthy ones, and stays within the budget.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Node, Peer, Ref, Result, Trace};
use tokio::time::sleep;

use crate::support::offer;

const BUDGET: usize = 64 << 20;

struct Viewer;

#[grano::object]
impl Viewer {
    pub fn show(&self, _update: &[u8]) {}
}

#[derive(Default, Trace)]
struct Board(Vec<Ref<Viewer>>);

#[grano::object]
impl Board {
    pub fn subscribe(&mut self, viewer: Ref<Viewer>) {
        self.0.push(viewer);
    }

    pub fn publish(&self, update: &[u8]) {
        self.0.iter().for_each(|viewer| _ = viewer.oneway().show(update));
    }
}

/// A board has 100 viewers on so many gateways, which die. `tenant` is given the board's, and picks the bystander.
async fn publish_to_the_dead(count: usize, tenant: impl Fn(&Node, &Peer) -> Peer) -> Result<()> {
    let network = Network::new();
    let host = network.node(Node::builder().memory_budget(BUDGET)).await?;
    let (carol, writer) = (host.transient_peer(), network.peer().await);
    let (own, mut gateways) = (carol.host(Board::default()), Vec::new());
    for _ in 0..count {
        let gateway = network.node(Node::builder()).await?;
        for user in (0..100 / count).map(|_| gateway.transient_peer()) {
            give(&carol, &own, &user).await?.subscribe(user.host(Viewer)).await?;
        }
        gateways.push(gateway);
    }
    let board = give(&carol, &own, &writer).await?;
    let other = offer(&tenant(&host, &carol), Viewer, &writer).await?;

    gateways.iter().for_each(|gateway| network.isolate(gateway));
    for _ in 0..50 {
        board.publish(vec![7u8; 20_000]).await?;
        sleep(Duration::from_millis(100)).await;
    }
    other.oneway().show(vec![7u8; 500_000])?;
    other.show(vec![7u8]).await?;
    assert!(host.stats().budget_bytes < BUDGET / 2, "{} MiB of messages", host.stats().budget_bytes >> 20);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_tenant_whose_output_waits_for_a_dead_node_still_takes_messages() -> Result<()> {
    publish_to_the_dead(1, |_, carol| carol.clone()).await
}

#[tokio::test(start_paused = true)]
async fn output_for_many_dead_nodes_leaves_room_for_a_neighbour() -> Result<()> {
    publish_to_the_dead(20, |host, _| host.transient_peer()).await
}
