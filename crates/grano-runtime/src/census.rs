//! Which of the threads that run jobs are blocked, and so leave their core to another.
//!
//! A thread's CPU time cannot tell one that is blocked from one that waits for a core, so this asks the kernel.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

#[derive(Default)]
pub(crate) struct Census {
    members: Mutex<Vec<Weak<Member>>>,
    is_wanted: AtomicBool,
}

/// One worker thread.
pub(crate) struct Member {
    /// Absent without `/proc`. The thread is then taken to be blocked, so that no job waits for it.
    stat: Option<File>,
    thread: ThreadId,
    is_in_jobs: AtomicBool,
    /// What the last census saw.
    was_asleep: AtomicBool,
}

impl Census {
    /// Counts this thread for as long as the result is kept.
    pub(crate) fn join(&self) -> Arc<Member> {
        let stat = File::open("/proc/thread-self/stat").ok();
        let member = Arc::new(Member { stat, thread: thread::current().id(), is_in_jobs: false.into(), was_asleep: false.into() });
        let mut members = self.members.lock();
        members.retain(|member| member.strong_count() > 0);
        members.push(Arc::downgrade(&member));
        member
    }

    pub(crate) fn want(&self) {
        self.is_wanted.store(true, SeqCst);
    }

    pub(crate) fn is_wanted(&self) -> bool {
        self.is_wanted.load(SeqCst)
    }

    /// Whether that thread is running, or would if it had a core.
    pub(crate) fn is_awake(&self, thread: ThreadId) -> bool {
        self.members.lock().iter().filter_map(Weak::upgrade).any(|it| it.thread == thread && !it.is_asleep())
    }

    /// Counts the blocked threads, which meets the wish for a census.
    pub(crate) fn take(&self) -> usize {
        self.is_wanted.store(false, SeqCst);
        self.members.lock().iter().filter_map(Weak::upgrade).filter(|member| member.is_blocked()).count()
    }
}

impl Member {
    pub(crate) fn run_jobs<R>(&self, jobs: impl FnOnce() -> R) -> R {
        self.is_in_jobs.store(true, Relaxed);
        let result = jobs();
        self.is_in_jobs.store(false, Relaxed);
        result
    }

    /// One that computes also sleeps for a moment, at a lock or a page fault. So it takes two censuses running.
    fn is_blocked(&self) -> bool {
        let is_asleep = self.is_asleep();
        self.was_asleep.swap(is_asleep, Relaxed) && is_asleep
    }

    fn is_asleep(&self) -> bool {
        let is_runnable = |stat: &File| {
            // The line is "ID (NAME) STATE ...", and a name has 15 bytes at most.
            let mut line = [0; 48];
            let _ = stat.read_at(&mut line, 0);
            line.rsplit(|&byte| byte == b')').next().is_some_and(|rest| rest.starts_with(b" R"))
        };
        self.is_in_jobs.load(Relaxed) && !self.stat.as_ref().is_some_and(is_runnable)
    }
}

pub(crate) fn thread_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
