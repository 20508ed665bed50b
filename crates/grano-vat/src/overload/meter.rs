//! The one rule for overload: how a host measures a sender, and what ration that gets.
//!
//! A sender whose messages wait gets, each tick, about what the host started for it in the last. That only slows
//! `ready`. It refuses nothing until the sender's backlog has gone on growing for `queue_delay`. So a burst, the
//! backlog after an outage and a fixed number of calls in flight are no overload, however long they take.

use std::time::Duration;

use grano_proto::{Allowance, JAM_DEPTH, TICK, WINDOW};
use grano_wire::{Ration, Unsent};

use crate::overload::fullness::Fullness;

/// A ration aims at a backlog of this many ticks' work, so that the host does not idle while the next is on its way.
const AIM: f32 = 1.;
/// The same for messages that wait for a ledger or for their replies to leave, which is no sign of a busy host. Any
/// longer, and those of a sender who dies could keep an object for over 60 s.
const PATIENT_AIM: f32 = 160.;
/// A pace is measured over at least this many starts.
const SAMPLE: f32 = 8.;
/// What a tick of growth counts for if nothing started in it. The object may be waiting out an outage of 4 s.
const STALLED: f32 = 0.1;
/// What a tick without growth takes back, so that chance peaks never add up.
const FORGIVEN: f32 = 0.02;
/// A ration ends after this many ticks in a row in which its sender mostly had nothing waiting. It doubles in each.
const CALM_TICKS: u8 = 10;
/// A sender says nothing once none of its messages waits there, so its last word stands for this many ticks.
const UNSENT_TICKS: u8 = 3;
/// However slow its pace, a sender may have this many steps of hand-offs waiting beyond its ration.
const SHARES: u32 = 2;

/// For how many ticks a backlog has grown.
#[derive(Clone, Default)]
pub(crate) struct Growth {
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

/// All who wait for one thing: a busy object, or else their turn at a peer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Crowd {
    pub backlog: u64,
    /// The part of that whose senders are [`Standing::Flooding`].
    pub flood: u64,
    /// How many have messages waiting, and the sum of their [`Meter::served`].
    senders: u32,
    served: f32,
    /// One of their messages has started in this tick.
    pub has_moved: bool,
    /// The object has been paused, which is there to slow its senders down.
    is_patient: bool,
    /// They wait for the node, and that is working off a backlog which has stopped growing.
    is_excused: bool,
    /// They wait for the node, and that [is clearing](Fullness::is_clearing).
    is_clearing: bool,
}

impl Crowd {
    pub fn at_peer(node: &Fullness) -> Crowd {
        Crowd { is_excused: !node.is_full(), is_clearing: node.is_clearing(), ..Crowd::default() }
    }

    pub fn at_object(is_patient: bool) -> Crowd {
        Crowd { is_patient, ..Crowd::default() }
    }

    pub fn count(&mut self, meter: &Meter) {
        self.backlog += meter.backlog();
        self.flood += if meter.standing == Standing::Flooding { meter.backlog() } else { 0 };
        if meter.waiting > 0 {
            (self.senders, self.served) = (self.senders + 1, self.served + meter.served());
        }
        self.has_moved |= meter.started > 0;
    }
}

/// What a sender is to be told.
pub(crate) enum Word {
    Nothing,
    Ration(Ration),
    CaughtUp,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    #[default]
    Free,
    Rationed,
    Firm,
    /// Firm, for a sender who has asked for over twice her share. She gets nothing while the node is clearing.
    Flooding,
}

/// One sender's part of a [`Crowd`].
#[derive(Default)]
pub(crate) struct Meter {
    /// Its messages here, and their cost.
    waiting: u32,
    bytes: usize,
    /// Those that have been set aside for something other than the host's work.
    pub held: u32,
    /// Those that its facets have forwarded. No ration holds them back, so they alone must not take all of it.
    pub forwards: u32,
    /// How many more wait at the sender, and how many ticks ago it said so.
    unsent: (u32, u8),
    /// In this tick: how many have started, and for how long any waited up to `since`.
    started: u32,
    busy: Duration,
    since: Duration,
    /// The same two for the last few ticks, the time in ticks.
    history: (f32, f32),
    /// How many started in about the second before this tick.
    started_lately: f32,
    growth: Growth,
    standing: Standing,
    calm_ticks: u8,
    /// For a sender on this node.
    pub allowance: Option<Allowance>,
}

impl Meter {
    pub fn enter(&mut self, cost: usize, arrived: Duration) {
        if self.waiting == 0 {
            self.since = self.since.max(arrived);
        }
        (self.waiting, self.bytes) = (self.waiting + 1, self.bytes + cost);
    }

    pub fn leave(&mut self, cost: usize, now: Duration, has_started: bool) {
        (self.waiting, self.bytes) = (self.waiting - 1, self.bytes - cost);
        self.started += u32::from(has_started);
        if self.waiting == 0 {
            self.count_time(now);
        }
    }

    pub fn note_unsent(&mut self, Unsent { messages, is_after_outage }: Unsent) {
        self.unsent = (messages, 0);
        if is_after_outage {
            (self.growth, self.standing) = (Growth::default(), self.standing.min(Standing::Rationed));
        }
    }

    pub fn is_unused(&self) -> bool {
        self.waiting == 0 && self.standing == Standing::Free
    }

    pub fn is_firm(&self) -> bool {
        self.standing >= Standing::Firm
    }

    pub fn backlog(&self) -> u64 {
        u64::from(self.waiting) + u64::from(self.unsent.0)
    }

    fn served(&self) -> f32 {
        self.started_lately * 0.9 + self.started as f32
    }

    fn count_time(&mut self, now: Duration) {
        self.busy += now.saturating_sub(std::mem::replace(&mut self.since, now));
    }

    /// Ends a tick. Returns how many of the sender's messages would start in the next, if it always had some waiting.
    fn measure(&mut self, now: Duration, is_patient: bool) -> f32 {
        if self.waiting > 0 {
            self.count_time(now);
        }
        self.started_lately = self.served();
        let (started, busy) = (std::mem::take(&mut self.started), std::mem::take(&mut self.busy));
        let is_calm = busy < TICK / 2 && self.backlog() <= u64::from(started);
        self.calm_ticks = if is_calm { self.calm_ticks.saturating_add(1) } else { 0 };
        self.unsent = if self.unsent.1 < UNSENT_TICKS { (self.unsent.0, self.unsent.1 + 1) } else { (0, 0) };
        // A ledger commits in lumps.
        let kept =
            if is_patient { 0.98 } else { (SAMPLE / (self.history.0 + started as f32)).clamp(0.5, 0.98) };
        let (starts, ticks) = &mut self.history;
        (*starts, *ticks) = (*starts * kept + started as f32, *ticks * kept + busy.div_duration_f32(TICK));
        *starts / ticks.max(0.001)
    }

    /// Call it every tick. The sender has this many steps of hand-offs waiting as `shares`.
    pub fn review(&mut self, crowd: &Crowd, shares: u32, now: Duration, queue_delay: Duration) -> Word {
        let (backlog, is_patient) = (self.backlog(), crowd.is_patient || self.held > 0);
        let pace = self.measure(now, is_patient);
        let aim = if is_patient { PATIENT_AIM } else { AIM };
        let waits_for = |ticks: f32| backlog as f32 > pace * ticks;
        let has_lasted =
            (crowd.has_moved || !is_patient) && self.growth.has_lasted(backlog, crowd.has_moved, queue_delay);
        // An object takes its messages in order, so a light sender's backlog there grows with a greedy one's.
        let is_heavy = crowd.backlog > JAM_DEPTH as u64
            && 2. * self.started_lately * crowd.senders as f32 >= crowd.served;
        let gives_way = crowd.is_clearing && self.standing == Standing::Flooding;
        if gives_way {
            self.calm_ticks = 0;
        }
        if self.calm_ticks >= CALM_TICKS {
            self.growth = Growth::default();
            let was_free = std::mem::take(&mut self.standing) == Standing::Free;
            return if was_free { Word::Nothing } else { Word::CaughtUp };
        } else if has_lasted
            && is_heavy
            && !crowd.is_excused
            && waits_for(aim.max(queue_delay.div_duration_f32(TICK) / 2.))
        {
            let is_flood = waits_for(queue_delay.div_duration_f32(TICK));
            self.standing = self.standing.max(if is_flood { Standing::Flooding } else { Standing::Firm });
        } else if self.standing == Standing::Free {
            // A window takes only a few large messages, and their sender must be asked how many more there are.
            let has_waited_a_tick = self.history.1 >= 0.9;
            if !has_waited_a_tick || !waits_for(AIM) || backlog <= JAM_DEPTH as u64 && self.bytes < WINDOW / 2
            {
                return Word::Nothing;
            }
            self.standing = Standing::Rationed;
        }
        // Half of the way to its aim, since some of the last ration may still be on the path.
        let messages = (pace + (pace * aim - backlog as f32) / 2.).round() as u32;
        let least = (if self.is_firm() { 1 } else { JAM_DEPTH as u64 }).saturating_sub(backlog) as u32;
        let least = least.max(u32::from(self.forwards > 0 && self.forwards == self.waiting));
        Word::Ration(Ration {
            messages: if gives_way { 0 } else { messages.max(least).saturating_mul(1 << self.calm_ticks) },
            shares: SHARES.saturating_add(pace as u32 / 2).saturating_sub(shares),
            is_firm: self.is_firm(),
        })
    }
}
