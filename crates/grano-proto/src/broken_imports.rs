//! Which of a node's imports may be known to have broken. Any thread can look, and only those need their link's word.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use crate::ids::Import;

const ROW_BITS: u32 = 14;

/// Counts the broken imports that are still held, by a hash. It takes no room until one has broken.
#[derive(Clone, Default)]
pub struct BrokenImports(Arc<OnceLock<Box<[AtomicU32]>>>);

/// One of them, until this is dropped.
pub struct BrokenImport(BrokenImports, usize);

/// A host that aims at one row only makes messages take the lock that all once did.
#[inline]
fn row(import: Import) -> usize {
    let key = import.export.0 ^ u64::from(import.session.link.0.slot).rotate_right(u32::BITS / 2);
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - ROW_BITS)) as usize
}

impl BrokenImports {
    pub(crate) fn add(&self, import: Import) -> BrokenImport {
        let rows = self.0.get_or_init(|| (0..1 << ROW_BITS).map(|_| AtomicU32::new(0)).collect());
        rows[row(import)].fetch_add(1, SeqCst);
        BrokenImport(self.clone(), row(import))
    }

    /// If not, [`Endpoint::import_failure`](crate::Endpoint::import_failure) would find nothing.
    #[inline]
    pub fn may_include(&self, import: Import) -> bool {
        self.0.get().is_some_and(|rows| rows[row(import)].load(SeqCst) > 0)
    }
}

impl Drop for BrokenImport {
    fn drop(&mut self) {
        self.0.0.get().expect("it was counted there")[self.1].fetch_sub(1, SeqCst);
    }
}
