//! The sessions of a link that a stop or a move is asking after, at either end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use grano_wire::{ExportId, ObjectId, Time};

use crate::effort::Sorted;
use crate::host::ShutFeeds;
use crate::ids::{SessionId, SessionSlot};
use crate::session::gifts::OnItsWay;

/// The host's side of one.
pub struct Asking {
    /// That of its last Shut. Absent while the next has yet to be written.
    pub number: Option<u64>,
    pub wish: Wish,
    pub standing: Standing,
    /// The latest answer to that.
    pub unsent: Option<u32>,
    /// Some of those wait at its facets, which can rightly take longer than a lease.
    pub awaits_facets: bool,
    /// An answer has said that nothing is left, so the sender has told of all its open certificates.
    pub has_told: bool,
    /// The sender has had more to send since it was asked.
    pub is_outdated: bool,
    /// It has yet to be told which of its references a cut has ended.
    pub is_untold: bool,
    /// All its references have been revoked, so nothing that it has accepted can start.
    pub is_revoked: bool,
    /// For how long the sender has owed something, and nothing here has been in its way.
    pub waited: Duration,
}

impl Asking {
    /// For a sender that is [open](Wish::Open).
    pub fn has_answered(&self) -> bool {
        self.has_told && !self.awaits_facets
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wish {
    /// Only an answer, though [her gifts](Shutters::givers) may be shut. It may be to follow those of the sender's own senders, who may be using its facets.
    Open {
        asks_facets: bool,
    },
    Shut,
    /// It stays shut while it [is untold](Asking::is_untold).
    OpenOnceTold,
}

/// Why a sender is awaited.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Its references were born shut. So it can have accepted a message only on a promise that might have led anywhere.
    /// There may be no end to these.
    Newcomer,
    /// It turned out to have such messages.
    Promised,
    /// It has had a reference or a certificate that was open. These are a closed set.
    Holder,
}

/// The sender's side of one that is shut.
pub struct Shut {
    /// Absent until a Shut has followed the reference that shut it.
    pub number: Option<u64>,
    /// What it has last answered.
    pub said: Option<(u32, bool)>,
    /// It has said that nothing is left, so it makes no more open certificates.
    pub has_told: bool,
    /// What is left of the hand-offs that were [waiting](crate::session::gifts::Gifts::waiting) when it was shut.
    pub waiting: BTreeMap<ObjectId, u32>,
    pub spares_followers: bool,
    pub feeds: ShutFeeds,
}

/// One shutting of one sender's messages to a facet.
///
/// It waits only for those with fewer hops, and keeps only those shut. So a ring of facets waits for nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FacetLane {
    pub session: SessionId,
    pub object: ObjectId,
    /// How many further facets it goes back through.
    pub hops: u8,
    /// The one reference that is refused, if the sender's others to that object go on.
    pub only: Option<ExportId>,
}

/// A facet's side of a lane that it has shut.
pub struct AskingLane {
    pub number: u64,
    /// How many of the facet's targets want that.
    pub askers: u32,
    pub is_answered: bool,
}

/// The sender's side of one.
pub struct ShutLane {
    /// Present until it has been answered.
    pub number: Option<u64>,
    pub feeds: ShutFeeds,
}

/// A maker's side of a loan that it has shut.
pub struct AskingHolder {
    pub number: u64,
    pub is_done: bool,
}

/// The lane of an export that is behind a shut gate.
pub struct GatedLane {
    pub lane: FacetLane,
    /// It was open once, and its sender may have more.
    pub is_awaited: bool,
    /// Until then, so are the messages on its session's answers.
    pub answers_until: Time,
}

/// A giver's wait for the recipients of a session's open hand-offs.
pub struct Recount {
    /// The latest expiry among those, if any has a certificate.
    pub last: Option<Time>,
    /// As in [`Shut`].
    pub waiting: BTreeMap<ObjectId, u32>,
    pub until: Time,
    /// The question that is on its way.
    pub asked: Option<(u64, RangeInclusive<Time>)>,
}

/// The host's answer to one, which waits for the hand-offs that it counts.
#[derive(Default)]
pub struct Counted {
    pub number: u64,
    pub count: u64,
    pub on_their_way: Vec<OnItsWay>,
}

#[derive(Default)]
pub struct Shutters {
    /// Each entry of these three is a row of its session.
    pub asking: Sorted<SessionSlot, Asking>,
    /// The senders that have been told to shut their gifts, and so must be told to open them. No tick looks at these.
    pub givers: BTreeSet<SessionSlot>,
    pub shut: Sorted<SessionSlot, Shut>,
    /// The number of each question whose answer waits for those of its peer's own senders.
    pub passed_on: Sorted<SessionId, (u64, ShutFeeds)>,
    /// The slot from which exports have yet to be looked at, and the senders in whose hands none has worked so far.
    pub census: Option<(u32, BTreeSet<SessionSlot>)>,
    pub asking_holders: Sorted<u64, AskingHolder>,
    pub gated_lanes: Sorted<ExportId, GatedLane>,
    pub asking_lanes: Sorted<FacetLane, AskingLane>,
    pub shut_lanes: Sorted<FacetLane, ShutLane>,
    pub recounts: Sorted<SessionId, Recount>,
    pub counted: Sorted<SessionId, Counted>,
    /// The slot from which exports have yet to be looked at for the untold, and whether a chore is at it.
    pub untold_from: Option<u32>,
    /// The sessions that it has passed over, since their forwards may yet start.
    pub put_off: BTreeSet<SessionSlot>,
    pub is_telling: bool,
}

impl Shutters {
    pub fn is_at_rest(&self) -> bool {
        self.asking.is_empty()
            && self.shut.is_empty()
            && self.passed_on.is_empty()
            && self.census.is_none()
            && self.gated_lanes.is_empty()
            && self.shut_lanes.is_empty()
            && self.recounts.is_empty()
            && self.counted.is_empty()
            && self.untold_from.is_none()
    }

    pub fn wish(&self, s: SessionSlot) -> Option<Wish> {
        self.asking.get(&s).map(|it| it.wish)
    }
}
