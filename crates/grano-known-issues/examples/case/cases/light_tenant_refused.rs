//! A tenant that asks for a third of its share of a node is not refused while others are flooded.
//!
//! A hundred peers ask 20 tenants for twice what their node's one thread can do. Carol needs 1.5% of that thread.

use std::time::Duration;

use futures_util::future::join_all;
use grano::{ErrorKind, Fallible, Node};
use tokio::time::interval;

use crate::forwards::Doc;
use crate::stage::{check, is_control, offer, site};

pub async fn run() -> Fallible<()> {
    let host = Node::builder().threads(1).listen("127.0.0.1:0").await?;
    let ((_a, alice), (crowd, _)) = (site().await?, site().await?);
    let carols = offer(&host.transient_peer(), Doc, &alice).await?;
    let (tenants, mut flooded) = ([(); 20].map(|()| host.transient_peer()), Vec::new());
    for peer in [(); 100].map(|()| crowd.transient_peer()) {
        for tenant in &tenants {
            flooded.push(offer(tenant, Doc, &peer).await?);
        }
    }

    let (mut ticks, mut flooded) = (interval(Duration::from_millis(10)), flooded.iter().cycle());
    let mut calls = Vec::new();
    for _ in 0..1_000 {
        ticks.tick().await;
        flooded.by_ref().take(if is_control() { 5 } else { 50 }).for_each(|doc| drop(doc.compute(400)));
        calls.extend([(); 3].map(|()| carols.compute(50)));
    }
    let errors = join_all(calls).await.into_iter().filter_map(Result::err);
    let refused = errors.filter(|error| error.kind() == ErrorKind::Overloaded).count();
    check!(refused == 0, "{refused} of 3,000 calls to the light tenant were refused");
    Ok(())
}
