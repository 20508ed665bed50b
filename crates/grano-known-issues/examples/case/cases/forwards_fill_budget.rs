//! Senders who await `ready()` lose no accepted message, also if they all go through facets.
//!
//! Each of 80 tenants writes to a slow document of its own.

use futures_util::future::join_all;
use grano::testing::{Network, give};
use grano::{Fallible, Node, Ref};

use crate::forwards::{Doc, Facet, lines};
use crate::stage::{check, is_control, pause};

/// Returns how many lines were accepted.
async fn write_politely(doc: Ref<Doc>) -> usize {
    let mut accepted = 0;
    for line in 0..6_000 {
        doc.ready().await;
        accepted += usize::from(doc.oneway().append(line, 1).is_ok());
    }
    accepted
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (carol, senders, mut docs) = (network.peer().await, network.node(Node::builder()).await?, Vec::new());
    for _ in 0..80 {
        let doc = carol.host(Doc);
        let doc = if is_control() { doc } else { carol.host(Facet(doc)).cast() };
        docs.push(give(&carol, &doc, &senders.transient_peer()).await?);
    }
    let accepted: usize = join_all(docs.iter().cloned().map(write_politely)).await.iter().sum();
    pause(60_000).await;
    let lost = accepted - lines().len();
    check!(lost == 0, "{lost} of {accepted} accepted messages are lost");
    Ok(())
}
