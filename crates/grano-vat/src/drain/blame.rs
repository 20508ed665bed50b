//! Whose messages are keeping a drain from ending.
//!
//! A drain is mostly long because it waits for a promise or a gate that a third node's fault holds up. Refusing anybody
//! would not shorten that. So its age never has a bystander refused: only what is seen of that one's own messages does.

use std::collections::BTreeMap;
use std::time::Duration;

use grano_proto::{PeerId, SessionId};

use crate::owed::Scope;
use crate::vat::Tables;

pub(super) struct Blame {
    observed: Duration,
    /// How long the drain has waited for each session's messages, in all.
    waits: BTreeMap<SessionId, Duration>,
    /// The tenants whose senders were warned off before this round, and that have been at work for all of it.
    at_work: Vec<PeerId>,
}

impl Blame {
    pub fn new(now: Duration) -> Blame {
        Blame { observed: now, waits: BTreeMap::new(), at_work: Vec::new() }
    }

    /// Carries the waits of a move that has given up over to its next try.
    pub fn follow(&mut self, earlier: &Blame) {
        self.waits.clone_from(&earlier.waits);
    }

    /// Call it at each poll, with the sessions that have been waited for since the last.
    pub fn observe(&mut self, tables: &Tables, awaited: impl Iterator<Item = SessionId>) {
        let passed = tables.awake - std::mem::replace(&mut self.observed, tables.awake);
        awaited.for_each(|session| *self.waits.entry(session).or_default() += passed);
        self.at_work.retain(|&peer| {
            tables.live_peer(peer).is_some_and(|it| it.owed.tokens.count(|it| !it.reach.is_promised()) > 0)
        });
    }

    pub fn wait_for(&self, session: SessionId) -> Duration {
        self.waits.get(&session).copied().unwrap_or_default()
    }

    /// A round or a hold has ended with work left. A tenant that never came to rest in it is being fed.
    pub fn end_round(&mut self, scope: &mut Scope) {
        scope.fed.extend(std::mem::replace(&mut self.at_work, scope.warned.iter().copied().collect()));
    }
}
