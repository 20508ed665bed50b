//! A limit on how often a peer's methods start.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use grano_wire::Time;

/// All workers share one.
pub(crate) struct Throttle {
    gap: Duration,
    due: AtomicU64,
}

impl Throttle {
    pub fn new(per_second: f64, now: Time) -> Throttle {
        let (gap, due) = match Duration::try_from_secs_f64(per_second.recip()) {
            Ok(gap) => (gap, now),
            Err(_) => (Duration::MAX, Time::NEVER),
        };
        Throttle { gap, due: due.0.into() }
    }

    /// When the next may start.
    pub fn due(&self) -> Time {
        Time(self.due.load(Relaxed))
    }

    /// Counts a start. If two workers start one each at once, the next waits twice as long.
    pub fn count(&self, now: Time) {
        let _ = self.due.fetch_update(Relaxed, Relaxed, |due| Some((now.max(Time(due)) + self.gap).0));
    }
}
