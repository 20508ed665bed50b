//! Connections between machines, and the dialling and resending that a transport would do.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use grano_runtime::OutputRule;
use grano_vat::{Cursor, LinkId, Transmit};

use super::path::{Paths, Weather, summarise};
use super::{Network, Ready, machine_of};
use crate::machine::Machine;

const REDIAL: Duration = Duration::from_millis(150);
/// How long a lost segment holds up a stream.
const STALL: Duration = Duration::from_millis(200);
/// No batch is dropped more often, so that loss alone cannot outlast a lease.
const MOST_DROPS: u8 = 3;
/// After this many ticks with no new acknowledgement, everything is sent again.
const PATIENCE: u8 = 5;

#[derive(Default)]
struct End {
    node: usize,
    link: Option<LinkId>,
    /// Present once the hellos are done.
    cursor: Option<Cursor>,
    /// Its link's output may leave.
    is_due: bool,
    /// By time of arrival.
    inbound: VecDeque<(Duration, Bytes)>,
    /// When the last packet that kept its place arrives.
    last_due: Duration,
    /// Batches that were dropped: when that is noticed, their number, and how often it has happened.
    repairs: VecDeque<(Duration, u64, u8)>,
    /// The last acknowledgement, and for how many ticks it has stood.
    acknowledged: (u64, u8),
}

struct Connection {
    /// The dialler first.
    ends: [End; 2],
    opened: Duration,
    reset: bool,
}

pub struct Batches {
    paths: Paths,
    weather: Weather,
    /// Prints every packet that arrives.
    trace: bool,
    /// Every connection that there has been. One that no port lists is empty.
    connections: Vec<Connection>,
    ports: Vec<Port>,
    rng: fastrand::Rng,
}

/// One node's share of the network, so that its work does not grow with the world.
#[derive(Default)]
struct Port {
    /// Its open connections, oldest first, and which end it is.
    connections: Vec<(usize, usize)>,
    /// False if nothing is on its way here, and nothing is to be sent again from here.
    is_expecting: bool,
    last_dial: BTreeMap<LinkId, Duration>,
    output: OutputRule<LinkId>,
    /// Some socket was full.
    is_blocked: bool,
}

impl Batches {
    pub fn new(nodes: usize, paths: Paths, weather: Weather, rng: fastrand::Rng, trace: bool) -> Batches {
        let ports = (0..nodes).map(|_| Port::default()).collect();
        Batches { paths, weather, trace, connections: Vec::new(), ports, rng }
    }

    fn close(&mut self, node: usize, is_over: impl Fn(&Connection) -> bool) {
        let open = self.ports[node].connections.iter().map(|&(index, _)| index);
        for index in open.filter(|&index| is_over(&self.connections[index])).collect::<Vec<_>>() {
            for end in &mut self.connections[index].ends {
                *end = End { node: end.node, ..End::default() };
                self.ports[end.node].connections.retain(|&(other, _)| other != index);
            }
        }
    }

    /// Puts a packet behind those before it. With `lateness`, it gives up that place for a later one.
    fn carry(&mut self, (index, side): (usize, usize), bytes: Bytes, now: Duration, lateness: Duration) {
        let [from, to] = [side, 1 - side].map(|side| self.connections[index].ends[side].node);
        let stall = if self.rng.f64() < self.weather.stalls { STALL } else { Duration::ZERO };
        let delay = self.paths.get(from, to).delay.mul_f64(1.0 + self.rng.f64() / 4.0) + stall;
        let end = &mut self.connections[index].ends[1 - side];
        let due = end.last_due.max(now + delay) + lateness;
        if lateness.is_zero() {
            end.last_due = due;
        }
        end.inbound.insert(end.inbound.partition_point(|(other, _)| *other <= due), (due, bytes));
        self.ports[to].is_expecting = true;
    }

    fn send(&mut self, (index, side): (usize, usize), packet: Transmit, drops: u8, now: Duration) {
        let [from, to] = [side, 1 - side].map(|side| self.connections[index].ends[side].node);
        let end = &mut self.connections[index].ends[side];
        let path = self.paths.get(from, to);
        let (bytes, withheld) = path.tamper(end.link.expect("it is bound"), &packet, now);
        let (round_trip, weather) = (path.delay * 2 + Duration::from_millis(5), self.weather);
        if self.rng.f64() < weather.drops && drops < MOST_DROPS {
            end.repairs.push_back((now + round_trip, packet.number, drops + 1));
            self.ports[from].is_expecting = true;
            return;
        }
        if self.rng.f64() < weather.duplicates {
            let lateness = Duration::from_millis(1 << self.rng.u32(..12));
            self.carry((index, side), bytes.clone(), now, lateness + withheld);
        }
        let lateness = if self.rng.f64() < weather.reorders { self.rng.f64() * 2.0 } else { 0.0 };
        self.carry((index, side), bytes, now, round_trip.mul_f64(lateness) + withheld);
    }

    fn repair(&mut self, (index, side): (usize, usize), machine: &Machine, now: Duration) {
        while let end = &mut self.connections[index].ends[side]
            && let Some((_, number, drops)) = end.repairs.pop_front_if(|(due, ..)| *due <= now)
        {
            let (link, mut cursor) = (end.link.expect("it is bound"), Cursor::default());
            cursor.sent = number.saturating_sub(1);
            let mut links = machine.vat.links();
            let is_wanted = number == 0 || links.progress(link).is_some_and(|(done, _)| done < number);
            let packet = is_wanted.then(|| links.transmit(link, &mut cursor)).flatten();
            drop(links);
            packet.into_iter().for_each(|packet| self.send((index, side), packet, drops, now));
        }
    }

    /// A node that is short of room treats an early batch as lost.
    fn rewind_stalled(&mut self, node: usize, machine: &Machine) {
        for &(index, side) in &self.ports[node].connections {
            let end = &mut self.connections[index].ends[side];
            let Some((done, sealed)) = end.link.and_then(|link| machine.vat.links().progress(link)) else {
                continue;
            };
            let ticks = if done == end.acknowledged.0 && done < sealed { end.acknowledged.1 + 1 } else { 0 };
            end.acknowledged = (done, ticks % PATIENCE);
            if let Some(cursor) = end.cursor.as_mut().filter(|_| ticks == PATIENCE) {
                (cursor.sent, end.is_due) = (0, true);
            }
        }
    }

    fn dial(&mut self, node: usize, link: LinkId, machines: &[Machine], now: Duration) {
        let (port, vat) = (&mut self.ports[node], &machines[node].vat);
        let Some(status) = vat.links().status(link).filter(|status| !status.is_closed) else { return };
        let open = port.connections.iter().map(|&(index, side)| (&self.connections[index], side));
        let newest =
            open.filter(|(it, side)| it.ends[*side].link == Some(link)).map(|(it, _)| it.opened).max();
        let connected =
            newest.is_some_and(|opened| now < opened + 6 * REDIAL || !status.until_overdue.is_zero());
        if connected || port.last_dial.get(&link).is_some_and(|last| now < *last + REDIAL) {
            return;
        }
        port.last_dial.insert(link, now);
        let Some(other) = machine_of(vat, link, machines).filter(|&other| machines[other].alive) else {
            return;
        };
        let end = |node, link| End { node, link, ..End::default() };
        let index = self.connections.len();
        let ends = [end(node, Some(link)), end(other, None)];
        self.connections.push(Connection { ends, opened: now, reset: false });
        self.ports[node].connections.push((index, 0));
        self.ports[other].connections.push((index, 1));
        self.carry((index, 0), vat.links().hello(link).expect("it has a status").into(), now, Duration::ZERO);
    }
}

impl Network for Batches {
    fn paths(&mut self) -> &mut Paths {
        &mut self.paths
    }

    fn neighbours(&self, node: usize) -> Vec<usize> {
        let other = |&(index, side): &(usize, usize)| self.connections[index].ends[1 - side].node;
        self.ports[node].connections.iter().map(other).collect()
    }

    fn reset(&mut self, node: usize, other: usize) {
        self.close(node, |connection| connection.ends.iter().any(|end| end.node == other));
    }

    fn unplug(&mut self, node: usize) {
        self.close(node, |_| true);
        self.ports[node] = Port::default();
    }

    fn next_event(&self, machines: &[Machine]) -> Option<Duration> {
        let ends = self.ports.iter().filter(|port| port.is_expecting).flat_map(|port| &port.connections);
        ends.filter_map(|&(index, side)| {
            let [to, from] = [side, 1 - side].map(|side| &self.connections[index].ends[side]);
            let arrival =
                to.inbound.front().map(|(due, _)| self.paths.cut_until(from.node, to.node).max(*due));
            let next = arrival.into_iter().chain(to.repairs.front().map(|(due, ..)| *due)).min()?;
            Some(next.max(machines[to.node].paused_until))
        })
        .min()
    }

    fn receive(&mut self, node: usize, machines: &[Machine], now: Duration) -> bool {
        if !std::mem::take(&mut self.ports[node].is_expecting) {
            return false;
        }
        let (vat, mut any) = (&machines[node].vat, false);
        for (index, side) in self.ports[node].connections.clone() {
            let from = self.connections[index].ends[1 - side].node;
            while now >= self.paths.cut_until(from, node)
                && let connection = &mut self.connections[index]
                && !connection.reset
                && let end = &mut connection.ends[side]
                && let Some((_, bytes)) = end.inbound.pop_front_if(|(due, _)| *due <= now)
            {
                any = true;
                if self.trace && end.cursor.is_some() {
                    println!("{:10.6}   {from} to {node}: {}", now.as_secs_f64(), summarise(&bytes));
                }
                match (end.link, end.cursor) {
                    (Some(link), Some(_)) => {
                        connection.reset |= vat.links().receive(link, &bytes).is_err();
                        self.ports[node].output.heard(link);
                    }
                    (Some(link), None) => {
                        (end.cursor, end.is_due) = (vat.links().confirm(link, &bytes).ok(), true);
                        connection.reset |= end.cursor.is_none();
                    }
                    (None, _) => {
                        let accepted = vat.links().accept(machines[from].contact.key, &bytes);
                        ((end.link, end.cursor), end.is_due) = (accepted.link.unzip(), true);
                        self.carry((index, side), accepted.reply.into(), now, Duration::ZERO);
                    }
                }
            }
            self.repair((index, side), &machines[node], now);
            let end = &self.connections[index].ends[side];
            self.ports[node].is_expecting |= !end.inbound.is_empty() || !end.repairs.is_empty();
        }
        self.close(node, |connection| connection.reset);
        any
    }

    fn has_output(&self, node: usize) -> bool {
        self.ports[node].is_blocked || self.ports[node].output.deadline().is_some()
    }

    fn flush(&mut self, node: usize, machines: &[Machine], now: Duration) {
        let Ready { unconnected, urgent, ordinary } =
            Ready::take(&machines[node], &mut self.ports[node].output, |_| Default::default());
        unconnected.iter().for_each(|&link| self.dial(node, link, machines, now));
        let due = [unconnected, urgent, ordinary].concat();
        self.ports[node].is_blocked = false;
        for (index, side) in self.ports[node].connections.clone() {
            let End { link: Some(link), cursor: Some(cursor), is_due, .. } =
                &mut self.connections[index].ends[side]
            else {
                continue;
            };
            if due.contains(link) && self.rng.f64() < self.weather.rewinds {
                *cursor = Cursor::default();
            }
            *is_due |= due.contains(link);
            let mut packets = Vec::new();
            while *is_due && self.rng.f64() >= self.weather.fills {
                let packet = machines[node].vat.links().transmit(*link, cursor);
                *is_due = packet.is_some();
                packets.extend(packet);
            }
            self.ports[node].is_blocked |= *is_due;
            packets.into_iter().for_each(|packet| self.send((index, side), packet, 0, now));
        }
    }

    fn maintain(&mut self, node: usize, machines: &[Machine], now: Duration) {
        let finished = |end: &End| {
            let status = end.link.and_then(|link| machines[end.node].vat.links().status(link));
            status.is_none_or(|status| status.is_fenced)
        };
        self.close(node, |connection| connection.ends.iter().all(finished));
        if self.weather.is_disorderly() {
            self.rewind_stalled(node, &machines[node]);
        }
        let links = machines[node].vat.links().link_ids();
        links.into_iter().for_each(|link| self.dial(node, link, machines, now));
    }
}
