//! The calls that were refused on a working reference, until their sender has noted that.
//!
//! A break could swallow such a refusal. If a later message had run by then, its sender could not see the gap. An
//! acknowledgement does not rule that out: it is in every batch, and so can come before her Break.

use std::collections::{BTreeSet, VecDeque};

use grano_wire::Time;

use crate::link::lines::Line;
use crate::session::Parties;

/// About what a refusal takes in both tables.
const ROW_BYTES: usize = 80;

struct Refusal {
    /// The one that tells of it.
    batch: u64,
    parties: Parties,
    number: u64,
    at: Time,
}

#[derive(Default)]
pub struct Refusals {
    /// By the calls' numbers.
    unheard: BTreeSet<(Parties, u64)>,
    /// The same, oldest first.
    batches: VecDeque<Refusal>,
    /// Those whose first item is a barrier that waits for one of these.
    pub waiting_lines: BTreeSet<Line>,
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.batches.len() * ROW_BYTES
    }

    pub fn add(&mut self, batch: u64, parties: Parties, number: u64, at: Time) {
        let covers = |last: &Refusal| (last.batch, last.parties) == (batch, parties) && last.number <= number;
        if !self.batches.back().is_some_and(covers) {
            self.batches.push_back(Refusal { batch, parties, number, at });
            self.unheard.insert((parties, number));
        }
    }

    /// Whether one of them was sent before this message.
    #[inline]
    pub fn precede(&self, parties: Parties, number: u64) -> bool {
        !self.is_empty() && self.unheard.range((parties, 0)..(parties, number)).next().is_some()
    }

    /// The batch of the oldest, and when that was made.
    pub fn oldest(&self) -> Option<(u64, Time)> {
        self.batches.front().map(|it| (it.batch, it.at))
    }

    /// Forgets the oldest, if it is in a batch up to this one. Returns whose it was.
    pub fn forget_one(&mut self, through: u64) -> Option<Parties> {
        let Refusal { parties, number, .. } = self.batches.pop_front_if(|first| first.batch <= through)?;
        self.unheard.remove(&(parties, number));
        Some(parties)
    }
}

/// The other side's refusals of our calls.
#[derive(Default)]
pub struct Noting {
    /// The latest batch that has had one.
    latest: u64,
    told: u64,
}

impl Noting {
    pub fn add(&mut self, batch: u64) {
        self.latest = self.latest.max(batch);
    }

    /// Whether to say Noted, now that the batches up to this one have been taken in.
    #[inline]
    pub fn take_due(&mut self, through: u64) -> bool {
        self.latest > self.told && std::mem::replace(&mut self.told, through) < through
    }
}
