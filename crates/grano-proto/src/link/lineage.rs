//! Making sure that all of a link's batches are from one process, and none from a copy of it.

use std::collections::VecDeque;

use grano_wire::{Batch, Malformed};

use crate::rules::Rule;

/// How many of the batches before it a batch names. Behind a longer gap it must wait.
pub const NAMED_BATCHES: u64 = 4;

/// The histories that batches must have, as far as those that have run tell.
#[derive(Default)]
pub struct Lineage {
    /// How many batches have been taken in, and the history of the next.
    through: u64,
    next: u64,
    /// The histories of those after it.
    later: VecDeque<u64>,
}

impl Lineage {
    /// For a link that has no batches up to `through`.
    pub fn after(through: u64) -> Lineage {
        Lineage { through, ..Lineage::default() }
    }

    /// Whether no batch has been admitted.
    pub fn is_blank(&self) -> bool {
        self.through == 0 && self.later.is_empty()
    }

    /// Whether a batch that has not been taken in is known to be of one line with all that have run.
    /// If so, it may run.
    pub fn admit(&mut self, batch: &Batch<'_>, hash: u64) -> Result<bool, Malformed> {
        let (named, rest) = batch.earlier.as_chunks();
        if !rest.is_empty() || named.len() as u64 > NAMED_BATCHES {
            return Err(Malformed("a batch that names too many before it, or part of one"));
        }
        // The history of the batch so many places before the one that follows this.
        let history = |back: usize| match back {
            0 => batch.history ^ hash,
            1 => batch.history,
            _ => u64::from_le_bytes(named[back - 2]),
        };
        let (place, known) = (batch.number - self.through, self.later.len() as u64);
        if place.saturating_sub(known) > named.len() as u64 + 1 {
            return Ok(false);
        }
        let (shared, unknown) = (place.min(known) as usize, place.saturating_sub(known) as usize);
        let expected = shared.checked_sub(1).map_or(self.next, |index| self.later[index]);
        if history(unknown) != expected && Rule::CheckDigest.holds() {
            return Err(Malformed("a batch that does not belong with those that arrived"));
        }
        self.later.extend((0..unknown).rev().map(history));
        Ok(true)
    }

    /// Whether the batches that have been taken in reach `first`, and are of the line that has these histories from there.
    pub fn is_among(&self, first: u64, histories: &[u8]) -> bool {
        let place = self.through.checked_sub(first).and_then(|place| usize::try_from(place).ok());
        let history = place.and_then(|place| histories.as_chunks().0.get(place));
        history.is_some_and(|&history| u64::from_le_bytes(history) == self.next)
    }

    /// The next batch, which was admitted, has been taken in.
    pub fn advance(&mut self) {
        self.through += 1;
        self.next = self.later.pop_front().expect("an admitted batch gives the history after it");
    }
}
