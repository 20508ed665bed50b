//! What the vat asks of the machine: a clock, randomness and threads.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use grano_transport::Address;
use grano_vat::{Env, MAX_WORKERS, Runnable, Time};
use mio::Registry;
use rustix::time::{ClockId, clock_gettime};

use crate::census::Census;
use crate::desk::{Desk, Letter};
use crate::output::Overlaps;
use crate::pool::WorkerPool;
use crate::shortage;
use crate::stats::Counters;
use crate::stride::Efforts;
use crate::timers::Timers;
use crate::tokio_context;
use crate::trace::Tracer;
use crate::wakeup::Wakeup;
use crate::websocket::Writer;

/// One worker's.
pub(crate) struct SystemEnv {
    pub(crate) wakeup: Arc<Wakeup>,
    pub(crate) timers: Arc<Timers>,
    pub(crate) pool: WorkerPool,
    pub(crate) census: Census,
    pub(crate) desk: Desk,
    pub(crate) counters: Arc<Counters>,
    pub(crate) overlaps: Arc<Overlaps>,
    pub(crate) efforts: Arc<Efforts>,
    pub(crate) tracer: Tracer,
}

impl SystemEnv {
    pub(crate) fn new(registry: &Registry, pool: WorkerPool) -> io::Result<Self> {
        let (wakeup, counters) = (Arc::new(Wakeup::new(registry)?), pool.counters.clone());
        let (census, desk, overlaps, efforts, tracer) = Default::default();
        Ok(Self {
            timers: Arc::new(Timers::new(wakeup.clone())),
            wakeup,
            pool,
            census,
            desk,
            counters,
            overlaps,
            efforts,
            tracer,
        })
    }

    /// Whether a thread that is late with its jobs has probably only lost its core.
    pub(crate) fn lacks_core(&self, thread: std::thread::ThreadId) -> bool {
        match grano_vat::spin::knob!("K_TAKE", 0) {
            0 => false,
            1 => self.desk.shortage.part(Instant::now()) > 0. && self.census.is_awake(thread),
            _ => self.census.is_awake(thread),
        }
    }

    pub(crate) fn leave(&self, letter: Letter) {
        self.desk.put(letter);
        self.wakeup.wake();
    }

    /// For another worker of the same node.
    pub(crate) fn sibling(&self, registry: &Registry) -> io::Result<Self> {
        let sibling = Self::new(registry, self.pool.sibling()?)?;
        sibling.counters.toll.set_price(self.counters.toll.price());
        if self.tracer.is_on() {
            sibling.tracer.take();
        }
        Ok(Self { overlaps: self.overlaps.clone(), efforts: self.efforts.clone(), ..sibling })
    }
}

impl Writer for SystemEnv {
    fn write(&self, address: Address, bytes: &[u8], size: usize) {
        self.leave(Letter::Output(address, bytes.to_vec(), size));
    }
}

impl Env for SystemEnv {
    fn now(&self) -> Time {
        // Leases must keep running while the machine is suspended.
        let now = clock_gettime(ClockId::Boottime);
        Time(now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64)
    }

    fn instant(&self) -> Instant {
        Instant::now()
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn wake(&self) {
        self.wakeup.wake();
    }

    fn wake_at(&self, time: Time) {
        let wait = time - self.now();
        self.timers.wake_at(Instant::now() + wait);
    }

    fn expect_slow_job(&self) {
        if grano_vat::spin::knob!("K_RESIGN", 1) == 1 { self.pool.resign(); }
    }

    fn waited_for_core(&self) -> Duration {
        if grano_vat::spin::knob!("K_SLOW", 0) == 1 { shortage::waited_lately() } else { Duration::ZERO }
    }

    fn poll(&self, task: Runnable) {
        tokio_context::poll(task);
    }

    fn discard(&self, task: Box<dyn Send>) {
        type Task = Box<dyn Send>;
        // If no thread can start, the tasks leak, which is better than a deadlock.
        static DISCARDED: LazyLock<(Sender<Task>, Receiver<Task>)> = LazyLock::new(|| {
            let drop_all =
                || DISCARDED.1.iter().for_each(|task| _ = catch_unwind(AssertUnwindSafe(|| drop(task))));
            let _ = std::thread::Builder::new().name("grano-discard".into()).spawn(drop_all);
            crossbeam_channel::unbounded()
        });
        let _ = DISCARDED.0.send(task);
    }

    fn max_workers(&self) -> usize {
        self.pool.parallelism().min(MAX_WORKERS).min(grano_vat::spin::knob!("K_WORKERS", 16) as usize)
    }

    fn max_threads(&self) -> usize {
        self.pool.max_running()
    }

    fn max_computing(&self) -> usize {
        self.pool.cores()
    }

    fn count_blocked_threads(&self) {
        self.census.want();
        self.wakeup.wake();
    }
}
