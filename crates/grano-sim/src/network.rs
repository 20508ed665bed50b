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
    pub paths: Vec<Vec<Path>>,
    /// The chance that a packet is lost, and so held up, with all behind it, until it is sent again.
    pub loss: f64,
    /// The chance that a flush repeats every unacknowledged batch.
    pub repeats: f64,
    connections: Vec<Connection>,
    last_dial: BTreeMap<u64, Duration>,
    rng: fastrand::Rng,
}

impl Network {
    pub fn new(nodes: usize, delay: Duration, rng: fastrand::Rng) -> Network {
        let paths = vec![vec![Path { delay, ..Path::default() }; nodes]; nodes];
        Network { paths, loss: 0.0, repeats: 0.0, connections: Vec::new(), last_dial: BTreeMap::new(), rng }
    }

    /// Loses every connection between two nodes, or all of one node's, with whatever was in flight.
    pub fn reset(&mut self, node: usize, other: Option<usize>) {
        self.connections.retain(|connection| {
            let nodes = connection.ends.each_ref().map(|end| end.node);
            !nodes.contains(&node) || other.is_some_and(|other| !nodes.contains(&other))
        });
    }

    /// When the next packet reaches a machine that can read it.
    pub fn next_arrival(&self, machines: &[Machine]) -> Option<Duration> {
        let ends = self.connections.iter().flat_map(|c| [(&c.ends[0], &c.ends[1]), (&c.ends[1], &c.ends[0])]);
        ends.filter_map(|(to, from)| {
            let (due, _) = to.inbound.front()?;
            Some(self.paths[from.node][to.node].cut_until.max(*due).max(machines[to.node].paused_until))
        })
        .min()
    }

    fn send(&mut self, connection: usize, from: usize, mut bytes: Vec<u8>, now: Duration) {
        let ends = &mut self.connections[connection].ends;
        let path = &mut self.paths[ends[from].node][ends[1 - from].node];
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
        let mut any = false;
        for index in 0..self.connections.len() {
            let Some(side) = self.connections[index].ends.iter().position(|end| end.node == node) else {
                continue;
            };
            let from = self.connections[index].ends[1 - side].node;
            while now >= self.paths[from][node].cut_until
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
        }
        self.connections.retain(|connection| !connection.reset);
        any
    }

    /// Sends what `node` has ready.
    pub fn flush(&mut self, node: usize, machines: &[Machine], now: Duration) {
        let mut ready = Vec::new();
        machines[node].core.take_ready_links(&mut ready);
        ready.iter().filter(|link| !link.is_bound()).for_each(|link| self.dial(node, link, machines, now));
        for index in 0..self.connections.len() {
            let Some(side) = self.connections[index].ends.iter().position(|end| end.node == node) else {
                continue;
            };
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
        self.connections.retain(|connection| {
            let finished = |end: &End| end.link.as_ref().is_none_or(|link| link.is_fenced());
            !connection.ends.iter().all(finished)
        });
        machines[node].core.links().iter().for_each(|link| self.dial(node, link, machines, now));
    }

    fn dial(&mut self, node: usize, link: &Arc<Link>, machines: &[Machine], now: Duration) {
        let serves = |end: &End| end.link.as_ref().is_some_and(|served| Arc::ptr_eq(served, link));
        let newest = self.connections.iter().filter(|c| c.ends.iter().any(serves)).map(|c| c.opened).max();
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
        self.connections.push(Connection { ends, opened: now, reset: false });
        self.send(self.connections.len() - 1, 0, link.hello(), now);
    }
}
