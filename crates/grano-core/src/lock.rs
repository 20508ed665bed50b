//! The lock around a link or a connection.
//!
//! It is held for a whole batch, which is tens of microseconds. An ordinary lock sleeps well before that, and
//! waking up costs both threads more than the wait did.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::lock_api::{self, GuardNoSend, RawMutex};

const LONGEST_SPIN: Duration = Duration::from_micros(50);

thread_local! {
    static SPUN: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A mutex that spins for about as long as a batch takes, before it sleeps.
pub type BatchMutex<T> = lock_api::Mutex<Spinning, T>;

/// How long this thread has spun on a [`BatchMutex`]. That is CPU time, but no work.
pub fn time_spun() -> Duration {
    SPUN.get()
}

/// The raw lock of a [`BatchMutex`].
pub struct Spinning(parking_lot::RawMutex);

impl Spinning {
    #[cold]
    fn wait(&self) {
        let start = Instant::now();
        while self.0.is_locked() && start.elapsed() < LONGEST_SPIN {
            std::hint::spin_loop();
        }
        SPUN.set(SPUN.get() + start.elapsed().min(LONGEST_SPIN));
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
