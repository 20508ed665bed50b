//! How much of their messages waits at each object.

use crate::effort::Sorted;
use crate::ids::{Lane, SessionSlot};
use crate::link::lanes::LUMP;

#[derive(Default)]
struct Backlog {
    waiting: usize,
    /// What the sender believes that to be.
    reported: usize,
}

#[derive(Default)]
pub struct Backlogs(Sorted<Lane, Backlog>);

impl Backlogs {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn waiting(&self, lane: Lane) -> usize {
        self.0.get(&lane).map_or(0, |backlog| backlog.waiting)
    }

    /// `assumed` is the part of the change that the sender has counted by itself. Returns what it is to be told.
    pub fn change(&mut self, lane: Lane, change: isize, assumed: usize) -> Option<i64> {
        let backlog = self.0.entry(lane).or_default();
        backlog.waiting = backlog.waiting.strict_add_signed(change);
        backlog.reported += assumed;
        let (waiting, change) = (backlog.waiting, backlog.waiting as i64 - backlog.reported as i64);
        let is_news = change.unsigned_abs() as usize >= LUMP || waiting == 0 && change != 0;
        if waiting == 0 {
            self.0.remove(&lane);
        } else if is_news {
            backlog.reported = waiting;
        }
        is_news.then_some(change)
    }

    /// Drops one of a session's rows. Returns whether it had any.
    pub fn drop_one_of(&mut self, s: SessionSlot) -> bool {
        self.0.extract_if(Lane::of(s), |_, _| true).next().is_some()
    }
}
