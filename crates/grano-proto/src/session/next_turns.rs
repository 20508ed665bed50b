//! What a session's lanes have waiting for their next turns.

use crate::config::TURN;

#[derive(Default)]
pub struct NextTurns {
    /// Up to [`TURN`] of each lane, and how many have more.
    bytes: usize,
    long_lanes: usize,
}

impl NextTurns {
    /// The bytes that wait in one lane have changed.
    pub fn change(&mut self, before: usize, after: usize) {
        self.bytes = self.bytes + after.min(TURN) - before.min(TURN);
        self.long_lanes = self.long_lanes + usize::from(after > TURN) - usize::from(before > TURN);
    }

    /// The most that they send in a round, if each may send a `turn`.
    pub fn most(&self, turn: usize) -> usize {
        self.bytes + self.long_lanes * (turn - TURN)
    }
}
