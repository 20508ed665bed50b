//! A move needs a *lull*: a moment in which the tenants that stay have no one-way message on a promise.
//!
//! Nobody knows where a promise will settle, so each such message may be for an object that moves. The move waits for a
//! lull while the node serves as usual. If such messages always overlap, it must *force* one by refusing new ones. It
//! does so only once the work is seen to turn over quickly, so that the refusal is short and leads to the cut.

use std::time::Duration;

use crate::owed::PATIENCE;
use crate::vat::Vat;

/// How long the work must have turned over quickly, and still left no lull.
const STEADY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct Lull {
    began: Duration,
    /// When there last was one that had not been forced.
    last: Duration,
    /// The work of earlier rounds than this is being timed, since then.
    lap: (u32, Duration),
    /// Every lap since then has been quick.
    quick_since: Duration,
    forced_until: Duration,
}

impl Lull {
    pub fn new(now: Duration, round: u32) -> Lull {
        Lull { began: now, last: now, lap: (round, now), quick_since: now, forced_until: now }
    }

    /// What follows from one more poll. `is_done` says whether all the work of earlier rounds than that has ended.
    pub fn observed(
        mut self,
        now: Duration,
        is_lull: bool,
        vat: &Vat,
        is_done: impl FnOnce(u32) -> bool,
    ) -> Lull {
        if self.is_forced(now) {
            (self.lap, self.quick_since) = ((0, now), now);
        } else if is_lull {
            self = Lull { began: self.began, ..Lull::new(now, 0) };
        } else if is_done(self.lap.0) {
            // The longer the move has waited, the more it may cost.
            let quick = ((now - self.began) / 2).min(vat.config.grace / 6).max(PATIENCE);
            if now - self.lap.1 > quick {
                self.quick_since = now;
            } else if now - self.quick_since >= STEADY {
                // One lap to catch up, one for the hold, and one to spare. Some promise may never settle.
                self.forced_until = now + 3 * quick;
            }
            self.lap = (vat.rounds.begin(), now);
        }
        self
    }

    /// Whether the node takes no new one-way messages on promises.
    pub fn is_forced(&self, now: Duration) -> bool {
        now < self.forced_until
    }

    /// Whether the next can be expected soon.
    pub fn is_near(&self, now: Duration) -> bool {
        self.is_forced(now) || now - self.last < PATIENCE
    }
}
