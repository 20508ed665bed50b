//! The sender's side of a link's credit, and how its sessions share that when it is short.
//!
//! Those that wait take short turns, in *laps*. One that asks for less than a turn in each lap does not wait at all,
//! but draws on a reserve, which the others then pay for. Shares have a second reserve beyond that.

use std::time::Duration;

use grano_wire::{Admission, Queued, Quota, Ration};

use crate::allowance::Allowance;
use crate::config::{FIRST_CREDIT, JAM_DEPTH, TICK};
use crate::effort::Sorted;
use crate::ids::{Lane, SessionId, SessionSlot};
use crate::session::usage::Usage;

/// Turns are counted in this many bytes, which is a little less than any message costs.
const MESSAGE: usize = 256;
/// How many messages a session may send in a lap without waiting, and how many more for its shares.
const LIGHT: u8 = 4;
const SHARES: u8 = 64;
/// A session may queue what it could send in a tick's laps, up to this many. More may be of those that send nothing.
const MOST_LAPS: u16 = 8;
/// A host is found to be behind only after this many ticks, in which its senders have outpaced it already.
const UNSEEN_TICKS: u16 = 2;
/// A link or a session has caught up once it has not been short for this many ticks.
const CALM_TICKS: u16 = 5;

/// What the host has said of itself or of a tenant stands for this many ticks.
const WORD_TICKS: u8 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Plain,
    /// It carries a reference, or is ahead of one in its lane.
    Share,
}

/// What is left of a [`Quota`], and for how many more ticks it stands.
struct Allotment {
    left: i64,
    reserve: u32,
    ticks: u8,
}

pub struct Outlet {
    /// All our messages to exports so far, and how many came before the last proposal to part.
    written: u64,
    before_parting: u64,
    /// The host's latest word, and the batch that brought it.
    admission: Admission,
    batch: u64,
    /// It has run out of credit, and not every session that waited has been served since.
    is_short: bool,
    lap: u16,
    /// `lap` at the last tick, and how many that tick had.
    laps: (u16, u16),
    last_turn: SessionSlot,
    /// How many ticks have begun since that, and how far beyond its credit the last did.
    turnless_ticks: u16,
    overdraft: u64,
    /// Counts the ticks from a shortage until it has caught up, which takes `unrest` more.
    ticks: u16,
    unrest: u16,
    /// The tick in which that began.
    unrest_since: u16,
    /// By the tenant's row in the link's names.
    quotas: Sorted<u32, Allotment>,
    /// For how many more ticks a long wait is the host's doing.
    behind_ticks: u8,
    /// What waited out an outage reaches the host bit by bit, like a load that lasts.
    is_after_outage: bool,
    /// A session has been refused in this tick.
    has_refused: bool,
    /// How many messages `ready` has promised a place.
    promised: Sorted<Lane, u32>,
    /// The places that `ready` may give out in this tick, for sessions whose messages wait.
    pub places: Sorted<SessionId, Allowance>,
}

impl Outlet {
    pub fn new() -> Outlet {
        Outlet {
            written: 0,
            before_parting: 0,
            admission: Admission {
                limit: FIRST_CREDIT.into(),
                reserve: FIRST_CREDIT / 2,
                is_behind: false,
                is_full: false,
            },
            batch: 0,
            is_short: false,
            lap: 0,
            laps: (0, 0),
            last_turn: SessionSlot::default(),
            turnless_ticks: 0,
            overdraft: 0,
            ticks: CALM_TICKS + 1,
            unrest: 0,
            unrest_since: 0,
            quotas: Sorted::default(),
            behind_ticks: 0,
            is_after_outage: false,
            has_refused: false,
            promised: Sorted::default(),
            places: Sorted::default(),
        }
    }

    /// Whether a tick would change nothing.
    pub fn is_at_rest(&self) -> bool {
        self.unrest == 0 && !self.is_short && self.places.is_empty()
    }

    #[inline]
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    #[inline]
    pub fn has_credit(&self) -> bool {
        self.written < self.admission.limit
    }

    /// Whether this tenant is slow, and its quota is used up.
    #[inline]
    pub fn is_held(&self, tenant: u32) -> bool {
        !self.quotas.is_empty() && self.quotas.get(&tenant).is_some_and(|it| it.left <= 0)
    }

    /// Whether the host is what keeps messages waiting here. It then knows best whether that is an overload.
    pub fn is_host_behind(&self) -> bool {
        self.behind_ticks > 0 || !self.quotas.is_empty()
    }

    #[inline]
    pub fn note_written(&mut self, tenant: u32) {
        self.written += 1;
        if !self.quotas.is_empty() {
            self.quotas.get_mut(&tenant).into_iter().for_each(|it| it.left -= 1);
        }
        if !self.has_credit() {
            self.run_short();
        }
    }

    #[cold]
    fn run_short(&mut self) {
        self.is_short = true;
        self.stir();
    }

    fn stir(&mut self) {
        if std::mem::replace(&mut self.unrest, CALM_TICKS + 1) == 0 {
            self.unrest_since = self.ticks;
        }
    }

    pub fn set_quota(&mut self, tenant: u32, quota: Option<Quota>) {
        self.quotas.remove(&tenant);
        self.quotas.extend(quota.map(|Quota { messages, reserve }| {
            (tenant, Allotment { left: messages.into(), reserve, ticks: WORD_TICKS })
        }));
        self.stir();
    }

    /// Returns whether it was short, and need be no longer.
    pub fn end_shortage(&mut self) -> bool {
        self.has_credit() && std::mem::take(&mut self.is_short)
    }

    pub fn admit(&mut self, batch: u64, admission: Admission) {
        if batch >= self.batch {
            (self.batch, self.admission) = (batch, admission);
            if admission.is_behind {
                self.behind_ticks = WORD_TICKS;
                self.stir();
            }
            if !self.has_credit() {
                self.run_short();
            }
        }
    }

    pub fn note_parting(&mut self) {
        self.before_parting = self.written;
    }

    /// What has been written since the proposal to part is the start of a new link.
    pub fn begin_again(&mut self) {
        *self = Outlet { written: self.written - self.before_parting, ..Outlet::new() };
        self.run_short();
    }

    /// The bytes of a turn for a session with so many `waiters`, if credit is being shared out. Much of a lap goes by the
    /// queues' lengths, or what a flood got in before its first refusal would wait for as long as the overload lasts.
    pub fn begin_turn(
        &mut self,
        s: SessionSlot,
        usage: &Usage,
        waiters: usize,
        mean_waiters: usize,
    ) -> Option<usize> {
        (self.is_short || !self.quotas.is_empty()).then(|| {
            self.lap = self.lap.wrapping_add((s <= std::mem::replace(&mut self.last_turn, s)).into());
            self.turnless_ticks = 0;
            let least = if usage.is_refused { 1 } else { 2 };
            MESSAGE * (least + (usize::from(LIGHT) - 1) * waiters / (mean_waiters + 1))
        })
    }

    /// Whether a session with that `tenant` may send `count` messages ahead of those that wait.
    pub fn may_draw(&self, usage: &Usage, tenant: u32, class: Class, count: usize) -> bool {
        let (most, reserves) = match class {
            Class::Share => (SHARES, 2),
            Class::Plain if usage.is_refused => return false,
            Class::Plain => (LIGHT, 1),
        };
        let drawn = if usage.lap == self.lap { usage.drawn[class as usize] } else { 0 };
        let Admission { limit, reserve, .. } = self.admission;
        let fits = |it: &Allotment| {
            let for_shares = if class == Class::Share { SHARES } else { 0 };
            count as i64 <= it.left + i64::from(it.reserve) + i64::from(for_shares)
        };
        usize::from(drawn) + count <= most.into()
            && self.written + count as u64 <= limit.saturating_add(reserves * u64::from(reserve))
            && self.quotas.get(&tenant).is_none_or(fits)
    }

    /// Whether a session whose tenant's quota is used up may have its turn all the same, as a light one.
    pub fn may_catch_up(&self, usage: &Usage, tenant: u32, waiters: usize) -> bool {
        !usage.is_refused
            && waiters <= 4 * usize::from(LIGHT)
            && self.may_draw(&Usage::default(), tenant, Class::Plain, 1)
    }

    pub fn draw(&self, usage: &mut Usage, class: Class) {
        if std::mem::replace(&mut usage.lap, self.lap) != self.lap {
            usage.drawn = [0; 2];
        }
        usage.drawn[class as usize] = usage.drawn[class as usize].saturating_add(1);
    }

    /// A message has left a session's queue.
    pub fn note_served(&self, usage: &mut Usage) {
        (usage.served, usage.last_served) = (self.served(usage) + 1., self.ticks);
    }

    fn served(&self, usage: &Usage) -> f32 {
        usage.served * 0.75f32.powi(self.ticks.wrapping_sub(usage.last_served).into())
    }

    /// A session's message has to wait, behind `waiters` of its own. Returns whether it should be refused instead: the
    /// host is overloaded, and that queue is long and has kept growing for `delay`. A burst does not grow so, and nor
    /// does a fixed number of calls in flight.
    pub fn is_greedy(&self, usage: &mut Usage, waiters: usize, delay: Duration) -> bool {
        let last_wait = std::mem::replace(&mut usage.last_wait, self.ticks);
        let since = |tick| self.ticks.wrapping_sub(tick);
        let is_forgiven = usage.is_refused && since(usage.last_peak) > 2 * CALM_TICKS;
        if waiters == 0 && (is_forgiven || since(last_wait) > CALM_TICKS) {
            (usage.peak, usage.peaks, usage.is_refused) = (0, 0, false);
            usage.is_first = since(self.unrest_since) <= 1 && self.is_host_behind();
        }
        if waiters > (usage.peak + usage.peak / 16) as usize {
            let is_new_tick = std::mem::replace(&mut usage.last_peak, self.ticks) != self.ticks;
            (usage.peak, usage.peaks) = (waiters as u32, usage.peaks.saturating_add(is_new_tick.into()));
        }
        let unseen = if usage.is_first && usage.peak as usize > JAM_DEPTH { UNSEEN_TICKS } else { 0 };
        self.admission.is_full
            && !self.is_after_outage
            && TICK * usage.peaks.saturating_add(unseen).into() > delay
            && waiters as f32 >= (self.served(usage) / 3.).max(self.laps.1.min(MOST_LAPS).into())
    }

    pub fn note_refusal(&mut self, usage: &mut Usage) {
        (self.has_refused, usage.is_refused, usage.last_peak) = (true, true, self.ticks);
    }

    /// How many places `ready` gets in a tick, behind so many `waiters`. That aims at a queue of a tick's work.
    pub fn places_for(&self, usage: &Usage, waiters: usize) -> Ration {
        let pace = self.served(usage) / 3.;
        let messages = (pace + (pace - waiters as f32) / 2.) as u32;
        Ration {
            messages: messages.max(JAM_DEPTH.saturating_sub(waiters).max(1) as u32),
            ..Ration::default()
        }
    }

    /// Keeps a place for the next message in this lane.
    pub fn promise(&mut self, lane: Lane) {
        if self.unrest > 0 {
            let promised = self.promised.entry(lane).or_default();
            *promised = promised.saturating_add(1);
        }
    }

    /// Returns whether there was one.
    #[inline]
    pub fn take_promise(&mut self, lane: Lane) -> bool {
        let Some(promised) = (!self.promised.is_empty()).then(|| self.promised.remove(&lane)).flatten()
        else {
            return false;
        };
        self.promised.extend((promised > 1).then_some((lane, promised - 1)));
        true
    }

    /// Call it every tick. Returns whether the quota of a slow tenant has lapsed.
    pub fn expire_quotas(&mut self) -> bool {
        let lapses = |_: &u32, quota: &mut Allotment| {
            quota.ticks -= 1;
            quota.ticks == 0
        };
        self.quotas.extract_if(.., lapses).count() > 0
    }

    /// Call it every tick, with how many messages wait. Returns what to tell the host of those.
    pub fn tick(&mut self, waiters: usize, is_after_outage: bool) -> Option<Queued> {
        let is_wanting = self.is_short || !self.quotas.is_empty();
        if is_wanting {
            self.stir();
        }
        self.unrest = self.unrest.checked_sub(1)?;
        (self.ticks, self.behind_ticks) = (self.ticks.wrapping_add(1), self.behind_ticks.saturating_sub(1));
        // While the host works off a backlog, light sessions must not run out for want of laps.
        let overdraft = self.written.saturating_sub(self.admission.limit);
        let before = std::mem::replace(&mut self.overdraft, overdraft);
        let is_recovering =
            self.turnless_ticks > 0 && (self.turnless_ticks <= UNSEEN_TICKS || overdraft < before);
        self.turnless_ticks = if self.is_short { self.turnless_ticks.saturating_add(1) } else { 0 };
        self.lap = self.lap.wrapping_add((!self.is_short || is_recovering).into());
        self.laps = (self.lap, self.lap.wrapping_sub(self.laps.0));
        self.is_after_outage = is_after_outage;
        let backlog = if is_wanting && !is_after_outage { waiters } else { 0 };
        if self.unrest == 0 {
            (self.behind_ticks, self.promised) = Default::default();
            // No session's earlier waits count in the next shortage.
            self.ticks = self.ticks.wrapping_add(CALM_TICKS);
        }
        let is_refusing = std::mem::take(&mut self.has_refused);
        (backlog > 0 || is_refusing).then_some(Queued { messages: backlog as u32, is_refusing })
    }
}
