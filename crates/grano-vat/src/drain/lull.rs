//! A move needs a *lull*: a moment in which the tenants that stay have no one-way message on a promise.
//!
//! Nobody knows where a promise will settle, so each such message may be for an object that moves. The move waits for a
//! lull while the node serves as usual. Only a *stream*, whose messages always overlap, must be refused to make one.
//! Slow promises are no stream, however long a fault holds them up.

use std::ops::Range;
use std::time::Duration;

use crate::owed::PATIENCE;
use crate::vat::Vat;

/// So many spans in a row without a lull of their own show a stream.
const SPANS: u32 = 3;

#[derive(Clone)]
pub(super) struct Lull {
    /// When there last was one, and the first round after that.
    last: (Duration, u32),
    /// When the present span of time began, and the round that began with it.
    span: (Duration, u32),
    /// The messages of this span alone have had a lull in its second half.
    is_span_quiet: bool,
    busy_spans: u32,
    refusing_since: Option<Duration>,
}

impl Lull {
    pub fn new(now: Duration, round: u32) -> Lull {
        let began = (now, round);
        Lull { last: began, span: began, is_span_quiet: false, busy_spans: 0, refusing_since: None }
    }

    /// Call it at each poll. `has_sends` says whether any message of those rounds is still on its promise, and
    /// `has_caught_up` whether the drain's other work of earlier rounds is done.
    pub fn observe(
        &mut self,
        now: Duration,
        vat: &Vat,
        has_sends: impl Fn(Range<u32>) -> bool,
        has_caught_up: impl FnOnce() -> bool,
    ) {
        let is_now = !has_sends(0..u32::MAX);
        if let Some(since) = self.refusing_since {
            // Some promise may never settle.
            if now - since >= vat.config.grace / 2 {
                *self = Lull::new(now, vat.rounds.begin());
            }
            return;
        } else if is_now {
            return *self = Lull::new(now, self.span.1);
        } else if self.span.0 == self.last.0 {
            self.last.1 = vat.rounds.begin();
            self.span = (now, self.last.1);
        }
        // Spans grow, so that a sparse stream of slow promises shows too.
        let (age, length) = (now - self.span.0, PATIENCE.max((self.span.0 - self.last.0) / SPANS));
        self.is_span_quiet |= age >= length / 2 && !has_sends(self.span.1..u32::MAX);
        if age >= length {
            self.busy_spans = if std::mem::take(&mut self.is_span_quiet) { 0 } else { self.busy_spans + 1 };
            self.span = (now, vat.rounds.begin());
        }
        // While older work is stuck, a refusal would bring the cut no nearer.
        if self.busy_spans >= SPANS && !self.is_span_quiet && !has_sends(0..self.last.1) && has_caught_up() {
            self.refusing_since = Some(now);
        }
    }

    /// Whether the node takes no new one-way messages on promises.
    pub fn is_forced(&self) -> bool {
        self.refusing_since.is_some()
    }

    /// Whether the next can be expected soon.
    pub fn is_near(&self, now: Duration) -> bool {
        self.is_forced() || now - self.last.0 < PATIENCE
    }
}
