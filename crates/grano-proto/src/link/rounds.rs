//! How long a session takes over one round of its waiting lanes.
//!
//! A waiting message keeps objects from being freed, and one that has been accepted must go. Each of thousands of
//! lanes may hold only a few, and none looks stuck until it is too late. So the wait is foretold from the pace.

use std::time::Duration;

use crate::config::{TICK, TURN};
use crate::effort::Sorted;
use crate::ids::SessionSlot;

/// A session is judged once it has had lanes waiting for this long, and for as long again as its link has stalled.
const JUDGED_AFTER: Duration = Duration::from_secs(1);
/// A pace is that of the last one to two of these.
const MEMORY: Duration = Duration::from_secs(2);
/// A link that has had nothing acknowledged for this long may be in an outage, which says nothing of its pace.
const STALL: Duration = Duration::from_millis(500);

/// What a lane sends in one turn of a slow round. Among thousands of short lanes, a long one must still get on.
pub fn lane_turn(lanes: usize) -> usize {
    TURN.max(512 * lanes)
}

#[derive(Default)]
struct Round {
    since: Duration,
    sent: usize,
    /// [`Rounds::stalled`] when it began, until it is judged.
    stalled_before: Option<Duration>,
    /// What the lane at the front has sent in its present turn.
    in_turn: usize,
}

impl Round {
    fn count(&mut self, now: Duration, bytes: usize) {
        if now - self.since >= 2 * MEMORY {
            (self.sent, self.since) = (self.sends_in(now, MEMORY) as usize, now - MEMORY);
        }
        self.sent += bytes;
    }

    fn is_judged(&self, now: Duration, stalled: Duration) -> bool {
        let delay = |before: Duration| (JUDGED_AFTER + stalled - before).min(2 * MEMORY);
        self.stalled_before.is_none_or(|before| now >= self.since + delay(before))
    }

    fn sends_in(&self, now: Duration, span: Duration) -> f32 {
        self.sent as f32 * span.div_duration_f32((now - self.since).max(TICK))
    }
}

#[derive(Default)]
pub struct Rounds {
    /// For each session that has lanes waiting for a turn, and for them all.
    sessions: Sorted<SessionSlot, Round>,
    all: Round,
    /// How long the link has been moving in all, and how long it has stalled.
    now: Duration,
    stalled: Duration,
    /// The last batch that has been acknowledged, and how long sessions have waited since.
    acknowledged: u64,
    silence: Duration,
    /// For how much longer the link may be catching up after a stall.
    arrears: Duration,
}

impl Rounds {
    /// Returns whether any session waits, so that acknowledgements should be prompt.
    pub fn tick(&mut self, acknowledged: u64) -> bool {
        let has_moved = std::mem::replace(&mut self.acknowledged, acknowledged) != acknowledged;
        self.silence =
            if has_moved || self.sessions.is_empty() { Duration::ZERO } else { self.silence + TICK };
        *if self.silence < STALL { &mut self.now } else { &mut self.stalled } += TICK;
        self.arrears = self.arrears.saturating_sub(TICK);
        if self.silence >= STALL {
            self.arrears = self.arrears.max(self.silence);
        }
        !self.sessions.is_empty()
    }

    pub fn is_at_rest(&self) -> bool {
        self.sessions.is_empty() && self.silence.is_zero() && self.arrears.is_zero()
    }

    /// Whether messages have waited out a stall, and less time has passed since than that took.
    pub fn is_after_outage(&self) -> bool {
        !self.arrears.is_zero()
    }

    pub fn set_waiting(&mut self, session: SessionSlot, is_waiting: bool) {
        let new = || Round { since: self.now, stalled_before: Some(self.stalled), ..Round::default() };
        if is_waiting {
            if self.sessions.is_empty() {
                self.all = new();
            }
            self.sessions.entry(session).or_insert_with(new);
        } else {
            self.sessions.remove(&session);
        }
    }

    /// Counts a message that has left its lane. Returns whether the lane may go on with a `turn` of that many bytes,
    /// as it does once rounds are slow: a train of messages would otherwise wait a whole round for each.
    pub fn count(&mut self, session: SessionSlot, bytes: usize, turn: usize) -> bool {
        let Some(round) = self.sessions.get_mut(&session) else { return false };
        let is_judged = round.is_judged(self.now, self.stalled);
        round.stalled_before.take_if(|_| is_judged);
        self.all.count(self.now, bytes);
        round.count(self.now, bytes);
        round.in_turn += bytes;
        let keeps_turn = is_judged && round.in_turn < turn;
        if !keeps_turn {
            round.in_turn = 0;
        }
        keeps_turn
    }

    /// Whether a round of this many `bytes` would take longer than `limit`. One that looks `ahead` says so early.
    pub fn is_long(&self, session: SessionSlot, bytes: usize, limit: Duration, ahead: Duration) -> bool {
        self.sessions.get(&session).is_some_and(|round| {
            // Among many sessions, it may have had no turn yet.
            let share = self.all.sends_in(self.now, limit) / self.sessions.len() as f32;
            round.is_judged(self.now + ahead, self.stalled)
                && bytes as f32 > round.sends_in(self.now, limit).max(share)
        })
    }
}
