//! How much a connection takes from its link at once.
//!
//! A batch's stamp and echo age while it waits in the socket. On a slow path it must not wait behind much.

use std::time::{Duration, Instant};

const SMALLEST: usize = 2 * 1024;
const LARGEST: usize = 128 * 1024;
/// A portion should leave within this time. One that leaves in a quarter of it is doubled.
const TARGET: Duration = Duration::from_millis(100);

pub(super) struct Portion {
    bytes: usize,
    /// Since when the socket has had the last one.
    given: Option<Instant>,
}

impl Default for Portion {
    fn default() -> Self {
        Self { bytes: SMALLEST, given: None }
    }
}

impl Portion {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn limit(&mut self, most: usize) {
        self.bytes = self.bytes.min(most).max(SMALLEST);
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.given.is_some()
    }

    pub(super) fn give(&mut self) {
        self.given = Some(Instant::now());
    }

    /// Notes that the socket has room. Returns the new size, if it has changed.
    pub(super) fn has_left(&mut self) -> Option<usize> {
        let bytes = match self.given.take()?.elapsed() {
            took if took < TARGET / 4 => 2 * self.bytes,
            took => (self.bytes as f32 * TARGET.div_duration_f32(took).min(1.0)) as usize,
        };
        let before = std::mem::replace(&mut self.bytes, bytes.clamp(SMALLEST, LARGEST));
        (self.bytes != before).then_some(self.bytes)
    }
}
