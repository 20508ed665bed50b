//! How long the other node's notices may start. See `steps::warranting`.

use std::collections::{BTreeMap, BTreeSet};

use grano_wire::{GuardId, Time};

use crate::ids::SessionId;

#[derive(Default)]
pub struct Warrants {
    rows: BTreeMap<GuardId, (Time, State)>,
    by_end: BTreeSet<(Time, GuardId)>,
}

/// What lasts until a row's time.
#[derive(Clone, Copy)]
enum State {
    Warranted,
    /// The patience of this session's host, at which a notice waits for a warrant.
    Awaited(SessionId),
}

impl Warrants {
    pub fn covers(&self, guard: GuardId, now: Time) -> bool {
        matches!(self.rows.get(&guard), Some(&(end, State::Warranted)) if now < end)
    }

    /// Returns the session that was waiting for it.
    pub fn grant(&mut self, guard: GuardId, until: Time) -> Option<SessionId> {
        match self.rows.get(&guard) {
            Some(&(end, State::Warranted)) if end >= until => None,
            _ => self.set(guard, until, State::Warranted)?.waiter(),
        }
    }

    /// Notes that a notice waits. The `limit` of the first that did so stands.
    pub fn await_until(&mut self, guard: GuardId, session: SessionId, limit: Time) {
        if !matches!(self.rows.get(&guard), Some((_, State::Awaited(_)))) {
            self.set(guard, limit, State::Awaited(session));
        }
    }

    pub fn next_end(&self) -> Option<Time> {
        self.by_end.first().map(|&(end, _)| end)
    }

    /// The guard whose row is the first to have run out.
    pub fn first_over(&self, now: Time) -> Option<GuardId> {
        self.by_end.first().filter(|(end, _)| *end <= now).map(|&(_, guard)| guard)
    }

    /// Returns the session that was waiting for it.
    pub fn remove(&mut self, guard: GuardId) -> Option<SessionId> {
        self.take(guard)?.waiter()
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    fn take(&mut self, guard: GuardId) -> Option<State> {
        let (end, state) = self.rows.remove(&guard)?;
        self.by_end.remove(&(end, guard));
        Some(state)
    }

    fn set(&mut self, guard: GuardId, end: Time, state: State) -> Option<State> {
        let old = self.take(guard);
        self.rows.insert(guard, (end, state));
        self.by_end.insert((end, guard));
        old
    }
}

impl State {
    fn waiter(self) -> Option<SessionId> {
        if let State::Awaited(session) = self { Some(session) } else { None }
    }
}
