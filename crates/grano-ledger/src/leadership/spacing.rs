//! When the next entry leaves, while earlier ones are still on their way.
//!
//! An entry costs the three members about a millisecond of CPU, however little it holds, and a small write a tenth of
//! that. So a few entries may follow each other closely, but a steady stream of small writes shares them.

use std::time::Duration;

use tokio::time::Instant;

use crate::time::ms;

/// Batches share an entry up to this size, and a full one never waits.
pub(super) const ENTRY_BYTES: usize = 1 << 20;
/// With this much, an entry's contents cost more than the entry does.
pub(super) const WORTHWHILE_BYTES: usize = 64 << 10;
/// The least time between two entries that are not full.
const CLOSEST: Duration = ms(4);
/// The same in the long run, for those that are not worthwhile.
const STEADY: Duration = ms(32);
/// How far entries may get ahead of that pace.
const SLACK: Duration = STEADY.saturating_mul(4);

pub(super) struct Spacing {
    latest: Instant,
    /// When the latest would have left at the steady pace.
    paced: Instant,
}

impl Spacing {
    pub(super) fn new(now: Instant) -> Self {
        Self { latest: now, paced: now }
    }

    pub(super) fn note_entry(&mut self, now: Instant, bytes: usize) {
        // A small write must not wait for the sake of others' large ones.
        let debt = if bytes < WORTHWHILE_BYTES { STEADY } else { Duration::ZERO };
        // One that left early because all were committed runs up none beyond the slack.
        *self = Self { latest: now, paced: (self.paced + debt).clamp(now, now + SLACK) };
    }

    /// Times until which to wait, in turn, each unless so many bytes are queued.
    pub(super) fn waits(&self) -> [(Instant, usize); 2] {
        let steady = (self.paced + STEADY).checked_sub(SLACK).unwrap_or(self.latest);
        [(self.latest + CLOSEST, ENTRY_BYTES), (steady, WORTHWHILE_BYTES)]
    }
}

/// Whether a queue that has grown so has become worth a look.
pub(super) fn is_news(before: usize, after: usize) -> bool {
    [1, WORTHWHILE_BYTES, ENTRY_BYTES].into_iter().any(|bytes| before < bytes && after >= bytes)
}
