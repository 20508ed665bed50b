//! The two ends of a call's result.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

use crate::link::Session;
use crate::wire::Asked;
use crate::{Cap, Error, Payload, Resolver, Result, turn};

/// The right to answer one call. Dropping it fails the call.
#[derive(Default)]
pub struct Responder(pub(crate) Recipient);

#[derive(Default)]
pub(crate) enum Recipient {
    #[default]
    Nobody,
    Future(Arc<Mutex<Slot>>),
    Promise(Resolver),
    Remote(Arc<Session>, Asked),
    Callback(Box<dyn FnOnce(Result<Payload>) + Send + Sync>),
}

impl Responder {
    /// For a one-way message.
    pub fn none() -> Responder {
        Responder::default()
    }

    /// Runs `on_reply` on whichever thread has the result. It must be quick, and must not block.
    pub fn callback(on_reply: impl FnOnce(Result<Payload>) + Send + 'static) -> Responder {
        let on_reply = Mutex::new(on_reply);
        Responder(Recipient::Callback(Box::new(move |result| on_reply.into_inner()(result))))
    }

    /// A responder, and the future that it completes.
    pub fn pair() -> (Responder, Reply) {
        let slot = Arc::new(Mutex::new(Slot::default()));
        (Responder(Recipient::Future(slot.clone())), Reply(slot))
    }

    /// False for a one-way message, whose result need not be encoded.
    pub fn wants_reply(&self) -> bool {
        !matches!(self.0, Recipient::Nobody)
    }

    /// Answers the call.
    pub fn reply(mut self, result: Result<Payload>) {
        if self.wants_reply() && turn::is_holding_output() {
            return turn::hold(turn::Held::Reply(self, result));
        }
        std::mem::take(&mut self.0).give(result);
    }

    /// Answers with `error` and returns it, for a message that could not be queued.
    pub(crate) fn refuse(self, error: Error) -> Result<()> {
        self.reply(Err(error.clone()));
        Err(error)
    }
}

impl From<Resolver> for Responder {
    /// Resolves the promise to the result, which must be exactly one reference.
    fn from(resolver: Resolver) -> Responder {
        Responder(Recipient::Promise(resolver))
    }
}

impl Recipient {
    fn give(self, result: Result<Payload>) {
        match self {
            Recipient::Nobody => {}
            Recipient::Future(slot) => {
                let waker = {
                    let mut slot = slot.lock();
                    slot.result = Some(result);
                    slot.waker.take()
                };
                if let Some(waker) = waker {
                    waker.wake();
                }
            }
            Recipient::Promise(resolver) => {
                let target = result.and_then(Payload::into_cap);
                let target = target.unwrap_or_else(|error| resolver.promise().after_failure(error));
                resolver.resolve(target);
            }
            Recipient::Remote(session, asked) => session.answer(asked, result),
            Recipient::Callback(on_reply) => on_reply(result),
        }
    }
}

impl Drop for Responder {
    #[inline]
    fn drop(&mut self) {
        if self.wants_reply() {
            let why = if std::thread::panicking() {
                "the method panicked"
            } else {
                "the method ended without a reply"
            };
            std::mem::take(&mut self.0).give(Err(Error::failed(why)));
        }
    }
}

#[derive(Default)]
pub(crate) struct Slot {
    result: Option<Result<Payload>>,
    waker: Option<Waker>,
}

/// The result of a call that is already on its way. Dropping this discards only the result.
pub struct Reply(Arc<Mutex<Slot>>);

impl Future for Reply {
    type Output = Result<Payload>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let mut slot = self.0.lock();
        match slot.result.take() {
            Some(result) => Poll::Ready(result),
            None => {
                match &mut slot.waker {
                    Some(waker) => waker.clone_from(cx.waker()),
                    empty => *empty = Some(cx.waker().clone()),
                }
                Poll::Pending
            }
        }
    }
}

/// A payload on its way to an object.
pub(crate) struct Message {
    pub payload: Payload,
    pub responder: Responder,
    /// Its sender was told that it is queued, so a busy host is no reason to refuse it now.
    pub accepted: bool,
}

impl Message {
    pub fn new(payload: Payload, responder: Responder) -> Message {
        Message { payload, responder, accepted: false }
    }

    /// Whether it brings a certificate, or was sent on one.
    #[inline]
    pub fn is_hand_off(&self) -> bool {
        matches!(&self.responder.0, Recipient::Remote(_, asked) if asked.urgent)
            || self.payload.caps.iter().any(Cap::is_pending)
    }

    /// Whether refusing it would lose it in silence.
    pub fn must_go(&self) -> bool {
        self.accepted && !self.responder.wants_reply()
    }
}
