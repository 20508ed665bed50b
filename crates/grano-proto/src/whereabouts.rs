//! Where a session's row is, so that a sender can load all of it while it is still finding it.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use grano_wire::prefetch;

use crate::session::Session;

/// The address is only ever prefetched, so it does no harm once the row has gone.
#[derive(Default)]
pub struct Whereabouts(AtomicUsize);

impl Whereabouts {
    #[inline]
    pub fn prefetch(&self) {
        let row = std::ptr::without_provenance::<u8>(self.0.load(Relaxed));
        // Its generation is in front of it or behind it.
        prefetch::lines(row.wrapping_sub(8), size_of::<Session<usize>>() + 16);
    }

    pub(crate) fn note<S>(&self, row: &Session<S>) {
        self.0.store(std::ptr::from_ref(row).addr(), Relaxed);
    }
}
