//! Decides how many workers are awake.
//!
//! Waking a thread costs more than a hundred messages, so normally one worker does everything. Another
//! is called when that one falls behind, or is held up in a long method, and stays while the load needs it.
//! A worker that runs out of work rests, or parks if enough others are resting already.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use smallvec::SmallVec;

use crate::demand::Demand;
use crate::poller::Alarm;
use crate::seat::Seat;

/// Jobs that have run for between one and two of these without a break count as held up.
const STALL: Duration = Duration::from_millis(2);
/// Workers beyond `threads` that may stand in for those that are held up.
const STAND_INS: usize = 16;

pub(crate) struct Crew {
    threads: usize,
    state: Mutex<State>,
    /// Workers keep pushing this ahead, so the standby sleeps for as long as they make progress.
    watchdog: Alarm,
}

/// One worker.
pub(crate) struct Member {
    seat: Seat,
    called: Condvar,
}

struct State {
    /// Those that are starting count too.
    workers: usize,
    awake: Vec<Arc<Member>>,
    /// The last to park is the first to be called, because its caches are the warmest.
    parked: Vec<Arc<Member>>,
    /// Awake workers that nap or wait on the poller.
    resting: usize,
    /// When each worker that is running jobs began to.
    jobs_started: Vec<Instant>,
    demand: Demand,
    watchdog_at: Option<Instant>,
    stopped: bool,
}

impl State {
    fn working(&self) -> usize {
        self.workers - self.parked.len()
    }

    fn cores_of_others(&self, member: &Arc<Member>) -> SmallVec<[usize; 8]> {
        let others = self.awake.iter().filter(|other| !Arc::ptr_eq(other, member));
        others.map(|other| other.seat.core()).collect()
    }
}

/// How a worker that has run out of work waits.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rest {
    /// It is woken by the next packet. Only one worker waits this way.
    OnPoller,
    /// For this many beats, so that the node takes as many turns with several workers as with one.
    Nap(u32),
    /// It calls [`Crew::park`].
    Parked,
}

/// How to get one more worker going.
pub(crate) enum Help {
    RousePoller,
    Unparked,
    Spawn,
    Unavailable,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Need {
    /// Work is waiting now.
    Backlog,
    /// Fewer workers are awake than the steady load calls for.
    Demand,
    Stall,
}

impl Crew {
    pub(crate) fn new(threads: usize) -> io::Result<Self> {
        let state = State {
            workers: 0,
            awake: Vec::new(),
            parked: Vec::new(),
            resting: 0,
            jobs_started: Vec::new(),
            demand: Demand::new(Instant::now()),
            watchdog_at: None,
            stopped: false,
        };

        Ok(Self { threads, state: Mutex::new(state), watchdog: Alarm::new()? })
    }

    /// Enrols this thread, for which [`Self::call_help`] has said [`Help::Spawn`].
    pub(crate) fn join(&self) -> Arc<Member> {
        let member = Arc::new(Member { seat: Seat::of_this_thread(), called: Condvar::new() });
        self.state.lock().awake.push(member.clone());
        self.step_aside(&member);
        member
    }

    /// Moves this worker to another core, if it shares one.
    pub(crate) fn step_aside(&self, member: &Arc<Member>) {
        member.seat.settle();
        let taken = self.state.lock().cores_of_others(member);
        if taken.contains(&member.seat.core()) {
            member.seat.avoid(&taken);
            member.seat.settle();
        }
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

    pub(crate) fn is_held_up_for(&self, span: Duration) -> bool {
        self.state.lock().jobs_started.iter().any(|started| started.elapsed() >= span)
    }

    /// Adds the time that a worker has worked. Returns whether the load calls for another.
    pub(crate) fn record_work(&self, now: Instant, worked: Duration) -> bool {
        let mut state = self.state.lock();
        state.demand.record(now, worked);
        state.working() < self.wanted(&state)
    }

    fn wanted(&self, state: &State) -> usize {
        state.demand.workers().min(self.threads)
    }

    /// Chooses how to rest, and calls `wait` unless that is by parking. The first worker to rest waits on the
    /// poller, unless output is being held.
    ///
    /// `last_sleep` is how long this worker slept last time, as a guess at how long it will now.
    pub(crate) fn rest(
        &self,
        member: &Arc<Member>,
        holding: bool,
        last_sleep: Duration,
        wait: impl FnOnce(Rest),
    ) -> Rest {
        let mut state = self.state.lock();
        let wanted = self.wanted(&state);
        let rest = match state.resting {
            0 if !holding => Rest::OnPoller,
            1.. if state.working() > wanted => return Rest::Parked,
            _ => Rest::Nap(wanted as u32),
        };
        state.resting += 1;
        // On a quiet node, a call to clear the watchdog is cheaper than the standby's waking for nothing.
        if last_sleep > STALL && state.jobs_started.is_empty() && state.watchdog_at.take().is_some() {
            self.watchdog.clear();
        }
        let taken = state.cores_of_others(member);
        drop(state);
        member.seat.avoid(&taken);
        wait(rest);
        member.seat.settle();
        self.state.lock().resting -= 1;
        rest
    }

    /// Blocks until this worker is called, unless every other has stopped resting meanwhile.
    pub(crate) fn park(&self, member: &Arc<Member>) {
        let state = self.state.lock();
        if state.resting > 0 {
            Self::await_call(state, member);
        }
    }

    fn await_call(mut state: MutexGuard<'_, State>, member: &Arc<Member>) {
        // Nobody empties `parked` after the stop, so this worker would stay on it after it had left.
        if state.stopped {
            return;
        }
        let is_member = |other: &Arc<Member>| Arc::ptr_eq(other, member);
        state.awake.retain(|other| !is_member(other));
        state.parked.push(member.clone());
        member.called.wait_while(&mut state, |state| !state.stopped && !state.awake.iter().any(is_member));
        drop(state);
        member.seat.settle();
    }

    /// On [`Help::Spawn`] the new worker is already counted, until [`Self::worker_left`].
    pub(crate) fn call_help(&self, need: Need) -> Help {
        let mut state = self.state.lock();
        let limit = if need == Need::Stall { self.threads + STAND_INS } else { self.threads };
        if state.resting > 0 && need != Need::Demand {
            Help::RousePoller
        } else if state.stopped || state.working() >= limit {
            Help::Unavailable
        } else if let Some(member) = state.parked.pop() {
            member.seat.avoid(&state.cores_of_others(&member));
            state.awake.push(member.clone());
            drop(state);
            member.called.notify_one();
            Help::Unparked
        } else {
            state.workers += 1;
            Help::Spawn
        }
    }

    /// Parks a busy worker if stand-ins have left more than `threads` of them making progress, or if it is
    /// `in_the_way` of another that is.
    pub(crate) fn park_if_surplus(
        &self,
        member: &Arc<Member>,
        now: Instant,
        in_the_way: bool,
        hand_over: impl FnOnce(),
    ) {
        let state = self.state.lock();
        let in_long_jobs = state.jobs_started.iter().filter(|started| **started + STALL < now).count();
        if state.working() - in_long_jobs > if in_the_way { self.wanted(&state) } else { self.threads } {
            hand_over();
            Self::await_call(state, member);
        }
    }

    pub(crate) fn has_company(&self) -> bool {
        self.state.lock().working() > 1
    }

    pub(crate) fn worker_left(&self) {
        self.state.lock().workers -= 1;
    }

    pub(crate) fn workers(&self) -> usize {
        self.state.lock().workers
    }

    pub(crate) fn stop(&self) {
        let mut state = self.state.lock();
        state.stopped = true;
        state.parked.drain(..).for_each(|member| _ = member.called.notify_one());
        drop(state);
        self.watchdog.set(Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_parks_as_the_node_stops_is_not_counted_as_parked() {
        let crew = Crew::new(2).unwrap();
        let [resting, parking] = [(); 2].map(|()| {
            assert!(matches!(crew.call_help(Need::Demand), Help::Spawn));
            crew.join()
        });
        crew.rest(&resting, false, Duration::ZERO, |_| {
            crew.stop();
            crew.park(&parking);
            crew.worker_left();
        });
        assert_eq!(crew.state.lock().working(), 1);
        crew.worker_left();
        assert!(!crew.has_company());
    }
}
