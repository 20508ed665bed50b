//! Connections between machines, and the dialling that a driver would do.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use grano_core::wire::{self, Batch, Field};
use grano_core::{Cursor, Link};

use crate::machine::Machine;

const REDIAL: Duration = Duration::from_millis(150);

struct End {
    node: usize,
    link: Option<Arc<Link>>,
    /// Present once the hellos are done.
    cursor: Option<Cursor>,
    inbound: VecDeque<(Duration, Vec<u8>)>,
}

struct Connection {
    /// The dialler first.
    ends: [End; 2],
    opened: Duration,
    reset: bool,
}

/// What happens to packets from one machine to another.
#[derive(Clone, Default)]
pub struct Path {
    pub delay: Duration,
    /// Nothing arrives before this.
    pub cut_until: Duration,
    /// The next batch with frames arrives without them, as if a copy of its sender had sealed it.
    pub impersonate: bool,
}

pub struct Network {
    /// Those that have been changed. The others are `plain`.
    paths: BTreeMap<(usize, usize), Path>,
    plain: Path,
    /// The chance that a packet is lost, and so held up, with all behind it, until it is sent again.
    pub loss: f64,
    /// The chance that a flush repeats every unacknowledged batch.
    pub repeats: f64,
    /// Every connection that there has been. One that no port lists is empty.
    connections: Vec<Connection>,
    ports: Vec<Port>,
    last_dial: BTreeMap<u64, Duration>,
    rng: fastrand::Rng,
}

/// One node's share of the network, so that its work does not grow with the world.
#[derive(Clone, Default)]
struct Port {
    /// Its open connections, oldest first, and which end it is.
    connections: Vec<(usize, usize)>,
    /// False if nothing is on its way here.
    expects_packets: bool,
}

impl Network {
    pub fn new(nodes: usize, delay: Duration, rng: fastrand::Rng) -> Network {
        let (paths, connections, last_dial) = Default::default();
        let (plain, ports) = (Path { delay, ..Path::default() }, vec![Port::default(); nodes]);
        Network { paths, plain, loss: 0.0, repeats: 0.0, connections, ports, last_dial, rng }
    }

    fn path(&self, from: usize, to: usize) -> &Path {
        self.paths.get(&(from, to)).unwrap_or(&self.plain)
    }

    pub fn path_mut(&mut self, from: usize, to: usize) -> &mut Path {
        self.paths.entry((from, to)).or_insert_with(|| self.plain.clone())
    }

    pub fn heal(&mut self) {
        self.paths.values_mut().for_each(|path| (path.cut_until, path.impersonate) = Default::default());
    }

    /// The nodes that `node` has a connection with.
    pub fn neighbours(&self, node: usize) -> Vec<usize> {
        let other = |&(index, side): &(usize, usize)| self.connections[index].ends[1 - side].node;
        self.ports[node].connections.iter().map(other).collect()
    }

    fn close(&mut self, node: usize, is_over: impl Fn(&Connection) -> bool) {
        let open = self.ports[node].connections.iter().map(|&(index, _)| index);
        for index in open.filter(|&index| is_over(&self.connections[index])).collect::<Vec<_>>() {
            for end in &mut self.connections[index].ends {
                (end.link, end.inbound) = Default::default();
                self.ports[end.node].connections.retain(|&(other, _)| other != index);
            }
        }
    }

    /// Loses every connection between two nodes, or all of one node's, with whatever was in flight.
    pub fn reset(&mut self, node: usize, other: Option<usize>) {
        self.close(node, |connection| {
            other.is_none_or(|other| connection.ends.iter().any(|end| end.node == other))
        });
    }

    /// When the next packet reaches a machine that can read it.
    pub fn next_arrival(&self, machines: &[Machine]) -> Option<Duration> {
        let ends = self.ports.iter().filter(|port| port.expects_packets).flat_map(|port| &port.connections);
        ends.filter_map(|&(index, side)| {
            let [to, from] = [side, 1 - side].map(|side| &self.connections[index].ends[side]);
            let (due, _) = to.inbound.front()?;
            Some(self.path(from.node, to.node).cut_until.max(*due).max(machines[to.node].paused_until))
        })
        .min()
    }

    fn send(&mut self, connection: usize, from: usize, mut bytes: Vec<u8>, now: Duration) {
        let ends = &mut self.connections[connection].ends;
        let nodes = (ends[from].node, ends[1 - from].node);
        let path = self.paths.get_mut(&nodes).unwrap_or(&mut self.plain);
        self.ports[nodes.1].expects_packets = true;
        if path.impersonate
            && ends[from].cursor.is_some()
            && let Ok(Batch::Frames { previous, acknowledged, stamp, echo, frames: [_, ..], .. }) =
                Batch::take(&mut &bytes[..])
        {
            path.impersonate = false;
            let (certificates, signature, frames) = (&[][..], None, &[][..]);
            bytes = wire::encode(&Batch::Frames {
                previous,
                acknowledged,
                stamp,
                echo,
                certificates,
                signature,
                frames,
            });
        }
        let lost = if self.rng.f64() < self.loss { Duration::from_millis(200) } else { Duration::ZERO };
        ends[1 - from]
            .inbound
            .push_back((now + path.delay.mul_f64(1.0 + self.rng.f64() / 4.0) + lost, bytes));
    }

    /// Hands `node` what has arrived. Returns whether there was anything.
    pub fn receive(&mut self, node: usize, machines: &[Machine], now: Duration) -> bool {
        if !std::mem::take(&mut self.ports[node].expects_packets) {
            return false;
        }
        let mut any = false;
        for (index, side) in self.ports[node].connections.clone() {
            let from = self.connections[index].ends[1 - side].node;
            while now >= self.path(from, node).cut_until
                && let connection = &mut self.connections[index]
                && let end = &mut connection.ends[side]
                && let Some((_, bytes)) = end.inbound.pop_front_if(|(due, _)| *due <= now)
            {
                any = true;
                match (&end.link, &end.cursor) {
                    (Some(link), Some(_)) => connection.reset |= link.receive(&bytes).is_err(),
                    (Some(link), None) => {
                        end.cursor = link.confirm(&bytes).ok();
                        connection.reset |= end.cursor.is_none();
                    }
                    (None, _) => {
                        let accepted = machines[node].core.accept(machines[from].contact.key, &bytes);
                        self.send(index, side, accepted.reply, now);
                        let end = &mut self.connections[index].ends[side];
                        (end.link, end.cursor) = accepted.link.unzip();
                    }
                }
                if self.connections[index].reset {
                    break;
                }
            }
            self.ports[node].expects_packets |= !self.connections[index].ends[side].inbound.is_empty();
        }
        self.close(node, |connection| connection.reset);
        any
    }

    /// Sends what `node` has ready.
    pub fn flush(&mut self, node: usize, machines: &[Machine], now: Duration) {
        let mut ready = Vec::new();
        machines[node].core.take_ready_links(&mut ready);
        ready.iter().filter(|link| !link.is_bound()).for_each(|link| self.dial(node, link, machines, now));
        for (index, side) in self.ports[node].connections.clone() {
            let End { link: Some(link), cursor: Some(cursor), .. } = &mut self.connections[index].ends[side]
            else {
                continue;
            };
            if link.urgency().is_some() && self.rng.f64() < self.repeats {
                *cursor = Cursor::default();
            }
            for batch in std::iter::from_fn(|| link.transmit(cursor)).collect::<Vec<_>>() {
                self.send(index, side, batch.to_vec(), now);
            }
        }
    }

    /// Drops connections that serve nothing any more, and dials for links that need one.
    pub fn maintain(&mut self, node: usize, machines: &[Machine], now: Duration) {
        let finished = |end: &End| end.link.as_ref().is_none_or(|link| link.is_fenced());
        self.close(node, |connection| connection.ends.iter().all(finished));
        machines[node].core.links().iter().for_each(|link| self.dial(node, link, machines, now));
    }

    fn dial(&mut self, node: usize, link: &Arc<Link>, machines: &[Machine], now: Duration) {
        let serves = |end: &End| end.link.as_ref().is_some_and(|served| Arc::ptr_eq(served, link));
        let open = self.ports[node].connections.iter().map(|&(index, _)| &self.connections[index]);
        let newest = open.filter(|c| c.ends.iter().any(serves)).map(|c| c.opened).max();
        let connected = newest.is_some_and(|opened| now < opened + 6 * REDIAL || !link.is_overdue());
        if link.is_closed()
            || connected
            || self.last_dial.get(&link.id()).is_some_and(|last| now < *last + REDIAL)
        {
            return;
        }
        self.last_dial.insert(link.id(), now);
        let contact = link.contact();
        let found = machines.iter().position(|m| m.contact.key == contact.key && m.alive);
        let Some(other) = found.filter(|other| contact.hints.contains(&machines[*other].contact.hints[0]))
        else {
            return;
        };
        let end = |node, link| End { node, link, cursor: None, inbound: VecDeque::new() };
        let ends = [end(node, Some(link.clone())), end(other, None)];
        let index = self.connections.len();
        self.connections.push(Connection { ends, opened: now, reset: false });
        self.ports[node].connections.push((index, 0));
        self.ports[other].connections.push((index, 1));
        self.send(index, 0, link.hello(), now);
    }
}
