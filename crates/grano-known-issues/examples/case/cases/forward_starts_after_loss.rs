//! No forward starts once its caller has seen her reference break, even if a lost forward is why.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, Fork, lines};
use crate::stage::{check, is_control, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let node = network.node(grano::Node::builder()).await?;
    let (alice, carol) = (node.transient_peer(), network.peer().await);
    let dave = network.peer().await;
    let busy = give(&dave, &dave.host(Doc), &carol).await?;
    busy.oneway().append(0, 100_000)?;
    let (other, revoker) = carol.host(Doc).revocable()?;
    revoker.revoke().await;
    let fork = give(&carol, &carol.host(Fork(vec![busy, other])), &alice).await?;
    fork.oneway().append(0usize, 1)?;
    pause(500).await;
    if is_control() {
        network.isolate(&alice)
    } else {
        fork.oneway().append(1usize, 2)?
    }
    fork.broken().await;
    pause(120_000).await;
    check!(lines() == [0], "a forward started after her reference broke");
    Ok(())
}
