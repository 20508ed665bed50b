//! A save that must wait, because memory also holds an async `&self` method's half change.
//!
//! The methods that have ended meanwhile wait with it: their replies, and the messages that they sent.

use std::future::pending;
use std::mem::take;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use grano_vat::turn::{self, Output};
use grano_vat::{Call, Error, ErrorKind, Pause, Result, WeakCap};
use parking_lot::Mutex;

use super::outbox::{Outbox, failed};
use super::within;

/// The method that is halfway may be waiting for one of the replies, so they are not held for ever.
const LIMIT: Duration = Duration::from_secs(10);
/// How long the object takes messages between two pauses.
const SLICE: Duration = Duration::from_millis(20);

pub(super) struct Deferral {
    outbox: Arc<Outbox>,
    state: Mutex<State>,
}

enum State {
    Waiting(Waiting),
    /// With what the callers are told, unless the save has been queued.
    Over(Result<()>),
}

#[derive(Default)]
struct Waiting {
    /// What the methods sent, in order.
    outputs: Vec<Output>,
    /// Whether that is more than replies, and so must not be overtaken by a message.
    has_messages: bool,
    /// Replies that came late, or whose output could not wait.
    replies: Vec<Output>,
    /// Whether another method has got halfway since this was last looked at.
    is_prolonged: bool,
    pause: Option<Pause>,
}

/// Ties a call's reply to the deferral that its change is in, if it turns out to be in one.
#[derive(Clone, Default)]
pub(super) struct Stake(Arc<OnceLock<Arc<Deferral>>>);

impl Stake {
    pub fn of(call: &mut Call) -> Self {
        let stake = Self::default();
        if call.responder.wants_reply() {
            let Self(deferral) = stake.clone();
            call.responder =
                take(&mut call.responder).intercept(move |responder, result| match deferral.get() {
                    Some(deferral) => deferral.answer(turn::hold_output(|| responder.reply(result)).1),
                    None => responder.reply(result),
                });
        }
        stake
    }
}

impl Deferral {
    /// Adds the running method, which has changed the state and ended, to the object's deferral or to a new one.
    pub fn join(
        slot: &mut Option<Arc<Self>>,
        outbox: &Arc<Outbox>,
        stake: &Stake,
        mut output: Output,
        has_messages: bool,
    ) {
        loop {
            let deferral = slot.get_or_insert_with(|| Self::begin(outbox));
            let joined = deferral.while_waiting(|waiting| {
                stake.0.get_or_init(|| deferral.clone());
                waiting.outputs.push(take(&mut output));
                waiting.has_messages |= has_messages;
            });
            match joined {
                Some(()) => return,
                None => *slot = None,
            }
        }
    }

    fn begin(outbox: &Arc<Outbox>) -> Arc<Self> {
        let deferral =
            Arc::new(Self { outbox: outbox.clone(), state: State::Waiting(Waiting::default()).into() });
        let object = turn::this().and_then(|this| this.downgrade()).unwrap_or_default();
        let hastened = scopeguard::guard(deferral.clone(), |deferral| deferral.abandon());
        outbox.peer.spawn(async move { hastened.hasten(object).await });
        deferral
    }

    fn while_waiting<R>(&self, work: impl FnOnce(&mut Waiting) -> R) -> Option<R> {
        match &mut *self.state.lock() {
            State::Waiting(waiting) => Some(work(waiting)),
            State::Over(_) => None,
        }
    }

    /// Keeps the messages of a method that changed nothing, if they would overtake others.
    pub fn hold_behind_messages(&self, mut output: Output) -> Output {
        self.while_waiting(|waiting| waiting.outputs.extend(waiting.has_messages.then(|| take(&mut output))));
        output
    }

    /// Clears the way for a message that a method which is halfway may be waiting on.
    pub fn let_messages_go(&self) {
        self.while_waiting(|waiting| {
            if take(&mut waiting.has_messages) {
                self.outbox.queue(take(&mut waiting.outputs));
            }
        });
    }

    pub fn prolong(&self) {
        self.while_waiting(|waiting| waiting.is_prolonged = true);
    }

    /// The save has been queued, or else the changes are being undone.
    pub fn end(&self, outcome: Result<()>) {
        self.close(outcome.clone(), outcome);
    }

    fn close(&self, for_messages: Result<()>, for_replies: Result<()>) {
        let mut state = self.state.lock();
        if let State::Waiting(Waiting { outputs, replies, .. }) = &mut *state {
            self.outbox.queue(outputs.drain(..).map(|output| as_told(output, &for_messages)));
            self.outbox.queue(replies.drain(..).map(|reply| as_told(reply, &for_replies)));
            *state = State::Over(for_replies);
        }
    }

    fn answer(&self, reply: Output) {
        let error = match &mut *self.state.lock() {
            State::Waiting(waiting) => return waiting.replies.push(reply),
            State::Over(Ok(())) => return self.outbox.queue([reply]),
            State::Over(Err(error)) => error.clone(),
        };
        reply.fail(error);
    }

    /// For when the peer's tasks have stopped, and so no queue moves.
    fn abandon(&self) {
        let error = Error::new(ErrorKind::OutcomeUnknown, "the host stopped before the change was saved");
        let mut state = self.state.lock();
        let State::Waiting(waiting) = &mut *state else { return };
        let Waiting { outputs, replies, .. } = take(waiting);
        *state = State::Over(Err(error.clone()));
        drop(state);
        outputs.into_iter().chain(replies).for_each(|output| output.fail(error.clone()));
    }

    /// While changes keep overlapping there is no moment to save at, so this pauses the object to make one.
    /// The methods that are halfway may need it to take a message, so each pause ends, and the next is longer.
    async fn hasten(&self, object: WeakCap) {
        let sleep = |time| within(&self.outbox.tenant.services().runtime, time, pending::<()>());
        let (deadline, mut pause) = (Instant::now() + LIMIT, SLICE);
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let next = self.while_waiting(|waiting| {
                let pauses = take(&mut waiting.is_prolonged) && waiting.pause.is_none();
                waiting.pause = object.upgrade().filter(|_| pauses).and_then(|object| object.pause());
                pause *= 1 + u32::from(pauses);
                if pauses { pause } else { SLICE }
            });
            let Some(next) = next else { return };
            sleep(next.min(left)).await;
        }
        let why =
            format!("the change is not saved yet: another method has been halfway through one for {LIMIT:?}");
        // The changes stand, so their messages go.
        self.close(Ok(()), Err(Error::new(ErrorKind::OutcomeUnknown, why)));
    }
}

fn as_told(output: Output, outcome: &Result<()>) -> Output {
    match outcome {
        Ok(()) => output,
        Err(error) => failed(output, error),
    }
}
