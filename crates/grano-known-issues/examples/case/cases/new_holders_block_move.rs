//! A move ends, also if its tenant's object is handed to new peers faster than those can answer its node.

use grano::testing::{Network, give};
use grano::{Fallible, Node};

use crate::forwards::Doc;
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, alice) = (pair(&network).await?, network.peer().await);
    let carol = nodes[0].peer("carol").await?;
    let (doc, mut far, mut held) = (offer(&carol, Doc, &alice).await?, Vec::new(), Vec::new());
    for _ in 0..2 {
        let node = network.node(Node::builder()).await?;
        let first = node.transient_peer();
        far.push((give(&alice, &doc, &first).await?.resolved().await?, first, node));
    }

    // The two nodes take turns at not hearing Carol's, which stands for a round trip of 0.4 s.
    let hand_offs = async {
        for (_, first, node) in far.iter().cycle().take(200) {
            network.mute(&carol, node);
            let (alice, doc) = (alice.clone(), doc.clone());
            let peer = if is_control() { first.clone() } else { node.transient_peer() };
            held.push(tokio::spawn(async move { give(&alice, &doc, &peer).await?.resolved().await }));
            pause(100).await;
            network.heal();
            network.mute(&carol, node);
            pause(200).await;
        }
        network.heal();
    };
    let ((), moved) = tokio::join!(hand_offs, async {
        pause(1_000).await;
        nodes[0].move_peer(&carol, nodes[1].key()).await
    });
    check!(moved.is_ok(), "with no message outstanding, the move gave {moved:?}");
    Ok(())
}
