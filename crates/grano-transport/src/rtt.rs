//! A path's round trip, and how much of it is a queue.

use std::time::Duration;

use grano_vat::Time;

/// The least round trip is that of this period or the one before, so a new route is noticed.
const PERIOD: Duration = Duration::from_secs(10);
/// Jitter delays some datagrams, and a queue all of them. So the queue is judged by the quickest of this many.
const RECENT: usize = 8;
/// A queue this long explains a loss, however long the path.
const AMPLE_QUEUE: Duration = Duration::from_millis(3);
/// A sample that exceeds twice the average by more than this shows that a node was paused, and is cut short.
const PAUSE: Duration = Duration::from_millis(100);
const LONGEST_GUESS: Duration = Duration::from_millis(500);

/// For the sums that every datagram needs. Multiplying or dividing a `Duration` takes dozens of instructions.
#[inline]
pub fn nanos(span: Duration) -> u64 {
    span.as_nanos() as u64
}

#[derive(Clone)]
pub struct Rtt {
    pub smoothed: Duration,
    pub variation: Duration,
    /// In nanoseconds.
    recent: [u64; RECENT],
    samples: usize,
    least: [Duration; 2],
    period_ends: Time,
}

impl Rtt {
    /// `guess` is how long the handshake took. It serves until the first sample.
    pub fn new(guess: Duration) -> Self {
        let guess = guess.min(LONGEST_GUESS);
        Self {
            smoothed: guess,
            variation: guess / 4,
            recent: [0; RECENT],
            samples: 0,
            least: [Duration::MAX; 2],
            period_ends: Time(0),
        }
    }

    pub fn record(&mut self, sample: Duration, now: Time) {
        let sample = nanos(sample).min(2 * nanos(self.smoothed) + nanos(PAUSE));
        if self.samples == 0 {
            *self = Self::new(Duration::from_nanos(sample));
        }
        if now >= self.period_ends {
            (self.least, self.period_ends) = ([Duration::MAX, self.least[0]], now + PERIOD);
        }
        // It takes two samples, so that one datagram that took a short cut does not make all the others look queued.
        if u128::from(sample) < self.least[0].as_nanos()
            && let Some(&earlier) = self.recent[..self.samples.min(RECENT)].iter().min()
        {
            self.least[0] = self.least[0].min(Duration::from_nanos(earlier.max(sample)));
        }
        let (smoothed, variation) = (nanos(self.smoothed), nanos(self.variation));
        self.variation = Duration::from_nanos((3 * variation + smoothed.abs_diff(sample)) / 4);
        self.smoothed = Duration::from_nanos((7 * smoothed + sample) / 8);
        self.recent[self.samples % RECENT] = sample;
        self.samples += 1;
    }

    /// Forgets the least round trip. A longer path would look like a queue, and every random loss would cut the window.
    pub fn restart(&mut self) {
        self.least = [Duration::MAX; 2];
    }

    pub fn latest(&self) -> Duration {
        Duration::from_nanos(self.recent[(self.samples + RECENT - 1) % RECENT])
    }

    pub fn least(&self) -> Duration {
        self.least[0].min(self.least[1])
    }

    /// The round trip without queues, once that is known.
    pub fn path(&self) -> Option<Duration> {
        Some(self.least()).filter(|&least| least < Duration::MAX)
    }

    /// How long datagrams are waiting somewhere on the path.
    pub fn queue(&self) -> Duration {
        Duration::from_nanos(self.recent.into_iter().fold(u64::MAX, u64::min)).saturating_sub(self.least())
    }

    /// Whether the queue is long enough to explain a loss, and stands out from the jitter.
    pub fn is_queueing(&self) -> bool {
        self.queue() > (self.least() / 8).min(AMPLE_QUEUE).max(self.variation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_quick_sample_is_no_sign_of_a_queue_but_two_are() {
        for (quick, is_queueing) in [(1, false), (2, true)] {
            let mut rtt = Rtt::new(Duration::from_millis(100));
            let samples = [&[100; 4][..], &[60; 2][..quick], &[100; 40]].concat();
            samples.into_iter().for_each(|millis| rtt.record(Duration::from_millis(millis), Time(1)));
            assert_eq!(rtt.is_queueing(), is_queueing);
        }
    }
}
