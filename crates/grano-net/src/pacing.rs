//! Decides whether ordinary output leaves at once, or waits a moment to share a packet.
//!
//! Waiting saves packets when work arrives on its own schedule, and only slows things down when the
//! next request waits for the last reply. No frame says which is the case, so a busy node tries it: it
//! holds output for a window, and carries on if work keeps arriving as fast as before.

use std::time::{Duration, Instant};

/// How long held output waits.
pub(crate) const HOLD: Duration = Duration::from_millis(2);
/// While output is held, an idle worker wakes only on this beat, and packets wake nobody. A share waits for
/// four turns, so each 100 µs here adds about 0.3 ms to its p99.
pub(crate) const NAP: Duration = Duration::from_micros(240);
const WINDOW: Duration = Duration::from_millis(10);
/// Below this many packets a second there is too little to save.
const BUSY_PACKET_RATE: f64 = 4000.0;
/// Nor is there once each packet is the work of this many jobs.
const FULL_PACKET_JOBS: f64 = 24.0;
/// Holding goes on while work arrives at this share of the rate that it had without.
const KEPT_UP: f64 = 0.7;
/// Windows of holding after which the rate without it is measured afresh.
const HOLDING_WINDOWS: u32 = 200;
/// The most windows between two trials. Each failed trial quadruples the wait.
const MAX_REST: u32 = 256;

pub(crate) struct Pacer {
    mode: Mode,
    /// Windows to rest if the next trial fails.
    rest: u32,
    window_start: Instant,
    jobs: usize,
    packets: usize,
}

#[derive(Clone, Copy)]
enum Mode {
    Eager { windows_left: u32 },
    Holding { eager_job_rate: f64, job_rate: Option<f64>, windows: u32 },
}

impl Pacer {
    pub(crate) fn new(now: Instant) -> Self {
        Self { mode: Mode::Eager { windows_left: 0 }, rest: 1, window_start: now, jobs: 0, packets: 0 }
    }

    /// Records a turn that ran `jobs` and left output on `links`. Returns whether ordinary output waits.
    pub(crate) fn should_hold(&mut self, now: Instant, jobs: usize, links: usize) -> bool {
        self.jobs += jobs;
        self.packets += links;
        let elapsed = now.saturating_duration_since(self.window_start);
        if elapsed >= WINDOW {
            let rate = |count: usize| count as f64 / elapsed.as_secs_f64();
            self.mode = self.next_mode(rate(self.jobs), rate(self.packets));
            (self.window_start, self.jobs, self.packets) = (now, 0, 0);
        }
        matches!(self.mode, Mode::Holding { .. })
    }

    fn next_mode(&mut self, latest_job_rate: f64, packet_rate: f64) -> Mode {
        match self.mode {
            Mode::Eager { windows_left: 0 }
                if packet_rate >= BUSY_PACKET_RATE.max(latest_job_rate / FULL_PACKET_JOBS) =>
            {
                Mode::Holding { eager_job_rate: latest_job_rate, job_rate: None, windows: 0 }
            }
            Mode::Eager { windows_left } => Mode::Eager { windows_left: windows_left.saturating_sub(1) },
            Mode::Holding { eager_job_rate, job_rate, windows } => {
                let job_rate = job_rate.map_or(latest_job_rate, |rate| 0.75 * rate + 0.25 * latest_job_rate);
                if job_rate < KEPT_UP * eager_job_rate {
                    let windows_left = self.rest;
                    self.rest = (self.rest * 4).min(MAX_REST);
                    return Mode::Eager { windows_left };
                }
                self.rest = (self.rest / 2).max(1);
                if windows == HOLDING_WINDOWS {
                    return Mode::Eager { windows_left: 0 };
                }
                Mode::Holding { eager_job_rate, job_rate: Some(job_rate), windows: windows + 1 }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 20 s in which output is held, if `gap` gives the time to the next turn.
    fn time_held(mut gap: impl FnMut(bool) -> Duration) -> f64 {
        let (start, length) = (Instant::now(), Duration::from_secs(20));
        let (mut pacer, mut now, mut held) = (Pacer::new(start), start, Duration::ZERO);
        while now < start + length {
            let holding = pacer.should_hold(now, 1, 1);
            let gap = gap(holding);
            held += if holding { gap } else { Duration::ZERO };
            now += gap;
        }
        held.div_duration_f64(length)
    }

    #[test]
    fn a_quiet_node_never_holds() {
        assert_eq!(time_held(|_| Duration::from_millis(1)), 0.0);
    }

    #[test]
    fn open_loop_load_is_held() {
        assert!(time_held(|_| Duration::from_micros(50)) > 0.98);
    }

    #[test]
    fn a_caller_who_waits_for_each_reply_is_hardly_ever_held() {
        let round_trip = Duration::from_micros(50);
        assert!(time_held(|holding| if holding { round_trip + HOLD } else { round_trip }) < 0.01);
    }
}
