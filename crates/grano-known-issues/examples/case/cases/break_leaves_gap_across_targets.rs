//! A break leaves no gap among a caller's forwards.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, Fork, lines};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(grano::Node::builder()).await?;
    let (alice, carol) = (node.transient_peer(), network.peer().await);
    let busy = carol.host(Doc);
    busy.oneway().append(0, 100_000)?;
    let other = if is_control() { busy.clone() } else { carol.host(Doc) };
    let fork = give(&carol, &carol.host(Fork(vec![busy, other])), &alice).await?;
    fork.oneway().append(0usize, 1)?;
    fork.oneway().append(1usize, 2)?;
    pause(500).await;
    network.isolate(&alice);
    pause(120_000).await;
    check!(lines() != [0, 2], "her second forward started, and her first never did");
    Ok(())
}
