//! Decides when to wait for work without sleeping.
//!
//! A call from another thread wakes four threads in turn, and each wake-up costs more than the call's own work.
//! So in a quick conversation the owner keeps looking instead, as the kernel's halt polling does.
//!
//! That takes only time that a core would have spent idle, unless the process has a quota. The kernel then charges
//! for it, and stops every thread for tens of milliseconds once the quota is spent.

use std::time::Duration;

use rustix::thread::sched_getaffinity;

/// A wait that is shorter than this is worth spinning through, and a spin lasts no longer.
const SHORT: Duration = Duration::from_micros(150);
/// Short waits in a row before the first spin. Traffic at random times seldom has so many.
const SHORTEST_STREAK: u32 = 8;
const LONGEST_STREAK: u32 = 1024;

pub(crate) struct Spin {
    longest: Duration,
    streak: u32,
    /// It doubles when spins fail, as they do if the other end needs this very core.
    needed: u32,
}

impl Spin {
    pub(crate) fn new() -> Self {
        Self::with_cores(
            crate::Limits::read().cores,
            sched_getaffinity(None).map_or(1, |cores| cores.count()),
        )
    }

    /// For a process that may run on `allowed` cores, and whose `quota` lets it keep so many of them busy.
    fn with_cores(quota: Option<f64>, allowed: u32) -> Self {
        Self {
            longest: if quota.is_some_and(|quota| quota < allowed.into()) { Duration::ZERO } else { SHORT },
            streak: 0,
            needed: SHORTEST_STREAK,
        }
    }

    /// How long the next wait should spin.
    pub(crate) fn limit(&self) -> Duration {
        if self.streak >= self.needed { self.longest } else { Duration::ZERO }
    }

    /// Notes how long a wait took, spin and sleep together.
    pub(crate) fn record(&mut self, wait: Duration) {
        if wait < SHORT {
            self.streak = self.streak.saturating_add(1);
            return;
        }
        self.needed = match self.streak.checked_sub(self.needed) {
            Some(SHORTEST_STREAK..) => SHORTEST_STREAK,
            Some(_) => (2 * self.needed).min(LONGEST_STREAK),
            None => self.needed,
        };
        self.streak = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 waits spin. `wait` is told whether this one does.
    fn spins(wait: impl FnMut(bool) -> Duration) -> usize {
        spins_of(Spin::with_cores(Some(4.0), 4), wait)
    }

    fn spins_of(mut spin: Spin, mut wait: impl FnMut(bool) -> Duration) -> usize {
        let next = |_: &u32| {
            let spins = !spin.limit().is_zero();
            spin.record(wait(spins));
            spins
        };
        (0..10_000).filter(next).count()
    }

    #[test]
    fn only_a_quick_conversation_spins() {
        assert!(spins(|_| SHORT / 2) > 9900);
        assert_eq!(spins(|_| 2 * SHORT), 0);
        let at_random = |_| (2 * SHORT).mul_f64(-rand::random_range(1e-9..1.0_f64).ln());
        assert!(spins(at_random) < 20);
    }

    #[test]
    fn a_process_with_a_cpu_quota_never_spins() {
        assert_eq!(spins_of(Spin::with_cores(Some(1.0), 4), |_| SHORT / 2), 0);
        assert_eq!(spins_of(Spin::with_cores(Some(0.5), 1), |_| SHORT / 2), 0);
    }

    #[test]
    fn spins_that_keep_the_other_end_waiting_become_rare() {
        assert!(spins(|spins| if spins { 2 * SHORT } else { SHORT / 4 }) < 20);
    }
}
