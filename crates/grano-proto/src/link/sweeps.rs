//! When to sweep a link's exports, for those that have finished lingering and for dead ones. Nothing tells the link
//! that a gate has closed.

use std::time::Duration;

use grano_wire::Time;

use crate::effort::SortedSet;

/// With more sets of gates than this, every look is a sweep.
const LISTED: usize = 16;
/// A sweep looks at all of a link's exports, so sessions that end within this many nanoseconds share one.
const STEP: u64 = 250_000_000;

pub struct Sweeps<G> {
    /// Where the one that is under way has got to.
    place: Option<u32>,
    /// When some ended sessions will have finished lingering.
    lingering: SortedSet<Time>,
    /// The next look for dead exports, if any is behind gates.
    next_look: Option<Time>,
    /// The sets that they are behind, by their numbers.
    sets: Vec<(u64, G)>,
}

impl<G> Sweeps<G> {
    pub fn new() -> Self {
        Sweeps { place: None, lingering: SortedSet::default(), next_look: None, sets: Vec::new() }
    }

    pub fn note_lingering(&mut self, until: Time) {
        self.lingering.insert(Time(until.0.next_multiple_of(STEP)));
    }

    #[inline]
    pub fn note_gated(&mut self, number: u64, set: impl FnOnce() -> G, look: impl FnOnce() -> Time) {
        self.next_look.get_or_insert_with(look);
        if self.sets.len() <= LISTED && self.sets.iter().all(|listed| listed.0 != number) {
            self.sets.push((number, set()));
        }
    }

    /// Begins a sweep, if one is due. `pause` is the time between looks.
    pub fn begin_if_due(&mut self, now: Time, pause: Duration, is_dead: impl Fn(&G) -> bool) -> bool {
        let mut may_bury = self.next_look.is_some_and(|due| due <= now);
        if may_bury && self.sets.len() <= LISTED && !self.sets.iter().any(|(_, set)| is_dead(set)) {
            (may_bury, self.next_look) = (false, Some(now + pause));
        }
        let is_due =
            self.place.is_none() && (may_bury || self.lingering.first().is_some_and(|&until| until <= now));
        if is_due {
            self.lingering.extract_if(..=now, |_| true).for_each(drop);
            (self.place, self.next_look, self.sets) = (Some(0), None, Vec::new());
        }
        is_due
    }

    /// When one may next be due.
    pub fn deadline(&self) -> Option<Time> {
        self.next_look.into_iter().chain(self.lingering.first().copied()).min()
    }

    pub fn place(&self) -> u32 {
        self.place.unwrap_or(0)
    }

    /// `None` ends it.
    pub fn go_to(&mut self, place: Option<u32>) {
        self.place = place;
    }
}
