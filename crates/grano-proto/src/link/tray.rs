//! The steps that other workers have left for a link's owner, so as not to wait for its lock.
//!
//! Whoever comes to the link takes these steps before his own. So one that has been left is as good as taken, for all
//! that is done afterwards: a later message stays behind it, and a certificate's barrier covers it.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8};

use grano_wire::{Error, ObjectId, Payload, Ration, Result};
use crate::dep::Mutex;

use crate::host::{Host, Message};
use crate::ids::{Import, LinkKey, PeerId, SessionId, WorkerId};
use crate::link::errands::Errand;
use crate::receipt::{Receipt, Start};
use crate::shared::room::Crowding;
use crate::shared::rota::Rest;

/// The bytes of messages and replies that may wait in one tray. That lasts a busy link through 200 ms without its owner.
pub const ROOM: usize = 4 << 20;

/// A step whose result nobody waits for.
pub enum Left<H: Host> {
    /// It is charged to its sender as waiting.
    Send {
        import: Import,
        target: H::Cap,
        message: Message<H>,
        sender: PeerId,
    },
    Answer {
        session: SessionId,
        question: u64,
        result: Result<Payload<H::Cap>>,
    },
    Start(Receipt),
    EndStart(Start),
    Refuse(Receipt, Option<Error>),
    /// A message to this peer could not be cleared while the link was busy.
    Resume(PeerId),
    Ration(SessionId, Option<ObjectId>, Option<Ration>),
    DropImport(Import),
    Tick(Rest, Crowding),
    Errand(Errand<H>),
}

/// Room for so many is kept, so that it need not grow again for each of its owner's turns.
const SPARE_STEPS: usize = 32;

/// It belongs to a slot, so it may have steps for a link that has gone.
pub struct Tray<H: Host> {
    owner: AtomicU8,
    /// Set until the last step has been taken, and not only picked up.
    has_any: AtomicBool,
    /// Somebody has waited for the link in vain, since the tray was last emptied.
    pub is_stuck: AtomicBool,
    contents: Mutex<Contents<H>>,
}

struct Contents<H: Host> {
    steps: Vec<(LinkKey, Left<H>)>,
    bytes: usize,
}

impl<H: Host> Tray<H> {
    pub fn new() -> Self {
        let (owner, has_any, is_stuck) = Default::default();
        Tray { owner, has_any, is_stuck, contents: Mutex::new(Contents { steps: Vec::new(), bytes: 0 }) }
    }

    /// The worker whose transport carries the link.
    #[inline]
    pub fn owner(&self) -> WorkerId {
        WorkerId(self.owner.load(Relaxed))
    }

    pub fn set_owner(&self, WorkerId(number): WorkerId) {
        self.owner.store(number, Relaxed);
    }

    #[inline(always)]
    pub fn has_any(&self) -> bool {
        self.has_any.load(Acquire)
    }

    /// Adds the step that `make` makes of `value`, and returns whether it is the first.
    ///
    /// The value is given back if `bytes` do not fit, or it is not `wanted`. Nobody picks up steps between that
    /// question and the adding.
    #[inline]
    pub fn put<T>(
        &self,
        (link, bytes): (LinkKey, usize),
        wanted: impl FnOnce() -> bool,
        value: T,
        make: impl FnOnce(T) -> Left<H>,
    ) -> Result<bool, T> {
        let mut contents = self.contents.lock();
        if contents.bytes + bytes > ROOM || !wanted() {
            return Err(value);
        }
        contents.bytes += bytes;
        contents.steps.push((link, make(value)));
        let is_first = contents.steps.len() == 1;
        if is_first {
            self.has_any.store(true, Release);
        }
        Ok(is_first)
    }

    /// Has `take` take each step, in order. Only the holder of the link's lock may.
    pub fn empty(&self, mut take: impl FnMut(LinkKey, Left<H>)) {
        let empty = Contents { steps: Vec::new(), bytes: 0 };
        let Contents { mut steps, .. } = std::mem::replace(&mut *self.contents.lock(), empty);
        steps.drain(..).for_each(|(link, step)| take(link, step));
        self.is_stuck.store(false, Relaxed);
        let mut contents = self.contents.lock();
        if contents.steps.is_empty() && steps.capacity() <= SPARE_STEPS {
            contents.steps = steps;
        }
        self.has_any.store(!contents.steps.is_empty(), Release);
    }
}
