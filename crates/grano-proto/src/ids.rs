//! The names by which a host refers to an endpoint's rows.

use std::ops::RangeInclusive;

use grano_wire::{ExportId, ObjectId};

use crate::slab::Id;

/// One of the endpoints that share a node's links. They are numbered from zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WorkerId(pub u8);

/// A link's row among those of its node. The name is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LinkKey(pub Id);

impl LinkKey {
    pub const FIRST: LinkKey = LinkKey(Id { slot: 0, generation: 0 });
}

/// A link, and how often it had begun again as a new one. The name is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId {
    pub(crate) key: LinkKey,
    pub(crate) life: u32,
}

/// A session. The name is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId {
    pub(crate) link: LinkKey,
    pub(crate) row: Id,
}

/// A session among those of its link, for whatever keeps it from being dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct SessionSlot(pub u32);

impl SessionSlot {
    pub const FIRST: SessionSlot = SessionSlot(0);
    pub const LAST: SessionSlot = SessionSlot(u32::MAX);

    pub fn next(self) -> SessionSlot {
        SessionSlot(self.0.wrapping_add(1))
    }
}

/// One node's hold on another's gate, on either side: the link, and the holder's number for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    pub session: SessionSlot,
    pub object: ObjectId,
}

impl Lane {
    /// All of a session's lanes, in a sorted table.
    pub fn of(session: SessionSlot) -> RangeInclusive<Lane> {
        Lane { session, object: ObjectId(0) }..=Lane { session, object: ObjectId(u64::MAX) }
    }
}

/// One holder's wait for an import to break.
#[derive(Clone, Copy, Debug)]
pub struct WatchId(pub(crate) LinkId, pub(crate) ExportId, pub(crate) u64);
