//! The one word by which an object is claimed: a lock on its state, and where its queue is while it has one.
//!
//! The queue keeps turns apart, so the lock is contended only by those who look inside an object for a moment.
//! It therefore has no list of waiters, which leaves half of the word free, and an object within 64 bytes.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use parking_lot::lock_api::{GuardSend, RawRwLock, RwLock};

const WRITER: u32 = u32::MAX;
const RETRY: Duration = Duration::from_micros(20);

pub(crate) type TurnLock<T> = RwLock<TurnWord, T>;

pub(crate) struct TurnWord {
    /// How many read the state, or [`WRITER`].
    holders: AtomicU32,
    /// The queue's slot, plus one. It changes only under the vat's lock.
    queue: AtomicU32,
}

impl TurnWord {
    #[inline]
    pub fn of<T>(lock: &TurnLock<T>) -> &TurnWord {
        // SAFETY: nothing is unlocked through it.
        unsafe { lock.raw() }
    }

    #[inline]
    pub fn queue(&self) -> Option<u32> {
        self.queue.load(Relaxed).checked_sub(1)
    }

    #[inline]
    pub fn set_queue(&self, slot: Option<u32>) {
        self.queue.store(slot.map_or(0, |slot| slot + 1), Relaxed);
    }
}

// SAFETY: a writer gets in only from no holders, and a reader only while there is no writer.
unsafe impl RawRwLock for TurnWord {
    const INIT: Self = TurnWord { holders: AtomicU32::new(0), queue: AtomicU32::new(0) };
    type GuardMarker = GuardSend;

    #[inline]
    fn try_lock_shared(&self) -> bool {
        self.holders.fetch_update(Acquire, Relaxed, |count| (count < WRITER - 1).then(|| count + 1)).is_ok()
    }

    #[inline]
    fn try_lock_exclusive(&self) -> bool {
        self.holders.compare_exchange(0, WRITER, Acquire, Relaxed).is_ok()
    }

    #[inline]
    fn lock_shared(&self) {
        while !self.try_lock_shared() {
            std::thread::sleep(RETRY);
        }
    }

    #[inline]
    fn lock_exclusive(&self) {
        while !self.try_lock_exclusive() {
            std::thread::sleep(RETRY);
        }
    }

    #[inline]
    unsafe fn unlock_shared(&self) {
        self.holders.fetch_sub(1, Release);
    }

    #[inline]
    unsafe fn unlock_exclusive(&self) {
        self.holders.store(0, Release);
    }
}
