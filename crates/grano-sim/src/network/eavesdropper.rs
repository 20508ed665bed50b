//! Mallory on the path. She has no connection's keys, but sees every datagram and can send from any address.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use fastrand::Rng;

/// The addresses that she gives as her own. They answer nothing, so they might be anybody's.
const VICTIM: Ipv4Addr = Ipv4Addr::new(127, 66, 0, 0);
/// How much more than she sent from one of them it may be sent, as in QUIC.
const AMPLIFICATION: usize = 3;

// A datagram's first byte, as docs/transport.md gives it.
const SEALED: u8 = 0;
const INITIATION: u8 = 1;
const RESPONSE: u8 = 2;
const COOKIE: u8 = 3;
const RESET: u8 = 4;

#[derive(Clone)]
pub struct Packet {
    pub from: SocketAddr,
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
}

pub struct Eavesdropper {
    /// A few of each kind that went to each node, old and new.
    kept: BTreeMap<(usize, u8), Vec<Packet>>,
    /// For each node, how many more of its datagrams she will get to it first, from an address of her own.
    pub races: BTreeMap<usize, usize>,
    /// The bytes that she has sent from each of her addresses, and that were sent to it.
    balance: BTreeMap<SocketAddr, (usize, usize)>,
    rng: Rng,
}

impl Eavesdropper {
    pub fn new(rng: Rng) -> Eavesdropper {
        Eavesdropper { kept: BTreeMap::new(), races: BTreeMap::new(), balance: BTreeMap::new(), rng }
    }

    pub fn intercepts(&mut self, packet: &Packet) -> bool {
        self.balance.get_mut(&packet.to).map(|(_, received)| *received += packet.bytes.len()).is_some()
    }

    /// Returns a copy that is to arrive just ahead of it.
    pub fn overhear(&mut self, packet: &Packet, node: usize) -> Option<Packet> {
        let kept = self.kept.entry((node, packet.bytes[0])).or_default();
        if kept.len() < 8 {
            kept.push(packet.clone());
        } else if self.rng.u8(..4) == 0 {
            kept[self.rng.usize(1..8)] = packet.clone();
        }
        let races = self.races.get_mut(&node)?;
        *races = races.checked_sub(1)?;
        Some(self.disguise(packet.clone()))
    }

    fn disguise(&mut self, packet: Packet) -> Packet {
        let from = (Ipv4Addr::from_bits(VICTIM.to_bits() + self.rng.u32(..16)), 1).into();
        self.balance.entry(from).or_default().0 += packet.bytes.len();
        Packet { from, ..packet }
    }

    /// Datagrams to send now, made from some that went to `node`.
    pub fn meddle(&mut self, node: usize) -> Vec<Packet> {
        let kind = [SEALED, SEALED, SEALED, INITIATION, INITIATION, RESPONSE][self.rng.usize(..6)];
        let Some(mut packet) = self.kept.get(&(node, kind)).and_then(|kept| self.rng.choice(kept)).cloned()
        else {
            self.races.insert(node, 4);
            return Vec::new();
        };
        let Packet { from, to, bytes } = &mut packet;
        let place = self.rng.usize(..bytes.len());
        match self.rng.u8(..9) {
            0 => bytes.truncate(place),
            1 => bytes[place] ^= 1 << self.rng.u8(..8),
            2 => self.rng.fill(&mut bytes[place..]),
            3 => bytes.extend([0; 20]),
            // The names of a connection, or of a dial, are in the clear.
            4 | 5 if kind == SEALED => *bytes = [&[RESET], &bytes[1..9]].concat(),
            4 | 5 if kind == INITIATION => {
                *bytes = [&[COOKIE], &bytes[1..5], &self.rng.u128(..).to_le_bytes()].concat();
                std::mem::swap(from, to);
            }
            6 => _ = self.races.insert(node, self.rng.usize(1..30)),
            7 if kind == INITIATION && self.rng.u8(..4) == 0 => {
                return (0..50).map(|_| self.disguise(packet.clone())).collect();
            }
            _ => {}
        }
        vec![if self.rng.bool() { self.disguise(packet) } else { packet }]
    }

    pub fn violation(&self) -> Option<String> {
        let mut over = self.balance.iter().filter(|(_, (sent, received))| *received > AMPLIFICATION * sent);
        over.next()
            .map(|(address, (sent, received))| format!("{sent} bytes from {address} drew {received} to it"))
    }
}
