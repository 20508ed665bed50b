//! When a ledger changes hands, all who held its objects open their tickets at once, and so do a restarted node's tenants.
//! They wait for that at their own node.
//!
//! At the server they would stand in line with everybody else, and the link would wait while their vouches were checked.
//! And after a hand-back each would search, where now the first few find the way for the rest.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_vat::{Cap, Time, Vat};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::address::Address;
use super::{Routes, Ticket};
use crate::Peer;

/// How many of one node's opens may be under way for one ledger. That is 20,000 a second at a round trip of 50 ms.
const PLACES: usize = 1024;
/// An open takes this many places while its ledger is away from home, since a keeper has other tenants to serve.
const UNSETTLED: u32 = 8;
/// With fewer opens under way in all, those for a settled ledger are not even counted.
const CROWD: usize = 256;
/// One that takes longer is waiting for something else than its turn, such as a slow restore.
const LONGEST_TURN: Duration = Duration::from_millis(500);
/// For how long a ledger stays unsettled once its home serves again, while opens for it are under way.
const SETTLING: Duration = Duration::from_secs(10);

/// By a ticket's whole address, so that one ticket cannot hold up another. Each has the time when its ledger is settled.
#[derive(Default)]
pub(super) struct Turnstiles(Mutex<HashMap<Address, (Weak<Semaphore>, Time)>>);

/// One ledger's places, and how many of them an open takes.
pub(super) struct Turnstile(Arc<Semaphore>, u32);

impl Routes {
    /// The turnstile for this ticket, unless its open can just begin.
    pub(super) fn turnstile(self: &Arc<Self>, vat: &Vat, ticket: &Ticket) -> Option<Turnstile> {
        let [home, _, ..] = ticket.nodes() else { return None };
        let is_silent = || {
            let mut links = vat.links();
            let status = links.open_link(&home.key).and_then(|link| links.status(link));
            status.is_some_and(|it| it.is_bound && it.has_missed_a_heartbeat())
        };
        let is_unsettled = self.server(home.key) != home.key || is_silent();
        // Each open holds the routes until it has ended.
        let is_crowded = Arc::strong_count(self) > CROWD;
        let (now, mut turnstiles) = (vat.now(), self.turnstiles.0.lock());
        let known =
            turnstiles.get(ticket.address()).and_then(|(it, settles)| Some((it.upgrade()?, *settles)));
        let settles = if is_unsettled { now + SETTLING } else { known.as_ref().map_or(now, |it| it.1) };
        if settles <= now && !is_crowded {
            return None;
        }
        if turnstiles.len() == turnstiles.capacity() {
            turnstiles.retain(|_, (it, _)| it.strong_count() > 0);
        }
        let places = known.map_or_else(|| Arc::new(Semaphore::new(PLACES)), |(it, _)| it);
        turnstiles.insert(ticket.address().clone(), (Arc::downgrade(&places), settles));
        Some(Turnstile(places, if now < settles { UNSETTLED } else { 1 }))
    }
}

/// Begins an open when its turn comes, or after `patience`.
pub(super) fn pass(
    peer: &Peer,
    Turnstile(places, needed): Turnstile,
    patience: Duration,
    begin: impl FnOnce() -> Cap + Send + 'static,
) -> Cap {
    let opener = peer.clone();
    if let Ok(turn) = places.clone().try_acquire_many_owned(needed) {
        let opened = begin();
        peer.spawn(take_turn(opener, opened.clone(), Some(turn)));
        return opened;
    }
    let (promise, resolver) = Cap::promise();
    resolver.belong_to(peer.raw());
    peer.spawn(async move {
        let turn = tokio::select! {
            biased;
            turn = places.acquire_many_owned(needed) => turn.ok(),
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
