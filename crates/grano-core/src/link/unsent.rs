//! Which imports have calls that may still be waiting to share a packet.
//!
//! A recipient is let through only behind the gifter's earlier calls, so a certificate must hurry those.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::wire::Id;

const WORDS: usize = 8;

/// A Bloom filter. It changes under the link's lock, and is read under another link's. A wrong
/// answer only moves a packet.
#[derive(Default)]
pub(super) struct Unsent([AtomicU64; WORDS]);

impl Unsent {
    #[inline]
    fn place(&self, export: Id) -> (&AtomicU64, u64) {
        let hash = export.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48;
        (&self.0[(hash / 64) as usize % WORDS], 1 << (hash % 64))
    }

    #[inline]
    pub fn insert(&self, export: Id) {
        let (word, bit) = self.place(export);
        word.store(word.load(Relaxed) | bit, Relaxed);
    }

    pub fn may_contain(&self, export: Id) -> bool {
        let (word, bit) = self.place(export);
        word.load(Relaxed) & bit != 0
    }

    pub fn clear(&self) {
        self.0.iter().for_each(|word| word.store(0, Relaxed));
    }
}
