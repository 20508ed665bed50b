//! Which of the other side's batches have arrived.

use std::collections::{BTreeMap, BTreeSet};

use grano_wire::{After, Malformed, Run};

use crate::link::lease::Heard;
use crate::link::lineage::Lineage;

/// An acknowledgement lists every gap, so a batch that would make more is treated as lost.
const MAX_RUNS: usize = 64;
/// What the record of an early batch takes, besides its bytes.
const EARLY_COST: usize = 64;
/// So that a link's numbers cannot run out.
const LATEST_START: u64 = 1 << 62;

/// What is left to do for a batch that came before an earlier one, or that waits for its vouches to be checked.
pub struct Early {
    pub stamp: Heard,
    /// The whole packet, if any of its frames have yet to take effect.
    pub packet: Vec<u8>,
    /// The first of its unordered frames that was put off.
    pub resume: Option<Resume>,
}

#[derive(Clone, Copy)]
pub struct Resume {
    pub frame: usize,
    /// Otherwise it waits for every earlier batch.
    pub awaits_vouches: bool,
}

impl Early {
    pub fn cost(&self) -> usize {
        self.packet.len() + EARLY_COST
    }
}

#[derive(Default)]
pub struct Arrivals {
    /// Every batch up to this has taken effect.
    pub through: u64,
    /// The later ones whose unordered frames have.
    pub beyond: Vec<Run>,
    /// No frame of a later one has been looked at.
    pub highest: u64,
    pub digest: u64,
    pub lineage: Lineage,
    /// The batch that began with Start, or zero.
    pub start: u64,
    early: BTreeMap<u64, Early>,
    /// Those of them in which unordered frames were put off.
    unfinished: BTreeSet<u64>,
}

impl Arrivals {
    /// A map that has been emptied keeps a node.
    pub fn free_buffers(&mut self) {
        if self.early.is_empty() && self.unfinished.is_empty() {
            (self.early, self.unfinished) = Default::default();
        }
    }

    #[inline]
    pub fn has(&self, number: u64) -> bool {
        number <= self.through || self.beyond.iter().any(|run| (run.first..=run.last).contains(&number))
    }

    #[inline]
    pub fn has_passed(&self, after: After) -> bool {
        match after {
            After::Nothing => true,
            After::Batch(number) => self.has(number) && !self.unfinished.contains(&number),
            After::Through(number) => number <= self.through,
        }
    }

    /// Every batch up to this has arrived, though some may have yet to take effect.
    pub fn accepted(&self) -> u64 {
        self.beyond.first().filter(|run| run.first == self.through + 1).map_or(self.through, |run| run.last)
    }

    /// The stamp of the latest batch that waits only for this node, since it and all before it are here.
    pub fn latest_waiting(&self) -> Option<Heard> {
        self.early.get(&self.accepted()).map(|early| early.stamp)
    }

    pub fn has_room_for(&self, number: u64) -> bool {
        let adjoins = |run: &Run| run.last + 1 == number || run.first - 1 == number;
        number < u64::MAX && (self.beyond.len() < MAX_RUNS || self.beyond.iter().any(adjoins))
    }

    /// Takes a batch that begins with Start for the link's first.
    pub fn start_at(&mut self, number: u64) -> Result<(), Malformed> {
        let follows_another = self.beyond.first().is_some_and(|run| run.first < number);
        if follows_another || !self.lineage.is_blank() || number > LATEST_START {
            return Err(Malformed("a first batch that is not the first"));
        }
        (self.through, self.start, self.lineage) = (number - 1, number, Lineage::after(number - 1));
        Ok(())
    }

    /// What its early batches are charged.
    pub fn cost(&self) -> usize {
        self.early.values().map(Early::cost).sum()
    }

    /// Records a batch whose unordered frames have taken effect.
    pub fn insert(&mut self, number: u64, hash: u64, early: Option<Early>) {
        self.digest ^= hash;
        early.into_iter().for_each(|early| self.keep(number, early));
        let place = self.beyond.partition_point(|run| run.last < number);
        self.beyond.insert(place, Run { first: number, last: number });
        self.beyond.dedup_by(|later, earlier| {
            let adjoins = earlier.last + 1 == later.first;
            if adjoins {
                earlier.last = later.last;
            }
            adjoins
        });
    }

    /// Records that the ordered frames of the next batch have taken effect too.
    pub fn advance(&mut self) {
        self.through += 1;
        self.lineage.advance();
        self.beyond[0].first += 1;
        if self.beyond[0].first > self.beyond[0].last {
            self.beyond.remove(0);
        }
    }

    pub fn keep(&mut self, number: u64, early: Early) {
        match early.resume {
            Some(_) => self.unfinished.insert(number),
            None => self.unfinished.remove(&number),
        };
        self.early.insert(number, early);
    }

    /// [`Self::keep`] must follow, unless all its unordered frames had run.
    pub fn take(&mut self, number: u64) -> Option<Early> {
        self.early.remove(&number)
    }

    /// The next batch, if it is here and waits for no vouch.
    #[inline]
    pub fn next(&self) -> Option<&Early> {
        let next = self.early.first_key_value().filter(|(number, _)| **number == self.through + 1);
        next.map(|(_, early)| early).filter(|early| !early.resume.is_some_and(|it| it.awaits_vouches))
    }
}
