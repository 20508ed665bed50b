//! The methods and late answers that use one instance of a saved object, and the one path that their output takes.
//!
//! Whatever they send leaves after the save of all that it could have seen. The exception is what an async method
//! sends before a wait: it may be waiting for those very messages.

use std::future::pending;
use std::mem::take;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_vat::turn::{self, LateAnswer, Output};
use parking_lot::{Mutex, MutexGuard};

use super::deferral::{self, Deferral};
use super::outbox::Outbox;
use super::parcel::{Parcel, Stake};
use super::{late, within};

/// How long the methods that overlapped a panic have to end by themselves.
const LAST_STEPS: Duration = Duration::from_secs(2);

pub(super) struct Overlap {
    pub outbox: Arc<Outbox>,
    /// Held while the program's code runs, so that each change is known to be that code's. And held until a save
    /// is queued, so that saves and output are queued in the order in which they were made.
    state: Mutex<State>,
}

#[derive(Default)]
pub(super) struct State {
    /// Async `&self` methods that are waiting.
    pub waiting: usize,
    /// Waiting methods that have changed the state, or may have. Nothing is saved while there is one.
    pub halfway: usize,
    /// A panic left a half change in memory, which is read again once the waiting methods have ended.
    pub is_spoiled: bool,
    /// That undoes the work of a one-way message, whose sender only a break can tell.
    pub has_lost_one_way: bool,
    pub deferral: Option<Box<Deferral>>,
    /// Whether a task keeps the deferral's time limit.
    pub is_timed: bool,
}

/// One step of a method or of a late answer. [`Turn::leave`] must end it.
pub(super) struct Turn<'a> {
    overlap: &'a Arc<Overlap>,
    state: MutexGuard<'a, State>,
    late: Option<(LateAnswer, Arc<Stake>)>,
}

impl Overlap {
    pub fn new(outbox: Arc<Outbox>) -> Arc<Self> {
        Arc::new(Self { outbox, state: Mutex::default() })
    }

    /// Completes once a waiting method should be stopped. Its call has failed, and the object cannot be read again before its end.
    pub async fn holds_up_a_rollback(&self) {
        loop {
            let loss = self.outbox.loss.notified();
            if self.state.lock().is_spoiled {
                break;
            }
            loss.await;
        }
        Box::pin(within(&self.outbox.tenant.services().runtime, LAST_STEPS, pending::<()>())).await;
    }

    pub fn has_lost_one_way(&self) -> bool {
        self.state.lock().has_lost_one_way
    }

    pub fn enter(self: &Arc<Self>) -> Turn<'_> {
        Turn { overlap: self, state: self.state.lock(), late: None }
    }
}

impl Turn<'_> {
    /// Runs the program's code. If that leaves a late answer, what it does before its first wait is part of this step.
    pub fn run<R>(&mut self, stake: &Arc<Stake>, code: impl FnOnce() -> R) -> (R, Output) {
        let (result, mut output) = turn::hold_output(code);
        if let Some(mut late) = output.late.take() {
            let (progress, first) = turn::hold_output(|| late::begin(&mut late));
            output.append(first);
            self.late = progress.is_pending().then(|| (late, stake.clone()));
        }
        self.overlap.outbox.owe(take(&mut output.promises));
        (result, output)
    }

    /// Sends what a `&self` method has sent before a wait. `waiter` lives for as long as the method does.
    pub fn wait(&mut self, mut output: Output, waiter: &Arc<()>) {
        output.mark_own_calls(waiter);
        self.send_unsaved(Parcel::new(output, None));
    }

    /// Sends output that needs no new save, except for what would pass a held message.
    pub fn send_unsaved(&mut self, mut parcel: Parcel) {
        if let Some(deferral) = &mut self.state.deferral {
            deferral.hold_behind(&mut parcel);
        }
        self.overlap.outbox.queue(parcel);
    }

    /// Sends the last output of a method, once all that is in memory now has been saved.
    pub fn send(&mut self, parcel: Parcel) {
        self.send_saved(parcel, false);
    }

    /// The same for any output. `is_waiting` says whether the code that made it has yet to end.
    pub fn send_saved(&mut self, mut parcel: Parcel, is_waiting: bool) {
        if self.halfway == 0 || parcel.is_refused() {
            return self.overlap.outbox.queue(parcel);
        }
        // The method that is halfway may be this very caller.
        if parcel.stake.as_ref().is_some_and(|stake| stake.is_own()) {
            let replies = parcel.output.take_replies();
            self.send_unsaved(parcel.with(replies));
        }
        parcel.stake.iter().for_each(|stake| stake.is_deferred.store(true, Relaxed));
        self.deferral().hold(parcel, is_waiting);
    }

    /// Fails the call of a method or late answer that overlapped a panic.
    pub fn send_undone(&mut self, parcel: Parcel) {
        self.has_lost_one_way |= parcel.is_of_one_way();
        self.send(parcel.undone_by_a_panic());
    }

    pub fn deferral(&mut self) -> &mut Deferral {
        self.state.deferral.get_or_insert_default()
    }

    /// Another method has got halfway.
    pub fn prolong(&mut self) {
        self.state.deferral.iter_mut().for_each(|deferral| deferral.prolong());
    }

    /// The saves that have been queued hold all that is in memory.
    pub fn all_saved(&mut self) {
        self.end_deferral(|parcel| parcel);
    }

    /// All that is not saved is being undone.
    pub fn spoil(&mut self) {
        self.is_spoiled = true;
        self.has_lost_one_way |= self.deferral.as_ref().is_some_and(|deferral| deferral.has_one_way);
        self.end_deferral(Parcel::undone_by_a_panic);
        self.overlap.outbox.loss.notify_waiters();
    }

    fn end_deferral(&mut self, fate: impl Fn(Parcel) -> Parcel) {
        if let Some(deferral) = self.state.deferral.take() {
            deferral.end().for_each(|parcel| self.overlap.outbox.queue(fate(parcel)));
        }
    }

    pub fn leave(self) {
        let Self { overlap, mut state, late } = self;
        let needs_timer = state.deferral.is_some() && !std::mem::replace(&mut state.is_timed, true);
        drop(state);
        if needs_timer {
            deferral::keep_time(overlap);
        }
        if let Some((late, stake)) = late {
            overlap.outbox.peer.spawn(late::finish(overlap.clone(), stake, late));
        }
        overlap.outbox.release();
    }
}

impl Deref for Turn<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl DerefMut for Turn<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.state
    }
}
