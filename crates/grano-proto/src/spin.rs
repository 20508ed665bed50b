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

/// A trial's switch, from the environment.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |it| it.parse().unwrap()));
        *VALUE
    }};
}
pub use knob;

static LONG_WAITS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static WAITED: [Cell<Duration>; 2] = const { [const { Cell::new(Duration::ZERO) }; 2] };
}

/// What a lock guards.
#[derive(Clone, Copy)]
pub enum Guarded {
    Link,
    Worker,
}

/// A count that changes while any thread of the process has waited long.
pub fn long_waits() -> usize {
    LONG_WAITS.load(Relaxed)
}

/// How long this thread has waited in all.
pub fn waited() -> Duration {
    waited_for(Guarded::Link) + waited_for(Guarded::Worker)
}

/// How long this thread has waited for locks of one kind.
pub fn waited_for(kind: Guarded) -> Duration {
    WAITED.with(|waited| waited[kind as usize].get())
}

/// Spins until `is_done`, but for no longer than most batches take. Returns whether it is.
pub fn briefly(is_done: impl Fn() -> bool) -> bool {
    let attempt = |_| {
        std::hint::spin_loop();
        is_done()
    };
    let began = Instant::now();
    let outcome = loop {
        let is_done = (0..TRIES_PER_READING).any(attempt);
        if is_done || began.elapsed() > Duration::from_micros(knob!("K_BRIEF", 2 * LONG.as_micros() as u64)) {
            break is_done;
        }
    };
    WAITED.with(|waited| waited[Guarded::Link as usize].update(|it| it + began.elapsed()));
    outcome
}

#[inline(always)]
pub fn lock<T>(mutex: &Mutex<T>, kind: Guarded) -> MutexGuard<'_, T> {
    mutex.try_lock().unwrap_or_else(|| wait(mutex, kind))
}

/// For a lock that has just been found held.
#[cold]
pub fn wait<T>(mutex: &Mutex<T>, kind: Guarded) -> MutexGuard<'_, T> {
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
        if waited > Duration::from_micros(knob!("K_AWAKE", LONGEST_AWAKE.as_micros() as u64)) {
            LONG_WAITS.fetch_add(1, Relaxed);
            break mutex.lock();
        } else if waited > Duration::from_micros(knob!("K_LONG", 100)) {
            LONG_WAITS.fetch_add(1, Relaxed);
            std::thread::yield_now();
        }
    };
    WAITED.with(|waited| waited[kind as usize].update(|it| it + began.elapsed()));
    guard
}
