//! The sessions of a link that a stop or a move is asking after, at either end.

use std::time::Duration;

use grano_wire::ObjectId;

use crate::effort::Sorted;
use crate::ids::{SessionId, SessionSlot};

/// The host's side of one.
pub struct Asking {
    /// That of its last Shut.
    pub number: u64,
    pub wish: Wish,
    /// The latest answer to that.
    pub unsent: Option<u32>,
    /// Some of those wait at its facets, which can rightly take longer than a lease.
    pub awaits_facets: bool,
    /// The sender has had more to send since it was asked.
    pub is_outdated: bool,
    /// It has yet to be told which of its references a cut has ended.
    pub is_untold: bool,
    /// For how long the sender has owed something, and nothing here has been in its way.
    pub waited: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wish {
    /// Only an answer.
    Open,
    Shut,
    /// It stays shut while it [is untold](Asking::is_untold).
    OpenOnceTold,
}

/// The sender's side of one that is shut.
pub struct Shut {
    pub number: u64,
    /// What it has last answered.
    pub said: Option<(u32, bool)>,
}

/// A facet's side of a lane that it has shut.
pub struct AskingLane {
    pub number: u64,
    /// How many of the facet's targets want that.
    pub askers: u32,
    pub is_answered: bool,
}

#[derive(Default)]
pub struct Shutters {
    /// Each entry of these two is a row of its session.
    pub asking: Sorted<SessionSlot, Asking>,
    pub shut: Sorted<SessionSlot, Shut>,
    pub asking_lanes: Sorted<(SessionId, ObjectId), AskingLane>,
    /// Each with the number that has yet to be answered.
    pub shut_lanes: Sorted<(SessionId, ObjectId), Option<u64>>,
    /// The slot from which exports have yet to be looked at for the untold, and whether a chore is at it.
    pub untold_from: Option<u32>,
    pub is_telling: bool,
}

impl Shutters {
    pub fn wish(&self, s: SessionSlot) -> Option<Wish> {
        self.asking.get(&s).map(|it| it.wish)
    }
}
