//! Stopping other nodes' one-way messages to a relay's objects, before those end.

use std::collections::BTreeSet;
use std::sync::Arc;

use grano_proto::FacetLane;

use crate::cap::Cap;
use crate::peer::Peer;

/// Senders that accept no more one-way messages for some of a peer's objects, until this is dropped.
pub struct ShutSenders {
    peer: Arc<Peer>,
    lanes: BTreeSet<FacetLane>,
}

impl ShutSenders {
    /// It has shut nobody yet.
    pub fn new(peer: Arc<Peer>) -> Self {
        Self { peer, lanes: BTreeSet::new() }
    }

    /// Shuts all who hold one of these. Returns whether any is new.
    pub fn shut(&mut self, objects: &[Cap]) -> bool {
        let objects: BTreeSet<_> = objects.iter().filter_map(|it| Some(it.hosted()?.0.id())).collect();
        if objects.is_empty() {
            return false;
        }
        let (before, mut state) = (self.lanes.len(), self.peer.vat.lock());
        for lane in state.watch_lanes_to(self.peer.id, &objects) {
            if self.lanes.insert(lane) {
                state.shut_lane(lane);
            }
        }
        self.lanes.len() > before
    }

    /// Whether all that they had accepted is queued at its objects.
    pub fn have_sent_all(&self) -> bool {
        let mut state = self.peer.vat.lock();
        !self.lanes.iter().any(|&lane| state.awaits_lane(lane))
    }
}

impl Drop for ShutSenders {
    fn drop(&mut self) {
        let mut state = self.peer.vat.lock();
        self.lanes.iter().for_each(|&lane| state.open_lane(lane));
    }
}
