//! No notice starts after a revocation has returned, even from a node that only holds the gate.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use grano::testing::Network;
use grano::{Fallible, Node, Ref, Result, Trace};
use tokio::time::sleep;

use crate::stage::{check, is_control, offer, secs};

struct Listener(Arc<AtomicBool>);

#[grano::object]
impl Listener {
    pub async fn stay_busy(&mut self) {
        sleep(secs(13)).await;
    }

    pub fn hear(&mut self) {
        self.0.store(true, SeqCst);
    }
}

struct Feed;

#[grano::object]
impl Feed {
    pub fn greet(&self, listener: Ref<Listener>) -> Result<()> {
        listener.oneway().hear()
    }
}

#[derive(Trace)]
struct Folder(Ref<Feed>);

#[grano::object]
impl Folder {
    pub fn feed(&self) -> Ref<Feed> {
        self.0.clone()
    }
}

/// Dave's feed is in Carol's folder, so his node holds her gate.
pub async fn run() -> Fallible<()> {
    let network = Network::seeded(1);
    let (alice, dave) = (network.peer().await, network.peer().await);
    let node = network.node(Node::builder().temporary()).await?;
    let carol = node.peer("carol").await?;
    let folder = carol.host(Folder(offer(&dave, Feed, &carol).await?));
    let grant = carol.mint_for(&folder, "folder").outright().await?;
    let feed = alice.open::<Folder>(grant.ticket()).feed().await?;
    let heard = Arc::<AtomicBool>::default();
    let listener = alice.host(Listener(heard.clone()));
    listener.oneway().stay_busy()?;
    feed.greet(&listener).await?;

    if !is_control() {
        network.cut(&carol, &dave);
    }
    carol.revoke(grant.id()).await?;
    let had_heard = heard.load(SeqCst);
    sleep(secs(30)).await;
    check!(heard.load(SeqCst) == had_heard, "the notice started after the revocation had returned");
    Ok(())
}
