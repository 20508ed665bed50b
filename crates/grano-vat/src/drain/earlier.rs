//! One-way messages on a promise or at a facet. Any of them may be for an object that moves.
//!
//! There may be no end to them, and nobody is refused for what he might do. So a move first waits for a fixed set: those
//! that its neighbours and the holders of its objects have when it begins. A slow one looks like a stuck one, so no
//! timer ends that wait, and the move gives up with its grace. `first_forwards` is a holder's side.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano_proto::{PeerId, ShutFeeds};

use super::steps::{Behind, Drain};
use crate::owed::{Account, Extent, PATIENCE, Step};
use crate::peer::Peer;
use crate::workers::Whole;

/// The part of the set that is on this node, or on its way here.
#[derive(Default)]
pub(super) struct Earlier {
    /// Their age is less than this. It is absent once all have passed.
    age: Option<u32>,
    /// The neighbours who hold one of its objects or relay for others, and so ask their own senders.
    holders: Vec<(Arc<Peer>, ShutFeeds)>,
    /// Present while a move does nothing but wait for the set.
    waiting_since: Option<Duration>,
    /// When that last ended, if it had taken long.
    long_wait_ended: Option<Duration>,
    has_caught_up: bool,
    /// It has a whole grace to catch up in, or each try might spend too much of that on its set.
    pub is_later_try: bool,
    /// It has given up for the set, which has passed since.
    pub has_outlasted_grace: bool,
}

impl Whole<'_> {
    /// The peers that stay, and hold an object that moves.
    fn holders_of(&self, extent: &Extent) -> BTreeSet<PeerId> {
        let tenants = if extent.is_stop() { Vec::new() } else { self.peers_of(extent) };
        let tenants = tenants.into_iter().filter_map(|it| self.host.live_peer(it));
        let holders = tenants.flat_map(|it| Vec::from_iter(it.owed.given_to.lock().keys().copied()));
        holders.filter(|&it| !extent.has(Some(it))).collect()
    }
}

impl Drain {
    /// Lists those that its neighbours have now.
    pub(super) fn list_earlier(&mut self, state: &Whole<'_>) {
        let holders = state.holders_of(&self.extent).into_iter().filter_map(|it| state.host.live_peer(it));
        let relays = if self.extent.is_stop() { Vec::new() } else { state.relays() };
        let ask = |peer: Arc<Peer>| {
            let extent = self.extent.clone();
            let senders = peer.ask_all_senders(move |it| extent.ends(it.end()));
            (peer, senders)
        };
        self.earlier.holders = holders.chain(relays).map(ask).collect();
        self.earlier.age = Some(state.host.owed.tokens.rounds.begin());
    }

    /// For a drain that has just caught up. It lists them once more, unless it has only just waited long for the
    /// first. Returns whether it did.
    pub(super) fn list_earlier_again(&mut self, state: &Whole<'_>) -> bool {
        let is_due = !std::mem::replace(&mut self.earlier.has_caught_up, true)
            && self.earlier.long_wait_ended.is_none_or(|it| state.host.awake - it >= PATIENCE);
        if is_due {
            self.earlier.age = Some(state.host.owed.tokens.rounds.begin());
        }
        is_due
    }

    /// The neighbours whose messages it is waiting for.
    pub(super) fn earlier_here(&mut self, state: &Whole<'_>) -> Vec<Behind> {
        if !self.roll.has_time_for_earlier(state.host.awake) {
            return Vec::new();
        }
        let (Earlier { age, holders, .. }, extent) = (&mut self.earlier, &*self.extent);
        holders.retain(|(_, senders)| senders.are_awaited());
        let local_holders = LazyCell::new(|| state.holders_of(extent));
        // A backlog at a facet can be long, and leads here only by a reference or a promise.
        let may_forward = |it: &Account| {
            it.promised_forwards.load(SeqCst) > 0
                || it.has_had_facet.load(SeqCst) && it.peer.is_some_and(|it| local_holders.contains(&it))
        };
        let mut behind = Vec::new();
        for (age, it) in
            age.iter().flat_map(|&age| state.neighbours_of(extent).into_iter().map(move |it| (age, it)))
        {
            let messages = it.count_earlier(age, may_forward(&it), |reach| extent.may_be_reached_by(reach));
            let peer = it.peer.and_then(|it| state.host.live_peer(it));
            behind.extend((messages > 0).then_some(Behind { peer, messages }));
        }
        age.take_if(|_| behind.is_empty());
        if behind.is_empty() {
            behind.extend(holders.iter().map(|(peer, _)| Behind { peer: Some(peer.clone()), messages: 1 }));
        }
        behind
    }

    /// Whether a move is waiting for the set, or for the forwards that a takeover holds. It refuses nobody meanwhile, and
    /// catches up anew afterwards. A stop has no time for that, and catches up at once.
    pub(super) fn only_waits(&mut self, state: &mut Whole<'_>) -> bool {
        let (now, Extent::Ledger { tenure, .. }) = (state.host.awake, &*self.extent.clone()) else {
            return false;
        };
        // A holder also counts its tenants' own messages on her answers, which are best caught up with at once.
        let awaits_holder =
            self.roll.awaits_earlier() && (self.was_only_waiting() || !self.has_own_on_promises(state));
        let waits = self.scope(state).shut_since.is_none()
            && (tenure.holds_any_forward() || awaits_holder || !self.earlier_here(state).is_empty());
        let scope = self.scope(state);
        scope.only_waits = waits;
        if waits && self.earlier.waiting_since.is_none() {
            self.earlier.waiting_since = Some(now);
            (scope.laggards, scope.warned, scope.unspared, scope.feeders) = Default::default();
            self.slow_sessions.clear();
            self.open_senders(state);
        } else if let Some(since) = self.earlier.waiting_since.take_if(|_| !waits) {
            self.earlier.long_wait_ended = (now - since >= PATIENCE).then_some(now);
            self.first_began += now - since;
            scope.first_began = self.first_began;
            if self.earlier.is_later_try {
                scope.began += now - since;
            }
            self.enter(state, Step::CatchUp);
            self.first_round = self.round;
        }
        waits
    }

    /// Whether it has given up while it was only waiting.
    pub(super) fn was_only_waiting(&self) -> bool {
        self.earlier.waiting_since.is_some()
    }

    /// When its next try is taken to have begun. Its wait for the set does not count.
    pub(super) fn began_for_next_try(&self, now: Duration) -> Duration {
        self.first_began + self.earlier.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }
}
