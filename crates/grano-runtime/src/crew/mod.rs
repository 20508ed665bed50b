//! The workers that join a node's first when that is nearly full.
//!
//! The first worker listens, dials, and carries every link that needs care. It [spreads](spreading) steady links over the
//! others, as their [loads](balance) require. Each of those is a [`Runtime`] of its own, whose [carrier] takes each link
//! with its [socket](berths). So a message is read, run and answered on one core. A crowd's links are [lodgers].

mod balance;
mod berths;
mod carrier;
mod lodgers;
mod spreading;
mod thrift;

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use grano_transport::Transport;
use grano_vat::{MAX_WORKERS, SecretKey, Vat, WorkerId};
use mio::Poll;
use parking_lot::Mutex;

use self::berths::Berths;
use self::carrier::Carrier;
pub(crate) use self::spreading::{Spreading, Transports};
use crate::env::SystemEnv;
use crate::port::Port;
use crate::shard::Shard;
use crate::stats::NetStats;
use crate::websocket::WebSockets;
use crate::worker::Runtime;

pub(crate) const FIRST: WorkerId = WorkerId(0);

pub(crate) struct Crew {
    vat: Arc<Vat>,
    key: SecretKey,
    port: Arc<Port>,
    first: Arc<SystemEnv>,
    /// They start in order, while `has_stopped` is locked.
    others: [OnceLock<Arc<Runtime>>; MAX_WORKERS - 1],
    has_stopped: Mutex<bool>,
}

impl Crew {
    pub(crate) fn new(vat: Arc<Vat>, key: SecretKey, port: Arc<Port>, first: Arc<SystemEnv>) -> Arc<Self> {
        first.desk.is_needed.store(true, Relaxed);
        Arc::new(Self { vat, key, port, first, others: Default::default(), has_stopped: false.into() })
    }

    pub(crate) fn others(&self) -> impl Iterator<Item = &Arc<Runtime>> {
        self.others.iter().map_while(OnceLock::get)
    }

    pub(crate) fn envs(&self) -> impl Iterator<Item = &Arc<SystemEnv>> {
        [&self.first].into_iter().chain(self.others().map(|other| &other.env))
    }

    fn env(&self, worker: WorkerId) -> &Arc<SystemEnv> {
        self.envs().nth(worker.0.into()).unwrap_or(&self.first)
    }

    /// Where a task that sleeps on this thread should wake: here, unless this worker is needed no more.
    pub(crate) fn env_for_timer(&self) -> &SystemEnv {
        let env = self.env(grano_vat::current_worker());
        if env.desk.is_needed() { env } else { &self.first }
    }

    pub(crate) fn stats(&self) -> NetStats {
        self.envs().map(|env| env.counters.snapshot()).fold(NetStats::default(), NetStats::plus)
    }

    /// Starts one more worker.
    fn grow(&self, first: &Transport, web: &WebSockets) -> io::Result<()> {
        let (has_stopped, poll) = (self.has_stopped.lock(), Poll::new()?);
        let env = Arc::new(self.first.sibling(poll.registry())?);
        let carrier = Carrier::new(
            self.vat.clone(),
            env.clone(),
            self.first.clone(),
            self.port.clone(),
            first.sibling(&self.key, rand::random()),
            Berths::new(self.vat.clone(), &env, self.first.clone(), self.port.clone(), web, poll.registry())?,
        );
        let (count, vat) = (self.others().count(), self.vat.clone());
        let shard = Shard::new(vat.clone(), env.clone(), poll, Box::new(carrier))?;
        // Its threads come first, since work may be left for a worker as soon as the vat has it.
        let runtime = Runtime::new(vat, env.clone(), WorkerId(count as u8 + 1));
        let mut place = runtime.shard.lock();
        runtime.start()?;
        if *has_stopped || self.vat.add_worker(env).is_none() {
            runtime.stop();
            return Err(io::Error::other("the node is closing"));
        }
        *place = Some(shard);
        self.others[count].get_or_init(|| runtime.clone());
        Ok(())
    }

    /// Stops all but the first.
    pub(crate) fn stop(&self) {
        *self.has_stopped.lock() = true;
        self.others().for_each(|other| other.stop());
    }
}
