//! Where a session's rows were last seen, so that a sender can load them all at once instead of one after another.
//!
//! These addresses are only ever prefetched, so a stale one does no harm.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use grano_wire::prefetch;

use crate::session::Session;

/// The pointer to the session's row, that row, and its peer's account.
#[derive(Default)]
pub struct Whereabouts([AtomicUsize; 3]);

impl Whereabouts {
    #[inline]
    pub fn prefetch(&self) {
        let [pointer, row, account] =
            self.0.each_ref().map(|it| std::ptr::without_provenance::<u8>(it.load(Relaxed)));
        prefetch::line(pointer);
        // Its generation is in front of it or behind it.
        prefetch::lines(row.wrapping_sub(8), size_of::<Session<usize>>() + 16);
        prefetch::lines(account, 128);
    }

    /// A row stays where it is, but the pointers to a link's rows move as they become more.
    #[inline]
    pub(crate) fn note(&self, pointer: *const u8, rest: impl FnOnce() -> [*const u8; 2]) {
        if self.0[0].load(Relaxed) != pointer.addr() {
            let [row, account] = rest();
            self.0
                .iter()
                .zip([pointer, row, account])
                .for_each(|(own, address)| own.store(address.addr(), Relaxed));
        }
    }
}
