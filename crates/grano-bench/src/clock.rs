//! The run's clock, on which the load phase starts at 0 and setup is negative.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;

pub type Nanos = i64;

pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1000 * MILLISECOND;
/// Later than any run lasts, yet safe to add to.
pub const NEVER: Nanos = i64::MAX / 4;

pub fn from_seconds(seconds: f64) -> Nanos {
    ((seconds * 1e9) as Nanos).min(NEVER)
}

pub fn to_seconds(time: Nanos) -> f64 {
    time as f64 / 1e9
}

/// Negative spans are empty.
pub fn duration(span: Nanos) -> Duration {
    Duration::from_nanos(span.max(0) as u64)
}

fn read(clock: ClockId) -> Nanos {
    let time = clock_gettime(clock);
    time.tv_sec * SECOND + time.tv_nsec
}

/// The machine's monotonic clock, which all its processes share.
pub fn monotonic() -> Nanos {
    read(ClockId::Monotonic)
}

pub fn unix() -> Nanos {
    read(ClockId::Realtime)
}

/// User and kernel time of this process.
pub fn cpu_time() -> Nanos {
    read(ClockId::ProcessCPUTime)
}

pub struct Clock {
    /// The reading of [`monotonic`] at which the load starts.
    origin: AtomicI64,
    adjustment: Notify,
}

impl Clock {
    pub fn new(origin: Nanos) -> Self {
        Self { origin: AtomicI64::new(origin), adjustment: Notify::new() }
    }

    /// A clock for a setup of unknown length: the load is a day away until it is told otherwise.
    pub fn unset() -> Self {
        Self::new(monotonic() + 86_400 * SECOND)
    }

    pub fn origin(&self) -> Nanos {
        self.origin.load(Relaxed)
    }

    pub fn set_origin(&self, origin: Nanos) {
        if self.origin.swap(origin, Relaxed) != origin {
            self.adjustment.notify_waiters();
        }
    }

    /// Completes at the first change of the origin after this call.
    pub fn adjusted(&self) -> impl Future<Output = ()> {
        self.adjustment.notified()
    }

    pub fn now(&self) -> Nanos {
        monotonic() - self.origin()
    }

    pub fn instant(&self, at: Nanos) -> Instant {
        let wait = duration(at - self.now());
        Instant::now() + wait
    }
}
