//! What a drain is still waiting for.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use grano_proto::{PeerId, Resource};

use super::steps::{Behind, Drain};
use crate::mailbox::{Delivery, Source};
use crate::owed::{Account, Count, PATIENCE, Reach};
use crate::peer::Peer;
use crate::run::Tenant;
use crate::workers::Whole;

impl Drain {
    /// Whether a tenant that stays has work that `is_meant`.
    fn neighbours_have(&self, state: &Whole<'_>, is_meant: impl Fn(Count) -> bool) -> bool {
        let has = |account: &Account| !self.extent.has(account.peer) && account.tokens.count(&is_meant) > 0;
        has(&state.host.owed) || debtors(state).any(|peer| has(&peer.owed))
    }

    /// Whether one has a one-way message on a promise, of these rounds.
    pub(super) fn has_promised(&self, state: &Whole<'_>, rounds: Range<u32>) -> bool {
        self.neighbours_have(state, |it| self.extent.needs_lull_in(it.reach) && rounds.contains(&it.round))
    }

    /// The tenants that stay, and have owed work or a message at a facet.
    pub(super) fn neighbours(&self, state: &Whole<'_>) -> Vec<Arc<Account>> {
        debtors(state).filter(|it| !self.extent.has(Some(it.id))).map(|it| it.owed.clone()).collect()
    }

    pub(super) fn is_lull(&self, state: &Whole<'_>) -> bool {
        // In this order, since a facet that is running may forward on a promise. Nothing can reach a facet meanwhile.
        self.neighbours(state).iter().all(|it| self.busy_facets.is_lull_at(it))
            && !self.has_promised(state, 0..u32::MAX)
            && (self.extent.is_stop() || !has_awaited_host(state))
    }

    /// The work of earlier rounds than this that keeps a tenant behind.
    pub(super) fn owed(&self, state: &Whole<'_>, round: u32) -> Vec<Behind> {
        self.unfinished(state, round, false)
    }

    /// The tenants for whom a move may yet give up, since work of theirs has outlasted a whole step.
    pub(super) fn obstacles(&self, state: &Whole<'_>) -> BTreeSet<Option<PeerId>> {
        if self.extent.is_stop() {
            return BTreeSet::new();
        }
        let has_promised = |it: &Arc<Account>| {
            it.tokens.count(|it| self.extent.needs_lull_in(it.reach) && it.round < self.round) > 0
        };
        let promised =
            self.neighbours(state).into_iter().chain([state.host.owed.clone()]).filter(has_promised);
        self.owed(state, self.round).iter().map(Behind::id).chain(promised.map(|it| it.peer)).collect()
    }

    pub(super) fn unfinished(&self, state: &Whole<'_>, round: u32, with_promised: bool) -> Vec<Behind> {
        let of = |peer: Option<Arc<Peer>>| {
            let account = peer.as_ref().map_or(&state.host.owed, |peer| &peer.owed);
            let is_inside = self.extent.has(account.peer);
            let messages = account.tokens.count(|count| match count.reach {
                _ if is_inside => count.round < round,
                reach if self.extent.needs_lull_in(reach) => with_promised && count.round < round,
                // Nothing can refuse a neighbour's, so they may never cease.
                Reach::Promise => count.round < self.id && self.extent.is_within(Reach::Promise),
                reach => count.round < round && self.extent.is_within(reach),
            });
            let at_facets =
                if with_promised && !is_inside { account.unforwarded.lock().values().sum() } else { 0 };
            let messages = messages + at_facets;
            (messages > 0).then_some(Behind { peer, messages })
        };
        debtors(state).map(Some).chain([None]).filter_map(of).collect()
    }

    /// Whether there is work that somebody waits for: calls, saves, and for a stop's first moment tasks.
    pub(super) fn is_busy(
        &self,
        state: &Whole<'_>,
        held: Duration,
        abandoned: &BTreeSet<Option<PeerId>>,
    ) -> bool {
        let waits_for_tasks = self.extent.is_stop() && held < PATIENCE;
        let scope = state.host.drains.iter().find(|it| it.id == self.id);
        let is_busy = |tenant: &Tenant, peer: Arc<Peer>| {
            let is_under_barrier =
                |it: &Delivery| scope.is_some_and(|scope| scope.must_finish(&tenant.mailbox, it));
            let is_ours =
                |it: &Delivery| matches!(it.source, Source::Local { .. }) && self.extent.ends(&it.target);
            self.extent.has(Some(peer.id))
                && !abandoned.contains(&Some(peer.id))
                && (tenant.starting + state.accounts.used(peer.id, Resource::RunningMethods) > 0
                    || waits_for_tasks && (tenant.running > 0 || !tenant.tasks.is_empty())
                    || tenant.mailbox.startable().any(|it| is_ours(it) || is_under_barrier(it)))
        };
        // A neighbour's later calls on promises may be for an object that moves too.
        let is_promised = |count: Count| {
            count.reach == Reach::Promise && self.extent.is_within(count.reach) && count.round < self.round
        };
        self.has_errands()
            || self.neighbours_have(state, is_promised)
            || waits_for_tasks && state.tables().any(|tables| !tables.effects.is_empty())
            || state.tenants().any(|it| it.peer.upgrade().is_some_and(|peer| is_busy(it, peer)))
    }
}

/// The node's own peer is none.
fn is_tenant(state: &Whole<'_>, peer: &Peer) -> bool {
    !peer.is_removed() && Some(peer.id) != state.host.own_peer
}

/// The tenants that have owed work or a message at a facet. Each question needs a fresh list, since methods run meanwhile.
fn debtors(state: &Whole<'_>) -> impl Iterator<Item = Arc<Peer>> {
    let debtors = state.host.owed.tokens.rounds.debtors(|id| state.host.live_peer(id));
    debtors.into_iter().filter(|peer| is_tenant(state, peer))
}

/// Whether a tenant is the host of a promise on which a one-way message waits.
fn has_awaited_host(state: &Whole<'_>) -> bool {
    let hosts = Vec::from_iter(state.host.owed.tokens.rounds.awaited_hosts.lock().keys().copied());
    hosts.iter().filter_map(|key| state.host.live_peer(state.peer(key)?)).any(|peer| is_tenant(state, &peer))
}
