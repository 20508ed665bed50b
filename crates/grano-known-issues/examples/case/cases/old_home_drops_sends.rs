//! What a tenant sent before her move starts, also if her old home cannot reach her new one for a while.
//!
//! She has handed their object to Bob, who must not pass them.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, lines};
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, alice) = (pair(&network).await?, network.peer().await);
    let carol = nodes[0].peer("carol").await?;
    let doc = offer(&alice, Doc, &carol).await?;
    doc.oneway().append(1, 12_000)?;
    doc.oneway().append(2, 0)?;
    let bob = network.peer().await;
    let _bobs = give(&carol, &doc, &bob).await?;
    nodes[0].move_peer(&carol, nodes[1].key()).await?;

    network.cut(&nodes[0], &nodes[1]);
    pause(if is_control() { 15_000 } else { 30_000 }).await;
    network.heal();
    pause(10_000).await;
    check!(lines() == [1, 2], "her old home dropped a message that she had sent");
    Ok(())
}
