//! Writes a saved object's changes, and holds its messages and replies until those have committed.
//!
//! All its output passes through one queue, so a turn that saves nothing cannot overtake one
//! that did. While a save waits for room in the ledger the object is paused, which slows its senders.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use grano_ledger::Batch;
use grano_vat::turn::{self, Output};
use grano_vat::{Call, Error, ErrorKind, Gate, Pause, Payload, Responder, Result};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::admission::{Admission, Place};
use super::group::Tenant;
use super::term::{Commit, LeaderTerm};
use crate::Peer;

thread_local! {
    /// The address of the outbox whose output this thread is releasing.
    static RELEASING: Cell<usize> = const { Cell::new(0) };
}

pub(super) struct Outbox {
    /// Every reference to the object has this gate, which ties it to its term.
    pub gate: Arc<Gate>,
    pub tenant: Arc<Tenant>,
    pub term: Arc<LeaderTerm>,
    pub peer: Peer,
    admission: Admission,
    unanswered: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    steps: VecDeque<Step>,
    flushing: bool,
    /// Writes that wait for room in the ledger, and where each one's commit is awaited.
    waiting: VecDeque<(Write, oneshot::Sender<Commit>)>,
    admitting: bool,
    /// How many methods are running their code right now.
    turns: usize,
    /// Replies that other tasks gave meanwhile, which may show those methods' changes.
    behind_turn: Vec<Output>,
    /// A save failed, so memory is ahead of the ledger and nothing more may leave.
    failure: Option<Error>,
}

struct Write {
    batch: Batch,
    /// Once the first write of a save is queued, the save may take effect.
    is_first: bool,
}

enum Step {
    Admit(oneshot::Receiver<Commit>),
    Wait(Commit),
    Release(Output),
}

impl State {
    fn is_idle(&self) -> bool {
        !self.flushing && self.steps.is_empty() && self.turns == 0 && self.failure.is_none()
    }
}

impl Outbox {
    pub fn new(tenant: Arc<Tenant>, term: Arc<LeaderTerm>) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            gate: term.gate(0),
            peer: tenant.peer()?,
            admission: term.admission(tenant.space),
            tenant,
            term,
            unanswered: 0.into(),
            state: Mutex::default(),
        }))
    }

    /// Whether the ledger is known to hold every save made so far.
    pub fn is_idle(&self) -> bool {
        self.state.lock().is_idle()
    }

    /// Whether a caller is waiting for a late answer.
    pub fn owes_replies(&self) -> bool {
        self.unanswered.load(Relaxed) > 0
    }

    /// Waits until the ledger holds every save made so far.
    pub async fn settled(self: &Arc<Self>) -> Result<()> {
        let (responder, reply) = Responder::pair();
        self.queue([turn::hold_output(|| responder.reply(Ok(Payload::default()))).1]);
        reply.await.map(drop)
    }

    /// Breaks every reference to the object. It saves nothing after this, even in a running turn.
    pub fn close(&self, why: Error) {
        let _no_save_in_between = self.state.lock();
        self.gate.close(why);
    }

    /// Gives the object up, because its memory can no longer be trusted to match the ledger.
    pub fn unload(&self, error: &Error) {
        tracing::warn!(peer = self.tenant.name, error = ?error.message(), "unloaded a saved object");
        self.close(unloaded());
    }

    /// Sends a call's reply through this outbox even if it is given after the turn.
    pub fn intercept(self: &Arc<Self>, mut call: Call) -> Call {
        if call.responder.wants_reply() {
            let outbox = self.clone();
            self.unanswered.fetch_add(1, Relaxed);
            call.responder = call.responder.intercept(move |responder, result| {
                outbox.unanswered.fetch_sub(1, Relaxed);
                if RELEASING.get() == Arc::as_ptr(&outbox).addr() || outbox.is_idle() {
                    return responder.reply(result);
                }
                outbox.send(turn::hold_output(|| responder.reply(result)).1);
            });
        }
        call
    }

    /// Runs a method's code. [`Self::end_turn`] must follow.
    pub fn begin_turn<R>(&self, work: impl FnOnce() -> R) -> (R, Output) {
        self.state.lock().turns += 1;
        turn::hold_output(work)
    }

    /// Queues a turn's changes. Whatever is queued later waits for them to commit.
    pub fn save(self: &Arc<Self>, changes: Result<Vec<Batch>>) {
        match changes {
            Ok(batches) if batches.is_empty() => {}
            Ok(batches) => {
                let mut state = self.state.lock();
                for (index, batch) in batches.into_iter().enumerate() {
                    self.admit(&mut state, Write { batch, is_first: index == 0 });
                }
            }
            Err(error) => {
                let mut state = self.state.lock();
                state.steps.push_back(Step::Wait(self.refuse(undone(&error))));
            }
        }
    }

    /// Queues the turn's output. [`Self::release`] must follow.
    pub fn end_turn(&self, output: Output) {
        let mut state = self.state.lock();
        state.turns -= 1;
        let replies = std::mem::take(&mut state.behind_turn);
        state
            .steps
            .extend(std::iter::once(output).chain(replies).filter(|it| !it.is_empty()).map(Step::Release));
    }

    /// Queues output that no running turn has a part in.
    pub fn queue(self: &Arc<Self>, outputs: impl IntoIterator<Item = Output>) {
        let steps: Vec<_> = outputs.into_iter().map(Step::Release).collect();
        let mut state = self.state.lock();
        state.steps.extend(steps);
        self.flush(state);
    }

    fn admit(self: &Arc<Self>, state: &mut State, write: Write) {
        if !state.admitting
            && let Some(place) = self.admission.try_admit(&write.batch)
        {
            return state.steps.push_back(Step::Wait(self.write(place, write)));
        }
        let (written, commit) = oneshot::channel();
        state.waiting.push_back((write, written));
        state.steps.push_back(Step::Admit(commit));
        if !std::mem::replace(&mut state.admitting, true) {
            self.peer.spawn(self.clone().admit_waiting(pause_this()));
        }
    }

    async fn admit_waiting(self: Arc<Self>, _pause: Pause) {
        let next = || {
            let mut state = self.state.lock();
            state.admitting = !state.waiting.is_empty();
            state.waiting.pop_front()
        };
        while let Some((write, written)) = next() {
            let place = self.admission.admit(&write.batch).await;
            let _no_close_in_between = self.state.lock();
            let _ = written.send(self.write(place, write));
        }
    }

    /// The state must be locked.
    fn write(&self, place: Place, Write { batch, is_first }: Write) -> Commit {
        let writing = match self.gate.is_closed() {
            true => Err(Error::failed("the object was deleted, or an earlier save failed")),
            false => self.term.write_in(place, batch),
        };
        writing.unwrap_or_else(|error| self.refuse(if is_first { undone(&error) } else { cut_short(&error) }))
    }

    fn refuse(&self, error: Error) -> Commit {
        // At once, because the next turn's save would assume that this one was made.
        self.gate.close(unloaded());
        Box::pin(std::future::ready(Err(error)))
    }

    fn send(self: &Arc<Self>, output: Output) {
        let mut state = self.state.lock();
        match state.turns {
            0 => state.steps.push_back(Step::Release(output)),
            _ => state.behind_turn.push(output),
        }
        self.flush(state);
    }

    /// Sends what has no save ahead of it from this thread, and leaves the rest to a task.
    pub fn release(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if !state.flushing
            && let Some(Step::Release(output)) = state.steps.pop_front_if(|it| matches!(it, Step::Release(_)))
        {
            state.flushing = true;
            let failure = state.failure.clone();
            MutexGuard::unlocked(&mut state, || self.let_out(output, failure));
            state.flushing = false;
        }
        self.flush(state);
    }

    fn flush(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if !state.steps.is_empty() && !std::mem::replace(&mut state.flushing, true) {
            drop(state);
            self.peer.spawn(self.clone().take_steps());
        }
    }

    async fn take_steps(self: Arc<Self>) {
        while let Some((step, failure)) = self.next_step() {
            match (step, failure) {
                (Step::Release(output), failure) => self.let_out(output, failure),
                (Step::Admit(_) | Step::Wait(_), Some(_)) => {}
                (Step::Wait(commit), None) => self.wait_for(commit).await,
                // No time limit: the writes ahead of this one each have theirs.
                (Step::Admit(written), None) => {
                    let stopped = |_| self.refuse(cut_short(&Error::failed("the node has stopped")));
                    self.wait_for(written.await.unwrap_or_else(stopped)).await;
                }
            }
        }
    }

    async fn wait_for(&self, commit: Commit) {
        if let Err(error) = self.tenant.services().patiently(commit).await {
            self.unload(&error);
            self.state.lock().failure = Some(error);
        }
    }

    fn let_out(&self, output: Output, failure: Option<Error>) {
        let outer = RELEASING.replace(std::ptr::from_ref(self).addr());
        scopeguard::defer!(RELEASING.set(outer));
        match failure {
            None => output.release(),
            Some(failure) => output.fail(failure),
        }
    }

    fn next_step(&self) -> Option<(Step, Option<Error>)> {
        let mut state = self.state.lock();
        let step = state.steps.pop_front();
        state.flushing = step.is_some();
        Some((step?, state.failure.clone()))
    }
}

/// The same output, but that it sends nothing and gives `error` to everyone who waits.
pub(super) fn failed(output: Output, error: &Error) -> Output {
    turn::hold_output(|| output.fail(error.clone())).1
}

/// Pauses the object whose method is running.
pub(super) fn pause_this() -> Pause {
    turn::this().and_then(|this| this.pause()).expect("a method of a hosted object is running")
}

fn undone(why: &Error) -> Error {
    Error::failed(format!("the change was undone, because it could not be saved: {why}"))
}

fn cut_short(why: &Error) -> Error {
    Error::new(ErrorKind::OutcomeUnknown, format!("the save was cut short: {why}"))
}

fn unloaded() -> Error {
    Error::new(ErrorKind::NotDelivered, "the object was unloaded after a failed save: open its ticket again")
}
