//! Which of a stream's letters its receiver lacks, and which of those are listed.
//!
//! A receiver may be restored from one backup and then from another, earlier or later. Its count names the last letter
//! that it has. That letter ran behind known gaps, so the count also tells which earlier ones it has.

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

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Losses {
    /// The letters that the receiver lacked when it took the next one, by that one's number.
    gaps: Vec<Range<u64>>,
    pub entries: Vec<Entry>,
}

/// One of the sender's failed posts, which stands for these letters.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub id: Vec<u8>,
    pub letters: Runs,
    /// The sender's. Its own restore may have lost a gap, so nothing from before that is taken off the list.
    pub generation: u64,
}

impl Losses {
    /// What a receiver lacks of the letters before `end`, if its count is `taken`.
    pub fn lacking(&self, taken: u64, end: u64) -> Runs {
        let (mut lacking, mut count) = (Runs::of(taken..end), taken);
        for gap in self.gaps.iter().rev() {
            if gap.end < count {
                lacking.0.push(gap.clone());
                count = gap.start;
            }
        }
        lacking
    }

    pub fn unlisted(&self, letters: Runs) -> Runs {
        letters.without(self.entries.iter().flat_map(|it| &it.letters.0))
    }

    pub fn is_empty(&self) -> bool {
        self.gaps.is_empty() && self.entries.is_empty()
    }

    pub fn add_gap(&mut self, gap: Range<u64>) {
        match self.gaps.binary_search_by_key(&gap.end, |it| it.end) {
            // The letter has run again, and either turn may be the one that a backup has.
            Ok(place) => self.gaps[place].start = self.gaps[place].start.min(gap.start),
            Err(place) => self.gaps.insert(place, gap),
        }
    }

    /// Forgets the oldest. An entry goes with its gap, or its letters would seem to be back.
    pub fn trim(&mut self) {
        let ends = self.entries.iter().filter_map(|it| it.letters.0.iter().map(|run| run.end).max());
        let surplus = |mut ends: Vec<u64>| {
            ends.sort_unstable();
            ends.into_iter().rev().nth(MOST_REMEMBERED)
        };
        if let Some(floor) = surplus(ends.collect()).max(surplus(self.gaps.iter().map(|it| it.end).collect()))
        {
            self.gaps.retain(|it| it.end > floor);
            self.entries.retain(|it| it.letters.0.iter().all(|run| run.start >= floor));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_tells_which_letters_a_backup_has() {
        // Ten letters ran. A restore lost all but two, letters 10 and 11 ran, another lost 11, and 12 ran.
        let mut losses = Losses::default();
        [11..12, 2..10].into_iter().for_each(|gap| losses.add_gap(gap));
        assert_eq!(losses.lacking(13, 13), Runs(vec![11..12, 2..10]));
        assert_eq!(losses.lacking(12, 13), Runs(vec![12..13, 2..10]));
        assert_eq!(losses.lacking(10, 13), Runs::of(10..13));
        assert_eq!(losses.lacking(6, 13), Runs::of(6..13));
    }
}
