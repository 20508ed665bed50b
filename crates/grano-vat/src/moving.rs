//! A planned move of a ledger, which drops no one-way message that this node has accepted.
//!
//! While the lease still holds, the ledger's objects finish their work as those of a stopping node do. A peer that
//! then leaves a keeper keeps its sessions until their messages have started.

use std::iter::once;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use grano_wire::ObjectId;

use crate::cut::WarnedOff;
use crate::errands::{Awaited, Errand};
use crate::model::{Cap, Delivery, Peer, Responder, Tables, Vat};
use crate::stopping::{FOR_ACCEPTED, FOR_METHODS, FOR_SAVES, FOR_TASKS, longest_wait};
use crate::tenure::{Intake, Tenure};
use crate::turn::with_turn;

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
        Arc::strong_count(&self.errands) > 1 || self.held.has_any()
    }

    /// Whether a move has stopped its objects' work. An errand that is taken after this has been seen is not waited for.
    pub fn has_stopped_work(&self) -> bool {
        std::sync::atomic::fence(SeqCst);
        self.intake() == Intake::Nothing
    }
}

impl Peer {
    /// Whether a move would wait for a one-way message on a promise that it has sent on, asked for or must answer.
    pub fn has_unsent(&self) -> bool {
        self.unsent.has_any()
    }
}

impl Cap {
    /// The leaderships that this reference to a local object ends with.
    #[inline]
    pub(crate) fn leaderships(&self) -> impl Iterator<Item = &Arc<Tenure>> {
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
fn note_one_way(target: &Cap) -> Option<Errand> {
    target.leaderships().next().map(|tenure| tenure.errand())
}

/// The same for a message that is being held for a save. A move undoes its own ledger's, but must outlast another's.
pub(crate) fn note_held(target: &Cap) -> Option<Errand> {
    let tenure = target.leaderships().next()?;
    let is_own = with_turn(|turn| Some(turn.target.leaderships().any(|it| Arc::ptr_eq(it, tenure))));
    Some(if is_own == Some(true) { tenure.errand() } else { tenure.held.add() })
}

/// A move waits for the result as a shutdown does for a method.
#[inline]
pub(crate) fn note_method(target: &Cap) -> Option<Errand> {
    target.leaderships().next().map(|tenure| Errand(tenure.methods.clone()))
}

impl Tables {
    fn queued_under(&self, tenure: &Arc<Tenure>) -> impl Iterator<Item = &Delivery> {
        let queued = self.tenants.iter().flatten().flat_map(|it| it.mailbox.startable());
        queued.filter(move |it| it.target.leaderships().any(|it| Arc::ptr_eq(it, tenure)))
    }

    /// The object of each one-way message from this node that has yet to start under `tenure`.
    pub(crate) fn sends_under(&self, tenure: &Arc<Tenure>) -> impl Iterator<Item = ObjectId> {
        self.queued_under(tenure)
            .filter(|&it| longest_wait(once(it)) == FOR_ACCEPTED)
            .map(|it| it.object().id())
    }

    /// Lets the messages that a move has held fail, once it is over. Call it every tick.
    pub(crate) fn end_moves(&mut self) {
        if self.moves.extract_if(.., |tenure| tenure.is_ended()).count() > 0 {
            self.wake_held();
        }
    }
}

impl Vat {
    /// The first stage of [`Vat::prepare_move`]. If it is in time, it ends without stopping the work rather than drop a
    /// message of its peers' that waits on a promise, or one that is held for another ledger's save or is behind a long method.
    pub(crate) fn finish_work_under(
        self: &Arc<Self>,
        tenure: Arc<Tenure>,
        peers: Vec<Arc<Peer>>,
        is_in_time: bool,
    ) -> impl FnMut() -> bool + Send + use<> {
        let may_postpone = is_in_time && !tenure.refuses_promises.load(SeqCst);
        let (vat, began) = (self.clone(), self.lock().host.refresh());
        let (mut progress, mut warned) = ((0, began), WarnedOff::default());
        let (mut own, mut others) = (Awaited::default(), Awaited::default());
        let (mut last_work, mut was_working) = (began, true);
        let cutoff = began + FOR_ACCEPTED;
        let mut rounds = Rounds { left: ROUNDS, cutoff, starts: 0, last_busy: began, is_last: false };
        move || {
            let mut state = vat.lock();
            let (now, starts) = (state.host.refresh(), tenure.local_starts.load(Relaxed));
            if starts != progress.0 {
                progress = (starts, now);
            }
            let queued = || state.host.queued_under(&tenure);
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
            let is_working = now - progress.1 < for_queued.max(for_running);
            // A promise may settle on one of these objects, or be behind a gate that ends with the move. Sends that
            // follow the work are from code that stays, and may never cease.
            let has_worked =
                std::mem::replace(&mut was_working, is_working) || is_working || progress.1 == now;
            if has_worked {
                others = Awaited::of([&vat.unsent, &vat.stopping.parked_sends].map(|it| &it.for_any_move));
            }
            // A call back may start until then.
            if has_worked || tenure.intake() < Intake::Accepted {
                (own, last_work) = (Awaited::of(peers.iter().map(|peer| &*peer.unsent)), now);
            }
            let has_own = !own.are_over();
            // A busy node always has some of the others, and the ledger serves nobody meanwhile.
            let has_time = now < (began + FOR_METHODS).max(progress.1 + FOR_TASKS);
            let has_unsent = has_own || has_time && !others.are_over();
            // A trickle of work must not keep the ledger shut while it could be serving.
            let since = if may_postpone && has_own { began } else { last_work };
            let is_over = is_late || !is_working && (!has_unsent || now >= since + FOR_SAVES);
            let is_stalled = for_queued == FOR_ACCEPTED && !is_late && is_in_time;
            let is_postponed = is_stalled || may_postpone && (has_own || tenure.held.has_any());
            tenure.set_intake(Intake::after(now - began, rounds.is_last, is_over && !is_postponed));
            if rounds.is_last {
                warned.renew(&mut state);
            }
            is_over
        }
    }

    /// Like [`Vat::remove_peer`], but its one-way messages to other nodes still arrive.
    pub fn remove_moved_peer(&self, peer: &Arc<Peer>) {
        self.lock().mark_moved(peer.id);
        self.remove_peer(peer);
    }
}
