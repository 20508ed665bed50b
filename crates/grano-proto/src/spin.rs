//! Waiting for a lock that another core holds for microseconds. Nothing in the protocol depends on these times.

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// Longer than most batches take. After it the thread offers its core to others between tries.
const LONG: Duration = Duration::from_micros(100);
/// After this it sleeps. A sleeper is handed the lock, and holds it while it wakes. If that sent the next waiter to
/// sleep too, all would go on so.
const LONGEST_AWAKE: Duration = Duration::from_millis(2);
const TRIES_PER_READING: usize = 32;

static LONG_WAITS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A count that changes while any thread of the process has waited long.
pub fn long_waits() -> usize {
    LONG_WAITS.load(Relaxed)
}

/// How long this thread has waited in all.
pub fn waited() -> Duration {
    WAITED.get()
}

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
    let began = Instant::now();
    let guard = loop {
        if let Some(guard) = (0..TRIES_PER_READING).find_map(attempt) {
            break guard;
        }
        let waited = began.elapsed();
        if waited > LONGEST_AWAKE {
            break mutex.lock();
        } else if waited > LONG {
            LONG_WAITS.fetch_add(1, Relaxed);
            static SLEEP: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("SLEEP").is_some());
            if *SLEEP {
                break mutex.lock();
            }
            std::thread::yield_now();
        }
    };
    let waited = began.elapsed();
    SPUN.fetch_add(waited.as_nanos() as u64, Relaxed);
    WAITED.set(WAITED.get() + waited);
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
