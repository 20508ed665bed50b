//! What the core asks of the machine: a clock, randomness and a way to wake a worker.

use std::cell::Cell;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize, fence};
use std::time::Instant;

use grano_core::{Env, Time};
use rustix::time::{ClockId, clock_gettime};

use crate::poller::{Events, Poller};
use crate::timers::Timers;

thread_local! {
    /// The machine that this thread is a worker of. Only ever compared.
    static WORKS_FOR: Cell<*const Machine> = const { Cell::new(std::ptr::null()) };
    static WORKER: Cell<usize> = const { Cell::new(0) };
    /// This worker has made work for itself since it last looked. That is no news to the others.
    static OWN_NEWS: Cell<bool> = const { Cell::new(false) };
}

pub(crate) struct Machine {
    pub(crate) poller: Poller,
    pub(crate) timers: Timers,
    /// The core has reported work that no worker has looked for yet.
    has_news: AtomicBool,
    /// A worker is blocked in the poller, and nobody has rung for it.
    asleep: AtomicBool,
    enrolled: AtomicUsize,
}

impl Machine {
    pub(crate) fn new() -> io::Result<Self> {
        let poller = Poller::new()?;
        let timers = Timers::new(&poller)?;
        Ok(Self { poller, timers, has_news: false.into(), asleep: false.into(), enrolled: 0.into() })
    }

    /// Marks this thread as one that looks for work before it sleeps, so that its wake-ups need no bell.
    pub(crate) fn enrol_thread(&self) {
        WORKS_FOR.set(self);
        WORKER.set(self.enrolled.fetch_add(1, Relaxed));
    }

    pub(crate) fn on_worker(&self) -> bool {
        std::ptr::eq(WORKS_FOR.get(), self)
    }

    pub(crate) fn has_news(&self) -> bool {
        OWN_NEWS.get() || self.has_news.load(SeqCst)
    }

    /// To be called before looking at the core's queues.
    pub(crate) fn clear_news(&self) {
        OWN_NEWS.set(false);
        self.has_news.store(false, Relaxed);
        fence(SeqCst);
    }

    /// Waits for an event, unless there is news. One thread at a time may call this.
    pub(crate) fn sleep(&self, events: &mut Events) {
        self.asleep.store(true, SeqCst);
        self.poller.wait(events, !self.has_news());
        self.asleep.store(false, Relaxed);
    }

    /// Ends [`Self::sleep`], or keeps it from starting.
    pub(crate) fn rouse(&self) {
        self.has_news.store(true, SeqCst);
        if self.asleep.load(SeqCst) && self.asleep.swap(false, SeqCst) {
            self.poller.ring();
        }
    }
}

impl Env for Machine {
    fn now(&self) -> Time {
        // Leases must keep running while the machine is suspended.
        let now = clock_gettime(ClockId::Boottime);
        Time(now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn worker(&self) -> Option<usize> {
        self.on_worker().then(|| WORKER.get())
    }

    fn wake_at(&self, time: Time) {
        let wait = time - self.now();
        self.timers.add_turn(Instant::now() + wait);
    }

    fn wake(&self) {
        if self.on_worker() { OWN_NEWS.set(true) } else { self.rouse() }
    }
}
