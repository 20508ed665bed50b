//! The messages on this link that were sent through a guard. See `steps::recalling`.

use std::collections::BTreeMap;

use grano_wire::GuardId;

use crate::ids::SessionId;
use crate::link::warrants::Warrants;

/// About what a row takes.
const ROW_BYTES: usize = 96;

#[derive(Default)]
pub struct Notices {
    theirs: BTreeMap<GuardId, Arrived>,
    /// The number of each of our guards' last Recall, until that is answered.
    pub asked: BTreeMap<GuardId, (u64, SessionId)>,
    pub warrants: Warrants,
}

/// Why a Recall drops a guard's messages.
#[derive(Clone, Copy, PartialEq)]
pub enum Dropped {
    /// Its share has been taken back.
    Revoked,
    /// The sender has lost a gate that another node has made.
    Broken,
}

/// The messages of one of the other node's guards.
#[derive(Default, PartialEq)]
pub struct Arrived {
    pub waiting: u32,
    pub starting: u32,
    pub dropped: Option<Dropped>,
    /// More that must be dropped may come.
    pub is_kept: bool,
    /// The Recall that is owed an answer.
    pub owed: Option<u64>,
}

impl Notices {
    /// Returns the Recall that can be answered now.
    pub fn change(&mut self, guard: GuardId, change: impl FnOnce(&mut Arrived)) -> Option<u64> {
        let it = self.theirs.entry(guard).or_default();
        change(it);
        let none_can_start = it.starting == 0 && (it.dropped.is_some() || it.waiting == 0);
        let answer = it.owed.take_if(|_| none_can_start);
        if none_can_start && it.waiting == 0 && !it.is_kept {
            self.theirs.remove(&guard);
        }
        answer
    }

    pub fn dropped(&self, guard: GuardId) -> Option<Dropped> {
        self.theirs.get(&guard)?.dropped
    }

    pub fn has_waiting(&self, guard: GuardId) -> bool {
        self.theirs.get(&guard).is_some_and(|it| it.waiting > 0 && it.dropped.is_none())
    }

    pub fn bytes(&self) -> usize {
        (self.theirs.len() + self.warrants.len()) * ROW_BYTES
    }
}
