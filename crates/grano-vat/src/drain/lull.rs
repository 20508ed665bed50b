//! A move needs a *lull*: a moment in which the tenants that stay have no one-way message on a promise.
//!
//! Nobody knows where a promise will settle, so each such message may be for an object that moves. The move waits for a
//! lull while the node serves as usual. If such messages always overlap, it must *force* one by refusing new ones.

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
    /// When there last would have been, but for old promises.
    last_but_for_old: Duration,
    /// Rounds that began a second or two ago, and under one ago, with the time of the latter.
    recent: (u32, u32, Duration),
    /// The work of earlier rounds than this is being timed, since then.
    lap: (u32, Duration),
    /// Every lap since then has been quick.
    quick_since: Duration,
    forced_until: Duration,
}

impl Lull {
    pub fn new(now: Duration) -> Lull {
        let [began, last, last_but_for_old, quick_since, forced_until] = [now; 5];
        Lull { began, last, last_but_for_old, recent: (0, 0, now), lap: (0, now), quick_since, forced_until }
    }

    /// What follows from one more poll. `has_sends` says whether any such message is of that round or a later one, and
    /// `is_done` whether all the work of earlier rounds has ended.
    pub fn observed(
        mut self,
        now: Duration,
        vat: &Vat,
        has_sends: impl Fn(u32) -> bool,
        is_done: impl FnOnce(u32) -> bool,
    ) -> Lull {
        if self.is_forced(now) || !has_sends(0) {
            return Lull { began: self.began, forced_until: self.forced_until, ..Lull::new(now) };
        }
        let grace = vat.config.grace;
        if now - self.recent.2 >= PATIENCE {
            self.recent = (self.recent.1, vat.rounds.begin(), now);
        }
        if !has_sends(self.recent.0) {
            self.last_but_for_old = now;
        }
        if now - self.last_but_for_old >= grace / 3 {
            // Nothing gets quick on a node that is overloaded, and that one needs its move most.
            self.forced_until = now + grace;
        } else if is_done(self.lap.0) {
            // Quick work makes for a short refusal. The longer the move has waited, the more it may cost.
            let quick = ((now - self.began) / 2).min(grace / 6).max(PATIENCE);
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
