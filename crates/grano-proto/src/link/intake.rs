//! The host's side of a link's credit: how many of its messages wait here, and how many more it may bring.
//!
//! A link's *window* is what the host takes from it in a round trip and a short wait, plus an equal part of a pool.
//! The first terms add up to a short time's work however many links there are, and the last makes their paces equal.

use std::time::Duration;

use grano_wire::{Admission, Queued, Quota};

use crate::config::{FIRST_CREDIT, TICK};
use crate::ids::{PeerId, SessionId};
use crate::receipt::Place;
use crate::shared::load::Demand;
use crate::slab::{Hasher, Map};

/// A host that is behind keeps this much work waiting, so that it does not idle while credit travels.
const SHORT_WAIT: Duration = Duration::from_millis(5);
/// Credit is given for the time that echoes take beyond the round trip, up to this. More would be the host's own queue.
const LONGEST_LAG: Duration = Duration::from_millis(15);
/// A longer round trip is not made up for.
const LONGEST_PATH: Duration = Duration::from_secs(1);
/// A link keeps to a small part of the pool for this many ticks after its host was behind, or all that waits at its
/// sender would come at once.
const WARY_TICKS: u8 = 10;
/// A tenant may hold most of the credit at two ticks by chance, as a lap passes through its sessions.
const HOG_TICKS: u8 = 3;
/// Light sessions may send a slow tenant this many more in a tick than it has started.
const LEAST_RESERVE: i64 = 16;
/// A sender's last word on her queue stands for this many ticks.
const QUEUED_TICKS: u8 = 3;
/// The other node's own work waits for no credit, so it may overdraw by this much.
const OVERDRAFT: u64 = 1 << 16;
/// Credit joins a batch that is going anyway this many times as often as it would leave alone.
const RIDES_IN_LUMP: u64 = 4;
const LEAST_LUMP: u32 = FIRST_CREDIT / 4;

/// How news of credit would travel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Passage {
    Alone,
    InBatch,
}

/// One tenant's part of the link's waiting messages.
struct Part {
    /// The last to bring one. A frame names the tenant by it.
    session: SessionId,
    waiting: u32,
    /// How many waited at the last tick, and how many have gone since.
    before: u32,
    gone: u32,
    /// Present while it is *slow*: the messages in its last quota. It then uses none of the link's credit, which its
    /// neighbours' senders need.
    given: Option<u32>,
    /// How many waited when it was found so.
    first_backlog: u32,
    /// At how many ticks in a row it has held most of the credit.
    hog_ticks: u8,
}

impl Part {
    fn is_slow(&self) -> bool {
        self.given.is_some()
    }

    /// Unless it has caught up. It goes half of the way to a backlog of half a tick's work, since some of the last may
    /// still be on the path.
    fn quota(&self, given: u32) -> Option<Quota> {
        let (waiting, gone) = (i64::from(self.waiting), i64::from(self.gone));
        let has_run_dry = waiting <= gone / 16;
        let aim = if has_run_dry { 2 * gone } else { gone / 2 };
        let messages = gone + (aim - waiting) / 2;
        // The host lets light sessions pass that first backlog, so they are held only for what they add to it.
        let added = (waiting - gone - i64::from(self.first_backlog)).max(0);
        let reserve = (gone + LEAST_RESERVE - added / 2).max(0);
        let is_wanted = !has_run_dry || self.waiting + self.gone - self.before >= given;
        is_wanted.then_some(Quota { messages: messages.max(1) as u32, reserve: reserve as u32 })
    }
}

pub struct Intake {
    /// All the link's messages to exports so far.
    arrived: u64,
    /// Those that wait for their turn. The first few are *loose*, so that a host which keeps up looks nothing up.
    loose: u32,
    waiting: u32,
    parts: Map<PeerId, Part>,
    /// The least that `waiting` has been in this tick.
    low_water: u32,
    /// The last tick never saw the queue short.
    is_behind: bool,
    wary_ticks: u8,
    /// What is left of the backlog with which it fell behind. Light sessions need not wait for that.
    slack: u32,
    has_slow: bool,
    /// How many may be loose.
    most_loose: u32,
    /// Its part of the pool.
    floor: u32,
    /// [`Self::taken`] at the last tick, and about how much a tick adds.
    taken_before: u64,
    pace: u32,
    /// The most that this has been lately. A stall must not cost the link its pace, which it would be slow to earn again.
    best_pace: u32,
    /// The window at the last tick, less the queue that stood throughout that.
    trimmed: u32,
    /// The quickest echo of late, and of this tick.
    round_trip: Duration,
    quickest: Duration,
    /// How much longer an echo usually takes, since loaded nodes read and send in long steps.
    lag: Duration,
    told: Admission,
    /// No sender who has kept to what she was told has sent more.
    most_told: u64,
    /// When to look again, by [`Self::taken`].
    next_look: u64,
    /// The same for a batch that is going anyway.
    next_ride: u64,
    /// With this many arrivals, the sender has used a quarter of the window that she was last told of.
    wanted_at: u64,
    queued: (Queued, u8),
}

impl Intake {
    pub fn new(hasher: &Hasher) -> Intake {
        Intake {
            arrived: 0,
            loose: 0,
            waiting: 0,
            parts: Map::with_hasher(hasher.clone()),
            low_water: 0,
            is_behind: false,
            has_slow: false,
            wary_ticks: 0,
            slack: 0,
            most_loose: 0,
            floor: 0,
            taken_before: 0,
            pace: 0,
            best_pace: 0,
            trimmed: 0,
            round_trip: LONGEST_PATH,
            quickest: Duration::MAX,
            lag: Duration::ZERO,
            told: Admission {
                limit: FIRST_CREDIT.into(),
                reserve: FIRST_CREDIT / 2,
                is_behind: false,
                is_full: false,
            },
            most_told: 2 * u64::from(FIRST_CREDIT),
            next_look: 0,
            next_ride: 1,
            wanted_at: u64::from(FIRST_CREDIT / 4),
            queued: Default::default(),
        }
    }

    /// Whether a tick would change nothing.
    pub fn is_at_rest(&self) -> bool {
        self.arrived == self.taken_before
            && self.best_pace == 0
            && self.parts.is_empty()
            && self.queued.1 == 0
            && self.wary_ticks == 0
    }

    /// How many no longer use up credit.
    #[inline]
    fn taken(&self) -> u64 {
        self.arrived.saturating_sub(self.waiting.into())
    }

    #[inline]
    pub fn is_overdrawn(&self) -> bool {
        self.arrived > self.most_told + OVERDRAFT
    }

    #[inline]
    pub fn note_echo(&mut self, age: Duration) {
        self.quickest = self.quickest.min(age);
        // A link at rest earns nothing by it.
        if self.pace > 0 {
            self.lag = (self.lag * 7 + age.saturating_sub(self.path()).min(LONGEST_LAG)) / 8;
        }
    }

    /// Call it every tick. A path may get longer, but the host's own queue must not pass for that.
    pub fn review_path(&mut self) {
        let quickest = std::mem::replace(&mut self.quickest, Duration::MAX);
        if quickest != Duration::MAX {
            let rise = if self.wary_ticks > 0 { self.round_trip / 128 } else { self.round_trip + SHORT_WAIT };
            self.round_trip = (self.round_trip + rise).min(quickest).min(LONGEST_PATH);
        }
    }

    /// The link's round trip.
    pub fn path(&self) -> Duration {
        self.round_trip.min(self.quickest)
    }

    pub fn note_queued(&mut self, queued: Queued) {
        self.queued = (queued, QUEUED_TICKS);
    }

    #[inline]
    pub fn note_arrival(&mut self) {
        self.arrived += 1;
    }

    /// A message begins to wait for its turn at this tenant.
    #[inline]
    pub fn enter(&mut self, peer: PeerId, session: SessionId) -> Place {
        if self.loose < self.most_loose {
            self.loose += 1;
            return Place::Loose;
        }
        self.enter_part(peer, session);
        Place::Counted
    }

    #[inline(never)]
    fn enter_part(&mut self, peer: PeerId, session: SessionId) {
        let part = self.parts.entry(peer).or_insert(Part {
            session,
            waiting: 0,
            before: 0,
            gone: 0,
            given: None,
            first_backlog: 0,
            hog_ticks: 0,
        });
        (part.session, part.waiting) = (session, part.waiting + 1);
        self.waiting += u32::from(!part.is_slow());
    }

    #[inline]
    pub fn leave(&mut self, peer: PeerId, place: Place) {
        match place {
            Place::Loose => self.loose -= 1,
            Place::Counted => self.leave_part(peer),
            Place::Piped | Place::Backlog => {}
        }
    }

    #[inline(never)]
    fn leave_part(&mut self, peer: PeerId) {
        let part = self.parts.get_mut(&peer).expect("its message has kept it");
        (part.waiting, part.gone) = (part.waiting - 1, part.gone + 1);
        self.waiting -= u32::from(!part.is_slow());
        self.low_water = self.low_water.min(self.waiting);
    }

    /// Whether [`Self::news`] is worth asking for.
    #[inline]
    pub fn is_due(&self) -> bool {
        self.taken() >= self.next_look
    }

    /// The same for a batch that is going anyway. A link that is short of credit gets it often enough.
    #[inline]
    pub fn may_ride(&self) -> bool {
        self.taken() >= self.next_ride && self.wary_ticks == 0 && self.queued.1 == 0
    }

    /// What the host takes from the link in this time, and the short wait that keeps it busy.
    fn work(&self, pace: u64, path: Duration) -> u32 {
        (pace as f32 * (path + SHORT_WAIT).div_duration_f32(TICK)) as u32
    }

    fn least_floor(&self) -> u32 {
        self.floor.min(FIRST_CREDIT)
    }

    /// What the link may have waiting here and on its way.
    fn window(&self) -> u32 {
        if self.is_behind {
            return self.trimmed.max(self.least_floor() + self.work(self.pace.into(), self.path()));
        }
        let floor = if self.wary_ticks > 0 { self.least_floor() } else { self.floor };
        floor.saturating_add(self.room_to_grow())
    }

    /// What lets its pace double, or soon be what it was.
    fn room_to_grow(&self) -> u32 {
        let pace = u64::from(self.pace).max(self.taken().saturating_sub(self.taken_before));
        self.work((2 * pace).max(u64::from(self.best_pace) * 3 / 2), self.path() + self.lag)
    }

    /// What to tell the sender, if that is worth a frame. `floor` is the link's part of the pool.
    pub fn news(&mut self, floor: u32, is_full: bool, passage: Passage) -> Option<Admission> {
        self.floor = floor;
        self.most_loose = if self.wary_ticks > 0 || self.has_slow { 0 } else { floor / 16 };
        let (taken, window) = (self.taken(), self.window());
        let (limit, is_short) = (taken + u64::from(window), self.queued.1 > 0);
        // What waits at the sender comes in the lumps that its credit does, and a large one would pass for a backlog.
        let largest =
            if is_short { LEAST_LUMP + self.work(self.pace.into(), Duration::ZERO) / 2 } else { u32::MAX };
        let lump = u64::from(window.div_ceil(4).min(largest));
        let small_lump = lump.div_ceil(RIDES_IN_LUMP);
        let has_grown = match passage {
            Passage::Alone => limit >= self.told.limit + lump && (is_short || self.arrived >= self.wanted_at),
            Passage::InBatch => limit >= self.told.limit + small_lump,
        };
        if passage == Passage::InBatch {
            self.next_ride = taken + small_lump;
        }
        let (is_behind, is_full) = (is_short && (self.is_behind || self.has_slow), is_short && is_full);
        // Credit that lies unused is taken back, or a crowd that woke would bring it all at once.
        let is_stale = self.told.limit > limit + u64::from(window);
        let has_changed = (is_behind, is_full) != (self.told.is_behind, self.told.is_full);
        let news = (has_grown || is_stale || has_changed).then(|| {
            self.wanted_at = taken + lump;
            let reserve = window.div_ceil(2) + self.slack;
            self.told = Admission { limit, reserve, is_behind, is_full };
            self.most_told = self.most_told.max(limit + 2 * u64::from(reserve));
            self.told
        });
        self.next_look = (taken + lump).min(if self.wanted_at > taken { self.wanted_at } else { u64::MAX });
        news
    }

    /// Adds each slow tenant's next quota to `quotas`. Returns the link's part of the node's backlog, if its sender is out
    /// of credit.
    pub fn tick(&mut self, quotas: &mut Vec<(SessionId, Option<Quota>)>) -> Option<Demand> {
        let taken = self.taken().saturating_sub(self.taken_before).min(u32::MAX as u64 / 64) as u32;
        let earned = self.least_floor().saturating_add(self.room_to_grow());
        self.trimmed = self.window().min(earned).saturating_sub(self.low_water);
        self.pace = (self.pace + taken) / 2;
        self.best_pace = self.pace.max(self.best_pace - self.best_pace.div_ceil(8));
        let tight = self.least_floor() + self.work(self.pace.into(), Duration::ZERO);
        self.is_behind = self.low_water > tight / 4;
        let slack = if self.wary_ticks > 0 { self.slack.saturating_sub(taken / 2) } else { self.waiting };
        self.wary_ticks = if self.is_behind { WARY_TICKS } else { self.wary_ticks.saturating_sub(1) };
        if self.is_behind {
            self.find_slow(taken < tight);
        }
        self.renew_quotas(quotas);
        self.slack = if self.is_behind { slack.min(self.waiting) } else { 0 };
        (self.taken_before, self.low_water) = (self.taken(), self.waiting);
        self.queued.1 = self.queued.1.checked_sub(1)?;
        let Queued { messages, is_refusing } = self.queued.0;
        let here: u64 = self.parts.values().map(|part| u64::from(part.waiting)).sum();
        Some(Demand { messages: u64::from(messages) + here, is_refusing })
    }

    /// A tenant is slow if it keeps most of the link's credit to itself. If that `is_clogged`, so is any that would take
    /// over two ticks to give its own part back.
    fn find_slow(&mut self, is_clogged: bool) {
        let most = self.waiting / 2;
        for part in self.parts.values_mut().filter(|part| !part.is_slow()) {
            part.hog_ticks = if part.waiting > most { part.hog_ticks.saturating_add(1) } else { 0 };
            if part.hog_ticks >= HOG_TICKS || is_clogged && part.gone < part.before.div_ceil(2) {
                (part.given, part.first_backlog) = (Some(0), part.waiting);
                self.waiting -= part.waiting;
            }
        }
    }

    fn renew_quotas(&mut self, quotas: &mut Vec<(SessionId, Option<Quota>)>) {
        self.parts.retain(|_, part| {
            if let Some(given) = part.given {
                let quota = part.quota(given);
                quotas.push((part.session, quota));
                part.given = quota.map(|it| it.messages);
                self.waiting += if part.is_slow() { 0 } else { part.waiting };
            }
            (part.before, part.gone) = (part.waiting, 0);
            part.waiting > 0 || part.is_slow()
        });
        self.has_slow = !quotas.is_empty();
        if self.parts.is_empty() {
            self.parts.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests;
