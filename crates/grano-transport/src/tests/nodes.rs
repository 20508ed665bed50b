//! Two whole transports under real vats, in virtual time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use grano_vat::{Cap, Config, Cursor, Env, Payload, Peer, PublicKey, SecretKey, TICK, Time, Vat};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::ms;
use crate::relay::Totals;
use crate::relay::tests::Rig as Relay;
use crate::{Address, Label, Target, Transport};

pub struct Clock {
    began: Instant,
    nanos: AtomicU64,
    draws: AtomicU64,
}

impl Env for Clock {
    fn now(&self) -> Time {
        Time(self.nanos.load(Relaxed))
    }

    fn instant(&self) -> Instant {
        self.began + Duration::from_nanos(self.now().0)
    }

    fn random(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.draws.fetch_add(1, Relaxed).to_le_bytes())
    }

    fn wake(&self) {}
}

pub struct Node {
    pub vat: Arc<Vat>,
    pub transport: Transport,
    pub peer: Arc<Peer>,
    busy_until: Time,
}

/// The first node dials the second.
pub struct Nodes {
    pub ends: [Node; 2],
    /// Bytes a second each way.
    pub rate: u64,
    /// The longest wait for that.
    pub queue: Duration,
    /// The time that a datagram takes each way.
    pub delay: Duration,
    pub loss: f64,
    /// The path is short, and passes at once what it does not drop.
    pub is_policed: bool,
    /// The largest datagram that passes.
    pub mtu: usize,
    /// A connection beside the datagrams, as over TCP, which carries the link at once.
    pub stream: Option<[Cursor; 2]>,
    relay: Option<Relay>,
    pub clock: Arc<Clock>,
    /// By arrival, each with the node that it is for.
    travelling: BTreeMap<(Time, u64), (usize, Vec<u8>)>,
    sent: u64,
    random: StdRng,
    /// The root of the second node's peer.
    pub target: Cap,
}

pub fn address(end: usize) -> SocketAddr {
    ([127, 0, 0, 1], 1 + end as u16).into()
}

impl Nodes {
    pub fn new(rate: u64) -> Self {
        Self::with_config(rate, &Config::default())
    }

    pub fn with_config(rate: u64, config: &Config) -> Self {
        let clock = Arc::new(Clock { began: Instant::now(), nanos: 1_000_000_000.into(), draws: 0.into() });
        let ends = [0, 1].map(|end: u8| {
            let key = SecretKey::from_seed([end; 32]);
            let vat =
                Vat::new(config.clone(), key.clone(), vec![address(end.into()).to_string()], clock.clone());
            let (peer, transport) = (
                vat.add_peer(SecretKey::from_seed([end + 2; 32])),
                Transport::new(vat.clone(), &key, [end; 32]),
            );
            Node { vat, transport, peer, busy_until: Time(0) }
        });
        let target = ends[0].peer.root_of(&ends[1].vat.contact(), ends[1].peer.key());
        Self {
            ends,
            rate,
            queue: ms(100),
            delay: ms(20),
            loss: 0.0,
            is_policed: false,
            mtu: 1472,
            stream: None,
            relay: None,
            clock,
            travelling: BTreeMap::new(),
            sent: 0,
            random: StdRng::seed_from_u64(1),
            target,
        }
    }

    /// Makes the second node the guest of a relay, which is halfway along a short and wide path.
    pub fn relayed(quotas: &str) -> Self {
        let nodes = Self::new(1 << 30);
        let ends = nodes
            .ends
            .map(|end| Node { transport: end.transport.with_relays(vec![PublicKey([9; 32])]), ..end });
        Self { ends, delay: ms(0), relay: Some(Relay::new(quotas)), ..nodes }
    }

    pub fn relay_totals(&self) -> Option<Totals> {
        self.relay.as_ref().map(|relay| relay.board.totals())
    }

    /// Makes a call with this many bytes. Its answer is that there is no such method.
    pub fn call(&self, bytes: usize) -> impl Future<Output = grano_vat::Result<Payload>> + Unpin + use<> {
        let mut payload = Payload::call("anything");
        payload.bytes.resize(bytes, 0);
        Box::pin(self.target.call(payload))
    }

    /// Runs until a call has been answered or has failed, and returns how long that took.
    pub fn wait_for(&mut self, mut call: impl Future + Unpin) -> Duration {
        let began = self.clock.now();
        while Pin::new(&mut call).poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.run(ms(1));
            assert!(self.clock.now() - began < Duration::from_secs(3600), "it hangs");
        }
        self.clock.now() - began
    }

    pub fn links_broken(&self) -> bool {
        self.ends.iter().any(|end| end.vat.stats().links_broken > 0)
    }

    pub fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            self.clock.nanos.fetch_add(1_000_000, Relaxed);
            (0..2).for_each(|end| self.turn(end));
            self.run_stream();
        }
    }

    fn run_stream(&mut self) {
        for (end, cursor) in self.stream.iter_mut().flatten().enumerate() {
            let [mut from, mut to] = [end, 1 - end].map(|end| self.ends[end].vat.links());
            let (near, far) = (from.link_ids()[0], to.link_ids()[0]);
            while let Some(batch) = from.transmit(near, cursor) {
                to.receive(far, &batch.bytes).unwrap();
            }
        }
    }

    fn turn(&mut self, end: usize) {
        let (Node { vat, transport, busy_until, .. }, now) = (&mut self.ends[end], self.clock.now());
        let (socket, remote) = (&mut Vec::<Vec<u8>>::new(), address(1 - end));
        let from = Address { remote, local: (end == 1).then(|| address(end).ip()) };
        for (_, (_, mut datagram)) in self.travelling.extract_if(..=(now, u64::MAX), |_, it| it.0 == end) {
            transport.receive(socket, now, from, &mut datagram);
        }
        let is_tick = now.0.is_multiple_of(TICK.as_nanos() as u64);
        if is_tick {
            vat.tick();
        }
        vat.run(usize::MAX);
        while let Some(link) = { vat.links().next_ready_link() } {
            transport.flush(socket, now, link, false);
        }
        let links = if is_tick && end == 0 { vat.links().link_ids() } else { Vec::new() };
        for link in links {
            if transport.proven(link).is_none() {
                let label = self.relay.as_ref().map(|relay| Label::of_guest(relay.guest));
                transport.dial(socket, now, link, Target { address: remote, label });
            }
        }
        transport.send(socket, now);
        while transport.next_changed().is_some() {}
        socket.retain(|datagram| datagram.len() <= self.mtu);
        for datagram in self.relay.iter_mut().flat_map(|relay| relay.turn(now, end, std::mem::take(socket))) {
            self.sent += 1;
            self.travelling.insert((now, self.sent), datagram);
        }
        for datagram in socket.drain(..) {
            if *busy_until <= now + self.queue && !self.random.random_bool(self.loss) {
                *busy_until = now.max(*busy_until)
                    + Duration::from_nanos(datagram.len() as u64 * 1_000_000_000 / self.rate);
                self.sent += 1;
                let arrival = if self.is_policed { now } else { *busy_until + self.delay };
                self.travelling.insert((arrival, self.sent), (1 - end, datagram));
            }
        }
    }
}
