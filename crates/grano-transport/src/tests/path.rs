//! A path between two connections, and links that check what it delivers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use grano_vat::wire::Pulse;
use grano_vat::{Cursor, Purpose, Time, Transmit};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::connection::{Connection, Context};
use crate::datagram::{Datagram, Header, split};
use crate::link::Link;
use crate::noise::Keys;
use crate::sender::Shared;
use crate::socket::{Address, Socket};

#[derive(Clone, Copy)]
pub struct Conditions {
    pub rtt: Duration,
    pub loss: f64,
    pub repeats: f64,
    pub jitter: Duration,
    pub mtu: usize,
    /// Bytes a second each way, and the longest wait for them.
    pub rate: Option<(u64, Duration)>,
    /// What each datagram takes besides, as at a node that is short of CPU.
    pub toll: Duration,
}

/// A batch's bytes follow from its number and length.
fn content(number: u64, length: usize) -> Vec<u8> {
    (0..length).map(|index| (number as usize + index / 64) as u8).collect()
}

#[derive(Default)]
pub struct Batches {
    unsent: VecDeque<Transmit>,
    /// The length of each that was offered, and when.
    offered: Vec<(usize, Time)>,
    pub arrived: BTreeMap<u64, (Vec<u8>, Time)>,
    now: Time,
    pub is_full: bool,
}

impl Link for Batches {
    fn pull(&mut self, _: &mut Cursor, mut bytes: usize, _: usize, each: &mut dyn FnMut(Transmit)) -> bool {
        while let Some(batch) = self.unsent.pop_front_if(|_| bytes > 0) {
            bytes = bytes.saturating_sub(batch.bytes.len());
            each(batch);
        }
        !self.unsent.is_empty()
    }

    fn acknowledged(&self) -> u64 {
        0
    }

    fn has(&self, number: u64) -> bool {
        self.arrived.contains_key(&number)
    }

    fn take(&mut self, number: u64, batch: &[u8]) -> bool {
        if !self.is_full {
            self.arrived.entry(number).or_insert((batch.to_vec(), self.now));
        }
        !self.is_full
    }

    fn pulse(&mut self) -> Option<Pulse> {
        Some(Pulse { stamp: self.now, echo: self.now, renews_after: None })
    }

    fn take_pulse(&mut self, _: Pulse, _: (u64, usize)) {}
}

pub struct End {
    pub connection: Connection,
    pub link: Batches,
    pub shared: Shared,
    busy_until: Time,
}

impl Socket for Vec<Vec<u8>> {
    fn send(&mut self, _: Address, bytes: &[u8], size: usize) {
        self.extend(bytes.chunks(size).map(Vec::from));
    }
}

pub struct Pair {
    pub ends: [End; 2],
    pub conditions: Conditions,
    now: Time,
    random: StdRng,
    /// By arrival, each with the end that it is for.
    travelling: BTreeMap<(Time, usize), (usize, Vec<u8>)>,
    pub sent: usize,
    pub dropped: usize,
    /// The datagrams of the last turn.
    pub last_sizes: Vec<usize>,
}

impl Pair {
    pub fn new(seed: u64, conditions: Conditions) -> Self {
        let (now, address) =
            (Time(1_000_000_000), Address { remote: ([127, 0, 0, 1], 1).into(), local: None });
        let ends = [0, 1].map(|end: u8| {
            let (keys, header) =
                (Keys::new([end; 32], [1 - end; 32]), Header { to: [0; 4], from: [0; 4], number: 0 });
            let mut connection = Connection::new(keys, header, address.into(), conditions.rtt, now);
            connection.sender.carry(Some(Cursor::default()));
            connection.sender.set_heartbeat(Duration::from_millis(2500));
            End { connection, link: Batches::default(), shared: Shared::new([end; 32]), busy_until: now }
        });
        let (random, travelling) = (StdRng::seed_from_u64(seed), BTreeMap::new());
        Self { ends, conditions, now, random, travelling, sent: 0, dropped: 0, last_sizes: Vec::new() }
    }

    fn batch(&mut self, end: usize, length: usize, purpose: Purpose) -> Transmit {
        let offered = &mut self.ends[end].link.offered;
        offered.push((length, self.now));
        let number = offered.len() as u64;
        Transmit {
            number,
            bytes: content(number, length).into(),
            purpose,
            has_call: purpose >= Purpose::Call,
        }
    }

    pub fn offer(&mut self, end: usize, length: usize, is_hand_off: bool) {
        self.offer_for(end, length, if is_hand_off { Purpose::HandOff } else { Purpose::Call });
    }

    /// Returns the batch's number.
    pub fn offer_for(&mut self, end: usize, length: usize, purpose: Purpose) -> u64 {
        let number = self.hold(end, length, purpose);
        self.flush(end, purpose == Purpose::HandOff);
        number
    }

    /// Offers a hand-off to which no reply will come, and returns its number.
    pub fn give(&mut self, end: usize, length: usize) -> u64 {
        let batch @ Transmit { number, .. } = self.batch(end, length, Purpose::HandOff);
        self.ends[end].link.unsent.push_back(Transmit { has_call: false, ..batch });
        self.flush(end, true);
        number
    }

    /// Gives the link a batch that waits for company, and returns its number.
    pub fn hold(&mut self, end: usize, length: usize, purpose: Purpose) -> u64 {
        let batch @ Transmit { number, .. } = self.batch(end, length, purpose);
        self.ends[end].link.unsent.push_back(batch);
        number
    }

    /// Loses one of the datagrams that are on their way.
    pub fn lose(&mut self, nth: usize) {
        let key = *self.travelling.keys().nth(nth).expect("so many are on their way");
        self.travelling.remove(&key);
    }

    /// How long one of `end`'s batches took to arrive.
    pub fn delay(&self, end: usize, number: u64) -> Duration {
        self.ends[1 - end].link.arrived[&number].1 - self.ends[end].link.offered[number as usize - 1].1
    }

    /// Tells `end` that the other has moved to another host.
    pub fn change_address(&mut self, end: usize) {
        self.ends[end].connection.sender.change_address(self.now, true);
    }

    pub fn is_stalled(&self, end: usize) -> bool {
        self.ends[end].connection.sender.is_stalled()
    }

    pub fn offer_bytes(&mut self, end: usize, bytes: Vec<u8>) {
        let batch = Transmit { bytes: bytes.into(), ..self.batch(end, 0, Purpose::Call) };
        self.ends[end].link.unsent.push_back(batch);
        self.flush(end, false);
    }

    /// Offers a hand-off as a link does, ahead of an upload's chunks.
    pub fn offer_ahead(&mut self, end: usize, length: usize) {
        let batch = self.batch(end, length, Purpose::HandOff);
        self.ends[end].link.unsent.push_front(batch);
        self.flush(end, true);
    }

    fn flush(&mut self, end: usize, is_urgent: bool) {
        self.turn(end, |connection, link, context| {
            connection.sender.flush(link, context.now, is_urgent);
            connection.send(link, context);
        });
    }

    fn turn(&mut self, end: usize, act: impl FnOnce(&mut Connection, &mut Batches, &mut Context<'_>)) {
        let (End { connection, link, shared, busy_until }, now) = (&mut self.ends[end], self.now);
        let (mut socket, Conditions { rtt, loss, repeats, jitter, mtu, rate, toll }) =
            (Vec::new(), self.conditions);
        link.now = now;
        act(connection, link, &mut Context { now, socket: &mut socket, shared, buffer: &mut Vec::new() });
        self.last_sizes = socket.iter().map(Vec::len).collect();
        for datagram in socket {
            self.sent += 1;
            let is_full = rate.is_some_and(|(_, queue)| *busy_until > now + queue);
            if is_full || datagram.len() > mtu || self.random.random_bool(loss) {
                self.dropped += 1;
                continue;
            }
            let nanos = rate.map_or(0, |(rate, _)| datagram.len() as u64 * 1_000_000_000 / rate);
            *busy_until = now.max(*busy_until) + Duration::from_nanos(nanos) + toll;
            for copy in 0..=usize::from(self.random.random_bool(repeats)) {
                let arrival = *busy_until + rtt / 2 + jitter.mul_f64(self.random.random());
                self.travelling.insert((arrival, 2 * self.sent + copy), (1 - end, datagram.clone()));
            }
        }
    }

    /// Takes the datagrams that are on their way.
    pub fn intercept(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.travelling).into_values().map(|(_, datagram)| datagram).collect()
    }

    pub fn deliver(&mut self, end: usize, mut datagram: Vec<u8>) {
        let Some((Datagram::Sealed(Header { number, .. }), _)) = split(&datagram) else {
            panic!("not sealed")
        };
        self.turn(end, |connection, link, context| {
            let plain = connection.open(number, &mut datagram);
            plain.map(|plain| connection.receive(link, context, &{ connection.way }, plain));
        });
    }

    pub fn run(&mut self, span: Duration) {
        let until = self.now + span;
        loop {
            let arrival = self.travelling.first_key_value().map_or(Time::NEVER, |((time, _), _)| *time);
            let (deadline, end) =
                (0..2).map(|end| (self.ends[end].connection.deadline(), end)).min().unwrap();
            self.now = arrival.min(deadline).min(until).max(self.now);
            if arrival <= self.now {
                let (_, (end, datagram)) = self.travelling.pop_first().unwrap();
                self.deliver(end, datagram);
            } else if deadline <= self.now {
                self.turn(end, Connection::send);
            } else {
                return;
            }
        }
    }

    /// Runs until both ends are done, and checks what arrived. Returns how long each of the first end's batches took.
    pub fn finish(&mut self) -> Vec<Duration> {
        let give_up = self.now + Duration::from_secs(300);
        while !self.ends.iter().all(|end| end.connection.sender.is_done()) {
            self.run(Duration::from_millis(10));
            assert!(self.now < give_up, "it never finished");
        }
        let [delays, _] = [0, 1].map(|end| {
            let (offered, arrived) = (&self.ends[end].link.offered, &self.ends[1 - end].link.arrived);
            let delay = |(number, &(length, sent))| {
                let (bytes, time) =
                    arrived.get(&number).unwrap_or_else(|| panic!("batch {number} never arrived"));
                assert!(*bytes == content(number, length), "batch {number} changed on the way");
                *time - sent
            };
            (1..).zip(offered).map(delay).collect()
        });
        delays
    }
}
