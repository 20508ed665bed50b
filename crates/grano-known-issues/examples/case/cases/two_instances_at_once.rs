//! An object's last instance is dropped before its next is made, also if the program still holds it.

use std::sync::Arc;

use grano::testing::Network;
use grano::{Fallible, Fleet, Node};

use crate::stage::{check, is_control};

/// Each instance has a copy.
struct Journal(Arc<()>);

#[grano::object]
impl Journal {
    pub fn instances(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let start = |count: Arc<()>| {
        network.node(Node::builder().temporary().restore(move |_| Ok(Journal(count.clone()))))
    };
    let count = Arc::new(());
    let (nodes, alice) = ([start(count.clone()).await?, start(Arc::default()).await?], network.peer().await);
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    let carol = nodes[0].peer("carol").await?;
    let journal = carol.host(Journal(count));
    let ticket = carol.mint_for(&journal, "it").outright().await?.into_ticket();
    let _held = (!is_control()).then_some(journal);

    nodes[0].move_peer(&nodes[0].peer("carol").await?, nodes[1].key()).await?;
    nodes[1].move_peer(&nodes[1].peer("carol").await?, nodes[0].key()).await?;
    let instances = alice.open::<Journal>(&ticket).instances().await;
    check!(instances != Ok(2), "its node has two instances of one object");
    Ok(())
}
