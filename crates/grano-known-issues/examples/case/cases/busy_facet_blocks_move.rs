//! An idle tenant can move, also while somebody keeps a neighbour's facet busy and awaits `ready()`.
//!
//! That neighbour holds an object of the tenant's.

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::{Doc, Facet};
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, alice, erin) = (pair(&network).await?, network.peer().await, network.peer().await);
    let (carol, dave) = (nodes[0].peer("carol").await?, nodes[0].peer("dave").await?);
    let _daves = offer(&dave, Doc, &carol).await?;
    let doc = offer(&erin, Doc, &carol).await?;
    let shared =
        give(&carol, &if is_control() { doc } else { carol.host(Facet(doc)).cast() }, &alice).await?;
    tokio::spawn(async move {
        while shared.oneway().append(0, 20).is_ok() {
            shared.ready().await;
        }
    });
    pause(1_000).await;
    let moved = nodes[0].move_peer(&dave, nodes[1].key()).await;
    check!(moved.is_ok(), "the idle tenant's move gave {moved:?}");
    Ok(())
}
