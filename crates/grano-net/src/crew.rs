//! Decides how many workers are awake.
//!
//! Waking a thread costs more than a hundred messages, so normally one worker does everything. Another
//! is called when that one falls behind, or is held up in a long method. A worker that runs out of work
//! waits on the poller, or parks if another is waiting there already.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::poller::Alarm;

/// Jobs that have run for between one and two of these without a break count as held up.
const STALL: Duration = Duration::from_millis(2);
/// Workers beyond `threads` that may stand in for those that are held up.
const STAND_INS: usize = 16;

pub(crate) struct Crew {
    threads: usize,
    state: Mutex<State>,
    unparked: Condvar,
    /// Workers keep pushing this ahead, so the standby sleeps for as long as they make progress.
    watchdog: Alarm,
}

#[derive(Default)]
struct State {
    workers: usize,
    parked: usize,
    /// Parked workers that have been called but have not woken yet.
    called: usize,
    /// When each worker that is running jobs began to.
    jobs_started: Vec<Instant>,
    poller_taken: bool,
    watchdog_at: Option<Instant>,
    stopped: bool,
}

/// How much of a core a worker has had while it was behind.
#[derive(Default)]
pub(crate) struct Effort(Option<(Instant, Duration)>);

impl Effort {
    /// The share of a core used since the last reading, unless this is the first.
    pub(crate) fn read(&mut self, now: Instant) -> Option<f64> {
        let used = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let used = Duration::new(used.tv_sec as u64, used.tv_nsec as u32);
        self.0.replace((now, used)).map(|(then, before)| (used - before).div_duration_f64(now - then))
    }
}

/// What a worker that has run out of work does.
pub(crate) enum Rest {
    /// Waits on the poller, then calls [`Crew::leave_poller`].
    OnPoller,
    /// Calls [`Crew::park`].
    Parked,
}

/// How to get one more worker going.
pub(crate) enum Help {
    RousePoller,
    Unparked,
    Spawn,
    Unavailable,
}

#[derive(Clone, Copy)]
pub(crate) enum Need {
    Load,
    Stall,
}

impl Crew {
    pub(crate) fn new(threads: usize) -> io::Result<Self> {
        Ok(Self { threads, state: Mutex::default(), unparked: Condvar::new(), watchdog: Alarm::new()? })
    }

    /// Runs `jobs` under the watchdog.
    pub(crate) fn watched<T>(&self, now: Instant, jobs: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        state.jobs_started.push(now);
        if state.watchdog_at.is_none_or(|at| at < now + STALL) {
            self.set_watchdog(&mut state, now);
        }
        drop(state);
        let result = jobs();
        let started = &mut self.state.lock().jobs_started;
        started.iter().position(|at| *at == now).map(|own| started.swap_remove(own));
        result
    }

    fn set_watchdog(&self, state: &mut State, now: Instant) {
        if !state.stopped {
            state.watchdog_at = Some(now + 2 * STALL);
            self.watchdog.set(2 * STALL);
        }
    }

    /// Blocks until a worker is held up, and again every few milliseconds while it is. Returns false
    /// once the node has stopped.
    pub(crate) fn await_stall(&self) -> bool {
        loop {
            self.watchdog.wait();
            let (mut state, now) = (self.state.lock(), Instant::now());
            if state.stopped {
                return false;
            }
            if state.watchdog_at.take_if(|at| *at <= now).is_some() && !state.jobs_started.is_empty() {
                self.set_watchdog(&mut state, now);
                return true;
            }
        }
    }

    /// `last_sleep` is how long this worker slept last time, as a guess at how long it will now.
    pub(crate) fn rest(&self, last_sleep: Duration) -> Rest {
        let mut state = self.state.lock();
        if !state.poller_taken {
            state.poller_taken = true;
            // On a quiet node, a call to clear the watchdog is cheaper than the standby's waking for nothing.
            if last_sleep > STALL && state.jobs_started.is_empty() && state.watchdog_at.take().is_some() {
                self.watchdog.clear();
            }
            return Rest::OnPoller;
        }
        Rest::Parked
    }

    /// Blocks until this worker is called, unless the poller has been left meanwhile.
    pub(crate) fn park(&self) {
        let state = self.state.lock();
        if state.poller_taken {
            self.await_call(state);
        }
    }

    fn await_call(&self, mut state: MutexGuard<'_, State>) {
        state.parked += 1;
        self.unparked.wait_while(&mut state, |state| state.called == 0 && !state.stopped);
        match state.called {
            0 => state.parked -= 1,
            _ => state.called -= 1,
        }
    }

    pub(crate) fn leave_poller(&self) {
        self.state.lock().poller_taken = false;
    }

    /// On [`Help::Spawn`] the new worker is already counted, until [`Self::worker_left`].
    pub(crate) fn call_help(&self, need: Need) -> Help {
        let mut state = self.state.lock();
        let limit = match need {
            Need::Load => self.threads,
            Need::Stall => self.threads + STAND_INS,
        };
        if state.poller_taken {
            Help::RousePoller
        } else if state.stopped || state.workers - state.parked >= limit {
            Help::Unavailable
        } else if state.parked > 0 {
            state.parked -= 1;
            state.called += 1;
            self.unparked.notify_one();
            Help::Unparked
        } else {
            state.workers += 1;
            Help::Spawn
        }
    }

    /// Parks a busy worker if stand-ins have left more than `threads` of them making progress, or if it is
    /// `in_the_way` of another that is.
    pub(crate) fn park_if_surplus(&self, now: Instant, in_the_way: bool, hand_over: impl FnOnce()) {
        let state = self.state.lock();
        let in_long_jobs = state.jobs_started.iter().filter(|started| **started + STALL < now).count();
        if state.workers - state.parked - in_long_jobs > if in_the_way { 1 } else { self.threads } {
            hand_over();
            self.await_call(state);
        }
    }

    pub(crate) fn has_company(&self) -> bool {
        let state = self.state.lock();
        state.workers - state.parked > 1
    }

    pub(crate) fn worker_left(&self) {
        self.state.lock().workers -= 1;
    }

    pub(crate) fn workers(&self) -> usize {
        self.state.lock().workers
    }

    pub(crate) fn stop(&self) {
        self.state.lock().stopped = true;
        self.unparked.notify_all();
        self.watchdog.set(Duration::ZERO);
    }
}
