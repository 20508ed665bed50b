//! Telling the checker which objects wait for a peer that stays slow, and so have not leaked.

use super::Run;
use crate::check::{Claim, ClaimKind, ObjectId, Stamp};

/// A wait that ends when this is dropped.
pub struct Stall<'a>(&'a Run, ObjectId);

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        self.0.claim_resumed(self.1);
    }
}

impl Run {
    /// Notes that `object` is held until `peer` takes a message. False if that cannot take long.
    pub(super) fn claim_stalled(&self, peer: u32, object: ObjectId) -> bool {
        let is_slow = self.plan.stays_slow(peer);
        if is_slow {
            self.claim(Claim::on_object(ClaimKind::Stalled, object, self.now()));
        }
        is_slow
    }

    pub(super) fn claim_resumed(&self, object: ObjectId) {
        self.claim(Claim::on_object(ClaimKind::Resumed, object, self.now()));
    }

    /// For a message that has been delivered or has failed.
    pub(super) fn end_stall_of(&self, stamp: &Stamp) {
        if stamp.stalled != 0 {
            self.claim_resumed(stamp.target);
        }
    }

    /// For an uncounted holder of `object` that is about to call `peer`.
    pub(super) fn stall(&self, peer: u32, object: ObjectId) -> Option<Stall<'_>> {
        self.claim_stalled(peer, object).then(|| Stall(self, object))
    }
}
