//! Short sleeps on a steady beat.
//!
//! Setting the earliest timer of a core reprograms its clock, which in a virtual machine costs as much as
//! ten messages. So each alarm is set a beat ahead, behind one that is pending. The interrupt for that one
//! has to reprogram the clock anyway.

use std::io;
use std::time::{Duration, Instant};

use crate::poller::Alarm;

pub(crate) struct Naps {
    beat: Duration,
    /// Each with the time that it is set for, the earlier first.
    alarms: [(Alarm, Instant); 2],
}

impl Naps {
    pub(crate) fn new(beat: Duration) -> io::Result<Self> {
        let past = Instant::now();
        Ok(Self { beat, alarms: [(Alarm::new()?, past), (Alarm::new()?, past)] })
    }

    /// Sleeps until the next alarm, and sets the one after it `beats` later.
    pub(crate) fn take(&mut self, beats: u32) {
        let period = self.beat * beats;
        let now = Instant::now();
        let [(next, next_at), (after, after_at)] = &mut self.alarms;
        if *next_at <= now {
            *next_at = now + period / 2;
            next.set(period / 2);
        }
        *after_at = *next_at + period;
        after.set(after_at.saturating_duration_since(Instant::now()));
        next.wait();
        self.alarms.swap(0, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn naps_end_no_more_often_than_the_beat_even_after_missed_ones() {
        let beat = Duration::from_millis(2);
        let mut naps = Naps::new(beat).unwrap();
        for _ in 0..2 {
            let start = Instant::now();
            (0..6).for_each(|_| naps.take(1));
            assert!(start.elapsed() >= 5 * beat / 2);
            std::thread::sleep(3 * beat);
        }
    }
}
