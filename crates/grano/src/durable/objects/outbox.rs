//! Writes a saved object's changes, and holds its messages and replies until those have committed.
//!
//! All its output passes through one queue, so a turn that saves nothing cannot overtake one
//! that did. While a save waits for room in the ledger the object is paused, which slows its senders.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::Shared;
use grano_ledger::Batch;
use grano_vat::turn::{self, WeakPromise};
use grano_vat::{
    Call, Cap, Errand, Error, ErrorKind, Gate, Pause, Payload, Responder, Result, Task, WeakCap,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};

use crate::durable::leadership::admission::{Admission, Place};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{Commit, LeaderTerm};
use crate::durable::objects::parcel::{Parcel, Stake};
use crate::durable::posts::Mail;
use crate::durable::records::ObjectName;
use crate::durable::saved_refs::{self, Pin, Save};
use crate::durable::state::Image;
use crate::durable::within;
use crate::{OwnedData, Peer};

/// How long the running methods of a deleted object that may have a channel can still take steps.
const LAST_STEPS: Duration = Duration::from_secs(5);

pub(in crate::durable) struct Outbox {
    /// Every reference to the object has this gate, which ties it to its term.
    pub gate: Arc<Gate>,
    pub tenant: Arc<Tenant>,
    pub term: Arc<LeaderTerm>,
    pub peer: Peer,
    pub name: ObjectName,
    /// Told whenever changes are lost, to a panic or to a failed save, and when a rollback ends.
    pub loss: Notify,
    admission: Admission,
    /// Each call that has yet to be answered has a copy.
    unanswered: Arc<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    steps: VecDeque<Step>,
    flushing: bool,
    /// Present while there are steps to take, for a shutdown and for a move.
    errand: Option<[Errand; 2]>,
    /// A step that began before any cut is running, so its save will be waited for.
    is_awaited: bool,
    /// Writes that wait for room in the ledger, and where each one's commit is awaited.
    waiting: VecDeque<(Write, oneshot::Sender<Commit>)>,
    admitting: bool,
    promises: Vec<WeakPromise>,
    object: WeakCap,
    /// Present once it has made a promise. See [`Outbox::drop_state_at_the_end`].
    undertaker: Option<Task<()>>,
    /// The same for [`Outbox::close_channels_at_the_end`].
    channel_closer: Option<Task<()>>,
    /// Present once the object is being deleted. It succeeds when that has committed.
    deletion: Option<Shared<oneshot::Receiver<()>>>,
    /// A save failed, so memory is ahead of the ledger and nothing more may leave.
    failure: Option<Error>,
}

struct Write {
    batch: Batch,
    /// Once the first write of a save is queued, the save may take effect.
    is_first: bool,
    has_posts: bool,
    pins: Option<Arc<Vec<Pin>>>,
}

enum Step {
    Admit(oneshot::Receiver<Commit>),
    Wait(Commit),
    Release(Parcel),
    /// Tells of the posts that have been saved.
    Announce(Box<dyn FnOnce() + Send>),
}

impl Outbox {
    pub fn new(tenant: Arc<Tenant>, term: Arc<LeaderTerm>, name: ObjectName) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            gate: term.gate(0),
            peer: tenant.peer()?,
            admission: term.admission(tenant.space),
            tenant,
            term,
            name,
            loss: Notify::new(),
            unanswered: Arc::default(),
            state: Mutex::default(),
        }))
    }

    /// Whether the ledger is known to hold every save made so far.
    pub fn is_idle(&self) -> bool {
        let state = self.state.lock();
        !state.flushing && state.steps.is_empty() && state.failure.is_none()
    }

    /// Fails once memory may no longer be what the ledger holds. A deletion lets the running methods end.
    pub fn check_in_use(&self) -> Result<()> {
        match self.term.is_ended() || self.gate.is_closed() && self.state.lock().deletion.is_none() {
            true => Err(Error::failed("the object was unloaded, or has moved to another node")),
            false => Ok(()),
        }
    }

    pub fn has_failed(&self) -> bool {
        self.state.lock().failure.is_some()
    }

    /// Whether somebody is waiting for a late answer, or on a promise that the object has made.
    pub fn owes_replies(&self) -> bool {
        let mut state = self.state.lock();
        state.promises.retain(WeakPromise::is_awaited);
        Arc::strong_count(&self.unanswered) > 1 || !state.promises.is_empty()
    }

    pub fn owe(&self, promises: Vec<WeakPromise>) {
        if !promises.is_empty() {
            let mut state = self.state.lock();
            state.promises.extend(promises);
            if state.undertaker.is_none() {
                state.undertaker = self.drop_state_at_the_end(state.object.clone(), Duration::ZERO);
            }
        }
    }

    /// For a method that may wait on a channel in the state, and so keep that channel's other end in memory.
    pub fn close_channels_at_the_end(&self) {
        let mut state = self.state.lock();
        if state.channel_closer.is_none() {
            state.channel_closer = self.drop_state_at_the_end(state.object.clone(), LAST_STEPS);
        }
    }

    pub fn belong_to(&self, object: &Cap) {
        self.state.lock().object = object.downgrade().unwrap_or_default();
    }

    /// Completes when the object is unloaded or deleted, or its term ends. It is `None` if the object is gone already.
    pub fn end(&self) -> Option<impl Future<Output = Error> + Send + use<>> {
        let object = self.state.lock().object.clone();
        self.end_of(&object)
    }

    fn end_of(&self, object: &WeakCap) -> Option<impl Future<Output = Error> + Send + use<>> {
        Some(object.upgrade()?.through(&self.gate).ok()?.when_broken())
    }

    /// Once the gate has closed no method can use a `Resolver` in the state, and only its drop fails the promise.
    fn drop_state_at_the_end(&self, object: WeakCap, grace: Duration) -> Option<Task<()>> {
        let end = self.end_of(&object)?;
        let runtime = self.tenant.services().runtime.clone();
        Some(self.peer.raw().spawn(async move {
            end.await;
            if !grace.is_zero() {
                within(&runtime, grace, pending::<()>()).await;
            }
            while object.upgrade().and_then(|it| it.pause()).is_some_and(|paused| !paused.empty()) {
                within(&runtime, Duration::from_millis(20), pending::<()>()).await;
            }
        }))
    }

    /// Waits until the ledger holds every save made so far.
    pub async fn settled(self: &Arc<Self>) -> Result<()> {
        self.settled_with(()).await
    }

    /// The same. It drops `kept` at that moment, whenever it is next polled.
    pub async fn settled_with(self: &Arc<Self>, kept: impl Send + 'static) -> Result<()> {
        let (waiter, reply) = Responder::pair();
        let responder = Responder::callback(move |outcome| {
            drop(kept);
            waiter.pass_on(outcome);
        });
        self.queue(Parcel::new(turn::hold_output(|| responder.reply(Ok(Payload::default()))).1, None));
        self.release();
        reply.await.map(drop)
    }

    /// Breaks every reference to the object and its facets. It saves nothing after this, even in a running turn.
    pub fn close(&self, why: Error) {
        let no_save_in_between = self.state.lock();
        self.gate.close(why.clone());
        drop(no_save_in_between);
        self.term.memory(self.tenant.space).facets.close(&self.name, &why);
    }

    /// Gives the object up, because its memory can no longer be trusted to match the ledger.
    pub fn unload(&self, error: &Error) {
        tracing::warn!(peer = self.tenant.name, error = ?error.message(), "unloaded a saved object");
        self.close(unloaded());
    }

    /// Call this before closing an object to delete it, and signal the result once that has committed.
    ///
    /// A method that is still running then counts as having come before the deletion, so it needs no save.
    pub fn begin_deletion(&self) -> Option<oneshot::Sender<()>> {
        let ((committed, deletion), mut state) = (oneshot::channel(), self.state.lock());
        // Memory that has been given up is not what is being deleted.
        (!self.gate.is_closed()).then(|| {
            state.deletion = Some(deletion.shared());
            committed
        })
    }

    pub fn stake_in(&self, call: &mut Call) -> Arc<Stake> {
        Stake::of(call, &self.unanswered)
    }

    /// What would bring the ledger up to the object's `state`.
    pub fn changes(
        &self,
        image: &mut Image,
        state: &impl OwnedData,
        post: impl FnOnce(&mut Batch) -> Result<Mail>,
    ) -> Result<Save> {
        saved_refs::save(image, state, &self.term, self.tenant.space, &self.name, post)
    }

    /// Queues a turn's changes. Whatever is queued later waits for them to commit.
    pub fn save(self: &Arc<Self>, changes: Result<Save>) {
        if changes.as_ref().is_ok_and(|save| save.batches.is_empty()) {
            return;
        }
        let mut state = self.lock_for_work();
        // The node would no longer wait for the commit, and so could keep the change and drop its messages.
        match if !state.is_awaited && self.has_stopped_work() {
            Err(Error::failed("the node is stopping, or the peer is moving"))
        } else {
            changes
        } {
            Ok(Save { batches, pins, mail }) => {
                let has_posts = mail.announce.is_some();
                let pins = (!pins.is_empty()).then(|| Arc::new(pins));
                for (index, batch) in batches.into_iter().enumerate() {
                    let pins = pins.clone();
                    self.admit(&mut state, Write { batch, is_first: index == 0, has_posts, pins });
                }
                state.steps.extend(mail.announce.map(Step::Announce));
            }
            Err(error) => state.steps.push_back(Step::Wait(self.refuse(undone(&error)))),
        }
    }

    fn has_stopped_work(&self) -> bool {
        self.peer.raw().vat().has_stopped_work() || self.term.tenure.has_stopped_work()
    }

    /// For a step between turns, which a cut cannot see. Keep the result until it is saved. `None` after a cut.
    pub fn begin_step(&self) -> Option<impl Drop + '_> {
        let errands = [self.peer.raw().vat().errand(), self.term.tenure.errand()];
        (!self.has_stopped_work()).then(|| {
            self.state.lock().is_awaited = true;
            scopeguard::guard(errands, |_| self.state.lock().is_awaited = false)
        })
    }

    fn lock_for_work(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.errand.get_or_insert_with(|| [self.peer.raw().vat().errand(), self.term.tenure.errand()]);
        state
    }

    /// Queues output behind every save so far. [`Self::release`] must follow.
    pub fn queue(&self, parcel: Parcel) {
        if !parcel.is_empty() {
            self.lock_for_work().steps.push_back(Step::Release(parcel));
        }
    }

    fn admit(self: &Arc<Self>, state: &mut State, write: Write) {
        if !state.admitting
            && let Some(place) = self.admission.try_admit(&write.batch)
        {
            let commit = self.write(state, place, write);
            return state.steps.push_back(Step::Wait(commit));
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
            let _ = written.send(self.write(&self.state.lock(), place, write));
        }
    }

    /// The state is locked, so that the object cannot be closed meanwhile.
    fn write(
        &self,
        state: &State,
        place: Place,
        Write { batch, is_first, has_posts, pins: _pins }: Write,
    ) -> Commit {
        let unsaved = move |error: Error| if is_first { undone(&error) } else { cut_short(&error) };
        let closed = || Error::failed("the object was unloaded");
        let writing = match &state.deletion {
            // Its state needs no save, but its posts and receipts would be lost.
            Some(_) if has_posts => Err(Error::failed("the object is being deleted")),
            Some(deletion) => {
                return deletion.clone().map(move |it| it.map_err(|_| unsaved(closed()))).boxed();
            }
            None if self.gate.is_closed() => Err(closed()),
            None => self.term.write_in(self.tenant.space, place, batch),
        };
        writing.unwrap_or_else(|error| self.refuse(unsaved(error)))
    }

    fn refuse(&self, error: Error) -> Commit {
        // At once, because the next turn's save would assume that this one was made.
        self.gate.close(unloaded());
        Box::pin(std::future::ready(Err(error)))
    }

    /// Sends what has no save ahead of it from this thread, and leaves the rest to a task.
    pub fn release(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if !state.flushing
            && let Some(Step::Release(parcel)) = state.steps.pop_front_if(|it| matches!(it, Step::Release(_)))
        {
            state.flushing = true;
            let failure = state.failure.clone();
            MutexGuard::unlocked(&mut state, || parcel.let_out(&self.peer, failure));
            state.flushing = false;
        }
        self.flush(state);
    }

    /// Leaves all of that to a task, for code whose own output is being held.
    pub fn release_later(self: &Arc<Self>) {
        self.flush(self.state.lock());
    }

    fn flush(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        if state.steps.is_empty() && !state.flushing {
            state.errand = None;
        } else if !std::mem::replace(&mut state.flushing, true) {
            drop(state);
            let outbox = scopeguard::guard(self.clone(), |outbox| outbox.abandon());
            self.peer.spawn(async move {
                outbox.take_steps().await;
                scopeguard::ScopeGuard::into_inner(outbox);
            });
        }
    }

    async fn take_steps(&self) {
        while let Some((step, failure)) = self.next_step() {
            match (step, failure) {
                (Step::Release(parcel), failure) => parcel.let_out(&self.peer, failure),
                (_, Some(_)) => {}
                (Step::Announce(announce), None) => announce(),
                (Step::Wait(commit), None) => self.wait_for(commit).await,
                // No time limit: the writes ahead of this one each have theirs.
                (Step::Admit(written), None) => {
                    self.wait_for(written.await.unwrap_or_else(|_| self.refuse(stopped()))).await;
                }
            }
        }
    }

    async fn wait_for(&self, commit: Commit) {
        if let Err(error) = self.tenant.services().patiently(commit).await {
            self.unload(&error);
            self.state.lock().failure = Some(error);
            self.loss.notify_waiters();
        }
    }

    /// For when the peer's tasks have stopped, and so the queue no longer moves.
    fn abandon(&self) {
        self.state.lock().failure.get_or_insert_with(stopped);
        while let Some((step, failure)) = self.next_step() {
            if let Step::Release(parcel) = step {
                parcel.let_out(&self.peer, failure);
            }
        }
    }

    fn next_step(&self) -> Option<(Step, Option<Error>)> {
        let mut state = self.state.lock();
        let step = state.steps.pop_front();
        state.flushing = step.is_some();
        state.errand.take_if(|_| step.is_none());
        Some((step?, state.failure.clone()))
    }
}

/// Pauses the object whose method is running.
pub(in crate::durable) fn pause_this() -> Pause {
    turn::this().and_then(|this| this.pause()).expect("a method of a hosted object is running")
}

fn undone(why: &Error) -> Error {
    Error::failed(format!("{}{why}", crate::waiting_home::UNDONE))
}

fn cut_short(why: &Error) -> Error {
    Error::new(ErrorKind::OutcomeUnknown, format!("the save was cut short: {why}"))
}

fn stopped() -> Error {
    Error::new(ErrorKind::OutcomeUnknown, "the host stopped before the change was saved")
}

fn unloaded() -> Error {
    Error::new(ErrorKind::NotDelivered, "the object was unloaded after a failed save: open its ticket again")
}
