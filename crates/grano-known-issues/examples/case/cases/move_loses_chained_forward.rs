//! A move loses no one-way message that is on its way to its tenant through two facets on other nodes.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, Facet, lines};
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, alice) = (pair(&network).await?, network.peer().await);
    let (bob, carol, erin) = (network.peer().await, nodes[0].peer("carol").await?, network.peer().await);
    let doc = offer(&carol, Doc, &erin).await?;
    let inner = if is_control() { doc } else { erin.host(Facet(doc)).cast() };
    let outer = offer(&bob, Facet(give(&erin, &inner, &bob).await?), &alice).await?;
    outer.oneway().append(1, 0)?;
    pause(500).await;

    network.cut(&alice, &bob);
    outer.oneway().append(2, 0)?;
    let (moved, ()) = tokio::join!(nodes[0].move_peer(&carol, nodes[1].key()), async {
        pause(3_000).await;
        network.heal();
    });
    moved?;
    pause(30_000).await;
    check!(lines() == [1, 2], "the move lost the forwarded message");
    Ok(())
}
