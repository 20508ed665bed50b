//! The sender's side of a link's *space*: the bytes of messages that its host has promised to admit.

use std::collections::BTreeMap;

use crate::config::FIRST_SPACE;
use crate::ids::Lane;

/// A loan is reviewed after this many ticks.
const LOAN_TICKS: u8 = 10;

/// A message for which space has been asked, until it is written or dropped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asked {
    Waiting(Lane),
    Reserved,
    /// It takes the link's space, even if there is none.
    AtOwnRisk,
}

#[derive(Default)]
pub struct Space {
    /// All that the host has given beyond the first, and all that messages have taken.
    given: i64,
    taken: i64,
    /// `taken` at the last proposal to part, and when the loan was last reviewed.
    before_parting: i64,
    before_review: i64,
    loan: u32,
    loan_ticks: u8,
    /// By the messages' numbers.
    pub asked: BTreeMap<u64, Asked>,
}

impl Space {
    #[inline]
    fn left(&self) -> i64 {
        FIRST_SPACE as i64 + self.given - self.taken
    }

    #[inline]
    pub fn has(&self, bytes: usize) -> bool {
        bytes as i64 <= self.left()
    }

    #[inline]
    pub fn take(&mut self, bytes: usize) {
        self.taken += bytes as i64;
    }

    /// For a message that took it, and will not be written.
    pub fn put_back(&mut self, bytes: usize) {
        self.taken -= bytes as i64;
    }

    pub fn add(&mut self, bytes: u32, loan: u32) {
        // The other side may make any amount up.
        self.given = (self.given + i64::from(bytes)).min(self.taken + i64::from(u32::MAX));
        self.loan = self.loan.saturating_add(loan);
    }

    pub fn is_at_rest(&self) -> bool {
        self.loan == 0
    }

    /// Call it every tick. Returns how much of the loan to give back, since it has not been needed.
    pub fn take_spare(&mut self) -> Option<u32> {
        self.loan_ticks = if self.loan > 0 { (self.loan_ticks + 1) % LOAN_TICKS } else { return None };
        (self.loan_ticks == 0).then_some(())?;
        let used = self.taken - std::mem::replace(&mut self.before_review, self.taken);
        let spare = u32::try_from((i64::from(self.loan) - used.max(0)).min(self.left())).ok()?;
        (self.loan, self.given) = (self.loan - spare, self.given - i64::from(spare));
        (spare > 0).then_some(spare)
    }

    pub fn note_parting(&mut self) {
        self.before_parting = self.taken;
    }

    /// What has been written since the proposal to part is the start of a new link.
    pub fn begin_again(&mut self) {
        let asked = std::mem::take(&mut self.asked);
        *self = Space { taken: self.taken - self.before_parting, asked, ..Space::default() };
    }
}
