//! Work stays with the thread that made it, whose cache holds its data, unless that thread is held up.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;

use crate::scheduler::Job;
use crate::{Env, Link, Time};

/// The lane of threads that have none of their own. Every thread serves it.
pub(crate) const SHARED: usize = 0;
const LANES: usize = 128;
/// Others take a lane's work once its thread has been behind for this long.
const HELD_UP: Duration = Duration::from_micros(250);

thread_local! {
    static HURRYING: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`. If it is a step of a hand-off, the jobs that it queues go ahead of the others.
#[inline]
pub(crate) fn hurry<R>(is_hand_off: bool, work: impl FnOnce() -> R) -> R {
    let outer = HURRYING.replace(is_hand_off);
    let result = work();
    HURRYING.set(outer);
    result
}

/// A list whose length can be read without its lock.
struct List<T> {
    items: Mutex<VecDeque<T>>,
    len: AtomicUsize,
}

impl<T> Default for List<T> {
    fn default() -> Self {
        List { items: Mutex::default(), len: 0.into() }
    }
}

impl<T> List<T> {
    #[inline]
    fn change<R>(&self, change: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        let mut items = self.items.lock();
        let result = change(&mut items);
        self.len.store(items.len(), Relaxed);
        result
    }

    #[inline]
    fn len(&self) -> usize {
        self.len.load(Relaxed)
    }

    #[inline]
    fn pop(&self) -> Option<T> {
        if self.len() == 0 { None } else { self.change(VecDeque::pop_front) }
    }
}

#[derive(Default)]
#[repr(align(128))]
struct Lane {
    jobs: List<Job>,
    links: List<Arc<Link>>,
    last_served: AtomicU64,
    last_caught_up: AtomicU64,
}

pub(crate) struct Lanes {
    env: Arc<dyn Env>,
    lanes: Box<[Lane]>,
    urgent: List<Job>,
    /// One more than the highest lane that has been used.
    used: AtomicUsize,
}

impl Lanes {
    pub fn new(env: Arc<dyn Env>) -> Lanes {
        Lanes {
            env,
            lanes: (0..LANES).map(|_| Lane::default()).collect(),
            urgent: List::default(),
            used: 1.into(),
        }
    }

    #[inline]
    pub fn own(&self) -> usize {
        let lane = self.env.worker().map(|worker| worker + 1).filter(|lane| *lane < LANES).unwrap_or(SHARED);
        if lane >= self.used.load(Relaxed) {
            self.used.fetch_max(lane + 1, Relaxed);
        }
        lane
    }

    /// Notes that this thread is making progress, and finds it work if it has none.
    pub fn serve(&self, own: usize, now: Time) {
        let lane = &self.lanes[own];
        lane.last_served.store(now.0, Relaxed);
        if lane.jobs.len() <= 1 {
            lane.last_caught_up.store(now.0, Relaxed);
        }
        if let Some((other, spare)) = self.spare_jobs(own).next().filter(|_| lane.jobs.len() == 0) {
            let stolen: Vec<Job> = other.jobs.change(|jobs| jobs.drain(..spare.min(jobs.len())).collect());
            lane.jobs.change(|jobs| jobs.extend(stolen));
        }
    }

    fn others(&self, own: usize) -> impl Iterator<Item = &Lane> {
        (1..self.used.load(Relaxed)).filter(move |lane| *lane != own).map(|lane| &self.lanes[lane])
    }

    fn is_long_ago(&self, time: &AtomicU64) -> bool {
        self.env.now() - Time(time.load(Relaxed)) > HELD_UP
    }

    /// Half of the jobs of each thread that is behind. Its last is taken only if the thread is held up.
    fn spare_jobs(&self, own: usize) -> impl Iterator<Item = (&Lane, usize)> {
        self.others(own).filter_map(|lane| match lane.jobs.len() {
            0 => None,
            1 => self.is_long_ago(&lane.last_served).then_some((lane, 1)),
            jobs => self.is_long_ago(&lane.last_caught_up).then_some((lane, jobs / 2)),
        })
    }

    #[inline]
    pub fn push(&self, lane: usize, job: Job) {
        let list = if HURRYING.get() { &self.urgent } else { &self.lanes[lane].jobs };
        list.change(|jobs| jobs.push_back(job));
        self.env.wake();
    }

    /// The caller alternates `shared_first`, so that neither lane starves the other.
    #[inline]
    pub fn pop(&self, own: usize, shared_first: bool) -> Option<Job> {
        let (own, shared) = (&self.lanes[own].jobs, &self.lanes[SHARED].jobs);
        let order = if shared_first { [shared, &self.urgent, own] } else { [own, &self.urgent, shared] };
        order.into_iter().find_map(List::pop)
    }

    pub fn pop_urgent(&self) -> Option<Job> {
        self.urgent.pop()
    }

    pub fn has_urgent(&self) -> bool {
        self.urgent.len() > 0
    }

    pub fn pop_any(&self) -> Option<Job> {
        self.lanes.iter().find_map(|lane| lane.jobs.pop()).or_else(|| self.pop_urgent())
    }

    /// The jobs that this thread would run.
    pub fn queued(&self) -> usize {
        let own = self.own();
        match self.urgent.len()
            + self.lanes[SHARED].jobs.len()
            + if own == SHARED { 0 } else { self.lanes[own].jobs.len() }
        {
            0 => self.spare_jobs(own).map(|(_, spare)| spare).sum(),
            queued => queued,
        }
    }

    /// Gives this thread's jobs to whichever thread comes first.
    pub fn share(&self) {
        let jobs = self.lanes[self.own()].jobs.change(std::mem::take);
        self.lanes[SHARED].jobs.change(|shared| shared.extend(jobs));
        self.env.wake();
    }

    pub fn push_link(&self, link: Arc<Link>) {
        self.lanes[self.own()].links.change(|links| links.push_back(link));
        self.env.wake();
    }

    pub fn take_links(&self, into: &mut Vec<Arc<Link>>) {
        let own = self.own();
        let held_up =
            self.others(own).filter(|lane| lane.links.len() > 0 && self.is_long_ago(&lane.last_served));
        for lane in [&self.lanes[own], &self.lanes[SHARED]].into_iter().chain(held_up) {
            if lane.links.len() > 0 {
                lane.links.change(|links| into.extend(links.drain(..)));
            }
        }
    }

    pub fn forget_links(&self) {
        self.lanes.iter().for_each(|lane| drop(lane.links.change(std::mem::take)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Still;

    impl Env for Still {
        fn now(&self) -> Time {
            Time(1)
        }
        fn random(&self) -> u64 {
            0
        }
        fn wake(&self) {}
    }

    #[test]
    fn a_hurried_job_can_be_taken_first_and_is_never_lost() {
        let lanes = Lanes::new(Arc::new(Still));
        let push_hurried = || hurry(true, || lanes.push(SHARED, Job::Check(Box::new(|| {}))));
        lanes.push(SHARED, Job::Bury);
        push_hurried();
        lanes.push(SHARED, Job::Bury);
        assert!(matches!(lanes.pop_urgent(), Some(Job::Check(_))));
        assert!(!lanes.has_urgent());
        push_hurried();
        assert_eq!(lanes.queued(), 3);
        assert_eq!(std::iter::from_fn(|| lanes.pop(SHARED, true)).count(), 3);
    }
}
