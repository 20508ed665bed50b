//! Our replies that have yet to leave, and the calls that wait for them.

use std::collections::BTreeSet;

use grano_wire::ObjectId;

use crate::ids::{Lane, PeerId, SessionSlot};
use crate::slab::{Hasher, Map};

/// Calls wait while their lane, or their session, has this many bytes of replies unsent.
const LANE_REPLIES: usize = 4 << 20;

const SESSION_REPLIES: usize = 64 << 20;

/// Beyond this many exempt lanes on a link, an exemption is for its whole session.
const EXEMPT_LANES: usize = 4096;

/// Stands for all the lanes of a session. No barrier is for a root.
fn every_lane(session: SessionSlot) -> Lane {
    Lane { session, object: ObjectId::ROOT }
}

pub struct Replies {
    unsent: Map<Lane, usize>,
    bytes: usize,
    /// Peers with calls that have been told to wait.
    choked: BTreeSet<PeerId>,
    /// Calls below this number do not wait, because someone else has been let in behind them.
    exempt: Map<Lane, u64>,
    /// The highest number among their messages that have been given to the host.
    last_queued: u64,
}

impl Replies {
    pub fn new(hasher: &Hasher) -> Replies {
        let (unsent, exempt) = (Map::with_hasher(hasher.clone()), Map::with_hasher(hasher.clone()));
        Replies { unsent, bytes: 0, choked: BTreeSet::new(), exempt, last_queued: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, lane: Lane, cost: usize) {
        self.bytes += cost;
        *self.unsent.entry(lane).or_default() += cost;
    }

    /// Returns whether several calls could go on, if the lane's session has `in_session` bytes left.
    pub fn remove(&mut self, lane: Lane, cost: usize, in_session: usize) -> bool {
        let unsent = self.unsent.get_mut(&lane).expect("unsent replies are counted");
        (self.bytes, *unsent) = (self.bytes - cost, *unsent - cost);
        let has_room = *unsent < LANE_REPLIES / 2 && in_session < SESSION_REPLIES / 2;
        if *unsent == 0 {
            self.unsent.remove(&lane);
        }
        has_room
    }

    #[inline]
    pub fn are_too_many(&self, lane: Lane, in_session: usize) -> bool {
        in_session >= SESSION_REPLIES
            || in_session >= LANE_REPLIES
                && self.unsent.get(&lane).is_some_and(|&unsent| unsent >= LANE_REPLIES)
    }

    /// Whether no lane can have too many.
    pub fn are_few(&self) -> bool {
        self.bytes < LANE_REPLIES
    }

    pub fn choke(&mut self, peer: PeerId) {
        self.choked.insert(peer);
    }

    /// Returns whether it was choked.
    pub fn unchoke(&mut self, peer: PeerId) -> bool {
        self.choked.remove(&peer)
    }

    pub fn unchoke_all(&mut self) -> BTreeSet<PeerId> {
        std::mem::take(&mut self.choked)
    }

    #[inline]
    pub fn note_queued(&mut self, number: u64) {
        self.last_queued = self.last_queued.max(number);
    }

    /// Exempts a lane's messages with lower numbers, and all that have been queued.
    pub fn exempt(&mut self, lane: Lane, below: u64) {
        let lane = if self.exempt.len() < EXEMPT_LANES { lane } else { every_lane(lane.session) };
        let exempt = self.exempt.entry(lane).or_default();
        *exempt = below.max(self.last_queued.saturating_add(1)).max(*exempt);
    }

    pub fn is_exempt(&self, lane: Lane, number: u64) -> bool {
        [lane, every_lane(lane.session)]
            .iter()
            .any(|lane| self.exempt.get(lane).is_some_and(|&below| number < below))
    }

    pub fn is_at_rest(&self) -> bool {
        self.exempt.is_empty() && self.choked.is_empty()
    }

    pub fn keep_exemptions(&mut self, is_needed: impl Fn(SessionSlot) -> bool) {
        self.exempt.retain(|lane, _| is_needed(lane.session));
    }
}
