//! Which of a stream's letters its receiver lacks, and which of those are listed.
//!
//! A receiver may be restored from one backup and then from another, earlier or later. Each backup has its own count
//! and [`Skipped`], so the receiver's word is exact in whatever order they are tried.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// How many gaps and entries a stream remembers. A restore makes one of each.
const MOST_REMEMBERED: usize = 256;

/// Runs of letters' numbers that do not overlap.
#[derive(Clone, Default, PartialEq, Debug, Serialize, Deserialize)]
pub(super) struct Runs(Vec<Range<u64>>);

impl Runs {
    pub fn of(run: Range<u64>) -> Runs {
        Runs(Vec::from_iter(Some(run).filter(|it| !it.is_empty())))
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|run| run.end - run.start).sum()
    }

    pub fn without<'a>(self, others: impl IntoIterator<Item = &'a Range<u64>>) -> Runs {
        others.into_iter().filter(|it| !it.is_empty()).fold(self, |runs, other| {
            let sides =
                |run: Range<u64>| [run.start..run.end.min(other.start), run.start.max(other.end)..run.end];
            Runs(runs.0.into_iter().flat_map(sides).filter(|it| !it.is_empty()).collect())
        })
    }

    pub fn within(self, others: &Runs) -> Runs {
        let outside = self.clone().without(&others.0);
        self.without(&outside.0)
    }
}

/// At a receiver: the letters that it lacked as it took a later one, in order.
#[derive(Clone, Default, PartialEq, Debug, Serialize, Deserialize)]
pub(super) struct Skipped(Vec<Range<u64>>);

impl Skipped {
    /// It takes this letter, and lacks so many just before it.
    pub fn note(&mut self, number: u64, missing: u64) {
        let start = number.saturating_sub(missing);
        // A sender that has gone back gives these numbers to other letters.
        self.0.iter_mut().for_each(|gap| gap.end = gap.end.min(start));
        self.0.retain(|gap| !gap.is_empty());
        self.0.extend(Some(start..number).filter(|gap| !gap.is_empty()));
        if self.0.len() > MOST_REMEMBERED {
            // The letters between the two oldest then count as lost too.
            let oldest = self.0.remove(0);
            self.0[0].start = oldest.start;
        }
    }
}

/// A receiver's word on one stream.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Holdings {
    /// The number of the next letter.
    pub taken: u64,
    pub skipped: Skipped,
}

impl Holdings {
    /// The letters before `end` that it does not have.
    pub fn lacking(&self, end: u64) -> Runs {
        let held = Runs::of(0..self.taken).without(self.skipped.0.iter().take(MOST_REMEMBERED));
        Runs::of(0..end).without(&held.0)
    }
}

/// At a sender: what is listed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Losses {
    /// The entries for letters before this one are forgotten, and stay as they are.
    floor: u64,
    pub entries: Vec<Entry>,
}

/// One of the sender's failed posts, which stands for these letters.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub id: Vec<u8>,
    pub letters: Runs,
}

impl Entry {
    fn end(&self) -> u64 {
        self.letters.0.iter().map(|run| run.end).max().unwrap_or(0)
    }
}

impl Losses {
    pub fn unlisted(&self, letters: Runs) -> Runs {
        letters.without(self.entries.iter().flat_map(|it| &it.letters.0).chain([&(0..self.floor)]))
    }

    /// Forgets the oldest.
    pub fn trim(&mut self) {
        self.entries.sort_by_key(Entry::end);
        let surplus = self.entries.len().saturating_sub(MOST_REMEMBERED);
        self.floor = self.entries.drain(..surplus).map(|it| it.end()).fold(self.floor, u64::max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receiver_knows_which_letters_it_lacks() {
        // Ten letters ran. A restore lost all but two, letters 10 and 11 ran, another lost 11, and 12 ran.
        let mut it = Holdings { taken: 11, ..Holdings::default() };
        it.skipped.note(10, 8);
        assert_eq!(it.lacking(13), Runs(vec![2..10, 11..13]));
        it.skipped.note(12, 1);
        it.taken = 13;
        assert_eq!(it.lacking(13), Runs(vec![2..10, 11..12]));
        // The sender goes back, and writes another letter 6.
        it.skipped.note(6, 0);
        it.taken = 7;
        assert_eq!(it.lacking(7), Runs::of(2..6));
    }

    #[test]
    fn past_its_limit_a_receiver_claims_no_letter_that_it_lacks() {
        let mut it = Holdings { taken: 600, ..Holdings::default() };
        (0..300).for_each(|gap| it.skipped.note(2 * gap + 1, 1));
        let lacking = it.lacking(600);
        assert_eq!(lacking.0.len(), MOST_REMEMBERED);
        assert!((0..300).all(|gap| lacking.0.iter().any(|run| run.contains(&(2 * gap)))));
    }
}
