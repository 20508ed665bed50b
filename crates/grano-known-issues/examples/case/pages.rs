//! A fleet for the cases of moves.

use grano::testing::Network;
use grano::{Fleet, Node, Result};

/// Two nodes of one fleet, with no keepers.
pub async fn pair(network: &Network) -> Result<[Node; 2]> {
    let start = || network.node(Node::builder().temporary());
    let nodes = [start().await?, start().await?];
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    Ok(nodes)
}
