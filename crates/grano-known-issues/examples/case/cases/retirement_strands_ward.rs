//! A node that was stopped serves again on its return, also if one of its keepers was lost and retired meanwhile.

use grano::testing::Network;
use grano::{Contact, Fallible, Fleet, Node};

use crate::stage::{check, eventually, is_control, pause, secs};

/// Nodes 1 and 2 keep for node 0. Nodes 3 and 4 keep for this one.
const LOST: usize = 1;

pub async fn run() -> Fallible<()> {
    let network = Network::seeded(1);
    let keys = [(); 5].map(|()| network.key());
    let contact = |index: usize| Contact { key: keys[index].public(), hints: vec!["test.invalid:1".into()] };
    let start = |index: usize| {
        let builder = Node::builder().key(keys[index].clone()).data_dir(index.to_string());
        let fleet = Fleet { seeds: (0..5).map(contact).collect(), nodes: Vec::new() };
        let builder = builder.fleet(fleet).on_fleet_change(|_| Ok(()));
        network.node(match index {
            0 => builder.keepers([contact(1), contact(2)]),
            LOST => builder.keepers([contact(3), contact(4)]).keeps_for([contact(0)]),
            2 => builder.keeps_for([contact(0)]),
            _ => builder.keeps_for([contact(LOST)]),
        })
    };
    let mut nodes = Vec::new();
    for index in 0..5 {
        nodes.push(start(index).await?);
    }
    let is_in_step = |node: &Node| node.ledger_status().iter().all(|it| it.is_in_step);
    assert!(eventually(secs(40), || nodes.iter().all(is_in_step)).await);
    nodes[0].peer("carol").await?;

    // A stop leaves its word with the keeper that it has heard from last.
    network.cut(&nodes[0], &nodes[if is_control() { LOST } else { 2 }]);
    pause(1_000).await;
    nodes[0].close().await;
    network.heal();
    network.kill(&nodes[LOST]);
    let serves = |node: &Node, home: usize| {
        node.ledger_status().iter().any(|it| it.home == keys[home].public() && it.is_serving)
    };
    let heir = || nodes[3..].iter().find(|node| serves(node, LOST));
    assert!(eventually(secs(40), || heir().is_some()).await);
    heir().unwrap().retire_node(keys[LOST].public(), &[]).await?;

    let ward = start(0).await?;
    let is_back = eventually(secs(60), || serves(&ward, 0)).await;
    check!(is_back, "it has served nothing for 60 s: {}", ward.ledger_status()[0].phase);
    Ok(())
}
