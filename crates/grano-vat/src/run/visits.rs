//! How long a peer keeps the front of a line.

use std::time::Duration;

use grano_wire::Time;

const VISIT: Duration = Duration::from_micros(100);
/// It has that for each sender who waits, up to this many. Otherwise one who floods every peer would get most of
/// the node, and the callers of a popular peer would be refused.
const MOST_SENDERS: usize = 8;
/// A visit that took longer was held up, or ended in a job that others had a stand-in for.
const LONGEST: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(crate) struct Visits {
    end: Option<Time>,
    /// When the present one began, until its senders' time is up.
    began: Option<Time>,
    /// The mean of the latest that were used up, with their last job's overrun.
    usual: Duration,
}

impl Visits {
    #[inline]
    pub fn has_begun(&self) -> bool {
        self.end.is_some()
    }

    #[inline]
    pub fn begin(&mut self, senders: usize, now: Time) {
        (self.began, self.end) = (Some(now), Some(now + VISIT * senders.clamp(1, MOST_SENDERS) as u32));
    }

    /// None is shorter than the usual one. So whatever the others' senders and methods, a peer gets at least half of
    /// an equal share. That extension is left out of the mean, which would otherwise only grow.
    #[inline]
    pub fn is_over(&mut self, now: Time) -> bool {
        let is_due = |end: Option<Time>| end.is_some_and(|end| now >= end);
        if let Some(began) = self.began.take_if(|_| is_due(self.end)) {
            self.usual = (self.usual * 15 + (now - began).min(LONGEST)) / 16;
            self.end = Some(began + self.usual);
        }
        is_due(self.end)
    }

    #[inline]
    pub fn finish(&mut self) {
        self.end = None;
    }
}
