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
    note(match (std::any::type_name::<T>().contains("Endpoint"), began.elapsed().as_micros() > 200) {
        (true, true) => "WORKERLONG",
        (true, false) => "WORKER",
        (false, true) => "LINKLONG",
        (false, false) => "LINK",
    }, began.elapsed());
    guard
}

pub static SPUN: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);

type Sums = std::collections::BTreeMap<usize, (&'static str, std::time::Duration)>;
pub static SUMS: Mutex<Vec<std::sync::Arc<Mutex<Sums>>>> = Mutex::new(Vec::new());
thread_local! {
    static OWN: std::sync::Arc<Mutex<Sums>> = { let own = std::sync::Arc::default(); SUMS.lock().push(std::sync::Arc::clone(&own)); own };
    static DRAW: std::cell::Cell<u64> = const { std::cell::Cell::new(1) };
}
pub fn note(name: &'static str, time: std::time::Duration) {
    OWN.with(|own| own.lock().entry(name.as_ptr().addr()).or_insert((name, Default::default())).1 += time);
}
pub struct Sample(&'static str, std::time::Instant);
#[inline]
pub fn sample(name: &'static str) -> Option<Sample> {
    DRAW.set(DRAW.get().wrapping_mul(6364136223846793005).wrapping_add(1));
    (DRAW.get() >> 58 == 0).then(|| Sample(name, std::time::Instant::now()))
}
impl Drop for Sample {
    fn drop(&mut self) {
        note(self.0, 64 * self.1.elapsed());
    }
}
