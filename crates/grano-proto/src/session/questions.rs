//! Our calls that await an answer, and promises that the other side has yet to resolve.

use std::collections::BTreeMap;

use grano_wire::{After, ObjectId, Payload, Time};

use crate::duty::Stake;
use crate::host::Host;
use crate::ids::{SessionId, SessionSlot};
use crate::options::Options;

pub struct Question<H: Host> {
    pub session: SessionSlot,
    pub caller: H::Caller,
    pub stake: Stake,
    /// The batch that carries it, or zero while it waits.
    pub batch: u64,
    /// Where it waits, until it has a batch.
    pub object: ObjectId,
    /// It was cancelled while it was going out in chunks.
    pub is_cancelled: bool,
    /// Whoever it was made for has been cut off.
    pub is_orphan: bool,
    pub is_to_root: bool,
    /// The question that it was piped on.
    pub parent: Option<u64>,
    /// Present if messages may be piped on the answer.
    pub pipe: Option<Box<Pipe<H>>>,
    pub kept: Option<Box<Kept<H>>>,
}

pub struct Pipe<H: Host> {
    /// Where the question is, or the last message that was piped on it.
    pub last: After,
    /// Kept until the answer says whether they ran.
    pub messages: Vec<Piped<H>>,
    /// It is a step of a hand-off, and so are they.
    pub is_urgent: bool,
    /// Its caller has stopped waiting. It stays only so that the calls piped on it learn whether they ran.
    pub is_given_up: bool,
    /// A call that was piped on it has returned, so it has been answered with an object.
    pub has_worked: bool,
    /// Present for a redemption.
    pub gift: Option<Gift>,
}

pub struct Gift {
    /// The session that it came in, and is a row of.
    pub giver: SessionId,
    pub since: Time,
}

impl<H: Host> Pipe<H> {
    pub fn new(is_urgent: bool) -> Box<Self> {
        Box::new(Pipe {
            last: After::Nothing,
            messages: Vec::new(),
            is_urgent,
            is_given_up: false,
            has_worked: false,
            gift: None,
        })
    }
}

pub struct Piped<H: Host> {
    pub payload: Payload<H::Cap>,
    pub options: Options,
    pub stake: Stake,
    pub from: Option<ObjectId>,
    pub number: u64,
    pub is_call: bool,
}

/// A message on an import that follows, until it is known to have started.
pub struct Kept<H: Host> {
    pub message: Piped<H>,
    /// It is not released meanwhile, so it gets a pass.
    pub target: H::Cap,
}

pub struct ImportedPromise<H: Host> {
    pub session: SessionSlot,
    pub cap: H::Cap,
    pub resolver: H::Caller,
    /// Sendings that have arrived and not been released.
    pub received: u32,
    /// Another promise has resolved to it.
    pub is_successor: bool,
}

/// Those who wait for one import to break, each by a number.
pub struct Watch<H: Host> {
    pub session: SessionSlot,
    pub first: Option<(u64, H::Caller)>,
    /// Most imports have one.
    pub others: BTreeMap<u64, H::Caller>,
}
