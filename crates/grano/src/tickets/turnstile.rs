//! When a ledger changes hands, all who held its objects open their tickets at once, and so do its tenants. They wait for
//! that at their own node.
//!
//! At the server they would stand in line with everybody else, and the link would wait while their vouches were checked.
//! And after a hand-back each would search, where now the first few find the way for the rest.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_vat::{Cap, Time, Vat};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::address::Address;
use super::{Routes, Ticket};
use crate::Peer;

/// One node's opens that are under way for one ledger. That is 2,500 a second at a round trip of 50 ms.
const AT_ONCE: usize = 128;
/// One that takes longer is waiting for something else than its turn, such as a slow restore.
const LONGEST_TURN: Duration = Duration::from_millis(500);
/// How long a turnstile that is in use stays once the home serves again.
const SETTLING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Turnstiles {
    /// By a ticket's whole address, so that one ticket cannot hold up another. Each has the time when it ends.
    all: Mutex<HashMap<Address, (Weak<Semaphore>, Time)>>,
    /// Until this [`Time`], this node's own tenants may be a crowd.
    crowd_ends: AtomicU64,
}

impl Routes {
    /// This node begins to serve so many tenants, who may each open all their tickets now.
    #[cfg(feature = "ledger")]
    pub(crate) fn expect_openers(&self, vat: &Vat, tenants: usize) {
        if tenants > AT_ONCE {
            self.turnstiles.crowd_ends.store((vat.now() + SETTLING).0, Relaxed);
        }
    }

    /// The turnstile for this ticket, unless its home serves it as usual and this node has no new crowd.
    pub(super) fn turnstile(&self, vat: &Vat, ticket: &Ticket) -> Option<Arc<Semaphore>> {
        let [home, _, ..] = ticket.nodes() else { return None };
        let is_silent = || {
            let mut links = vat.links();
            let status = links.open_link(&home.key).and_then(|link| links.status(link));
            status.is_some_and(|it| it.is_bound && it.has_missed_a_heartbeat())
        };
        let has_crowd = vat.now().0 < self.turnstiles.crowd_ends.load(Relaxed);
        let is_unsettled = has_crowd || self.server(home.key) != home.key || is_silent();
        let mut turnstiles = self.turnstiles.all.lock();
        let known = turnstiles.get(ticket.address()).and_then(|(it, ends)| Some((it.upgrade()?, *ends)));
        if !is_unsettled {
            return known.filter(|(_, ends)| vat.now() < *ends).map(|(it, _)| it);
        }
        if turnstiles.len() == turnstiles.capacity() {
            turnstiles.retain(|_, (it, _)| it.strong_count() > 0);
        }
        let turnstile = known.map_or_else(|| Arc::new(Semaphore::new(AT_ONCE)), |(it, _)| it);
        turnstiles.insert(ticket.address().clone(), (Arc::downgrade(&turnstile), vat.now() + SETTLING));
        Some(turnstile)
    }
}

/// Begins an open when its turn comes, or after `patience`.
pub(super) fn pass(
    peer: &Peer,
    turnstile: Arc<Semaphore>,
    patience: Duration,
    begin: impl FnOnce() -> Cap + Send + 'static,
) -> Cap {
    let opener = peer.clone();
    if let Ok(turn) = turnstile.clone().try_acquire_owned() {
        let opened = begin();
        peer.spawn(take_turn(opener, opened.clone(), Some(turn)));
        return opened;
    }
    let (promise, resolver) = Cap::promise();
    resolver.belong_to(peer.raw());
    peer.spawn(async move {
        let turn = tokio::select! {
            biased;
            turn = turnstile.acquire_owned() => turn.ok(),
            () = opener.sleep(patience) => None,
        };
        let opened = begin();
        resolver.resolve(opened.clone());
        take_turn(opener, opened, turn).await;
    });
    promise
}

async fn take_turn(peer: Peer, opened: Cap, _turn: Option<OwnedSemaphorePermit>) {
    tokio::select! {
        biased;
        _ = opened.settled() => {}
        () = peer.sleep(LONGEST_TURN) => {}
    }
}
