//! A planned move of a ledger, which drops no one-way message that this node has accepted.
//!
//! While the lease still holds, the ledger's objects finish their work as those of a stopping node do. A peer that
//! then leaves a keeper keeps its sessions until their messages have started.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use crate::model::{Cap, Delivery, Peer, Responder, Vat};
use crate::stopping::{FOR_ACCEPTED, FOR_SAVES, longest_wait};
use crate::tenure::{Errand, Intake, Tenure};

impl Tenure {
    /// See [`Errand`].
    pub fn errand(&self) -> Errand {
        Errand(self.errands.clone())
    }

    /// Whether there is any.
    pub fn has_errands(&self) -> bool {
        // Either this sees a new errand, or its owner sees that the work has stopped.
        std::sync::atomic::fence(SeqCst);
        Arc::strong_count(&self.errands) > 1
    }

    /// Whether [`Vat::finish_work_under`] is over. An errand that is taken after this has been seen is not waited for.
    pub fn has_stopped_work(&self) -> bool {
        std::sync::atomic::fence(SeqCst);
        self.intake() == Intake::Nothing
    }
}

impl Cap {
    /// The leaderships that this reference to a local object ends with.
    #[inline]
    fn leaderships(&self) -> impl Iterator<Item = &Arc<Tenure>> {
        let kept_for = self.hosted().and_then(|(_, host)| host.kept_for.get());
        self.gates().tenures().chain(kept_for)
    }

    #[inline]
    pub(crate) fn intake_of_move(&self) -> Intake {
        let lasting = self.leaderships().filter(|tenure| !tenure.is_ended());
        lasting.map(|tenure| tenure.intake()).max().unwrap_or(Intake::Open)
    }
}

/// A message from this node is starting. Nobody would hear that a move had cut a one-way message short.
#[inline]
pub(crate) fn note_local_start(target: &Cap, responder: &Responder) -> Option<Errand> {
    for tenure in target.leaderships().filter(|tenure| tenure.intake() != Intake::Open) {
        tenure.local_starts.fetch_add(1, Relaxed);
    }
    target.leaderships().next().filter(|_| !responder.wants_reply()).map(|tenure| tenure.errand())
}

impl Peer {
    /// Whether any of its one-way messages waits on a promise.
    pub fn has_unsent(&self) -> bool {
        Arc::strong_count(&self.unsent) > 1
    }

    /// Whether it is at a keeper which has given it up in a planned move.
    pub fn was_handed_on(&self) -> bool {
        self.kept_for.get().is_some_and(|tenure| tenure.has_stopped_work())
    }

    /// Starts no more of its messages, and refuses them. It can still send.
    pub fn stop_serving(self: &Arc<Self>) {
        self.clear_root();
        let peer = self.clone();
        self.stop_turns(move || drop(peer.empty_mailbox()));
    }
}

impl Vat {
    /// Like [`Vat::finish_work`], for the objects that end with `tenure`, which serves `peers`.
    pub fn finish_work_under(
        self: &Arc<Self>,
        tenure: Arc<Tenure>,
        peers: Vec<Arc<Peer>>,
    ) -> impl FnMut() -> bool + Send + use<> {
        let (vat, began) = (self.clone(), self.lock().host.refresh());
        let mut progress = (0, began);
        move || {
            let mut state = vat.lock();
            let (now, starts) = (state.host.refresh(), tenure.local_starts.load(Relaxed));
            if starts != progress.0 {
                progress = (starts, now);
            }
            // A backlog is worked off however long it is, but messages that go round in a circle are not.
            let counts = |it: &&Delivery| {
                it.target.leaderships().any(|it| Arc::ptr_eq(it, &tenure))
                    && (it.arrived < began + FOR_ACCEPTED || now < began + FOR_ACCEPTED)
            };
            let queued = state.host.tenants.iter().flatten().flat_map(|it| it.mailbox.startable());
            let for_queued = longest_wait(queued.filter(counts));
            let is_late = for_queued == Duration::ZERO && now >= began + FOR_ACCEPTED + FOR_SAVES;
            let for_errands = if tenure.has_errands() { FOR_SAVES } else { Duration::ZERO };
            // Such a promise may settle on one of these objects, or be behind a gate that ends with the move.
            let has_unsent = now < began + FOR_SAVES && peers.iter().any(|peer| peer.has_unsent());
            let is_over = vat.has_stopped_work()
                || is_late
                || !has_unsent && now - progress.1 >= for_queued.max(for_errands);
            tenure.set_intake(if is_over { Intake::Nothing } else { Intake::after(now - began) });
            is_over
        }
    }

    /// Like [`Vat::remove_peer`], but its one-way messages to other nodes still arrive.
    pub fn remove_moved_peer(&self, peer: &Arc<Peer>) {
        self.lock().mark_moved(peer.id);
        self.remove_peer(peer);
    }
}
