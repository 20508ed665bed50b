//! Whether a whole node is overloaded. Until it is, no sender who only waits for her turn is refused.
//!
//! A backlog also grows while other programs take the node's core. That mostly passes, like an outage, and refusing
//! would only turn a delay into errors. Such a backlog grows no faster than the node used to work.

use std::time::Duration;

use grano_proto::{Demand, JAM_DEPTH, TICK};
use grano_wire::Time;

use crate::overload::meter::Growth;

/// A backlog that grows faster than this part of the node's best pace comes from more load.
const STEEP: f32 = 0.8;
/// So does the part that this pace would have left too. But a mild surge gets this long to end.
const LONGEST_SURGE: Duration = Duration::from_secs(3);
/// Any other is an overload once it has lasted for longer than an outage may, and is this much work at that pace.
const LONGEST_DIP: Duration = Duration::from_secs(5);
const LEAST_WORK: Duration = Duration::from_secs(1);
/// The best pace halves in about 14 s.
const KEPT_PER_TICK: f32 = 0.995;

#[derive(Clone, Default)]
pub(crate) struct Fullness {
    growth: Growth,
    /// How many messages a second it has started in the last few ticks, and the most that this has been lately.
    pace: f32,
    best_pace: f32,
    /// The last tick, how many messages had started by then, and the last tick with no backlog.
    last_tick: Time,
    started: u64,
    last_calm: Time,
    /// How many more it would have started since then, at its best pace.
    shortfall: f32,
    is_full: bool,
    is_clearing: bool,
}

/// What a tick has found at all the peers.
#[derive(Default)]
pub(crate) struct Reading {
    pub started: u64,
    /// How many messages wait for their turn, and not for a busy object, and whether any such has started.
    pub backlog: u64,
    pub has_moved: bool,
    /// How many of those are from senders who have asked for over twice their share.
    pub flood: u64,
    /// One of their senders is being refused.
    pub is_firm: bool,
}

impl Reading {
    /// Adds what waits for the links' credit. The meters have counted some of the same messages.
    pub fn add_demand(&mut self, demand: Demand) {
        self.has_moved |= demand.messages > 0;
        self.backlog = self.backlog.max(demand.messages);
        self.is_firm |= demand.is_refusing;
    }
}

impl Fullness {
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Whether it is still working off what the greedy got in before their first refusal.
    pub fn is_clearing(&self) -> bool {
        self.is_clearing
    }

    /// Call it every tick.
    pub fn note(&mut self, reading: &Reading, now: Time, queue_delay: Duration) {
        let started = reading.started.saturating_sub(std::mem::replace(&mut self.started, reading.started));
        let span = (now - std::mem::replace(&mut self.last_tick, now)).max(TICK);
        self.pace += (started as f32 / span.as_secs_f32() - self.pace) / 3.;
        let backlog = if reading.backlog > JAM_DEPTH as u64 { reading.backlog } else { 0 };
        if backlog == 0 {
            self.last_calm = now;
        }
        let behind = now - self.last_calm;
        let is_new = backlog > 0 && behind < LONGEST_DIP;
        self.best_pace = (self.best_pace * if is_new { 1. } else { KEPT_PER_TICK }).max(self.pace);
        let work = |time: Duration| self.best_pace * time.as_secs_f32();
        self.shortfall = if is_new { self.shortfall + (work(span) - started as f32).max(0.) } else { 0. };
        let steep = work(behind.mul_f32(STEEP));
        let excused = match is_new {
            true if behind < LONGEST_SURGE => steep,
            true => steep.min(self.shortfall + work(queue_delay)),
            false => work(LEAST_WORK),
        };
        // While others work off a burst, a steady sender's share can be too small for a while, and that is no overload.
        // The meters read this a tick later.
        let has_lasted = self.growth.has_lasted(backlog, reading.has_moved, queue_delay.saturating_sub(TICK));
        self.is_full = has_lasted && backlog as f32 > excused || reading.is_firm;
        self.is_clearing = is_new && reading.flood as f32 > work(queue_delay / 2);
    }
}
