//! Messages that cannot move yet: ours that wait for credit, and theirs that wait for a predecessor.

use std::ops::RangeInclusive;

use grano_wire::{After, CallOptions, ExportId, Payload, Time};

use crate::effort::Deque;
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
    /// It owns its target, so that no release overtakes it. `since` is on its session's `full_ticks`.
    Message { message: Outgoing<H>, _target: H::Cap, since: u32 },
    /// The object was passed on as a promise, which is resolved once the messages before this have gone.
    Pass { link: LinkId, promise: ExportId },
    /// The same, for a peer on this node.
    HandOver(Box<HandOver<H>>),
    /// A cancelled call. It is never first.
    Withdrawn,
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
    /// In the order of the link's numbers.
    pub waiters: Deque<(u64, Waiter<H>)>,
    /// How much waits at the object.
    pub backlog: usize,
    /// The number of a large message that is going out in chunks, ahead of the waiters.
    pub uploading: Option<u64>,
    /// It is in its session's rotation.
    pub has_turn: bool,
}

impl<H: Host> Default for Queue<H> {
    fn default() -> Self {
        Queue { waiters: Deque::default(), backlog: 0, uploading: None, has_turn: false }
    }
}

impl<H: Host> Queue<H> {
    pub fn is_waiting(&self) -> bool {
        self.uploading.is_some() || !self.waiters.is_empty()
    }

    /// Whether anything with a lower number has yet to be written.
    pub fn has_before(&self, number: u64) -> bool {
        self.uploading.or(self.waiters.front().map(|(first, _)| *first)).is_some_and(|first| first < number)
    }

    pub fn pop(&mut self) -> Option<Waiter<H>> {
        let (_, waiter) = self.waiters.pop_front()?;
        self.skip_withdrawn();
        Some(waiter)
    }

    pub fn withdraw(&mut self, number: u64) -> Option<Waiter<H>> {
        let place = self.waiters.binary_search_by_key(&number, |(number, _)| *number).ok()?;
        let waiter = std::mem::replace(&mut self.waiters[place].1, Waiter::Withdrawn);
        self.skip_withdrawn();
        Some(waiter)
    }

    fn skip_withdrawn(&mut self) {
        let is_withdrawn = |(_, waiter): &mut (u64, Waiter<H>)| matches!(waiter, Waiter::Withdrawn);
        while self
            .waiters
            .pop_front_if(is_withdrawn)
            .or_else(|| self.waiters.pop_back_if(is_withdrawn))
            .is_some()
        {}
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
    /// All of a session's lines, in a sorted table.
    pub fn of(session: u32) -> [RangeInclusive<Line>; 2] {
        let (first, last) = Lane::of(session).into_inner();
        let answer = |question| Line::Answer { session, question };
        [answer(0)..=answer(u64::MAX), Line::Object(first)..=Line::Object(last)]
    }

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
