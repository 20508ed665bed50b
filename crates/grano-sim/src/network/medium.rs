//! What happens to a datagram between two sockets. The addresses are made up, and nothing real is sent to them.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use fastrand::Rng;
use grano_transport::{Address, Socket};

use super::eavesdropper::{Eavesdropper, Packet};
use super::path::Paths;

const LISTENING_PORT: u16 = 1;
/// The IP and UDP headers.
const OVERHEAD: usize = 28;
/// No more come in a row, so that loss alone cannot outlast a lease.
const MOST_BURSTS: u8 = 3;
const LONGEST_BURST: Duration = Duration::from_millis(50);

/// The chances of mishaps that must break nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Climate {
    /// The part of a busy path's datagrams that is lost.
    pub loss: f64,
    /// How many more are lost with each, if they follow it closely.
    pub burst: u8,
    /// A datagram arrives once more, up to two seconds later.
    pub duplicates: f64,
    /// Each is delayed by up to this much more, so that later ones may pass it.
    pub jitter: Duration,
    /// A node keeps saying that it is behind.
    pub strain: f64,
}

#[derive(Default)]
struct Direction {
    /// When its bottleneck will be empty.
    busy_until: Duration,
    /// When the last burst of loss ends, and how many more datagrams it may take.
    burst: (Duration, u8),
    bursts_in_a_row: u8,
}

impl Direction {
    fn loses(&mut self, climate: &Climate, now: Duration, rng: &mut Rng) -> bool {
        if now < self.burst.0 && self.burst.1 > 0 {
            self.burst.1 -= 1;
        } else if rng.f64() * f64::from(1 + climate.burst) < climate.loss
            && self.bursts_in_a_row < MOST_BURSTS
        {
            (self.burst, self.bursts_in_a_row) =
                ((now + LONGEST_BURST, climate.burst), self.bursts_in_a_row + 1);
        } else {
            (self.burst.1, self.bursts_in_a_row) = (0, 0);
        }
        self.bursts_in_a_row > 0
    }
}

#[derive(Default)]
struct Host {
    /// How often its NAT has changed the address from which it dials.
    moves: u16,
    /// By time of arrival.
    inbound: BTreeMap<(Duration, u64), Packet>,
}

pub struct Medium {
    pub paths: Paths,
    pub eavesdropper: Eavesdropper,
    pub climate: Climate,
    directions: BTreeMap<(usize, usize), Direction>,
    hosts: Vec<Host>,
    packets: u64,
    rng: Rng,
    trace: bool,
}

pub fn listener(node: usize) -> SocketAddr {
    address(node, 0, LISTENING_PORT)
}

fn address(node: usize, network: u8, port: u16) -> SocketAddr {
    let [high, low] = (node as u16).to_be_bytes();
    (Ipv4Addr::new(127, network, high, low), port).into()
}

fn node_at(address: SocketAddr) -> usize {
    let IpAddr::V4(ip) = address.ip() else { unreachable!("every address here is IPv4") };
    usize::from(ip.to_bits() as u16)
}

impl Medium {
    pub fn new(nodes: usize, paths: Paths, climate: Climate, mut rng: Rng, trace: bool) -> Medium {
        let (hosts, eavesdropper) =
            ((0..nodes).map(|_| Host::default()).collect(), Eavesdropper::new(rng.fork()));
        Medium { paths, eavesdropper, climate, directions: BTreeMap::new(), hosts, packets: 0, rng, trace }
    }

    /// Every fourth move is to another IP address as well as another port.
    fn dialler(&self, node: usize) -> SocketAddr {
        let moves = self.hosts[node].moves;
        address(node, (moves / 4 % 2) as u8, LISTENING_PORT + 1 + moves)
    }

    pub fn rebind(&mut self, node: usize) {
        self.hosts[node].moves += 1;
    }

    pub fn socket(&mut self, node: usize, now: Duration) -> impl Socket {
        Sender { medium: self, node, now }
    }

    pub fn next_arrival(&self, node: usize) -> Option<Duration> {
        self.hosts[node].inbound.first_key_value().map(|((due, _), _)| *due)
    }

    /// The next datagram that has reached one of the node's sockets.
    pub fn read(&mut self, node: usize, now: Duration) -> Option<(Address, Vec<u8>)> {
        loop {
            let arrived = self.hosts[node].inbound.first_entry().filter(|first| first.key().0 <= now)?;
            let Packet { from, to, bytes } = arrived.remove();
            if self.trace {
                let (time, kind, length) = (now.as_secs_f64(), bytes.first(), bytes.len());
                println!("{time:10.6}   {from} to {to}: kind {kind:?}, {length} bytes");
            }
            if to == listener(node) || to == self.dialler(node) {
                return Some((
                    Address { remote: from, local: (to == listener(node)).then(|| to.ip()) },
                    bytes,
                ));
            }
        }
    }

    pub fn inject(&mut self, packet: Packet, due: Duration) {
        self.packets += 1;
        self.hosts[node_at(packet.to)].inbound.insert((due, self.packets), packet);
    }

    fn carry(&mut self, packet: Packet, now: Duration) {
        if self.eavesdropper.intercepts(&packet) {
            return;
        }
        let (ends, size) = ((node_at(packet.from), node_at(packet.to)), packet.bytes.len() + OVERHEAD);
        let (path, direction) = (self.paths.get(ends.0, ends.1), self.directions.entry(ends).or_default());
        let is_full = path.bottleneck.is_some_and(|(_, queue)| direction.busy_until > now + queue);
        let is_chosen = path.loses_after == Some(0);
        path.loses_after = path.loses_after.and_then(|count| count.checked_sub(1));
        if now < path.cut_until
            || is_chosen
            || size > path.mtu
            || is_full
            || direction.loses(&self.climate, now, &mut self.rng)
        {
            return;
        }
        let sending = path.bottleneck.map_or(0.0, |(rate, _)| size as f64 / rate);
        direction.busy_until = direction.busy_until.max(now) + Duration::from_secs_f64(sending);
        let due = direction.busy_until + path.delay + self.climate.jitter.mul_f64(self.rng.f64());
        if self.rng.f64() < self.climate.duplicates {
            let lateness = Duration::from_millis(1 << self.rng.u32(..12));
            self.inject(packet.clone(), due + lateness);
        }
        if let Some(ahead) = self.eavesdropper.overhear(&packet, ends.1) {
            self.inject(ahead, due);
        }
        self.inject(packet, due);
    }
}

struct Sender<'a> {
    medium: &'a mut Medium,
    node: usize,
    now: Duration,
}

impl Socket for Sender<'_> {
    fn send(&mut self, Address { remote: to, local }: Address, bytes: &[u8], size: usize) {
        let from = local.map_or(self.medium.dialler(self.node), |_| listener(self.node));
        bytes
            .chunks(size)
            .for_each(|bytes| self.medium.carry(Packet { from, to, bytes: bytes.into() }, self.now));
    }
}
