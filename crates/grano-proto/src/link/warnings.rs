//! Where a stop or a move, at either end of a link, wants no new one-way messages.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use grano_wire::{ObjectId, Time};

use crate::effort::Sorted;
use crate::ids::{Lane, SessionSlot};

/// How long a warning stands. It only helps a drain to end: no cut relies on one.
const STANDS: Duration = Duration::from_millis(200);
/// How long it is kept in mind that an object is behind one of this node's gates. A move asks after a second.
const KNOWN: Duration = Duration::from_secs(3);
/// A host can make up any number of objects.
const MOST_KNOWN: usize = 4096;
/// More messages from promises than this show a stream.
const STRAGGLERS: u32 = 8;

pub struct Warning {
    /// The host says that new messages keep it at work.
    pub is_fed: bool,
    pub until: Time,
    /// Every time since it began, it has left references that follow open.
    spares_followers: bool,
    /// Messages that have gone in spite of it, since they had been accepted on a promise.
    leaks: u32,
}

impl Warning {
    /// Whether such messages keep coming.
    pub fn is_leaking(&self) -> bool {
        self.is_fed && self.leaks > STRAGGLERS
    }
}

struct Gated {
    is_refused: bool,
    until: Time,
}

#[derive(Default)]
pub struct Warnings {
    sessions: Sorted<SessionSlot, Warning>,
    /// Lanes that their host has said are behind one of our gates.
    gated: Sorted<Lane, Gated>,
    /// What we have told the other side since the last tick.
    pub given: BTreeSet<(SessionSlot, Option<ObjectId>)>,
}

fn lanes_of(session: SessionSlot) -> RangeInclusive<Lane> {
    Lane { session, object: ObjectId(0) }..=Lane { session, object: ObjectId(u64::MAX) }
}

impl Warnings {
    #[inline]
    pub fn refuses(&self, lane: Lane, follows: impl Fn() -> bool) -> bool {
        !self.sessions.is_empty()
            && self.sessions.get(&lane.session).is_some_and(|it| !(it.spares_followers && follows()))
            || !self.gated.is_empty() && self.gated.get(&lane).is_some_and(|it| it.is_refused)
    }

    pub fn warn(&mut self, session: SessionSlot, now: Time, spares_followers: bool) -> &mut Warning {
        let warning = self.sessions.entry(session).or_insert(Warning {
            is_fed: false,
            until: now,
            spares_followers,
            leaks: 0,
        });
        warning.spares_followers &= spares_followers;
        warning.until = now + STANDS;
        warning
    }

    pub fn note_gated(&mut self, lane: Lane, now: Time) {
        if self.gated.len() < MOST_KNOWN {
            self.gated.entry(lane).or_insert(Gated { is_refused: false, until: now + KNOWN });
        }
    }

    /// Like [`Self::warn`], but only for the lanes that are known to be behind a gate.
    pub fn warn_gated(&mut self, session: SessionSlot, now: Time) {
        for (_, gated) in self.gated.range_mut(lanes_of(session)) {
            *gated = Gated { is_refused: true, until: now + STANDS };
        }
    }

    /// Counts a one-way message that can no longer be refused.
    pub fn note_accepted(&mut self, session: SessionSlot) {
        if let Some(warning) = self.sessions.get_mut(&session).filter(|it| it.is_fed) {
            warning.leaks = warning.leaks.saturating_add(1);
        }
    }

    /// For a session that is dropped. Its slot goes to the next, which may be between any two peers.
    #[cold]
    pub fn forget(&mut self, session: SessionSlot) {
        self.sessions.remove(&session);
        self.gated.extract_if(lanes_of(session), |_, _| true).for_each(drop);
        self.given.extract_if((session, None)..=(session, Some(ObjectId(u64::MAX))), |_| true).for_each(drop);
    }

    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty() && self.gated.is_empty() && self.given.is_empty()
    }

    /// Call it every tick. Returns the sessions in which a warning has ended.
    pub fn expire(&mut self, now: Time) -> impl Iterator<Item = SessionSlot> {
        self.given.clear();
        let sessions = self.sessions.extract_if(.., move |_, it| it.until <= now).map(|(session, _)| session);
        sessions.chain(self.gated.extract_if(.., move |_, it| it.until <= now).map(|(lane, _)| lane.session))
    }
}
