//! A drain's senders on other nodes. It cuts only when each has said that it accepts no more one-way messages, and that
//! it has sent all that it had accepted. Only for the recipients of her hand-offs does a move wait just 4 s.
//!
//! They are first only asked to answer. So one that is dead is found out before anybody else is refused. A move then
//! shuts their gifts, and awaits the recipients of earlier ones. So their own messages are refused only for the last step.
//!
//! Whoever comes later is born shut, and so need not be waited for. One who may have had messages on a promise still
//! gets a moment to say so.

use std::collections::BTreeSet;
use std::time::Duration;

use grano_proto::{MOST_HOPS, Opening, PeerId, ShutFeeds, Standing, TICK};
use grano_wire::{PublicKey, Shutting};

use super::facets::Fed;
use super::roll::TENANTS_AT_ONCE;
use super::steps::{Drain, LONGEST_HOLD};
use crate::owed::{Extent, PATIENCE, Scope, Step};
use crate::vat::State;
use crate::workers::Whole;

/// Between two slices of the senders that are being opened.
const REST: Duration = Duration::from_millis(1);

impl Drain {
    /// The next look at the senders shuts them.
    pub(super) fn begin_shutting(&mut self, state: &mut Whole<'_>) {
        let now = state.host.awake;
        let is_first = self.scope(state).shut_since.is_none();
        if is_first {
            let peers = state.peers_of(&self.extent);
            let tenants =
                peers.iter().filter(|_| !self.extent.is_stop()).filter_map(|&it| state.host.live_peer(it));
            let feeds = tenants.map(|tenant| Fed::Tenant(tenant, self.extent.clone()).shut(MOST_HOPS));
            let recipients = state.host.vat().await_recipients_of(&self.extent);
            let feeds = feeds.chain([recipients]).filter(|it| it.are_awaited.is_some()).collect();
            let lanes =
                self.extent.tenure().map(|it| state.host.vat().shut_neighbours_lanes(it, &self.extent));
            // A stop that has no successor hands its ledgers over all the same.
            self.has_successor &= state.host.drains.iter().all(|it| it.has_successor);
            let scope = self.scope(state);
            (scope.shut_since, scope.feeds, scope.lanes) = (Some(now), feeds, lanes.unwrap_or_default());
            scope.shuts_feeds = true;
            self.roll.shut(peers, Shutting::All, now);
        }
        self.holders = state.shut_loans_of(&self.extent, is_first);
    }

    /// Shuts some that are still open, and returns whether all have stopped that this step waits for.
    ///
    /// Only a hold can end a stream of messages on promises, so those are left to it.
    pub(super) fn shut_senders(&mut self, state: &mut Whole<'_>) -> bool {
        self.begin_shutting(state);
        self.roll.ask_again();
        let is_over = self.roll.ask_some(state, self.extent.is_stop());
        let have_stopped = self.roll.has_none_from(self.least_awaited(state));
        if is_over {
            self.roll.senders.retain(|it| it.standing > Standing::Newcomer);
        }
        have_stopped && !self.awaits_feeds(state)
    }

    pub(super) fn least_awaited(&self, state: &mut Whole<'_>) -> Standing {
        let (now, scope) = (state.host.awake, self.scope(state));
        match scope.step {
            Step::Hold if !scope.has_held_long(now) => Standing::Newcomer,
            Step::Hold if !scope.is_closed => Standing::Promised,
            _ => Standing::Holder,
        }
    }

    /// Whether it waits for those who send through gates that it has lent, or through its neighbours' facets.
    pub(super) fn awaits_feeds(&self, state: &mut Whole<'_>) -> bool {
        let scope = self.scope(state);
        !self.holders.is_empty()
            || scope.lanes.are_awaited()
            || scope.feeds.iter().any(ShutFeeds::are_awaited)
    }

    pub(super) fn awaits_silent_holder(&self) -> bool {
        self.roll.is_under_way()
            || self.roll.senders.iter().any(|it| it.unsent.is_none() && it.standing == Standing::Holder)
    }

    /// Whether a hold may begin.
    pub(super) fn have_senders_stopped(&mut self, state: &mut Whole<'_>) -> bool {
        let is_shut = self.scope(state).shut_since.is_some();
        self.roll.has_none_from(if is_shut { Standing::Holder } else { Standing::Newcomer })
            && !self.awaits_feeds(state)
            && (is_shut || !self.has_successor || self.shut_gifts(state))
            && self.shut_senders(state)
    }

    /// Returns whether that leaves nobody to wait for.
    fn shut_gifts(&mut self, state: &mut Whole<'_>) -> bool {
        if self.gifts_shut_since.is_none() {
            self.gifts_shut_since = Some(state.host.awake);
            self.roll.shut(state.peers_of(&self.extent), Shutting::Gifts, state.host.awake);
            self.roll.ask_some(state, self.extent.is_stop());
        }
        self.roll.has_none_from(Standing::Newcomer)
    }

    /// When it last shut more of its senders, unless they are open.
    pub(super) fn shutting_since(&self, state: &mut Whole<'_>) -> Option<Duration> {
        self.scope(state).shut_since.or(self.gifts_shut_since)
    }

    /// For each look at a hold. A move's takes no more messages on promises once it has waited for those.
    pub(super) fn close_to_senders(&mut self, state: &mut Whole<'_>) {
        let (now, held) = (state.host.awake, state.host.awake - self.scope(state).since);
        let has_waited = self.scope(state).has_held_long(now) && self.roll.has_none_from(Standing::Promised);
        self.scope(state).is_closed |=
            !self.extent.is_stop() && (has_waited || held >= LONGEST_HOLD - PATIENCE);
    }

    /// Whether its tenants keep no one-way message on a reference that follows.
    pub(super) fn has_sent_to_followed(&mut self, state: &mut Whole<'_>, held: Duration) -> bool {
        let following = state.followers_with_sends(|it| self.extent.has(Some(it)));
        if held >= PATIENCE {
            // Two that follow each other would otherwise wait for as long as they both send.
            self.slow_sessions.extend(&following);
        }
        following.is_empty()
    }

    /// Whether a hold may cut: its work has ended, and no one-way message is at a sender or behind a gate.
    pub(super) fn have_all_sends_come(&mut self, state: &mut Whole<'_>, is_working: bool) -> bool {
        if is_working {
            self.expect_more_sends(state);
            return false;
        }
        let least = self.least_awaited(state).max(Standing::Promised);
        self.have_last_sends_started(state) && self.roll.has_none_from(least) && self.shut_senders(state)
    }

    /// Whether those that a hold still waits for are behind. A holder that has only just been asked is not.
    pub(super) fn has_waited_for_sends(&self, now: Duration, held: Duration) -> bool {
        self.asked_last.map_or(held, |asked| now - asked) >= PATIENCE
    }

    /// While work or saves are under way. They may yet send through its gates, and need new loans for that.
    pub(super) fn expect_more_sends(&mut self, state: &mut Whole<'_>) {
        (self.asked_last, self.scope(state).has_asked_last) = (None, false);
    }

    /// Once those have ended: whether all has started that waits behind its gates at other nodes.
    pub(super) fn have_last_sends_started(&mut self, state: &mut Whole<'_>) -> bool {
        if self.asked_last.is_none() {
            (self.asked_last, self.scope(state).has_asked_last) = (Some(state.host.awake), true);
            // Twice for a loan that is new, since a holder's first answer also waits for messages on answers.
            state.shut_loans_of(&self.extent, false);
            self.holders = state.shut_loans_of(&self.extent, true);
        }
        self.holders.is_empty()
    }

    /// For a drain that goes on. A sender that still has messages stays shut, like a tenant that stays behind.
    pub(super) fn open_senders(&mut self, state: &mut Whole<'_>) {
        if self.scope(state).shut_since.take().or(self.gifts_shut_since.take()).is_some() {
            self.roll.end_pass();
            state.open_senders_of(&self.extent, Opening::Done, false);
            self.open_feeds_if_done(state);
        }
    }

    /// While its direct senders are open.
    pub(super) fn open_feeds_if_done(&mut self, state: &mut Whole<'_>) {
        if self.scope(state).shuts_feeds && !self.awaits_feeds(state) {
            let scope = self.scope(state);
            (scope.shuts_feeds, scope.feeds, scope.lanes) = Default::default();
            state.shut_loans_of(&self.extent, false);
        }
    }

    pub(super) fn review_senders(&mut self, state: &mut Whole<'_>) {
        if !self.holders.is_empty() && self.outcome.is_none() {
            self.holders = state.shut_loans_of(&self.extent, false);
        }
        self.roll.review(state);
    }

    /// Opens those that stayed shut when the others were opened, if they have finished and all are not being shut again.
    pub(super) fn open_stragglers(&mut self, state: &mut Whole<'_>) {
        if self.roll.has_just_finished() {
            state.open_senders_of(&self.extent, Opening::Done, false);
        }
    }

    /// The nodes that have yet to answer it, or to send what they have accepted.
    pub fn awaited_nodes(&self) -> BTreeSet<PublicKey> {
        self.roll.senders.iter().map(|it| it.node).chain(self.holders.iter().map(|it| it.node)).collect()
    }
}

impl Whole<'_> {
    pub(super) fn peers_of(&self, extent: &Extent) -> Vec<PeerId> {
        peers_of(self, extent)
    }

    /// For a drain that is over.
    pub(super) fn release_senders(&mut self, scope: &Scope) {
        self.open_senders_of(
            &scope.extent,
            Opening::All,
            scope.step == Step::Cut || scope.extent.has_moved(),
        );
        self.shut_loans_of(&scope.extent, false);
    }

    /// A task does all but the first slice.
    fn open_senders_of(&mut self, extent: &Extent, opening: Opening, has_cut: bool) {
        let mut first = self.peers_of(extent);
        let rest = first.split_off(first.len().min(TENANTS_AT_ONCE));
        open_senders(self, &first, opening, has_cut);
        if !rest.is_empty() {
            let vat = self.host.vat();
            let opening = {
                let vat = vat.clone();
                async move {
                    for some in rest.chunks(TENANTS_AT_ONCE) {
                        open_senders(&mut vat.lock(), some, opening, has_cut);
                        vat.sleep_until(vat.now() + REST).await;
                    }
                }
            };
            vat.spawn(opening).detach();
        }
    }
}

fn peers_of(state: &State, extent: &Extent) -> Vec<PeerId> {
    let mut peers = match extent {
        Extent::Ledger { tenants, .. } => Vec::from_iter(tenants.iter().copied()),
        Extent::Node { own } => {
            (0..state.host.tenants.len() as u32).map(PeerId).filter(|&it| Some(it) != *own).collect()
        }
    };
    peers.retain(|&it| state.host.has_tenant(it));
    peers
}

/// A large ledger's tenants take turns, tick by tick.
pub(super) fn shut_some_senders_of(state: &mut State, extent: &Extent) {
    let peers = peers_of(state, extent);
    let (tick, mut slices) =
        (state.host.awake.div_duration_f64(TICK) as usize, peers.chunks(TENANTS_AT_ONCE));
    for &peer in slices.nth(tick % slices.len().max(1)).unwrap_or_default() {
        state.ask_senders(peer, Shutting::All, false);
    }
}

/// Except those that a drain has shut.
fn open_senders(state: &mut State, peers: &[PeerId], opening: Opening, has_cut: bool) {
    for &peer in peers {
        let Some(tenant) = state.host.live_peer(peer) else { continue };
        if has_cut {
            state.tell_senders_of_cut(peer);
        }
        // Its references work until it is removed, which is at hand. That tells its senders, and opens them.
        if !tenant.is_leaving_keeper()
            && !state.host.drains.iter().any(|it| it.shut_since.is_some() && it.extent.has(Some(peer)))
        {
            state.open_senders(peer, opening);
        }
    }
}
