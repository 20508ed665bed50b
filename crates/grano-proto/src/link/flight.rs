//! What a link keeps for first flights: the beacons that have crossed it, and its own flight.

use grano_wire::{Beacon, Error, Time};

use crate::ids::SessionId;

#[derive(Default)]
pub struct Meeting {
    /// Our first flight, until nothing about it is in doubt.
    pub flight: Option<Box<Flight>>,
    /// If theirs made the link, the birth of its beacon. That stands in for the echo which its batches lack.
    pub taken: Option<Time>,
    pub beacon: Option<HeardBeacon>,
    /// The birth of our last beacon that they were sent.
    pub beacon_sent: Time,
}

/// The other node's beacon, as a giver keeps it.
#[derive(Clone, Copy)]
pub struct HeardBeacon {
    pub beacon: Beacon,
    /// The batch that brought it.
    pub batch: u64,
    /// From then on its node would not take it.
    pub until: Time,
}

/// The batches that left before the other side had answered.
pub struct Flight {
    pub beacon: Beacon,
    /// No process that took them delivers any after this, unless it has had an echo.
    pub fence: Time,
    /// Their questions that may have run somewhere else than on this link.
    pub doubts: Vec<Doubt>,
    /// Sessions whose break has been confirmed, and waits for the fence.
    pub unreported: Vec<SessionId>,
}

pub struct Doubt {
    pub question: u64,
    /// The one that it is piped on, directly or not, or else itself.
    pub redemption: u64,
    /// What the other side has answered, which is true only of this link, and in which batch.
    pub failure: Option<(Error, u64)>,
}

impl Flight {
    pub fn new(beacon: Beacon, fence: Time) -> Self {
        Flight { beacon, fence, doubts: Vec::new(), unreported: Vec::new() }
    }

    pub fn may_run_elsewhere(&self, now: Time) -> bool {
        !self.doubts.is_empty() && now < self.fence
    }
}
