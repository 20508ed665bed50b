//! Senders who await `ready()` take turns, also if one of them forwards the other's messages.
//!
//! Alice keeps writing to Carol's document through Bob's facet. Bob wants to write a line of his own.

use grano::Fallible;
use grano::testing::{Network, give};
use tokio::time::timeout;

use crate::forwards::{Doc, Facet};
use crate::stage::{check, is_control, offer, pause, secs};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let bobs = offer(&carol, Doc, &bob).await?;
    let shared = if is_control() { bobs.clone() } else { bob.host(Facet(bobs.clone())).cast() };
    let alices = give(&bob, &shared, &alice).await?;
    carol.throttle(Some(500.0));
    tokio::spawn(async move {
        while alices.oneway().append(0, 0).is_ok() {
            alices.ready().await;
        }
    });
    pause(5_000).await;
    check!(timeout(secs(30), bobs.ready()).await.is_ok(), "the facet's owner has waited 30 s in ready()");
    Ok(())
}
