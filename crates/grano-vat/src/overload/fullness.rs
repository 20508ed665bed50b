//! Whether a whole node is overloaded. Until it is, no sender who only waits for her turn is refused.
//!
//! A backlog also grows while other programs take the node's core. That mostly passes, like an outage, and refusing
//! would only turn a delay into errors. Such a backlog grows no faster than the node used to work.

use std::time::Duration;

use grano_proto::{JAM_DEPTH, TICK};
use grano_wire::Time;

use crate::overload::meter::Growth;

/// A backlog that grows faster than this part of the node's best pace comes from more load.
const STEEP: f32 = 0.8;
/// Any other is an overload once it has lasted for longer than an outage may, and is this much work at that pace.
const LONGEST_DIP: Duration = Duration::from_secs(5);
const LEAST_WORK: Duration = Duration::from_secs(1);
/// The best pace halves in about 14 s.
const KEPT_PER_TICK: f32 = 0.995;

#[derive(Default)]
pub(crate) struct Fullness {
    growth: Growth,
    /// How many messages a second it has started in the last few ticks, and the most that this has been lately.
    pace: f32,
    best_pace: f32,
    /// The last tick, how many messages had started by then, and the last tick with no backlog.
    last_tick: Time,
    started: u64,
    last_calm: Time,
    is_full: bool,
}

/// What a tick has found at all the peers.
#[derive(Default)]
pub(crate) struct Reading {
    pub started: u64,
    /// How many messages wait for their turn, and not for a busy object, and whether any such has started.
    pub backlog: u64,
    pub has_moved: bool,
    /// One of their senders is being refused.
    pub is_firm: bool,
}

impl Fullness {
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Call it every tick.
    pub fn note(&mut self, reading: &Reading, now: Time, queue_delay: Duration) {
        let started = reading.started.saturating_sub(std::mem::replace(&mut self.started, reading.started));
        let span = (now - std::mem::replace(&mut self.last_tick, now)).max(TICK);
        self.pace += (started as f32 / span.as_secs_f32() - self.pace) / 3.;
        self.best_pace = (self.best_pace * KEPT_PER_TICK).max(self.pace);
        let backlog = if reading.backlog > JAM_DEPTH as u64 { reading.backlog } else { 0 };
        if backlog == 0 {
            self.last_calm = now;
        }
        let exceeds = |work: Duration| backlog as f32 > self.best_pace * work.as_secs_f32();
        let behind = now - self.last_calm;
        let is_no_dip = exceeds(behind.mul_f32(STEEP)) || behind >= LONGEST_DIP && exceeds(LEAST_WORK);
        // While others work off a burst, a steady sender's share can be too small for a while, and that is no overload.
        let has_lasted = self.growth.has_lasted(backlog, reading.has_moved, queue_delay);
        self.is_full = has_lasted && is_no_dip || reading.is_firm;
    }
}
