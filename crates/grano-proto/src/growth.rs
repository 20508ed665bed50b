//! Telling a load that lasts from a burst.

use std::time::Duration;

use crate::config::{JAM_DEPTH, TICK};

/// What a tick of growth counts for if nothing started in it. The object may be waiting out an outage of 4 s.
const STALLED: f32 = 0.1;
/// What a tick without growth takes back, so that chance peaks never add up.
const FORGIVEN: f32 = 0.02;

/// For how many ticks a backlog has grown.
#[derive(Default)]
pub struct Growth {
    peak: u64,
    ticks: f32,
    /// The last tick set no peak. With a message or two in each, even a backlog that keeps growing skips some.
    has_paused: bool,
}

impl Growth {
    /// Call it every tick. Returns whether the backlog has grown for as long as `limit`, and is still near its peak.
    pub fn has_lasted(&mut self, backlog: u64, has_moved: bool, limit: Duration) -> bool {
        let span = if std::mem::take(&mut self.has_paused) { 2. } else { 1. };
        if backlog == 0 || self.peak == 0 {
            (self.peak, self.ticks) = (backlog, 0.);
        } else if backlog > self.peak + self.peak / 64 {
            (self.peak, self.ticks) = (backlog, self.ticks + if has_moved { span } else { STALLED });
        } else {
            (self.ticks, self.has_paused) = ((self.ticks - FORGIVEN).max(0.), backlog <= JAM_DEPTH as u64);
        }
        self.ticks >= limit.div_duration_f32(TICK) && backlog >= self.peak - self.peak / 8
    }
}
