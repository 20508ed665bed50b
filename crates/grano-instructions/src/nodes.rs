//! Three nodes on one thread, in virtual time, so that a run takes the same instructions on a busy machine.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_lite::future::{block_on, poll_once};
use grano::Peer;
use grano_transport::{Address, Socket, Transport};
use grano_vat::{Config, Env, SecretKey, TICK, Time, Vat};
use parking_lot::Mutex;

/// The time that passes while each node takes one turn.
const STEP: Duration = Duration::from_micros(500);

struct Clock {
    began: Instant,
    nanos: AtomicU64,
    random: Mutex<fastrand::Rng>,
}

impl Env for Clock {
    fn now(&self) -> Time {
        Time(self.nanos.load(Relaxed))
    }

    fn instant(&self) -> Instant {
        self.began + Duration::from_nanos(self.now().0)
    }

    fn random(&self) -> u64 {
        self.random.lock().u64(..)
    }

    fn wake(&self) {}
}

/// Writes on their way: where each is going, its bytes, and the size of its datagrams.
#[derive(Default)]
struct Writes(Vec<(SocketAddr, Vec<u8>, usize)>);

impl Socket for Writes {
    fn send(&mut self, address: Address, bytes: &[u8], size: usize) {
        self.0.push((address.remote, bytes.to_vec(), size));
    }
}

struct Node {
    vat: Arc<Vat>,
    transport: Transport,
    writes: Writes,
}

pub struct Nodes {
    nodes: [Node; 3],
    clock: Arc<Clock>,
    next_tick: Time,
}

fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + node as u16).into()
}

impl Nodes {
    pub fn new() -> Self {
        let random = fastrand::Rng::with_seed(1).into();
        let clock = Arc::new(Clock { began: Instant::now(), nanos: 1_000_000_000.into(), random });
        let nodes = [0, 1, 2].map(|node: u8| {
            let (key, hints) = (SecretKey::from_seed([node; 32]), vec![address(node.into()).to_string()]);
            let vat = Vat::new(Config::default(), key.clone(), hints, clock.clone());
            Node { transport: Transport::new(vat.clone(), &key, [node; 32]), vat, writes: Writes::default() }
        });
        Self { nodes, clock, next_tick: Time(0) }
    }

    pub fn peer(&self, node: usize) -> Peer {
        let seed = std::array::from_fn(|_| self.clock.random() as u8);
        Peer::from_raw(self.nodes[node].vat.add_peer(SecretKey::from_seed(seed)))
    }

    /// Runs the nodes until `future` ends.
    pub fn run<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            if let Some(output) = block_on(poll_once(&mut future)) {
                return output;
            }
            self.step();
        }
    }

    /// Runs them until dropped references have been released.
    pub fn settle(&mut self) {
        let config = Config::default();
        (0..(config.cert_ttl + config.lease).div_duration_f64(TICK) as u32).for_each(|_| {
            self.clock.nanos.fetch_add((TICK - STEP).as_nanos() as u64, Relaxed);
            self.step();
        });
    }

    fn step(&mut self) {
        self.clock.nanos.fetch_add(STEP.as_nanos() as u64, Relaxed);
        let now = self.clock.now();
        let is_tick = now >= self.next_tick;
        if is_tick {
            self.next_tick = now + TICK;
        }
        for index in 0..self.nodes.len() {
            self.nodes[index].turn(now, is_tick);
            for (to, mut bytes, size) in std::mem::take(&mut self.nodes[index].writes.0) {
                let Node { transport, writes, .. } = &mut self.nodes[usize::from(to.port() - 1)];
                let from = Address { remote: address(index), local: Some(to.ip()) };
                bytes
                    .chunks_mut(size)
                    .for_each(|datagram| _ = transport.receive(writes, now, from, datagram));
            }
        }
    }
}

impl Node {
    fn turn(&mut self, now: Time, is_tick: bool) {
        let Self { vat, transport, writes } = self;
        if is_tick {
            vat.tick();
        }
        vat.run(usize::MAX);
        while let Some(link) = { vat.links().next_ready_link() } {
            let contact = transport.proven(link).is_none().then(|| vat.links().contact(link)).flatten();
            match contact.and_then(|contact| contact.hints.first()?.parse::<SocketAddr>().ok()) {
                Some(address) => transport.dial(writes, now, link, address),
                None => transport.flush(writes, now, link, false),
            }
        }
        transport.send(writes, now);
        while transport.next_changed().is_some() {}
    }
}
