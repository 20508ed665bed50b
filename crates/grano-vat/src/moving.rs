//! A planned move of a ledger, which drops no one-way message that this node has accepted.
//!
//! While the lease still holds, the ledger's objects finish their work as those of a stopping node do. A peer that
//! then leaves a keeper keeps its sessions until their messages have started.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use grano_proto::PeerId;

use crate::model::{Cap, Delivery, Peer, Responder, Tables, Tenant, Vat};
use crate::stopping::{FOR_ACCEPTED, FOR_METHODS, FOR_SAVES, longest_wait};
use crate::tenure::{Errand, Intake, Tenure};

/// How often what a backlog has passed on is worked off in its turn, once [`FOR_ACCEPTED`] has gone by.
const ROUNDS: u32 = 8;

/// A backlog is worked off however long it is, and so is what it passes on. Messages that go round in a circle are not.
struct Rounds {
    left: u32,
    /// This round is for the messages that had arrived by then.
    cutoff: Duration,
    /// The count of starts when it began.
    starts: u64,
    last_busy: Duration,
    /// No new message is taken, and this round is for those that were.
    is_last: bool,
}

impl Rounds {
    /// `is_busy` says that some of this round's messages have yet to start.
    fn are_used_up(&mut self, is_busy: bool, starts: u64, now: Duration) -> bool {
        if is_busy {
            self.last_busy = now;
        } else if self.left > 0 && now >= self.cutoff && starts != self.starts {
            *self = Rounds { left: self.left - 1, cutoff: now, starts, last_busy: now, is_last: false };
        }
        let is_up = self.left == 0 && now >= self.last_busy + FOR_SAVES;
        if is_up && !self.is_last {
            // Some may still be held for a save.
            *self = Rounds { left: 0, cutoff: now + FOR_SAVES, starts, last_busy: now, is_last: true };
            return false;
        }
        is_up
    }
}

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
    if responder.is_unheard() { note_one_way(target) } else { note_method(target) }
}

/// A move waits for the result as it does for a save.
#[inline]
pub(crate) fn note_one_way(target: &Cap) -> Option<Errand> {
    target.leaderships().next().map(|tenure| tenure.errand())
}

/// A move waits for the result as a shutdown does for a method.
#[inline]
pub(crate) fn note_method(target: &Cap) -> Option<Errand> {
    target.leaderships().next().map(|tenure| Errand(tenure.methods.clone()))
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

impl Tables {
    /// Lets the messages that a move has held fail, once it is over. Call it every tick.
    pub(crate) fn end_moves(&mut self) {
        if self.moves.extract_if(.., |tenure| tenure.is_ended()).count() > 0 {
            let holds_any =
                |tenant: &Option<Box<Tenant>>| tenant.as_ref().is_some_and(|it| !it.mailbox.aside.is_empty());
            self.sleepers
                .extend((0..).zip(&self.tenants).filter(|(_, it)| holds_any(it)).map(|(id, _)| PeerId(id)));
        }
    }
}

impl Vat {
    /// Like [`Vat::finish_work`], for the objects that end with `tenure`, which serves `peers`.
    pub fn finish_work_under(
        self: &Arc<Self>,
        tenure: Arc<Tenure>,
        peers: Vec<Arc<Peer>>,
    ) -> impl FnMut() -> bool + Send + use<> {
        self.lock().host.moves.push(tenure.clone());
        let (vat, began) = (self.clone(), self.lock().host.refresh());
        let mut progress = (0, began);
        let cutoff = began + FOR_ACCEPTED;
        let mut rounds = Rounds { left: ROUNDS, cutoff, starts: 0, last_busy: began, is_last: false };
        move || {
            let mut state = vat.lock();
            let (now, starts) = (state.host.refresh(), tenure.local_starts.load(Relaxed));
            if starts != progress.0 {
                progress = (starts, now);
            }
            let is_under = |it: &&Delivery| it.target.leaderships().any(|it| Arc::ptr_eq(it, &tenure));
            let tenants = || state.host.tenants.iter().flatten();
            let queued = || tenants().flat_map(|it| it.mailbox.startable()).filter(is_under);
            let for_queued = longest_wait(queued());
            let is_busy = longest_wait(queued().filter(|it| it.arrived <= rounds.cutoff)) > Duration::ZERO;
            let is_late = rounds.are_used_up(is_busy, starts, now);
            let for_running = if tenure.has_errands() {
                FOR_SAVES
            } else if Arc::strong_count(&tenure.methods) > 1 {
                FOR_METHODS
            } else {
                Duration::ZERO
            };
            // Such a promise may settle on one of these objects, or be behind a gate that ends with the move.
            let has_unsent = now < progress.1 + FOR_SAVES && peers.iter().any(|peer| peer.has_unsent());
            let is_over = vat.has_stopped_work()
                || is_late
                || !has_unsent && now - progress.1 >= for_queued.max(for_running);
            tenure.set_intake(Intake::after(now - began, rounds.is_last, is_over));
            is_over
        }
    }

    /// Like [`Vat::finish_gated_sends`], before a move. It gives up sooner, or one stuck listener would stop every tenant.
    pub fn finish_gated_sends_for_move(self: &Arc<Self>) -> impl FnMut() -> bool + Send + use<> {
        self.await_gated_sends(self.now() + FOR_SAVES)
    }

    /// Like [`Vat::remove_peer`], but its one-way messages to other nodes still arrive.
    pub fn remove_moved_peer(&self, peer: &Arc<Peer>) {
        self.lock().mark_moved(peer.id);
        self.remove_peer(peer);
    }
}
