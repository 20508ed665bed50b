//! The node's queue of work.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use async_task::Runnable;
use parking_lot::Mutex;

use crate::lanes::Lanes;
use crate::{Core, Env, Link, Peer, Time, flat};

/// Servants dropped by one job.
const BURIALS_PER_JOB: usize = 64;
/// Extra jobs that a check counts as, so that a run of them does not keep output waiting.
const CHECK_WEIGHT: usize = 7;
/// A visit may overrun the budget, or a busy peer would get too small a share beside costlier jobs.
const DELIVERIES_PER_JOB: usize = 4;
const ITEMS_PER_SLICE: usize = 128;

pub(crate) enum Job {
    /// Deliver some of a peer's messages.
    Visit(Arc<Peer>),
    Task(Runnable),
    Tick(Arc<Link>),
    Bury,
    Chore(Box<dyn FnOnce() + Send>),
    /// A chore that may check a signature.
    Check(Box<dyn FnOnce() + Send>),
}

#[derive(Default)]
struct Graveyard {
    servants: Vec<Box<dyn Send>>,
    halted: bool,
}

pub(crate) struct Scheduler {
    env: Arc<dyn Env>,
    pub lanes: Lanes,
    graveyard: Mutex<Graveyard>,
    /// Peers whose messages wait for a throttle or a ledger's lease.
    sleepers: Mutex<Vec<Arc<Peer>>>,
    next_wake: AtomicU64,
}

impl Scheduler {
    pub fn new(env: Arc<dyn Env>) -> Scheduler {
        let next_wake = Time::NEVER.0.into();
        Scheduler {
            lanes: Lanes::new(env.clone()),
            env,
            graveyard: Mutex::default(),
            sleepers: Mutex::default(),
            next_wake,
        }
    }

    #[inline]
    pub fn push(&self, job: Job) {
        self.lanes.push(self.lanes.own(), job);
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

    pub fn bury(&self, servant: Box<dyn Send>) {
        let mut graveyard = self.graveyard.lock();
        if graveyard.halted {
            drop(graveyard);
            return flat::run(move || drop(servant));
        }
        graveyard.servants.push(servant);
        if graveyard.servants.len() == 1 {
            drop(graveyard);
            self.push(Job::Bury);
        }
    }

    fn bury_some(&self) {
        let mut graveyard = self.graveyard.lock();
        let rest = graveyard.servants.len().saturating_sub(BURIALS_PER_JOB);
        let servants = graveyard.servants.split_off(rest);
        drop(graveyard);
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
        let (own, now) = (self.lanes.own(), self.env.now());
        self.lanes.serve(own, now);

        if now.0 >= self.next_wake.load(Relaxed) {
            self.wake_sleepers();
        }
        self.run_each(budget, |done| self.lanes.pop(own, (now.0 as usize / 1024 + done).is_multiple_of(2)))
    }

    pub fn run_urgent(&self, budget: usize) -> usize {
        self.run_each(budget, |_| self.lanes.pop_urgent())
    }

    fn run_each(&self, budget: usize, next: impl Fn(usize) -> Option<Job>) -> usize {
        let mut done = 0;
        while done < budget
            && let Some(job) = next(done)
        {
            match job {
                Job::Visit(peer) => {
                    done += peer.visit((budget - done).saturating_mul(DELIVERIES_PER_JOB)).saturating_sub(1)
                }
                Job::Task(task) => contain_panic(|| _ = task.run()),
                Job::Tick(link) => link.tick(),
                Job::Bury => self.bury_some(),
                Job::Chore(work) => work(),
                Job::Check(work) => {
                    work();
                    done += CHECK_WEIGHT;
                }
            }
            done += 1;
        }
        done
    }

    /// Finishes the node's own work and cancels tasks. Objects dropped later are dropped where they stand.
    pub fn halt(&self) {
        self.graveyard.lock().halted = true;
        self.sleepers.lock().clear();
        while let Some(job) = self.lanes.pop_any() {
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
