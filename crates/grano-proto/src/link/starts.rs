//! What each side of a link keeps so that a sender learns which of her one-way messages started. See `steps::started`.

use grano_wire::{Error, Frame, Numbers};

use crate::host::Host;
use crate::ids::SessionSlot;
use crate::link::ring::OfSession;
use crate::list::List;
use crate::session::questions::Kept;
use crate::session::{Lists, Session};

/// One of our one-way messages, until its host has said what became of it.
pub struct Sent<H: Host> {
    pub session: SessionSlot,
    /// The batch that carries it, or zero while it waits.
    pub batch: u64,
    pub counted: Option<H::Counted>,
    pub kept: Option<Box<Kept<H>>>,
}

impl<H: Host> OfSession for Sent<H> {
    fn session(&self) -> SessionSlot {
        self.session
    }

    fn list(lists: &mut Lists) -> &mut List {
        &mut lists.sent
    }

    fn count<S>(session: &Session<S>) -> u32 {
        session.sent
    }
}

/// The histories of an ended link's batches, from one that no word of a start comes after.
pub struct LastBatches {
    pub first: u64,
    pub histories: Box<[u8]>,
}

/// What we have to say of theirs.
#[derive(Default)]
pub struct Words {
    /// Each with its error, unless they started.
    unsaid: Vec<(Numbers, Option<Error>)>,
    /// How many messages those name.
    pub count: usize,
    /// The last batch with a word in it, and the last with a loss.
    pub last_batch: u64,
    pub last_loss: u64,
    /// How many have had their turn and no word: their methods are starting, or they have been forwarded.
    pub undecided: usize,
}

impl Words {
    #[inline(always)]
    pub fn add(&mut self, number: u64, loss: Option<&Error>) {
        self.count += 1;
        let last = self.unsaid.last_mut().filter(|(_, last)| last.as_ref() == loss);
        if !last.is_some_and(|(numbers, _)| numbers.add(number)) {
            self.unsaid.push((Numbers::one(number), loss.cloned()));
        }
    }

    pub fn frames(&self) -> impl Iterator<Item = Frame<'_>> {
        self.unsaid.iter().map(|&(numbers, ref loss)| match loss {
            None => Frame::Started { numbers },
            Some(error) => Frame::Lost { numbers, fault: error.into() },
        })
    }

    pub fn has_unsaid_loss(&self) -> bool {
        self.unsaid.iter().any(|(_, loss)| loss.is_some())
    }

    /// They have been written, and the last is in this batch.
    pub fn note_said(&mut self, batch: u64) {
        if self.has_unsaid_loss() {
            self.last_loss = batch;
        }
        (self.count, self.last_batch) = (0, batch);
        self.unsaid.clear();
        self.unsaid.shrink_to(16);
    }
}
