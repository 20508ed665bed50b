//! A move cuts only in a *lull*: a moment in which the tenants that stay have no one-way message on a promise.
//!
//! Nobody knows where a promise will settle, so each such message may be for an object that moves. A *stream* of them,
//! in which new ones always overlap, leaves no lull. When nothing else is in its way, the move then *forces* one by
//! refusing new ones. A few slow promises are no stream, however long a fault holds them up.
//!
//! A message that waits at a facet counts too. `busy_facets` forces a lull in those.

use std::time::Duration;

use crate::owed::PATIENCE;
use crate::vat::Vat;

#[derive(Clone, Copy)]
pub(super) struct Lull {
    /// When there last was one, and when there last was none.
    last: Duration,
    last_missed: Duration,
    /// When there last would have been one, but for messages from before the last two spans of time.
    last_but_for_old: Duration,
    /// The rounds with which those began, and the time of the later.
    spans: (u32, u32, Duration),
    /// The node takes no new one-way messages on promises.
    pub is_forced: bool,
}

impl Lull {
    pub fn new(now: Duration, round: u32) -> Lull {
        let spans = (round, round, now);
        Lull { last: now, last_missed: now, last_but_for_old: now, spans, is_forced: false }
    }

    /// What follows from one more poll. `has_sends` says whether any such message is of that round or a later one.
    pub fn observed(
        mut self,
        now: Duration,
        vat: &Vat,
        is_shut: bool,
        has_sends: impl Fn(u32) -> bool,
    ) -> Lull {
        if !has_sends(0) {
            // Something else has come in the way after all.
            let for_senders = if is_shut { vat.config.lease } else { Duration::ZERO };
            self.is_forced &= now - self.last_missed < PATIENCE.max(vat.config.grace / 5) + for_senders;
            return Lull { last: now, last_but_for_old: now, ..self };
        }
        if now - self.spans.2 >= self.span(now) {
            self.spans = (self.spans.1, vat.rounds.begin(), now);
        }
        if !has_sends(self.spans.0) {
            self.last_but_for_old = now;
        }
        Lull { last_missed: now, ..self }
    }

    /// Spans grow, so that a sparse stream of slow promises shows too.
    fn span(&self, now: Duration) -> Duration {
        PATIENCE.max((now - self.last) / 6)
    }

    pub fn is_stream(&self, now: Duration) -> bool {
        now - self.last_but_for_old >= 3 * self.span(now)
    }

    /// Whether the next can be expected soon.
    pub fn is_near(&self, now: Duration) -> bool {
        self.is_forced || !self.is_overdue(now)
    }

    pub fn is_overdue(&self, now: Duration) -> bool {
        now - self.last >= PATIENCE
    }
}
