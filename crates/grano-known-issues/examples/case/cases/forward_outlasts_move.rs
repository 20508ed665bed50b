//! No forward starts after its caller's break.
//!
//! Alice's call passes Bob's facet and then Carol's, all on one node, and waits at a busy document on another. Bob moves.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use grano::Fallible;
use grano::testing::{Network, give};

use crate::forwards::Facet;
use crate::pages::pair;
use crate::stage::{check, is_control, offer, pause};

static LAST_LINE: AtomicU64 = AtomicU64::new(0);

struct Doc;

#[grano::object]
impl Doc {
    pub async fn append(&mut self, line: u64, millis: u64) {
        LAST_LINE.store(line, SeqCst);
        pause(millis).await;
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (nodes, dave) = (pair(&network).await?, network.peer().await);
    let (bob, carol) = (nodes[0].peer("bob").await?, nodes[0].transient_peer());
    let alice = if is_control() { network.peer().await } else { nodes[0].transient_peer() };
    let doc = dave.host(Doc);
    let inner = give(&dave, &doc, &carol).await?.cast();
    let outer = Facet(offer(&carol, Facet(inner), &bob).await?.cast());
    let hers = offer(&bob, outer, &alice).await?;
    let _busy = doc.append(0, 30_000u64);
    let _call = hers.append(1, 0);
    pause(1000).await;
    let (moved, by_then) = tokio::join!(nodes[0].move_peer(&bob, nodes[1].key()), async {
        hers.broken().await;
        LAST_LINE.load(SeqCst)
    });
    moved?;
    pause(60_000).await;
    check!(LAST_LINE.load(SeqCst) == by_then, "a forward started after her break");
    Ok(())
}
