//! A drain's senders on other nodes. It cuts only when each has said that it accepts no more one-way messages, and that
//! it has sent all that it had accepted.
//!
//! They are first only asked to answer. So one that is dead has its session broken before anybody else is refused.

use std::collections::BTreeSet;

use grano_proto::{AwaitedSender, Opening, PeerId};
use grano_wire::PublicKey;

use super::steps::Drain;
use crate::owed::{Extent, Scope, Step};
use crate::workers::Whole;

impl Drain {
    /// Shuts any that are still open, and returns whether all have stopped.
    pub(super) fn shut_senders(&mut self, state: &mut Whole<'_>) -> bool {
        let now = state.host.awake;
        self.scope(state).shut_since.get_or_insert(now);
        self.senders = state.ask_senders_of(&self.extent, true);
        self.senders.is_empty()
    }

    /// Whether a hold may begin. New holders can keep coming until then, so those are left to it.
    pub(super) fn have_senders_stopped(&mut self, state: &mut Whole<'_>) -> bool {
        self.senders.is_empty() && (self.scope(state).shut_since.is_some() || self.shut_senders(state))
    }

    /// For a drain that goes on. A sender that still has messages stays shut, like a tenant that stays behind.
    pub(super) fn open_senders(&mut self, state: &mut Whole<'_>) {
        if self.scope(state).shut_since.take().is_some() {
            state.open_senders_of(&self.extent, Opening::Done);
        }
    }

    pub(super) fn review_senders(&mut self, state: &mut Whole<'_>) {
        let before = self.senders.len();
        state.review_senders(&mut self.senders);
        let is_open = |scope: &Scope| scope.id == self.id && scope.shut_since.is_none();
        if before > 0 && self.senders.is_empty() && state.host.drains.iter().any(is_open) {
            state.open_senders_of(&self.extent, Opening::Done);
        }
    }

    /// The nodes that have yet to answer it, or to send what they have accepted.
    pub fn awaited_nodes(&self) -> BTreeSet<PublicKey> {
        self.senders.iter().map(|it| it.node).collect()
    }
}

impl Whole<'_> {
    fn peers_of(&self, extent: &Extent) -> Vec<PeerId> {
        let peers = (0..self.host.tenants.len() as u32).map(PeerId);
        peers.filter(|&it| extent.has(Some(it)) && self.host.has_tenant(it)).collect()
    }

    pub(super) fn ask_senders_of(&mut self, extent: &Extent, shut: bool) -> Vec<AwaitedSender> {
        self.peers_of(extent).into_iter().flat_map(|peer| self.ask_senders(peer, shut)).collect()
    }

    /// For a drain that is over.
    pub(super) fn release_senders(&mut self, scope: &Scope) {
        if scope.step == Step::Cut {
            self.peers_of(&scope.extent).into_iter().for_each(|peer| self.tell_senders_of_cut(peer));
        }
        self.open_senders_of(&scope.extent, Opening::All);
    }

    /// Except those that another drain has shut too.
    fn open_senders_of(&mut self, extent: &Extent, opening: Opening) {
        for peer in self.peers_of(extent) {
            if !self.host.drains.iter().any(|it| it.shut_since.is_some() && it.extent.has(Some(peer))) {
                self.open_senders(peer, opening);
            }
        }
    }
}
