//! When the next entry leaves, while earlier ones are still on their way.
//!
//! An entry costs the three members about a millisecond of CPU, however little it holds, so small writes share them.

use std::time::Duration;

use tokio::time::Instant;

use crate::time::ms;

/// Batches share an entry up to this size, and a full one never waits.
pub(super) const ENTRY_BYTES: usize = 1 << 20;
/// The least time between two entries that are not full.
const CLOSEST: Duration = ms(4);

pub(super) struct Spacing {
    latest: Instant,
}

impl Spacing {
    pub(super) fn new(now: Instant) -> Self {
        Self { latest: now }
    }

    pub(super) fn note_entry(&mut self, now: Instant) {
        self.latest = now;
    }

    /// A time until which to wait, unless so many bytes are queued.
    pub(super) fn waits(&self) -> [(Instant, usize); 1] {
        [(self.latest + CLOSEST, ENTRY_BYTES)]
    }
}

/// Whether a queue that has grown so has become worth a look.
pub(super) fn is_news(before: usize, after: usize) -> bool {
    [1, ENTRY_BYTES].into_iter().any(|bytes| before < bytes && after >= bytes)
}
