//! Removing peers. A step that holds every worker takes a few of them, and leaves their mail and sessions to others.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::PeerId;
use grano_proto::rules::Rule;

use crate::flat;
use crate::mailbox::queue::Deliver;
use crate::peer::Peer;
use crate::vat::{Links, State, Vat};
use crate::wait::notify_all;
use crate::workers::Whole;

/// How many peers one step should add or remove.
pub const PEERS_AT_ONCE: usize = 32;

impl Vat {
    /// Breaks every reference to the peer's objects, and every one that it holds on other nodes.
    ///
    /// That waits for turns which other threads are starting, and for what its facets have forwarded to other nodes for
    /// its neighbours: see [`Peer::removed`].
    pub fn remove_peer(&self, peer: &Arc<Peer>) {
        self.remove_few(std::slice::from_ref(peer), false);
    }

    /// Like [`Vat::remove_peer`], but its one-way messages to other nodes still arrive.
    pub fn remove_moved_peer(&self, peer: &Arc<Peer>) {
        self.remove_moved_peers(std::slice::from_ref(peer));
    }

    /// The same for any number.
    pub fn remove_moved_peers(&self, peers: &[Arc<Peer>]) {
        peers.chunks(PEERS_AT_ONCE).for_each(|few| self.remove_few(few, true));
    }

    fn remove_few(&self, peers: &[Arc<Peer>], have_moved: bool) {
        assert!(peers.iter().all(|peer| std::ptr::eq(self, &*peer.vat)), "the peer is on another node");
        let (mut state, mut stopped) = (self.lock_all(), Vec::new());
        for peer in peers {
            if have_moved {
                state.mark_moved(peer.id);
                peer.owed.has_left.store(true, SeqCst);
            }
            state.unlist_peer(peer.id);
            let (ending, peer) = (state.end_turns(peer.id), peer.clone());
            let mut last = ending.lock();
            if last.starting > 0 && Rule::RemovalAwaitsTurns.holds() {
                last.then.push(Box::new(move || peer.vat.clone().retire_stopped(vec![peer], have_moved)));
            } else {
                stopped.push(peer);
            }
        }
        drop(state);
        self.retire_stopped(stopped, have_moved);
    }

    fn retire_stopped(&self, mut peers: Vec<Arc<Peer>>, have_moved: bool) {
        peers.retain(|peer| !peer.retires_behind_forwards(have_moved));
        self.retire(&peers);
    }

    /// Breaks every reference to and from them.
    pub(crate) fn retire(&self, peers: &[Arc<Peer>]) {
        for few in peers.chunks(PEERS_AT_ONCE) {
            // First, so that each waiting call is told for certain that it did not run.
            self.cut_off(self.empty_mailboxes(few), few);
        }
    }

    /// Ends their sessions, their gates and all that they hold. It may be repeated.
    pub(crate) fn cut_off(&self, mut state: Whole<'_>, peers: &[Arc<Peer>]) {
        peers.iter().for_each(|peer| peer.is_removed.store(true, SeqCst));
        state.remove_peers(peers.iter().map(|peer| peer.id));
        drop(state);
        for peer in peers {
            peer.end_presence();
            peer.clear_root();
            peer.close_gates();
            notify_all(&peer.removal);
        }
    }

    /// Starts no more of their messages, and refuses them in slices. Returns the lock under which none is left.
    pub(crate) fn empty_mailboxes(&self, peers: &[Arc<Peer>]) -> Whole<'_> {
        let are_empty = |state: &mut State| peers.iter().all(|peer| state.empty_mailbox(peer.id));
        loop {
            let mut state = self.lock_all();
            peers.iter().for_each(|peer| drop(state.end_turns(peer.id)));
            if state.states_mut().all(are_empty) && !state.has_mail() {
                return state;
            }
            drop(state);
            for worker in self.workers.iter() {
                // The lock is free between two slices.
                while !are_empty(&mut Links::with_mail(worker)) {}
            }
        }
    }

    /// Frees the number of a peer that no worker has a row for. A ledger's are dropped together, so they share a step.
    pub(crate) fn forget(self: Arc<Self>, peer: PeerId) {
        self.forgotten.lock().push(peer);
        flat::run(move || {
            let peers = std::mem::take(&mut *self.forgotten.lock());
            for few in peers.chunks(PEERS_AT_ONCE) {
                let mut state = self.lock_all();
                few.iter().for_each(|&peer| state.forget_peer(peer));
            }
        });
    }
}
