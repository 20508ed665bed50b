//! Wakes a worker on another core than its caller's.
//!
//! A kernel may wake a thread on its waker's core, even while others are idle. Virtual machines favour
//! that, because a halted core is costly to wake. A worker placed there waits for the job that it came to
//! stand in for.

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// The cores that one thread may use.
pub(crate) struct CpuAffinity {
    thread: Pid,
    /// All of them, while it is kept off one.
    allowed: Mutex<Option<CpuSet>>,
}

impl CpuAffinity {
    pub(crate) fn of_this_thread() -> Self {
        Self { thread: gettid(), allowed: Mutex::default() }
    }

    /// Keeps the thread off the caller's core until [`Self::restore`]. A refusal costs only speed.
    pub(crate) fn avoid_this_core(&self) {
        let (Ok(allowed), core @ ..CpuSet::MAX_CPU) = (sched_getaffinity(Some(self.thread)), sched_getcpu())
        else {
            return;
        };
        let mut others = allowed;
        others.unset(core);
        if others.count() > 0 && sched_setaffinity(Some(self.thread), &others).is_ok() {
            self.allowed.lock().get_or_insert(allowed);
        }
    }

    /// To be called before the thread runs a method, whose own threads would inherit the restriction.
    pub(crate) fn restore(&self) {
        if let Some(allowed) = self.allowed.lock().take() {
            let _ = sched_setaffinity(Some(self.thread), &allowed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_gives_up_one_core_and_gets_it_back() {
        let cores = || sched_getaffinity(None).unwrap();
        let (affinity, allowed) = (CpuAffinity::of_this_thread(), cores());
        affinity.avoid_this_core();
        assert_eq!(cores().count(), (allowed.count() - 1).max(1));
        affinity.restore();
        assert_eq!(cores(), allowed);
    }
}
