//! The ends of sessions that the other side may not have heard of yet.

use std::collections::VecDeque;

use crate::effort::{Deque, Sorted};
use crate::ids::SessionSlot;
use crate::rules::Rule;
use crate::session::Parties;
use crate::slab::Hasher;
use crate::table::Table;

/// About what a break takes until it is acknowledged.
const BREAK_BYTES: usize = 56;

pub struct Breaks {
    /// Sessions that we broke, oldest first, until the other side confirms it.
    unconfirmed: Sorted<Parties, VecDeque<SessionSlot>>,
    /// The unacknowledged batch that carries the latest Break or Broken between two peers.
    latest: Table<Parties, u64>,
    written: Deque<(u64, Parties)>,
}

impl Breaks {
    pub fn new(hasher: &Hasher) -> Breaks {
        Breaks { unconfirmed: Sorted::default(), latest: Table::new(hasher), written: Deque::default() }
    }

    pub fn bytes(&self) -> usize {
        self.written.len() * BREAK_BYTES
    }

    pub fn await_confirmation(&mut self, parties: Parties, s: SessionSlot) {
        self.unconfirmed.entry(parties).or_default().push_back(s);
    }

    pub fn oldest_unconfirmed(&self, parties: Parties) -> Option<SessionSlot> {
        self.unconfirmed.get(&parties)?.front().copied()
    }

    pub fn confirm(&mut self, parties: Parties) -> Option<SessionSlot> {
        let sessions = self.unconfirmed.get_mut(&parties)?;
        let s = sessions.pop_front();
        if sessions.is_empty() {
            self.unconfirmed.remove(&parties);
        }
        s
    }

    /// Whether frames between these peers belong to a session that we have broken.
    #[inline]
    pub fn is_stale(&self, parties: Parties) -> bool {
        !self.unconfirmed.is_empty()
            && self.unconfirmed.contains_key(&parties)
            && Rule::DropStaleFrames.holds()
    }

    /// Whether our frames between them must be ordered, so as not to overtake the end of their last session.
    #[inline(always)]
    pub fn must_follow(&self, parties: Parties, acknowledged: u64) -> bool {
        !self.latest.is_empty()
            && self.latest.get(&parties).is_some_and(|&batch| batch > acknowledged)
            && Rule::FollowBreak.holds()
    }

    /// Notes a Break or a Broken. Returns whether their names must be kept from now on.
    pub fn note_written(&mut self, parties: Parties, batch: u64) -> bool {
        let before = self.latest.insert(parties, batch);
        if before != Some(batch) {
            self.written.push_back((batch, parties));
        }
        before.is_none()
    }

    pub fn has_any_through(&self, batch: u64) -> bool {
        self.written.front().is_some_and(|oldest| oldest.0 <= batch)
    }

    /// Returns its peers, if their names need be kept no longer.
    pub fn forget_oldest(&mut self) -> Option<Parties> {
        let (_, parties) =
            self.written.pop_front().filter(|(batch, parties)| self.latest.get(parties) == Some(batch))?;
        self.latest.remove(&parties).map(|_| parties)
    }
}
