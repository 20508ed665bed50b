//! When a peer's queue is worth sorting.
//!
//! Sorting makes each message dearer, just as its node has least to spare, and saves a light sender only the time that
//! the queue itself takes. On a full node most of a wait is for other peers' turns, and each one's own queue is short.

use std::time::Duration;

/// A queue is sorted once a message has waited for a moment, and the queue is half as much work.
const MOMENT: Duration = Duration::from_millis(5);
/// Or once one has waited this long, since only a sorted queue's senders get rations.
const LONGEST: Duration = Duration::from_millis(40);

/// About how long a peer's turns take, in nanoseconds.
#[derive(Clone, Copy)]
pub(crate) struct Patience(u32);

impl Default for Patience {
    fn default() -> Patience {
        Patience(50_000)
    }
}

impl Patience {
    /// For a sample of the turns, and for every long one.
    pub fn note_turn(&mut self, length: Duration) {
        self.0 = (self.0 + length.min(MOMENT).as_nanos() as u32) / 2;
    }

    /// For a queue of `len` messages, the first of which `arrived` then.
    #[inline(always)]
    pub fn has_run_out(self, arrived: Duration, now: Duration, len: usize) -> bool {
        len > 1 && now >= arrived + MOMENT && (now >= arrived + LONGEST || self.work(len) >= MOMENT / 2)
    }

    fn work(self, len: usize) -> Duration {
        Duration::from_nanos(u64::from(self.0) * len as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_is_sorted_once_it_is_itself_what_holds_its_messages_up() {
        let is_sorted = |turn_micros, len, waited_millis| {
            let mut patience = Patience::default();
            (0..20).for_each(|_| patience.note_turn(Duration::from_micros(turn_micros)));
            patience.has_run_out(Duration::ZERO, Duration::from_millis(waited_millis), len)
        };
        assert!(!is_sorted(3, 100, 20) && !is_sorted(3, 10_000, 4) && !is_sorted(3000, 1, 100));
        assert!(is_sorted(3, 1000, 5) && is_sorted(3000, 2, 5) && is_sorted(3, 2, 40));
    }
}
