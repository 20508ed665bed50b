//! A forward that waits holds up only its own caller.
//!
//! Alice hears nothing from Carol. A facet's target refuses the first of her two calls, and Bob then calls too.

use grano::Fallible;
use grano::testing::{Network, give};
use tokio::time::timeout;

use crate::forwards::{Doc, Facet};
use crate::stage::{check, is_control, pause, secs};

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let doc = carol.host(Doc);
    let facet = if is_control() { doc.cast() } else { carol.host(Facet(doc)) };
    let (hers, his) = (give(&carol, &facet, &alice).await?, give(&carol, &facet, &bob).await?);
    network.mute(&carol, &alice);
    let _calls = (hers.print(), hers.append(1, 0));
    pause(500).await;
    check!(timeout(secs(3), his.append(2, 0)).await.is_ok(), "his call waits for a silent caller");
    Ok(())
}
