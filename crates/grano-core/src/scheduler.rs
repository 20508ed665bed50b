//! The node's queue of work.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use async_task::Runnable;
use parking_lot::Mutex;

use crate::{Core, Env, Link, Peer, Servant, Time, flat};

/// Servants dropped by one job.
const BURIALS_PER_JOB: usize = 64;
const ITEMS_PER_SLICE: usize = 128;

pub(crate) enum Job {
    /// Deliver some of a peer's messages.
    Visit(Arc<Peer>),
    Task(Runnable),
    Tick(Arc<Link>),
    Bury,
    Chore(Box<dyn FnOnce() + Send>),
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    graveyard: Vec<Box<dyn Servant>>,
    halted: bool,
}

pub(crate) struct Scheduler {
    env: Arc<dyn Env>,
    queue: Mutex<Queue>,
    queued: AtomicUsize,
    /// Peers whose messages wait for a throttle or a ledger's lease.
    sleepers: Mutex<Vec<Arc<Peer>>>,
    next_wake: AtomicU64,
}

impl Scheduler {
    pub fn new(env: Arc<dyn Env>) -> Scheduler {
        let next_wake = Time::NEVER.0.into();
        Scheduler { env, queue: Mutex::default(), queued: 0.into(), sleepers: Mutex::default(), next_wake }
    }

    pub fn queued(&self) -> usize {
        self.queued.load(Relaxed)
    }

    pub fn push(&self, job: Job) {
        let mut queue = self.queue.lock();
        queue.jobs.push_back(job);
        self.queued.store(queue.jobs.len(), Relaxed);
        drop(queue);
        self.env.wake();
    }

    pub fn chore(&self, work: impl FnOnce() + Send + 'static) {
        self.push(Job::Chore(Box::new(work)));
    }

    /// Applies `each` to `items` a few at a time, letting other jobs in between.
    pub fn in_slices<T: 'static>(
        core: &Arc<Core>,
        mut items: impl Iterator<Item = T> + Send + 'static,
        mut each: impl FnMut(T) + Send + 'static,
    ) {
        let owner = core.clone();
        core.scheduler.chore(move || {
            if items.by_ref().take(ITEMS_PER_SLICE).map(&mut each).count() == ITEMS_PER_SLICE {
                Scheduler::in_slices(&owner, items, each);
            }
        });
    }

    fn pop(&self) -> Option<Job> {
        let mut queue = self.queue.lock();
        let job = queue.jobs.pop_front();
        self.queued.store(queue.jobs.len(), Relaxed);
        job
    }

    pub fn bury(&self, servant: Box<dyn Servant>) {
        let mut queue = self.queue.lock();
        if queue.halted {
            drop(queue);
            return flat::run(move || drop(servant));
        }
        queue.graveyard.push(servant);
        if queue.graveyard.len() == 1 {
            drop(queue);
            self.push(Job::Bury);
        }
    }

    fn bury_some(&self) {
        let mut queue = self.queue.lock();
        let rest = queue.graveyard.len().saturating_sub(BURIALS_PER_JOB);
        let servants = queue.graveyard.split_off(rest);
        drop(queue);
        if rest > 0 {
            self.push(Job::Bury);
        }
        for servant in servants {
            contain_panic(|| drop(servant));
        }
    }

    /// Calls [`Peer::wake`] at `time`, or at the next tick if that is sooner.
    pub fn sleep(&self, peer: &Arc<Peer>, already_sleeping: bool, time: Time) {
        if !already_sleeping {
            self.sleepers.lock().push(peer.clone());
        }
        if self.next_wake.fetch_min(time.0, Relaxed) > time.0 {
            self.env.wake_at(time);
        }
    }

    pub fn wake_sleepers(&self) {
        self.next_wake.store(Time::NEVER.0, Relaxed);
        let sleepers = std::mem::take(&mut *self.sleepers.lock());
        sleepers.iter().for_each(Peer::wake);
    }

    pub fn run(&self, budget: usize) -> usize {
        let next_wake = Time(self.next_wake.load(Relaxed));
        if next_wake != Time::NEVER && next_wake <= self.env.now() {
            self.wake_sleepers();
        }
        let mut done = 0;
        while done < budget
            && let Some(job) = self.pop()
        {
            match job {
                Job::Visit(peer) => done += peer.visit(budget - done).saturating_sub(1),
                Job::Task(task) => contain_panic(|| _ = task.run()),
                Job::Tick(link) => link.tick(),
                Job::Bury => self.bury_some(),
                Job::Chore(work) => work(),
            }
            done += 1;
        }
        done
    }

    /// Finishes the node's own work and cancels tasks. Objects dropped later are dropped where they stand.
    pub fn halt(&self) {
        self.queue.lock().halted = true;
        self.sleepers.lock().clear();
        while let Some(job) = self.pop() {
            match job {
                Job::Bury => self.bury_some(),
                Job::Chore(work) => work(),
                other => drop(other),
            }
        }
    }
}

/// A panic in user code harms nothing else. The panic hook has already reported it.
pub(crate) fn contain_panic(work: impl FnOnce()) {
    let _ = catch_unwind(AssertUnwindSafe(work));
}
