//! Holds a saved object's messages and replies until the saves before them have committed.
//!
//! All its output passes through one queue, so a turn that saves nothing cannot overtake one
//! that did.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use grano_core::turn::{self, Output};
use grano_core::{Call, Error, ErrorKind, Gate, Responder, Result};
use grano_ledger::Batch;
use parking_lot::{Mutex, MutexGuard};

use super::group::Tenant;
use super::reign::{Commit, Reign};
use crate::Peer;

thread_local! {
    /// The address of the outbox whose output this thread is releasing.
    static RELEASING: Cell<usize> = const { Cell::new(0) };
}

pub(super) struct Outbox {
    /// Every reference to the object has this gate, which ties it to its reign.
    pub gate: Arc<Gate>,
    peer: Peer,
    tenant: Arc<Tenant>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    steps: VecDeque<Step>,
    flushing: bool,
    /// While a `&mut self` method runs: replies from other tasks, which may show its changes.
    behind_turn: Option<Vec<Output>>,
    /// A save failed, so memory is ahead of the ledger and nothing more may leave.
    failure: Option<Error>,
}

enum Step {
    Wait(Commit),
    Release(Output),
}

impl State {
    fn is_idle(&self) -> bool {
        !self.flushing && self.behind_turn.is_none() && self.failure.is_none()
    }
}

impl Outbox {
    pub fn new(tenant: Arc<Tenant>, reign: &Reign) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            gate: reign.gate(0, None),
            peer: tenant.peer()?,
            tenant,
            state: Mutex::default(),
        }))
    }

    /// Whether the ledger is known to hold every save made so far.
    pub fn is_idle(&self) -> bool {
        self.state.lock().is_idle()
    }

    /// Breaks every reference to the object. It saves nothing after this, even in a running turn.
    pub fn close(&self, why: Error) {
        let _no_save_in_between = self.state.lock();
        self.gate.close(why);
    }

    /// Sends a call's reply through this outbox even if it is given after the turn.
    pub fn intercept(self: &Arc<Self>, mut call: Call) -> Call {
        if call.responder.wants_reply() {
            let (outbox, responder) = (self.clone(), call.responder);
            call.responder = Responder::callback(move |result| {
                if RELEASING.get() == Arc::as_ptr(&outbox).addr() || outbox.is_idle() {
                    return responder.reply(result);
                }
                outbox.send(turn::hold_output(|| responder.reply(result)).1);
            });
        }
        call
    }

    /// Runs code that cannot change the state.
    pub fn read<R>(self: &Arc<Self>, work: impl FnOnce() -> R) -> R {
        if self.is_idle() {
            return work();
        }
        let (result, output) = turn::hold_output(work);
        self.send(output);
        result
    }

    /// Runs code that may change the state. [`Self::end_turn`] must follow.
    pub fn begin_turn<R>(&self, work: impl FnOnce() -> R) -> (R, Output) {
        self.state.lock().behind_turn = Some(Vec::new());
        turn::hold_output(work)
    }

    /// Queues the turn's changes, and its output behind them.
    pub fn end_turn(self: &Arc<Self>, reign: &Reign, changes: Result<Batch>, output: Output) {
        let mut state = self.state.lock();
        let saving = changes.and_then(|batch| match self.gate.is_closed() {
            true => Err(Error::failed("the object was deleted, or an earlier save failed")),
            false => (!batch.is_empty()).then(|| reign.write(batch)).transpose(),
        });
        let commit = saving.unwrap_or_else(|error| {
            // At once, because the next turn's save would assume that this one was made.
            self.gate.close(unloaded());
            let undone =
                Error::failed(format!("the change was undone, because it could not be saved: {error}"));
            Some(Box::pin(std::future::ready(Err(undone))))
        });
        let replies = state.behind_turn.take().into_iter().flatten();
        state.steps.extend(commit.map(Step::Wait));
        state
            .steps
            .extend(std::iter::once(output).chain(replies).filter(|it| !it.is_empty()).map(Step::Release));
        self.flush(state);
    }

    fn send(self: &Arc<Self>, output: Output) {
        if output.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        match &mut state.behind_turn {
            Some(replies) => replies.push(output),
            None => state.steps.push_back(Step::Release(output)),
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
                (Step::Wait(commit), None) => {
                    if let Err(error) = self.tenant.services().patiently(commit).await {
                        tracing::warn!(peer = self.tenant.name, %error, "unloaded a saved object after a failed save");
                        self.close(unloaded());
                        self.state.lock().failure = Some(error);
                    }
                }
                (Step::Wait(_), Some(_)) => {}
                (Step::Release(output), failure) => {
                    let outer = RELEASING.replace(Arc::as_ptr(&self).addr());
                    scopeguard::defer!(RELEASING.set(outer));
                    match failure {
                        None => output.release(),
                        Some(failure) => output.fail(failure),
                    }
                }
            }
        }
    }

    fn next_step(&self) -> Option<(Step, Option<Error>)> {
        let mut state = self.state.lock();
        let step = state.steps.pop_front();
        state.flushing = step.is_some();
        Some((step?, state.failure.clone()))
    }
}

fn unloaded() -> Error {
    Error::new(ErrorKind::NotDelivered, "the object was unloaded after a failed save: open its ticket again")
}
