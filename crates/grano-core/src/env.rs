//! What the core needs from the world.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Nanoseconds on one node's monotonic clock, which must count time spent suspended and start above zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// Later than any reading of a clock.
    pub const NEVER: Time = Time(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;
    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// The clock, randomness and wake-ups of a driver. Each method may be called under the core's locks.
pub trait Env: Send + Sync + 'static {
    /// The present.
    fn now(&self) -> Time;
    /// Bits that nobody can guess.
    fn random(&self) -> u64;
    /// A job or a link became ready.
    fn wake(&self);
    /// This thread's number, from zero, if it is one of several that keep calling [`Core::run`](crate::Core::run).
    /// The jobs and output that it causes then stay with it.
    fn worker(&self) -> Option<usize> {
        None
    }
    /// [`Core::run`](crate::Core::run) has work at `time`. If this is ignored, the next tick finds it.
    fn wake_at(&self, _time: Time) {}
}
