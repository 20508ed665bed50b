//! A drain's senders on other nodes. It cuts only when each has said that it accepts no more one-way messages, and that
//! it has sent all that it had accepted.
//!
//! They are first only asked to answer. So one that is dead has its session broken before anybody else is refused.
//!
//! Whoever comes later is born shut, and so need not be waited for. One who may have had messages on a promise still
//! gets a moment to say so.

use std::collections::BTreeSet;

use grano_proto::{AwaitedSender, MOST_HOPS, Opening, PeerId, ShutFeeds, Standing, TICK};
use grano_wire::PublicKey;

use super::facets::Fed;
use super::steps::Drain;
use crate::owed::{Extent, PATIENCE, Scope, Step};
use crate::workers::Whole;

const SHUT_PER_TICK: usize = 512;

impl Drain {
    /// The next look at the senders shuts them.
    pub(super) fn begin_shutting(&mut self, state: &mut Whole<'_>) {
        let now = state.host.awake;
        let is_first = self.scope(state).shut_since.is_none();
        if is_first {
            let tenants =
                state.host.peers().filter(|it| !self.extent.is_stop() && self.extent.has(Some(it.id)));
            let feeds = tenants.map(|tenant| Fed::Tenant(tenant, self.extent.clone()).shut(MOST_HOPS));
            let lanes =
                self.extent.tenure().map(|it| state.host.vat().shut_neighbours_lanes(it, &self.extent));
            let feeds = feeds.chain(lanes).filter(|it| it.are_awaited.is_some()).collect();
            let scope = self.scope(state);
            (scope.shut_since, scope.feeds) = (Some(now), feeds);
        }
        self.holders = state.shut_loans_of(&self.extent, is_first);
    }

    /// Shuts any that are still open, and returns whether all have stopped that this step waits for.
    ///
    /// Only a hold can end a stream of messages on promises, so those are left to it.
    pub(super) fn shut_senders(&mut self, state: &mut Whole<'_>) -> bool {
        self.begin_shutting(state);
        self.senders = state.ask_senders_of(&self.extent, true);
        let (now, scope) = (state.host.awake, self.scope(state));
        let least = match scope.step {
            Step::Hold if now - scope.since < PATIENCE => Standing::Newcomer,
            Step::Hold => Standing::Promised,
            _ => Standing::Holder,
        };
        let have_stopped = self.senders.iter().all(|it| it.standing < least);
        self.senders.retain(|it| it.standing > Standing::Newcomer);
        have_stopped && !self.awaits_feeds(state)
    }

    /// Whether it waits for those who send through its neighbours' facets, or through gates that it has lent.
    pub(super) fn awaits_feeds(&self, state: &mut Whole<'_>) -> bool {
        !self.holders.is_empty() || self.scope(state).feeds.iter().any(ShutFeeds::are_awaited)
    }

    pub(super) fn awaits_silent_holder(&self) -> bool {
        self.senders.iter().any(|it| it.unsent.is_none() && it.standing == Standing::Holder)
    }

    /// Whether a hold may begin.
    pub(super) fn have_senders_stopped(&mut self, state: &mut Whole<'_>) -> bool {
        let is_shut = self.scope(state).shut_since.is_some();
        self.senders.iter().all(|it| is_shut && it.standing < Standing::Holder)
            && !self.awaits_feeds(state)
            && self.shut_senders(state)
    }

    /// For a drain that goes on. A sender that still has messages stays shut, like a tenant that stays behind.
    pub(super) fn open_senders(&mut self, state: &mut Whole<'_>) {
        if self.scope(state).shut_since.take().is_some() {
            self.scope(state).feeds.clear();
            state.shut_loans_of(&self.extent, false);
            self.holders.clear();
            state.open_senders_of(&self.extent, Opening::Done);
        }
    }

    pub(super) fn review_senders(&mut self, state: &mut Whole<'_>) {
        if !self.holders.is_empty()
            && state.host.drains.iter().any(|it| it.id == self.id && it.step != Step::Cut)
        {
            self.holders = state.shut_loans_of(&self.extent, false);
        }
        let before = self.senders.len();
        state.review_senders(&mut self.senders);
        let is_open = |scope: &Scope| scope.id == self.id && scope.shut_since.is_none();
        if before > 0 && self.senders.is_empty() && state.host.drains.iter().any(is_open) {
            state.open_senders_of(&self.extent, Opening::Done);
        }
    }

    /// The nodes that have yet to answer it, or to send what they have accepted.
    pub fn awaited_nodes(&self) -> BTreeSet<PublicKey> {
        self.senders.iter().map(|it| it.node).chain(self.holders.iter().map(|it| it.node)).collect()
    }
}

impl Whole<'_> {
    fn peers_of(&self, extent: &Extent) -> Vec<PeerId> {
        let peers = (0..self.host.tenants.len() as u32).map(PeerId);
        peers.filter(|&it| extent.has(Some(it)) && self.host.has_tenant(it)).collect()
    }

    pub(super) fn ask_senders_of(&mut self, extent: &Extent, shut: bool) -> Vec<AwaitedSender> {
        let mut peers = self.peers_of(extent);
        // A neighbour's answers and facets may lead there. What is on its way to those is ahead of their senders' answers.
        let holders = self
            .host
            .peers()
            .filter(|it| !shut && Some(it.id) != self.host.own_peer && extent.is_held_by(&it.owed));
        peers.extend(holders.map(|it| it.id));
        let mut ask = |peer| {
            // Otherwise each client that closes would have its server ask all the others.
            let asks_facets =
                !extent.is_stop() || self.host.live_peer(peer).is_some_and(|it| it.root.lock().is_some());
            self.ask_senders(peer, shut, asks_facets)
        };
        peers.into_iter().flat_map(&mut ask).collect()
    }

    /// A large ledger's tenants take turns, tick by tick.
    pub(super) fn shut_some_senders_of(&mut self, extent: &Extent) {
        let peers = self.peers_of(extent);
        let (tick, mut slices) =
            (self.host.awake.div_duration_f64(TICK) as usize, peers.chunks(SHUT_PER_TICK));
        for &peer in slices.nth(tick % slices.len().max(1)).unwrap_or_default() {
            self.ask_senders(peer, true, true);
        }
    }

    /// For a drain that is over.
    pub(super) fn release_senders(&mut self, scope: &Scope) {
        if scope.step == Step::Cut {
            self.peers_of(&scope.extent).into_iter().for_each(|peer| self.tell_senders_of_cut(peer));
        }
        self.open_senders_of(&scope.extent, Opening::All);
        self.shut_loans_of(&scope.extent, false);
    }

    /// Except those that another drain has shut too.
    fn open_senders_of(&mut self, extent: &Extent, opening: Opening) {
        for peer in self.peers_of(extent) {
            // Its references work until it is removed, which is at hand. That tells its senders, and opens them.
            let has_left = self.host.live_peer(peer).is_some_and(|it| it.is_leaving_keeper());
            if !has_left
                && !self.host.drains.iter().any(|it| it.shut_since.is_some() && it.extent.has(Some(peer)))
            {
                self.open_senders(peer, opening);
            }
        }
    }
}
