//! No forward starts after its caller's break.
//!
//! Alice's messages pass Bob's facet and then Carol's, all on one node, and wait at a busy document on another. Bob is
//! removed.

use grano::testing::{Network, give};
use grano::{Fallible, Node};

use crate::forwards::{Doc, Facet, lines};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (node, dave) = (network.node(Node::builder()).await?, network.peer().await);
    let [bob, carol] = [(); 2].map(|()| node.transient_peer());
    let alice = if is_control() { network.peer().await } else { node.transient_peer() };
    let inner = carol.host(Facet(give(&dave, &dave.host(Doc), &carol).await?));
    let outer = bob.host(Facet(give(&carol, &inner, &bob).await?.cast()));
    let hers = give(&bob, &outer, &alice).await?;
    (0..2).try_for_each(|line| hers.oneway().append(line, 30_000))?;
    pause(1000).await;
    node.remove_transient_peer(&bob).await?;
    hers.broken().await;
    let by_then = lines();
    pause(60_000).await;
    check!(lines() == by_then, "a forward started after her break");
    Ok(())
}
