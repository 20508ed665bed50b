//! What running code can learn about its turn.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use crate::link::Session;
use crate::reply::Message;
use crate::rules::{Rule, mark};
use crate::{Cap, Error, Payload, Peer, PublicKey, Responder, Result};

pub(crate) enum Context {
    Turn { target: Cap, origin: Option<Arc<Session>> },
    Task(Arc<Peer>),
}

scoped_tls::scoped_thread_local!(static CURRENT: Context);

impl Context {
    pub fn enter<R>(&self, work: impl FnOnce() -> R) -> R {
        CURRENT.set(self, work)
    }

    fn peer(&self) -> Option<&Arc<Peer>> {
        match self {
            Context::Turn { target, .. } => target.object()?.owner(),
            Context::Task(peer) => Some(peer),
        }
    }

    pub fn target(&self) -> Option<&Cap> {
        match self {
            Context::Turn { target, .. } => Some(target),
            Context::Task(_) => None,
        }
    }
}

fn with<R>(read: impl FnOnce(Option<&Context>) -> R) -> R {
    if CURRENT.is_set() { CURRENT.with(|context| read(Some(context))) } else { read(None) }
}

pub(crate) fn with_peer<R>(read: impl FnOnce(Option<&Arc<Peer>>) -> R) -> R {
    with(|context| read(context.and_then(Context::peer)))
}

/// The peer whose method or task is running.
pub fn peer() -> Option<Arc<Peer>> {
    with_peer(|peer| peer.cloned())
}

/// The object whose method is running, with the gates that the message came through.
pub fn this() -> Option<Cap> {
    with(|context| context?.target().cloned())
}

/// Who sent a message from another node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The node, as its connection proved.
    pub node: PublicKey,
    /// The peer, which has signed that the node speaks for it.
    pub peer: PublicKey,
}

/// The sender of the message being served, unless it is on this node.
pub fn caller() -> Option<Caller> {
    with(|context| match context? {
        Context::Turn { origin: Some(session), .. } => {
            Some(Caller { node: session.link.remote, peer: session.remote })
        }
        _ => None,
    })
}

pub(crate) fn with_own_gates(cap: Cap) -> Cap {
    let gated = with(|context| {
        let this =
            context?.target().filter(|this| !this.gates().is_empty() && Rule::SelfKeepsGates.holds())?;
        if !Arc::ptr_eq(this.object()?, cap.object()?) {
            return None;
        }
        mark("an object passed itself through a gate");
        cap.through_all(this.gates())
    });
    gated.unwrap_or(cap)
}

pub(crate) enum Held {
    Message(Cap, Message),
    Reply(Responder, Result<Payload>),
}

thread_local! {
    static HOLDING: Cell<bool> = const { Cell::new(false) };
    static HELD: RefCell<Vec<Held>> = const { RefCell::new(Vec::new()) };
}

#[inline]
pub(crate) fn is_holding_output() -> bool {
    HOLDING.get()
}

pub(crate) fn hold(output: Held) {
    HELD.with_borrow_mut(|held| held.push(output));
}

/// Runs `work`, keeping back every message and reply that it sends.
pub fn hold_output<R>(work: impl FnOnce() -> R) -> (R, Output) {
    /// Restores the outer state even if `work` panics.
    struct Outer(bool, Vec<Held>);
    impl Drop for Outer {
        fn drop(&mut self) {
            HOLDING.set(self.0);
            drop(HELD.replace(std::mem::take(&mut self.1)));
        }
    }

    let _outer = Outer(HOLDING.replace(true), HELD.take());
    let result = work();
    (result, Output(HELD.take()))
}

/// Messages and replies that wait for a save to commit.
#[derive(Default)]
#[must_use = "held output goes nowhere until it is released"]
pub struct Output(Vec<Held>);

impl Output {
    /// Whether nothing was sent.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Sends everything, in the order in which it was made.
    pub fn release(self) {
        for held in self.0 {
            match held {
                Held::Message(target, message) => _ = target.post(Message { accepted: true, ..message }),
                Held::Reply(responder, result) => responder.reply(result),
            }
        }
    }

    /// Sends nothing, and gives `error` to everyone who waits.
    pub fn fail(self, error: Error) {
        for held in self.0 {
            match held {
                Held::Message(_, message) => message.responder.reply(Err(error.for_unsent())),
                Held::Reply(responder, _) => responder.reply(Err(error.clone())),
            }
        }
    }
}
