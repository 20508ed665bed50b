//! The names by which a host refers to an endpoint's rows.

use std::ops::RangeInclusive;

use grano_wire::{ExportId, ObjectId};

use crate::slab::Id;

/// A link: its row, and how often that had begun again as a new link. The name is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub(crate) Id, pub(crate) u32);

/// A session. The name is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub(crate) Id);

/// One node's hold on another's gate, on either side: the link, and the holder's number for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldId(pub(crate) LinkId, pub(crate) u64);

impl HoldId {
    pub fn link(self) -> LinkId {
        self.0
    }
}

/// A local peer. These are small numbers, and are used again after [`Endpoint::forget_peer`](crate::Endpoint).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u32);

/// The watched exports of one link that are one peer's objects behind one set of gates.
#[derive(Clone, Copy, Debug)]
pub struct WatchedSet(pub(crate) LinkId, pub(crate) (PeerId, u64));

/// What a handle to another node's object holds. It is enough to send with, so a send reads no import row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Import {
    pub session: SessionId,
    pub export: ExportId,
    pub object: ObjectId,
}

/// One session's messages to one object, which keep their order. Different lanes commute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Lane {
    pub session: u32,
    pub object: ObjectId,
}

impl Lane {
    /// All of a session's lanes, in a sorted table.
    pub fn of(session: u32) -> RangeInclusive<Lane> {
        Lane { session, object: ObjectId(0) }..=Lane { session, object: ObjectId(u64::MAX) }
    }
}
