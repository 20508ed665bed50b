//! Which neighbours' sessions are keeping a move from ending.
//!
//! A drain is mostly long because it waits for a promise or a gate that a third node's fault holds up. Refusing anybody
//! would not shorten that. So its age never has a session refused: only the wait for that one's own messages does.

use std::collections::BTreeMap;
use std::time::Duration;

use grano_proto::SessionId;

pub(super) struct Blame {
    observed: Duration,
    /// How long the drain has waited for each session's messages, in all.
    waits: BTreeMap<SessionId, Duration>,
}

impl Blame {
    pub fn new(now: Duration) -> Blame {
        Blame { observed: now, waits: BTreeMap::new() }
    }

    /// Carries the waits of a move that has given up over to its next try.
    pub fn follow(&mut self, earlier: &Blame) {
        self.waits.clone_from(&earlier.waits);
    }

    /// Call it at each poll, with the sessions that have been waited for since the last.
    pub fn observe(&mut self, now: Duration, awaited: impl Iterator<Item = SessionId>) {
        let passed = now - std::mem::replace(&mut self.observed, now);
        awaited.for_each(|session| *self.waits.entry(session).or_default() += passed);
    }

    pub fn wait_for(&self, session: SessionId) -> Duration {
        self.waits.get(&session).copied().unwrap_or_default()
    }
}
