//! Output that waits for a dead node breaks no reference between two healthy nodes.

use grano::testing::{Network, give};
use grano::{Fallible, Node, Ref, Trace};

use crate::stage::{check, is_control, offer, pause};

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

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (carol, writer, gateway) =
        (network.peer().await, network.peer().await, network.node(Node::builder()).await?);
    let own = carol.host(Board::default());
    for user in (0..1000).map(|_| gateway.transient_peer()) {
        give(&carol, &own, &user).await?.subscribe(user.host(Viewer)).await?;
    }
    let (board, other) = (give(&carol, &own, &writer).await?, offer(&carol, Viewer, &writer).await?);

    if !is_control() {
        network.isolate(&gateway);
    }
    for _ in 0..30 {
        board.publish(vec![7u8; 20_000]).await?;
        pause(200).await;
    }
    other.oneway().show(vec![7u8; 500_000])?;
    let shown = other.show(vec![7u8]).await;
    check!(shown.is_ok(), "a third node's death broke a healthy reference: {shown:?}");
    Ok(())
}
