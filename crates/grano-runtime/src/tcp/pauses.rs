//! Keeps BBR from pausing a connection that does not fill its path.
//!
//! Every ten seconds it cuts the window to four segments for 200 ms, to drain its own queue and see the path's round trip.
//! A connection that seldom has anything waiting makes no queue, and would stall for nothing. A fresh BBR counts its ten
//! seconds anew, and follows a surge sooner too. See `journal/bbr-pauses.md`.

use std::time::{Duration, Instant};

/// Two fit within BBR's ten seconds, so one burst does not bring a pause.
const PERIOD: Duration = Duration::from_secs(4);

pub(super) struct Pauses {
    since: Instant,
    /// How many more looks have found output waiting for the path than have not.
    pressure: i32,
}

impl Pauses {
    pub(super) fn new(now: Instant) -> Self {
        Self { since: now, pressure: 0 }
    }

    /// Notes a look at the socket. Returns whether BBR should start afresh.
    pub(super) fn note(&mut self, now: Instant, is_waiting: bool) -> bool {
        self.pressure += if is_waiting { 1 } else { -1 };
        now >= self.since + PERIOD && std::mem::replace(self, Self::new(now)).pressure < 0
    }
}

#[cfg(test)]
mod tests {
    use grano_vat::TICK;

    use super::*;

    /// The ticks of 20 s in which BBR starts afresh.
    fn restarts(is_waiting: impl Fn(u32) -> bool) -> Vec<u32> {
        let start = Instant::now();
        let mut pauses = Pauses::new(start);
        (1..=200).filter(|&tick| pauses.note(start + tick * TICK, is_waiting(tick))).collect()
    }

    #[test]
    fn only_a_connection_that_fills_its_path_is_left_to_pause() {
        assert_eq!(restarts(|tick| tick % 3 == 0), [40, 80, 120, 160, 200]);
        assert_eq!(restarts(|tick| (41..=80).contains(&tick)), [40, 120, 160, 200], "a burst");
        assert_eq!(restarts(|tick| tick % 10 > 0), [0; 0]);
    }
}
