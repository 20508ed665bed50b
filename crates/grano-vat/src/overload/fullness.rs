//! Whether a whole node is overloaded. Until it is, no sender who only waits for her turn is refused.
//!
//! A backlog also grows while other programs take the node's core. That mostly passes, like an outage, and refusing
//! would only turn a delay into errors. So at first only the part counts which the node's best recent pace would have left.

use std::time::Duration;

use grano_proto::{JAM_DEPTH, TICK};
use grano_wire::Time;

use crate::overload::meter::Growth;

/// All of a backlog counts once it has lasted for longer than an outage may, and is this much work at that pace.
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
    /// How many more messages it would have started since then, at its best pace.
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
    /// One of their senders is being refused.
    pub is_firm: bool,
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
        let is_new = backlog > 0 && now - self.last_calm < LONGEST_DIP;
        let old = std::env::var_os("XOLD").is_some(); //X
        self.best_pace = (self.best_pace * if is_new && !old { 1. } else { KEPT_PER_TICK }).max(self.pace);
        let work = |time: Duration| self.best_pace * time.as_secs_f32();
        self.shortfall = if is_new { self.shortfall + (work(span) - started as f32).max(0.) } else { 0. };
        let is_no_dip = backlog as f32 > self.shortfall + work(if is_new { queue_delay } else { LEAST_WORK });
        let is_no_dip = if old && is_new {
            backlog as f32 > work((now - self.last_calm).mul_f32(0.8))
        } else {
            is_no_dip
        }; //X
        let is_no_dip = if is_new
            && now - self.last_calm < Duration::from_secs(3)
            && std::env::var_os("XSURGE").is_some()
        {
            backlog as f32 > work((now - self.last_calm).mul_f32(0.8))
        } else {
            is_no_dip
        };
        let limit =
            if std::env::var_os("XLAG").is_some() { queue_delay.saturating_sub(TICK) } else { queue_delay };
        // While others work off a burst, a steady sender's share can be too small for a while, and that is no overload.
        let has_lasted = self.growth.has_lasted(backlog, reading.has_moved, limit);
        self.is_full = has_lasted && is_no_dip || reading.is_firm;
        self.is_clearing = self.is_full && is_new && backlog as f32 > work(queue_delay / 2);
        self.is_clearing &= std::env::var_os("XCLEAR").is_some(); //X
    }
}
