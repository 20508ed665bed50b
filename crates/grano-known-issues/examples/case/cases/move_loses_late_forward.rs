//! A move loses no one-way message that was accepted before it began, even if nobody knew where that was going.
//!
//! Alice's first message through Bob's facet is held up on its way there. The facet's reference is a plain one.

use grano::Fallible;
use grano::testing::Network;

use crate::forwards::{Doc, Facet, lines};
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, alice, bob) = (pair(&network).await?, network.peer().await, network.peer().await);
    let carol = nodes[0].peer("carol").await?;
    let facet = offer(&bob, Facet(offer(&carol, Doc, &bob).await?), &alice).await?;
    if is_control() {
        facet.oneway().append(1, 0)?;
    }
    pause(500).await;

    network.cut(&alice, &bob);
    facet.oneway().append(2, 0)?;
    let (moved, ()) = tokio::join!(nodes[0].move_peer(&carol, nodes[1].key()), async {
        pause(3_000).await;
        network.heal();
    });
    moved?;
    pause(30_000).await;
    check!(lines().contains(&2), "the move lost the forwarded message");
    Ok(())
}
