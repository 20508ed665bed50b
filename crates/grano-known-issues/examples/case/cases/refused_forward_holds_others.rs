//! A forward that waits holds up only its own caller.
//!
//! Alice hears nothing from Carol. A facet's target is at its quota, and refuses her call. Her one-way message is right
//! behind that, and Bob then calls too.

use grano::testing::{Network, give};
use grano::{Fallible, Node, Quotas};
use tokio::time::timeout;

use crate::forwards::{Doc, Facet};
use crate::stage::{check, is_control, pause, secs};

const QUOTA: usize = 16;

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let node =
        network.node(Node::builder().quotas(Quotas { running_methods: QUOTA, ..Quotas::default() })).await?;
    let dave = node.transient_peer();
    let facet = carol.host(Facet(give(&dave, &dave.host(Doc), &carol).await?));
    let (hers, his) = (give(&carol, &facet, &alice).await?, give(&carol, &facet, &bob).await?);
    hers.compute(0).await?;
    let _running = Vec::from_iter((0..QUOTA).map(|_| dave.host(Doc).append(0, 100_000)));
    pause(500).await;
    network.mute(&carol, &alice);
    let _refused = hers.append(1, 0);
    if !is_control() {
        hers.oneway().compute(0)?;
    }
    pause(500).await;
    check!(timeout(secs(3), his.compute(0)).await.is_ok(), "his call waits for a silent caller");
    Ok(())
}
