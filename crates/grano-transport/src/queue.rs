//! A long queue that only round trips show, and what follows from it. A node that knows of its own [says so](crate::lag).
//!
//! A node that is short of CPU pays for each datagram, however short, and a window of bytes admits hundreds of those.
//! Its silence would pass for loss, and be answered with more. So once round trips show a long queue, output
//! gathers for about that long, and probes wait longer. Each link then sends less as the queue grows.

use std::time::Duration;

use grano_vat::Time;

/// A shorter queue is left to the window.
const BEHIND: Duration = Duration::from_millis(100);
/// A queue that lasts comes to pass for a part of the path, but only up to this.
const LONGEST_PATH: Duration = Duration::from_millis(400);
/// A queue may have grown this many times over since it was measured.
const GROWTH: u32 = 3;

#[derive(Default)]
pub struct Queue {
    /// What the latest round trip spent in queues, or zero if that was little.
    length: Duration,
    /// When that was first seen, and whether a datagram sent since has met a queue too. Otherwise it may be a pause.
    since: Time,
    is_lasting: bool,
    /// When output last ran dry.
    drained: Time,
    /// The longest that it delays anything.
    most: Duration,
}

impl Queue {
    /// Its delays stay small beside the link's `heartbeat`, so that they make no lease run out.
    pub fn new(heartbeat: Duration) -> Self {
        Self { most: heartbeat * 2 / 5, ..Self::default() }
    }

    pub fn record(&mut self, now: Time, round_trip: Duration, least: Duration) {
        let mut queue = round_trip.saturating_sub(least.min(LONGEST_PATH));
        if !self.is_long() {
            (self.since, self.is_lasting) = (now, false);
        } else if self.is_lasting {
            // Letting go at once would bring the queue straight back.
            queue = queue.max(self.length.min(self.most) * 7 / 8);
        } else {
            self.is_lasting = queue >= BEHIND && now >= self.since + round_trip;
        }
        self.length = if queue < BEHIND { Duration::ZERO } else { queue };
    }

    pub fn is_long(&self) -> bool {
        !self.length.is_zero()
    }

    /// Notes that a datagram has taken all the output that there was.
    pub fn drain(&mut self, now: Time) {
        self.drained = now;
    }

    /// Until when new output gathers.
    pub fn held_until(&self) -> Time {
        self.drained + self.length.min(self.most)
    }

    /// The shortest silence that is worth a probe.
    pub fn least_silence(&self) -> Duration {
        if self.is_long() { (GROWTH * self.length).min(self.most) } else { Duration::ZERO }
    }
}
