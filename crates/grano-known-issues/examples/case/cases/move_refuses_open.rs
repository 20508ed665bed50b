//! A ticket opens throughout its host's move.
//!
//! Alice has a call waiting behind Carol's facet, and keeps opening a ticket of Carol's while Carol moves.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, Facet};
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, alice, erin) = (pair(&network).await?, network.peer().await, network.peer().await);
    let carol = nodes[0].peer("carol").await?;
    let own = carol.host(Doc);
    let ticket = carol.mint_for(&own, "doc").outright().await?.into_ticket();
    let facet = give(&carol, &carol.host(Facet(offer(&erin, Doc, &carol).await?)), &alice).await?;
    let _waiting = [0, 1].map(|line| facet.append(line, if is_control() { 0 } else { 8_000 }));
    pause(500).await;
    let opening = async {
        for _ in 0..1000 {
            match alice.open::<Doc>(&ticket).await {
                Err(error) if error.kind() == grano::ErrorKind::Overloaded => return Some(error),
                _ => pause(10).await,
            }
        }
        None
    };
    let (moved, refusal) = tokio::join!(nodes[0].move_peer(&carol, nodes[1].key()), opening);
    moved?;
    check!(refusal.is_none(), "an open was refused: {refusal:?}");
    Ok(())
}
