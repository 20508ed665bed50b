//! A stop delivers or counts each one-way message that reached its node before it began.
//!
//! Alice sends on the answer to a call, which Carol's node gives 10 s after it was told to stop.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use grano::testing::Network;
use grano::{Fallible, Node, Ref};

use crate::stage::{check, is_control, offer, pause};

static IS_FILED: AtomicBool = AtomicBool::new(false);

struct Archive;

#[grano::object]
impl Archive {
    pub async fn find(&self, millis: u64) -> Ref<Archive> {
        pause(millis).await;
        grano::this::<Self>()
    }

    pub fn file(&self) {
        IS_FILED.store(true, SeqCst);
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (node, alice) = (network.node(Node::builder()).await?, network.peer().await);
    let archive = offer(&node.transient_peer(), Archive, &alice).await?;
    let found = archive.find(if is_control() { 2_000 } else { 10_500 });
    found.oneway().file()?;
    pause(500).await;

    let behind = node.shutdown().await;
    check!(IS_FILED.load(SeqCst) || !behind.is_empty(), "her message was neither delivered nor counted");
    Ok(())
}
