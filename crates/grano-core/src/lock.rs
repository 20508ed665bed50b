//! The lock around a link or a connection.
//!
//! It is held for a whole batch, which is tens of microseconds. An ordinary lock sleeps well before that, and
//! waking up costs both threads more than the wait did.

use parking_lot::lock_api::{self, GuardNoSend, RawMutex};

/// About 50 µs.
const SPINS: u32 = 2000;

/// A mutex that spins for about as long as a batch takes, before it sleeps.
pub type BatchMutex<T> = lock_api::Mutex<Spinning, T>;

#[doc(hidden)]
pub struct Spinning(parking_lot::RawMutex);

impl Spinning {
    #[cold]
    fn wait(&self) {
        for _ in 0..SPINS {
            if !self.0.is_locked() && self.0.try_lock() {
                return;
            }
            std::hint::spin_loop();
        }
        self.0.lock();
    }
}

// SAFETY: it is locked exactly when the inner mutex is.
unsafe impl RawMutex for Spinning {
    const INIT: Self = Self(parking_lot::RawMutex::INIT);
    type GuardMarker = GuardNoSend;

    #[inline]
    fn lock(&self) {
        if !self.0.try_lock() {
            self.wait();
        }
    }

    #[inline]
    fn try_lock(&self) -> bool {
        self.0.try_lock()
    }

    #[inline]
    unsafe fn unlock(&self) {
        // SAFETY: the caller holds this lock.
        unsafe { self.0.unlock() }
    }
}
