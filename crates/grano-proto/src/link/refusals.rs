//! The calls that were refused on a working reference, until their sender has heard so.
//!
//! A break could swallow such a refusal. If a later message had run by then, its sender could not see the gap.

use std::collections::{BTreeSet, VecDeque};

use crate::link::lines::Line;
use crate::session::Parties;

#[derive(Default)]
pub struct Refusals {
    /// By the calls' numbers.
    unheard: BTreeSet<(Parties, u64)>,
    /// The same, in the order of the batches that tell of them.
    batches: VecDeque<(u64, Parties, u64)>,
    /// Those whose first item is a barrier that waits for one of these.
    pub waiting_lines: BTreeSet<Line>,
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn add(&mut self, batch: u64, parties: Parties, number: u64) {
        if !self.batches.back().is_some_and(|last| (last.0, last.1) == (batch, parties) && last.2 <= number) {
            self.batches.push_back((batch, parties, number));
            self.unheard.insert((parties, number));
        }
    }

    /// Whether one of them was sent before this message.
    #[inline]
    pub fn precede(&self, parties: Parties, number: u64) -> bool {
        !self.is_empty() && self.unheard.range((parties, 0)..(parties, number)).next().is_some()
    }

    /// Forgets those in the batches up to this one. Returns whether there were any.
    #[inline]
    pub fn acknowledge(&mut self, through: u64) -> bool {
        let before = self.batches.len();
        while let Some((_, parties, number)) = self.batches.pop_front_if(|first| first.0 <= through) {
            self.unheard.remove(&(parties, number));
        }
        self.batches.len() < before
    }
}
