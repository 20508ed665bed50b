//! How many workers a node's steady load calls for.
//!
//! A worker that is nearly always busy makes hand-offs queue. One that is called only when the first is
//! behind comes late, and leaves at the first lull. So the number that stay awake follows the CPU used.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const WINDOW: Duration = Duration::from_millis(10);
/// The share of a core that each worker may use before another stays awake.
const BUSY: f64 = 0.8;
/// A worker leaves once the others would be this busy without it. It takes its own overheads along.
const RELAXED: f64 = 0.75;

/// Measures how much one thread works. Waits for a lock or a core are no reason for more workers, and do not count.
pub(crate) struct Effort {
    pub(crate) since: Instant,
    /// Whether the thread has slept since then.
    pub(crate) rested: bool,
    worked: Duration,
}

impl Effort {
    pub(crate) fn start(now: Instant) -> Self {
        let used = clock_gettime(ClockId::ThreadCPUTime);
        let used = Duration::new(used.tv_sec as u64, used.tv_nsec as u32);
        Self { since: now, rested: false, worked: used.saturating_sub(grano_core::time_spun()) }
    }

    /// Starts afresh. Returns the time worked, and that as a share of a core unless the thread has slept.
    pub(crate) fn read(&mut self, now: Instant) -> (Duration, Option<f64>) {
        let before = std::mem::replace(self, Self::start(now));
        let worked = self.worked.saturating_sub(before.worked);
        (worked, (!before.rested).then(|| worked.div_duration_f64(now - before.since)))
    }
}

pub(crate) struct Demand {
    window_start: Instant,
    used: Duration,
    /// A moving average of the cores used.
    cores: f64,
    workers: usize,
}

impl Demand {
    pub(crate) fn new(now: Instant) -> Self {
        Self { window_start: now, used: Duration::ZERO, cores: 0.0, workers: 1 }
    }

    pub(crate) fn workers(&self) -> usize {
        self.workers
    }

    /// Adds the time that a worker has worked.
    pub(crate) fn record(&mut self, now: Instant, used: Duration) {
        self.used += used;
        let elapsed = now.saturating_duration_since(self.window_start);
        if elapsed < WINDOW {
            return;
        }
        let weight = elapsed.div_duration_f64(5 * WINDOW).min(1.0);
        self.cores += weight * (std::mem::take(&mut self.used).div_duration_f64(elapsed) - self.cores);
        self.window_start = now;
        let needed = |share: f64| ((self.cores / share).ceil() as usize).max(1);
        self.workers = self.workers.clamp(needed(BUSY), needed(RELAXED));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_follow_a_steady_load_and_ignore_a_spike() {
        let mut now = Instant::now();
        let mut demand = Demand::new(now);
        let mut after = |windows: u32, cores: f64| {
            for _ in 0..windows {
                now += WINDOW;
                demand.record(now, WINDOW.mul_f64(cores));
            }
            demand.workers()
        };
        assert_eq!(after(100, 0.4), 1);
        assert_eq!(after(2, 1.0), 1);
        assert_eq!(after(30, 0.95), 2);
        assert_eq!(after(100, 0.78), 2);
        assert_eq!(after(100, 3.0), 4);
        assert_eq!(after(30, 0.4), 1);
    }
}
