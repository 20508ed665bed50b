//! Our messages that wait for credit, and how much of theirs waits at each object.

use std::collections::VecDeque;

use grano_wire::{ExportId, Payload};

use crate::config::WINDOW;
use crate::duty::Stake;
use crate::effort::Deque;
use crate::gatekeeper::Change;
use crate::host::Host;
use crate::ids::{Import, LinkKey, SessionId};
use crate::link::references::Reference;
use crate::options::Options;

/// A longer body travels in chunks.
pub const INLINE_BYTES: usize = 32 << 10;

/// Credit goes back in lumps of this size, so a quiet session sends none.
pub const LUMP: usize = WINDOW / 8;

pub fn is_large<C>(payload: &Payload<C>) -> bool {
    payload.bytes.len() > INLINE_BYTES
}

pub fn can_start<H: Host>(queue: &Queue<H>, upload_window: usize) -> bool {
    queue.uploading.is_none()
        && !queue.awaits_space
        && queue.waiters.front().is_some_and(|(_, waiter)| match waiter {
            Waiter::Message { message, .. } if is_large(&message.payload) => queue.backlog < upload_window,
            Waiter::Message { .. } => queue.backlog < WINDOW,
            // A barrier cannot name messages that have no batch yet.
            Waiter::Pass { .. } | Waiter::HandOver(_) | Waiter::Withdrawn => queue.started.is_empty(),
        })
}

/// One of our messages that has its number. It is encoded only when it goes.
pub struct Outgoing<H: Host> {
    pub number: u64,
    pub export: ExportId,
    pub payload: Payload<H::Cap>,
    pub options: Options,
    pub is_call: bool,
    /// It began to wait with a promise in it. What was sent on that earlier may yet get a higher number.
    pub had_promise: bool,
}

/// A message that has its credit. It waits for other links' certificates, or behind one that does.
pub struct Started<H: Host> {
    pub message: Outgoing<H>,
    pub _target: H::Cap,
    /// Absent while they are being certified.
    pub references: Option<Vec<Reference<H>>>,
    /// Present if its body has gone ahead in chunks.
    pub upload: Option<u8>,
}

impl<H: Host> Started<H> {
    /// What it takes of its session's window.
    pub fn credit(&self) -> usize {
        if self.upload.is_some() { 0 } else { self.message.payload.cost() }
    }
}

pub enum Waiter<H: Host> {
    /// It owns its target, so that no release overtakes it. `since` is on its link's `full_ticks`.
    Message { message: Outgoing<H>, _target: H::Cap, since: u32 },
    /// The object was passed on as a promise, which is resolved once the messages before this have gone.
    Pass { link: LinkKey, promise: ExportId },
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

impl<H: Host> Outgoing<H> {
    /// Whether it is a one-way message, or a facet's forward of one.
    #[inline]
    pub fn is_one_way(&self) -> bool {
        Stake::of_arrival(self.is_call, self.options.behalf).is_one_way()
    }
}

/// A lane on the sending side, while anything in it waits here or at its object.
pub struct Queue<H: Host> {
    /// They go first, in order.
    pub started: VecDeque<Started<H>>,
    /// In the order of the link's numbers.
    pub waiters: Deque<(u64, Waiter<H>)>,
    /// The cost of the messages among those.
    pub bytes: usize,
    /// How much waits at the object.
    pub backlog: usize,
    /// The number of a large message that is going out in chunks, ahead of the waiters.
    pub uploading: Option<u64>,
    /// It is in its session's rotation.
    pub has_turn: bool,
    /// Its first message has asked for space.
    pub awaits_space: bool,
}

impl<H: Host> Default for Queue<H> {
    fn default() -> Self {
        Queue {
            started: VecDeque::new(),
            waiters: Deque::default(),
            bytes: 0,
            backlog: 0,
            uploading: None,
            has_turn: false,
            awaits_space: false,
        }
    }
}

impl<H: Host> Queue<H> {
    pub fn is_waiting(&self) -> bool {
        self.uploading.is_some() || !self.waiters.is_empty()
    }

    /// Whether anything with a lower number has yet to be written.
    pub fn has_before(&self, number: u64) -> bool {
        let started = self.started.front().map(|first| first.message.number);
        started
            .or(self.uploading)
            .or(self.waiters.front().map(|(first, _)| *first))
            .is_some_and(|first| first < number)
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

    /// These are not counted as effort. They hold nothing, so a million go in a few milliseconds.
    fn skip_withdrawn(&mut self) {
        let is_withdrawn = |(_, waiter): &mut (u64, Waiter<H>)| matches!(waiter, Waiter::Withdrawn);
        let waiters = &mut *self.waiters;
        while waiters.pop_front_if(is_withdrawn).or_else(|| waiters.pop_back_if(is_withdrawn)).is_some() {}
    }
}
