//! Where a stop or a move, at either end of a link, wants no new one-way messages.

use std::collections::BTreeSet;
use std::time::Duration;

use grano_wire::Time;

use crate::effort::Sorted;
use crate::ids::SessionSlot;

/// How long a warning stands. It only helps a drain to end: no cut relies on one.
const STANDS: Duration = Duration::from_millis(200);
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

#[derive(Default)]
pub struct Warnings {
    sessions: Sorted<SessionSlot, Warning>,
    /// The sessions in which we have warned the other side since the last tick.
    pub given: BTreeSet<SessionSlot>,
}

impl Warnings {
    #[inline]
    pub fn refuses(&self, session: SessionSlot, follows: impl Fn() -> bool) -> bool {
        !self.sessions.is_empty()
            && self.sessions.get(&session).is_some_and(|it| !(it.spares_followers && follows()))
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
        self.given.remove(&session);
    }

    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty() && self.given.is_empty()
    }

    /// Call it every tick. Returns the sessions in which a warning has ended.
    pub fn expire(&mut self, now: Time) -> impl Iterator<Item = SessionSlot> {
        self.given.clear();
        self.sessions.extract_if(.., move |_, it| it.until <= now).map(|(session, _)| session)
    }
}
