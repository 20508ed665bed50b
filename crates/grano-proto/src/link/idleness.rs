//! How long a link has had nothing to do, and whether we have proposed to end it.

use std::time::Duration;

use grano_wire::Time;

use crate::shared::room::Crowding;

/// In a node that is nearly full, an idle link stays only this long.
const IDLE_IN_CROWD: Duration = Duration::from_secs(1);

/// The node with the higher key waits this much longer, since proposals that cross void each other.
const PRECEDENCE: Duration = Duration::from_millis(500);

/// A link that is slow to make stays idle this many times as long.
const SLOW_TO_MAKE: u32 = 30;

pub struct Idleness {
    since: Time,
    /// Making it again would take several round trips.
    is_slow_to_make: bool,
    is_parting: bool,
}

impl Idleness {
    pub fn new(now: Time) -> Idleness {
        Idleness { since: now, is_slow_to_make: false, is_parting: false }
    }

    pub fn note_busy(&mut self, now: Time) {
        self.since = now;
    }

    pub fn keep_longer(&mut self) {
        self.is_slow_to_make = true;
    }

    /// When it will have been idle for long enough, if links stay for `usual` as a rule.
    pub fn end(&self, usual: Duration, crowding: Crowding, has_higher_key: bool) -> Time {
        let own = usual.saturating_mul(if self.is_slow_to_make { SLOW_TO_MAKE } else { 1 });
        let patience = if crowding == Crowding::NearlyFull { own.min(IDLE_IN_CROWD) } else { own };
        self.since + patience.saturating_add(if has_higher_key { PRECEDENCE } else { Duration::ZERO })
    }

    /// Whether we have proposed to end it. Nothing is sealed until we know whether it has.
    #[inline]
    pub fn is_parting(&self) -> bool {
        self.is_parting
    }

    pub fn propose(&mut self, now: Time) {
        (self.is_parting, self.since) = (true, now);
    }

    pub fn end_proposal(&mut self) {
        self.is_parting = false;
    }
}
