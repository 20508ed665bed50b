//! One simulated machine: a real vat, with a clock that drifts.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use grano_vat::wire::Process;
use grano_vat::{Config, Contact, Env, Peer, SecretKey, Time, Vat, WorkerId};
use parking_lot::Mutex;

use crate::held_up::{HeldUp, MOST_HELD};

/// Any two clocks stay within the 1% that the protocol allows.
const SLOWEST_CLOCK: f64 = 0.996;
pub const FASTEST_CLOCK: f64 = 1.004;

/// True time, which no node can read.
#[derive(Clone, Default)]
pub struct TrueClock(Arc<AtomicU64>);

impl TrueClock {
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }

    pub fn set(&self, now: Duration) {
        self.0.store(now.as_nanos() as u64, Relaxed);
    }
}

pub struct SimEnv {
    clock: TrueClock,
    pub offset: u64,
    rate: f64,
    workers: usize,
    /// Real clocks never give two events the same reading.
    readings: AtomicU64,
    rng: Mutex<fastrand::Rng>,
    pub woken: AtomicBool,
    /// Nobody is left to see how its calls end.
    pub is_killed: AtomicBool,
}

impl Env for SimEnv {
    fn now(&self) -> Time {
        let elapsed = self.clock.0.load(Relaxed) as f64 * self.rate;
        Time(self.offset + elapsed as u64 + self.readings.fetch_add(1, Relaxed))
    }

    fn instant(&self) -> Instant {
        /// Only differences between instants are ever seen.
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        *ORIGIN + Duration::from_nanos(self.now().0)
    }

    fn random(&self) -> u64 {
        self.rng.lock().u64(..)
    }

    fn wake(&self) {
        self.woken.store(true, Relaxed);
    }

    fn max_workers(&self) -> usize {
        self.workers
    }

    /// One more than run, since no peer gets them all.
    fn max_threads(&self) -> usize {
        MOST_HELD + 2
    }
}

/// Keys depend only on position, as a restarted node keeps its own.
pub fn key(node: usize, peer: Option<usize>) -> SecretKey {
    let mut seed = [1; 32];
    let [low, high] = u16::try_from(node).expect("at most 65,536 nodes").to_le_bytes();
    (seed[0], seed[1], seed[2]) = (low, peer.map_or(0, |peer| peer as u8 + 1), high ^ 1);
    SecretKey::from_seed(seed)
}

/// How far a node has got with an orderly shutdown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Serving,
    Leaving { since: Duration },
    Closing,
}

/// One life of a node's process.
pub struct Machine {
    pub vat: Arc<Vat>,
    pub env: Arc<SimEnv>,
    pub contact: Contact,
    pub peers: Vec<Option<Arc<Peer>>>,
    pub alive: bool,
    pub stage: Stage,
    pub paused_until: Duration,
    pub next_tick: Duration,
    pub held_up: HeldUp,
    /// The worker that reads its packets just now.
    pub reader: WorkerId,
}

impl Machine {
    pub fn start(
        node: usize,
        config: Config,
        workers: usize,
        clock: &TrueClock,
        rng: &mut fastrand::Rng,
    ) -> Machine {
        let env = Arc::new(SimEnv {
            clock: clock.clone(),
            offset: rng.u64(1..1 << 45),
            rate: SLOWEST_CLOCK + rng.f64() * (FASTEST_CLOCK - SLOWEST_CLOCK),
            workers,
            readings: 0.into(),
            rng: Mutex::new(rng.fork()),
            woken: false.into(),
            is_killed: false.into(),
        });
        let process = config.process.or(Some(Process { site: 0, since: Time(0) }));
        let vat = Vat::new(
            Config { process, ..config },
            key(node, None),
            vec![format!("machine:{node}")],
            env.clone(),
        );
        (1..workers).for_each(|_| _ = vat.add_worker(env.clone()).expect("there is room"));
        let next_tick = clock.now() + grano_vat::TICK.mul_f64(rng.f64());
        let contact = vat.contact();
        Machine {
            vat,
            env,
            contact,
            peers: Vec::new(),
            alive: true,
            stage: Stage::Serving,
            paused_until: Duration::ZERO,
            next_tick,
            held_up: HeldUp::default(),
            reader: WorkerId(0),
        }
    }

    pub fn workers(&self) -> impl Iterator<Item = WorkerId> + use<> {
        (0..self.env.workers as u8).map(WorkerId)
    }

    pub fn is_running(&self, now: Duration) -> bool {
        self.alive && now >= self.paused_until
    }
}
