//! Adding and removing the node's own peers.

use std::collections::BTreeSet;

use grano_wire::{PublicKey, Time};

use crate::errors::REMOVED;
use crate::errors::moved;
use crate::host::Host;
use crate::ids::{PeerId, SessionId};
use crate::node::endpoint::{Endpoint, Task};
use crate::slice::{Slice, Unfinished};

impl<H: Host> Endpoint<H> {
    /// Adds a peer, in place of any other with its key.
    pub fn add_peer(&mut self, key: PublicKey) -> PeerId {
        let peer = self.accounts.open();
        self.node.peers.add(key, peer);
        self.plan_rejoining();
        peer
    }

    /// The peer with this key, unless it has been removed.
    pub fn peer(&self, key: &PublicKey) -> Option<PeerId> {
        self.node.peers.find(key)
    }

    /// Lets the peer open no more sessions.
    pub fn unlist_peer(&mut self, peer: PeerId) {
        self.node.peers.unlist(peer);
    }

    /// Frees the number of a peer that has no session left, and for which no worker counts anything more.
    pub fn forget_peer(&mut self, peer: PeerId) {
        self.node.peers.unlist(peer);
        self.node.peers.set_moved(peer, false);
        self.node.peers.set_suspended(peer, false);
        self.accounts.close(peer);
    }

    /// Breaks every reference to these peers' objects, and every one that they hold. They share one slice, and chores
    /// do the rest.
    pub fn remove_peers(&mut self, peers: impl IntoIterator<Item = PeerId>) {
        let slice = &mut Slice::new();
        for peer in peers {
            let is_new = self.node.peers.begin_removal(peer);
            if self.break_sessions_of(peer, slice).is_err() && is_new {
                self.agenda.tasks.push_back(Task::RemovePeer(peer));
                let worker = self.worker();
                self.host.wake(worker);
            }
        }
    }

    pub(super) fn break_sessions_of(&mut self, peer: PeerId, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(key) = self.node.peers.links(peer, 1).pop()
            && self.node.peers.is_being_removed(peer)
        {
            match self.on(key, |link| link.break_sessions_of(peer, slice)) {
                Some(outcome) => outcome?,
                None => self.node.peers.leave(peer, key),
            }
        }
        self.node.peers.end_removal(peer);
        Ok(())
    }
}

/// Peers that have moved away.
impl<H: Host> Endpoint<H> {
    /// Says that the peer's removal is a move, which drops none of the messages that it has sent.
    pub fn mark_moved(&mut self, peer: PeerId) {
        self.node.peers.set_moved(peer, true);
    }

    /// A peer that had moved away has been removed for good, so nothing more that it sent may start.
    pub fn end_flushes_of(&mut self, peer: PeerId) {
        self.node.peers.set_moved(peer, false);
        for session in self.node.peers.flushes(|other| other == peer) {
            self.break_session(session, REMOVED);
        }
    }

    /// Has what it sent wait at its hosts, or go on.
    pub fn suspend_flushes_of(&mut self, peer: PeerId, is_suspended: bool) {
        if self.node.peers.set_suspended(peer, is_suspended) {
            for session in self.node.peers.flushes(|other| other == peer) {
                self.on(session.link, |link| link.say_suspend(session, is_suspended));
            }
        }
    }

    /// Whether another node may still start what the peer sent before it moved away.
    pub fn has_flushes(&mut self, peer: PeerId) -> bool {
        self.node.peers.is_being_removed(peer)
            || self.node.peers.flushes(|other| other == peer).into_iter().any(|it| self.is_unreported(it))
    }

    fn is_unreported(&mut self, session: SessionId) -> bool {
        self.on(session.link, |link| link.is_unreported(session)).unwrap_or_default()
    }

    /// For when a peer has been added.
    fn plan_rejoining(&mut self) {
        let flushes = self.node.peers.flushes(|_| true).into_iter();
        let (going, over): (BTreeSet<_>, _) = flushes.partition(|&session| self.is_unreported(session));
        self.node.peers.end_flushes(|session| over.contains(&session));
        for session in going {
            self.on(session.link, |link| link.rejoin_if_back(session));
        }
    }

    pub(super) fn expire_flushes(&mut self, now: Time) {
        let slice = &mut Slice::new();
        while slice.waiter().is_ok()
            && let Some(session) = self.node.peers.take_expired_flush(now)
        {
            self.break_session(session, moved().message());
        }
    }
}
