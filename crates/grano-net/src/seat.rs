//! Keeps a node's workers on different cores.
//!
//! A kernel may wake a thread on its waker's core, even while others are idle. Virtual machines favour
//! that, because a halted core is costly to wake. A helper placed there halves the worker that it came to help.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// Where one worker runs.
pub(crate) struct Seat {
    thread: Pid,
    core: AtomicUsize,
    /// The cores that the thread may use, while it is kept off some of them.
    allowed: Mutex<Option<CpuSet>>,
}

impl Seat {
    pub(crate) fn of_this_thread() -> Self {
        Self { thread: gettid(), core: sched_getcpu().into(), allowed: Mutex::default() }
    }

    /// The core that it last woke on.
    pub(crate) fn core(&self) -> usize {
        self.core.load(Relaxed)
    }

    /// Keeps the thread off `taken` until [`Self::settle`], if that leaves it a core. A refusal costs only speed.
    pub(crate) fn avoid(&self, taken: &[usize]) {
        if taken.is_empty() {
            return;
        }
        let Ok(allowed) = sched_getaffinity(Some(self.thread)) else { return };
        let mut free = allowed;
        taken.iter().filter(|core| **core < CpuSet::MAX_CPU).for_each(|core| free.unset(*core));
        if free.count() > 0 && sched_setaffinity(Some(self.thread), &free).is_ok() {
            self.allowed.lock().get_or_insert(allowed);
        }
    }

    /// To be called by the thread before it runs a method, whose own threads would inherit the restriction.
    pub(crate) fn settle(&self) {
        self.core.store(sched_getcpu(), Relaxed);
        if let Some(allowed) = self.allowed.lock().take() {
            let _ = sched_setaffinity(None, &allowed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_leaves_a_taken_core_and_gets_its_cores_back() {
        let (seat, allowed) = (Seat::of_this_thread(), sched_getaffinity(None).unwrap());
        let taken = seat.core();
        seat.avoid(&[taken]);
        seat.settle();
        assert_eq!(seat.core() == taken, allowed.count() == 1);
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }
}
