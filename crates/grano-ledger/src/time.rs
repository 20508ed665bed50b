//! The ledger's clock and every interval that it keeps.

use std::time::Duration;

use tokio::{runtime::Handle, time::Instant};

/// Time since boot, counting time spent suspended.
pub(crate) type Time = Duration;

/// What a ledger times its [leases](crate::Lease) by.
pub trait Clock: Send + Sync + 'static {
    /// `CLOCK_BOOTTIME`, except on a [`TestBed`](crate::TestBed).
    fn now(&self) -> Time;
}

pub(crate) struct BootClock;

impl Clock for BootClock {
    fn now(&self) -> Time {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
    }
}

/// A runtime's clock, which may be paused.
pub(crate) struct RuntimeClock {
    runtime: Handle,
    start: Instant,
}

impl RuntimeClock {
    /// No machine starts a node at the very instant that it boots.
    const UPTIME: Duration = ms(60_000);

    pub(crate) fn of(runtime: Handle) -> Self {
        let _context = runtime.enter();
        Self { start: Instant::now(), runtime: runtime.clone() }
    }
}

impl Clock for RuntimeClock {
    fn now(&self) -> Time {
        // Other threads ask too, and only the runtime knows whether it is paused.
        let _context = self.runtime.enter();
        Self::UPTIME + self.start.elapsed()
    }
}

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) const HEARTBEAT: Duration = ms(500);
/// How long a leader may serve after sending a message that a majority acknowledged.
pub(crate) const LEASE: Duration = ms(2500);
/// How long its successor waits: the lease, and 4% for clocks that run at different rates.
pub(crate) const LEASE_WAIT: Duration = ms(2600);
/// The silence after which a follower looks for a new leader.
pub(crate) const ELECTION: Duration = ms(3000);
/// How long a follower stands by a silent leader when the other asks, which may have last heard a round earlier.
pub(crate) const LOYALTY: Duration = ms(2900);
/// The least silence of the home after which a keeper serves: an outage of 4 s, a heartbeat before it, and time to be heard.
pub(crate) const TAKEOVER: Duration = ms(4850);
/// A leadership whose lease has been lapsed this long ends, so that its callers stop waiting.
pub(crate) const GIVE_UP: Duration = ms(8000);
/// A disk has hung once a write has taken this long.
pub(crate) const HUNG: Duration = ms(20_000);
/// How often a group looks at its state while something is changing, and otherwise.
pub(crate) const BUSY_TICK: Duration = ms(20);
pub(crate) const IDLE_TICK: Duration = ms(250);
