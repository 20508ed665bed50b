//! What a link has left for later.

use std::collections::VecDeque;

use grano_wire::{Error, ExportId};

use crate::ids::{SessionId, WatchedSet};
use crate::link::lines::Line;

/// A link's long work, and how far that has got.
#[derive(Default)]
pub(crate) struct Chores {
    pub queue: VecDeque<Chore>,
    /// Ended sessions that one is winding down.
    pub winding_down: usize,
    /// One is doing the link's upkeep.
    pub is_tidying: bool,
    /// Where a search for imported promises that nobody holds has got to.
    pub promise_search: Option<u32>,
}

/// Work that grows with the data, and so is done in slices.
pub(crate) enum Chore {
    /// Dropping the rows of a session that has ended.
    WindDown(SessionId),
    /// Moving on a long line.
    Advance(Line),
    /// Moving on the many lines that waited for a batch which has arrived.
    Unblock(u64),
    /// Sending what waited for a link that was congested.
    Pump,
    /// What a link's tick had no time for.
    Tidy,
    /// Freeing exports that have finished lingering.
    Sweep,
    /// Telling holders that a gate has closed.
    Gone(WatchedSet, Error),
    /// Tells the rest of the watchers of one import.
    PassOnGone(ExportId, Error),
    /// Giving a session to a peer that has come back.
    Rejoin(SessionId),
    /// Telling the holder of its earlier self's exports, from this slot on.
    TellOfLeft(SessionId, u32),
    /// Telling shut senders which of their references a move has ended.
    TellOfCut,
}

/// What a step asks of the worker that took it.
pub(crate) enum Later {
    /// A turn at one of the link's chores.
    Chore,
    /// A look at a redemption: its question, and its body.
    Redemption(u64, Vec<u8>),
    /// A turn at the link's arrears.
    Arrears { is_slow: bool },
}
