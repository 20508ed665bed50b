//! The sender's side of a link's credit, and how its sessions share that when it is short.
//!
//! Those that wait take short turns, in *laps*. One that asks for less than a turn in each lap does not wait at all,
//! but draws on a reserve, which the others then pay for. Shares have a second reserve beyond that.

use std::time::Duration;

use grano_wire::{Admission, Queued};

use crate::config::{FIRST_CREDIT, TICK};
use crate::effort::Sorted;
use crate::growth::Growth;
use crate::ids::{Lane, SessionSlot};

/// What a session sends in one turn at the credit: about four small messages.
pub const SHORT_TURN: usize = 1024;
/// How many messages a session may send in a lap without waiting, and how many more for its shares.
const LIGHT: u8 = 4;
const SHARES: u8 = 16;
/// A link that refuses lets this many ticks' work wait, in equal parts for its sessions.
const QUEUE_TICKS: usize = 2;
/// A link or a session has caught up once it has not been short for this many ticks.
const CALM_TICKS: u16 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Plain,
    /// It carries a reference, or is ahead of one in its lane.
    Share,
}

/// What one session has had of its link's credit while that was short.
#[derive(Default)]
pub struct Usage {
    /// What it has drawn from the two reserves in that lap.
    lap: u16,
    drawn: [u8; 2],
    /// The last tick in which it had to wait, and for how many it has kept having to.
    last_wait: u16,
    waited: u16,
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
    last_turn: SessionSlot,
    /// Counts the ticks from a shortage until it has caught up, which takes `unrest` more.
    ticks: u16,
    unrest: u16,
    /// `written` at the last tick, and about how much a tick adds.
    written_before: u64,
    pace: usize,
    growth: Growth,
    /// The heaviest sessions are refused, and one has been in this tick.
    is_firm: bool,
    has_refused: bool,
    /// How many messages `ready` has promised a place.
    promised: Sorted<Lane, u32>,
}

impl Outlet {
    pub fn new() -> Outlet {
        Outlet {
            written: 0,
            before_parting: 0,
            admission: Admission { limit: FIRST_CREDIT.into(), reserve: FIRST_CREDIT / 2, is_full: false },
            batch: 0,
            is_short: false,
            lap: 0,
            last_turn: SessionSlot::default(),
            ticks: 0,
            unrest: 0,
            written_before: 0,
            pace: 0,
            growth: Growth::default(),
            is_firm: false,
            has_refused: false,
            promised: Sorted::default(),
        }
    }

    /// Whether a tick would change nothing.
    pub fn is_at_rest(&self) -> bool {
        self.unrest == 0 && !self.is_short
    }

    #[inline]
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    #[inline]
    pub fn has_credit(&self) -> bool {
        self.written < self.admission.limit
    }

    #[inline]
    pub fn note_written(&mut self) {
        self.written += 1;
        if !self.has_credit() {
            self.run_short();
        }
    }

    #[cold]
    fn run_short(&mut self) {
        if self.unrest == 0 {
            (self.written_before, self.pace) = (self.written, 0);
        }
        (self.is_short, self.unrest) = (true, CALM_TICKS + 1);
    }

    /// Returns whether it was short, and need be no longer.
    pub fn end_shortage(&mut self) -> bool {
        self.has_credit() && std::mem::take(&mut self.is_short)
    }

    pub fn admit(&mut self, batch: u64, admission: Admission) {
        if batch >= self.batch {
            (self.batch, self.admission) = (batch, admission);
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

    pub fn begin_turn(&mut self, s: SessionSlot) {
        self.lap = self.lap.wrapping_add((s <= std::mem::replace(&mut self.last_turn, s)).into());
    }

    /// Whether a session may send `count` messages ahead of those that wait.
    pub fn may_draw(&self, usage: &Usage, class: Class, count: usize) -> bool {
        let (most, reserves) = if class == Class::Share { (SHARES, 2) } else { (LIGHT, 1) };
        let drawn = if usage.lap == self.lap { usage.drawn[class as usize] } else { 0 };
        let Admission { limit, reserve, .. } = self.admission;
        usize::from(drawn) + count <= most.into()
            && self.written + count as u64 <= limit.saturating_add(reserves * u64::from(reserve))
    }

    pub fn draw(&self, usage: &mut Usage, class: Class) {
        if std::mem::replace(&mut usage.lap, self.lap) != self.lap {
            usage.drawn = [0; 2];
        }
        usage.drawn[class as usize] = usage.drawn[class as usize].saturating_add(1);
    }

    /// A session's message has to wait, behind `waiters` of its own and among so many `sessions`. Returns whether that
    /// is over its part, and it has outpaced the link for `delay`.
    pub fn is_greedy(&self, usage: &mut Usage, waiters: usize, sessions: usize, delay: Duration) -> bool {
        let gap = self.ticks.wrapping_sub(std::mem::replace(&mut usage.last_wait, self.ticks));
        usage.waited = if gap > CALM_TICKS { 0 } else { usage.waited.saturating_add(gap) };
        self.is_firm
            && TICK * usage.waited.into() >= delay
            && waiters
                >= (self.pace * crate::knob!("QUEUE", QUEUE_TICKS as u64) as usize / sessions.max(1))
                    .max(LIGHT.into())
    }

    pub fn note_refusal(&mut self) {
        self.has_refused = true;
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

    /// Call it every tick, with how many messages wait. Returns what to tell the host of those.
    pub fn tick(&mut self, waiters: usize, is_after_outage: bool, delay: Duration) -> Option<Queued> {
        if self.is_short {
            self.run_short();
        }
        self.unrest = self.unrest.checked_sub(1)?;
        self.ticks = self.ticks.wrapping_add(1);
        let sent = (self.written - std::mem::replace(&mut self.written_before, self.written)) as usize;
        self.pace = (self.pace + sent) / 2;
        // What waited out an outage reaches the host bit by bit, like a load that lasts.
        let backlog = if self.is_short && !is_after_outage { waiters } else { 0 };
        let has_lasted = self.growth.has_lasted(backlog as u64, sent > 0, delay);
        self.is_firm = (self.is_firm || has_lasted) && self.admission.is_full && !is_after_outage;
        if self.unrest == 0 {
            (self.is_firm, self.promised) = Default::default();
            // No session's earlier waits count in the next shortage.
            self.ticks = self.ticks.wrapping_add(CALM_TICKS);
        }
        let is_refusing = std::mem::take(&mut self.has_refused);
        (backlog > 0 || is_refusing).then_some(Queued { messages: backlog as u32, is_refusing })
    }
}
