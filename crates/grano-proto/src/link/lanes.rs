//! Messages that cannot move yet: ours that wait for credit, and theirs that wait for a predecessor.

use std::collections::VecDeque;
use std::time::Duration;

use grano_wire::{After, CallOptions, ExportId, Payload, Time};

use crate::gatekeeper::{Arrival, Change};
use crate::host::{Host, Receipt};
use crate::ids::{Import, Lane, LinkId, SessionId};

/// One of our messages that has its number. It is encoded only when it goes.
pub struct Outgoing<H: Host> {
    pub number: u64,
    pub export: ExportId,
    pub payload: Payload<H::Cap>,
    pub options: CallOptions,
    pub is_call: bool,
    /// It began to wait with a promise in it. What was sent on that earlier may yet get a higher number.
    pub had_promise: bool,
}

pub enum Waiter<H: Host> {
    /// It owns its target, so that no release overtakes it. `since` is on [`Link::served`](super::Link).
    Message { message: Outgoing<H>, _target: H::Cap, since: Duration },
    /// The object was passed on as a promise, which is resolved once the messages before this have gone.
    Pass { link: LinkId, promise: ExportId },
    /// The same, for a peer on this node.
    HandOver(Box<HandOver<H>>),
}

/// An import on its way to a peer on this node.
pub struct HandOver<H: Host> {
    pub import: Import,
    pub _target: H::Cap,
    pub change: Option<Change<H::Gate>>,
    pub to: SessionId,
    pub resolver: H::Caller,
}

/// A lane on the sending side, while anything in it waits here or at its object.
pub struct Queue<H: Host> {
    pub waiters: VecDeque<Waiter<H>>,
    /// How much waits at the object.
    pub backlog: usize,
    /// The number of a large message that is going out in chunks, ahead of the waiters.
    pub uploading: Option<u64>,
    /// It is in its session's rotation.
    pub has_turn: bool,
}

impl<H: Host> Default for Queue<H> {
    fn default() -> Self {
        Queue { waiters: VecDeque::new(), backlog: 0, uploading: None, has_turn: false }
    }
}

impl<H: Host> Queue<H> {
    pub fn is_waiting(&self) -> bool {
        self.uploading.is_some() || !self.waiters.is_empty()
    }

    /// Whether a message with a lower number has yet to be written.
    pub fn has_before(&self, number: u64) -> bool {
        let first = self.waiters.iter().find_map(|waiter| match waiter {
            Waiter::Message { message, .. } => Some(message.number),
            _ => None,
        });
        self.uploading.or(first).is_some_and(|first| first < number)
    }
}

/// A lane on the receiving side, while any of its messages wait at their object.
#[derive(Default)]
pub struct Backlog {
    pub waiting: usize,
    /// What the sender believes that to be.
    pub reported: usize,
}

/// What arriving messages line up for. Answers sort first, because their messages may go on to an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Line {
    Answer { session: u32, question: u64 },
    Object(Lane),
}

impl Line {
    pub fn session(self) -> u32 {
        match self {
            Line::Answer { session, .. } | Line::Object(Lane { session, .. }) => session,
        }
    }
}

/// One of their messages, with its references resolved.
pub struct Arrived<H: Host> {
    /// Absent while it is piped on an answer.
    pub target: Option<H::Cap>,
    pub payload: Payload<H::Cap>,
    pub receipt: Receipt,
}

/// Who is waiting for the giver's earlier messages to an object.
pub enum Recipient<H: Host> {
    Redemption {
        link: LinkId,
        question: u64,
    },
    /// The object was passed back to this node.
    Home(H::Caller),
}

/// An object that has been passed on, until its recipient has it.
pub struct Passing<H: Host> {
    pub cap: H::Cap,
    pub arrival: Option<Box<Arrival<H::Gate>>>,
    pub recipient: Recipient<H>,
    /// It fails then, since the giver can put its messages off for ever.
    pub expiry: Time,
}

pub enum Item<H: Host> {
    Message(Arrived<H>),
    Barrier(Passing<H>),
}

pub struct Parked<H: Host> {
    /// A message's number doubled, plus one. A barrier goes just before the message with its number.
    pub place: u128,
    pub after: After,
    pub item: Item<H>,
}
