//! After a revocation no method starts at a listener that came in through the share.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use grano::testing::{Network, give};
use grano::{Fallible, Ref, Result, Trace};

use crate::stage::{check, pause};

static HAS_HEARD: AtomicBool = AtomicBool::new(false);

struct Listener;

#[grano::object]
impl Listener {
    pub async fn stay_busy(&mut self) {
        pause(20_000).await;
    }

    pub fn hear(&mut self) {
        HAS_HEARD.store(true, SeqCst);
    }
}

#[derive(Default, Trace)]
struct Feed(Vec<Ref<Listener>>);

#[grano::object]
impl Feed {
    pub fn subscribe(&mut self, listener: Ref<Listener>) {
        self.0.push(listener);
    }

    pub fn publish(&self) -> Result<()> {
        self.0.iter().try_for_each(|listener| listener.oneway().hear())
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let (alice, carol) = (network.peer().await, network.peer().await);
    let (feed, listener) = (carol.host(Feed::default()), alice.host(Listener));
    let (share, revoker) = feed.revocable()?;
    give(&carol, &share, &alice).await?.subscribe(&listener).await?;
    listener.oneway().stay_busy()?;
    feed.publish().await?;

    revoker.revoke().await;
    let had_heard = HAS_HEARD.load(SeqCst);
    pause(30_000).await;
    check!(HAS_HEARD.load(SeqCst) == had_heard, "the listener's method started after the revocation");
    Ok(())
}
