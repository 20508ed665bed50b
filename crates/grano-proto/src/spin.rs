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
    let began = std::time::Instant::now();
    let guard = (0..SPINS).find_map(attempt).unwrap_or_else(|| mutex.lock());
    SPUN.fetch_add(began.elapsed().as_nanos() as u64, std::sync::atomic::Ordering::Relaxed);
    guard
}

pub static SPUN: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
