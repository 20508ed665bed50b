//! `shutdown()` counts the one-way messages that it drops.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, Facet, lines};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(grano::Node::builder()).await?;
    let (alice, carol) = (node.transient_peer(), network.peer().await);
    let busy = carol.host(Doc);
    busy.oneway().append(0, 100_000)?;
    let facet =
        give(&carol, &if is_control() { busy.cast() } else { carol.host(Facet(busy)) }, &alice).await?;
    facet.oneway().append(1, 0)?;
    let losses = node.shutdown().await;
    pause(120_000).await;
    check!(lines() == [0, 1] || !losses.is_empty(), "her stop dropped a forward, and counted none");
    Ok(())
}
