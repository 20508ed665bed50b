//! Waiting for a lock that another core holds for microseconds.

use parking_lot::{Mutex, MutexGuard};

/// About 0.1 ms, which is longer than most batches take. A thread that sleeps instead loses several times that.
const SPINS: usize = 4096;

#[inline(always)]
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.try_lock().unwrap_or_else(|| wait(mutex))
}

/// For a lock that has just been found held.
#[cold]
pub fn wait<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    let attempt = |_| {
        std::hint::spin_loop();
        mutex.try_lock()
    };
    (0..SPINS).find_map(attempt).unwrap_or_else(|| mutex.lock())
}
