//! How many workers a node's steady load calls for.
//!
//! A worker that is nearly always busy makes hand-offs queue. One that is called only when the first is
//! behind comes late, and leaves at the first lull. So the number that stay awake follows the CPU used.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(10);
/// The share of a core that each worker may use before another stays awake.
const BUSY: f64 = 0.8;
/// A worker leaves once the others would be this busy without it. It takes its own overheads along.
const RELAXED: f64 = 0.75;

pub(crate) struct Demand {
    window_start: Instant,
    used: Duration,
    /// A moving average of the cores used.
    cores: f64,
    workers: usize,
    checks: usize,
    checks_per_s: f64,
    verifier: bool,
}

impl Demand {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            window_start: now,
            used: Duration::ZERO,
            cores: 0.0,
            workers: 1,
            checks: 0,
            checks_per_s: 0.0,
            verifier: false,
        }
    }

    pub(crate) fn workers(&self) -> usize {
        self.workers
    }

    pub(crate) fn wants_verifier(&self) -> bool {
        self.verifier
    }

    /// Adds a worker's CPU time. Waits for a lock or a core are no reason for more workers, and do not count.
    pub(crate) fn record(&mut self, now: Instant, used: Duration, checks: usize) {
        self.used += used;
        let elapsed = now.saturating_duration_since(self.window_start);
        if elapsed < WINDOW {
            return;
        }
        let weight = elapsed.div_duration_f64(5 * WINDOW).min(1.0);
        self.cores += weight * (std::mem::take(&mut self.used).div_duration_f64(elapsed) - self.cores);
        self.window_start = now;
        let checked = checks - std::mem::replace(&mut self.checks, checks);
        self.checks_per_s += weight * (checked as f64 / elapsed.as_secs_f64() - self.checks_per_s);
        let ease = if self.verifier { 0.6 } else { 1.0 };
        self.verifier = self.cores > ease * crate::knob!("VERIFY", 70) as f64 / 100.0
            && self.checks_per_s > ease * 3000.0;
        let busy = crate::knob!("BUSY", 80) as f64 / 100.0;
        let needed = |share: f64| ((self.cores / share).ceil() as usize).max(1);
        self.workers = self.workers.clamp(needed(busy), needed(busy * RELAXED / BUSY));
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
                demand.record(now, WINDOW.mul_f64(cores), 0);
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
