//! One node's arrivals, with the workload's rates and destinations.

use fastrand::Rng;

use super::frame::{CALL, Frame, NOWHERE, SHARE, UNTIMED};
use crate::clock::{self, Nanos, SECOND};
use crate::workload::{Graph, WARM_UP_S, Weighted, Workload};

const SMALL_CALL: u32 = 64;

pub struct Traffic<'a> {
    workload: &'a Workload,
    graph: Graph,
    node: usize,
    peers: Vec<u32>,
    actors: Weighted,
    hot: Weighted,
    rows: Weighted,
    arrivals_per_s: f64,
    share_fraction: f64,
    random: Rng,
    /// When the next arrival is scheduled.
    pub next: Nanos,
}

impl<'a> Traffic<'a> {
    pub fn new(workload: &'a Workload, node: usize) -> Self {
        let graph = Graph::new(workload);
        let peers: Vec<_> = workload.peers_on(node).collect();
        let actors = Weighted::new(peers.iter().map(|&peer| graph.weights[peer as usize]));
        let rows = Weighted::new(workload.msg_mix.iter().map(|row| row.weight));
        let messages: f64 = workload.msg_mix.iter().map(|row| row.weight * f64::from(row.train)).sum();
        let arrivals_per_s = workload.msg_rate * rows.total() / messages + workload.share_rate;
        let mut traffic = Self {
            workload,
            graph,
            node,
            peers,
            hot: Weighted::new((1..=workload.hot_objects.count).map(|rank| 1.0 / f64::from(rank))),
            rows,
            arrivals_per_s: arrivals_per_s * actors.total(),
            actors,
            share_fraction: workload.share_rate / arrivals_per_s,
            random: workload.random("echo", node as u64),
            next: 0,
        };
        traffic.advance();
        traffic
    }

    /// The nodes that a real run would have met in its setup.
    pub fn acquaintances(&self) -> impl Iterator<Item = usize> {
        let contacts = self.peers.iter().flat_map(|&peer| self.graph.contacts[peer as usize].iter().copied());
        contacts.chain(0..self.workload.hot_objects.count).map(|peer| self.workload.node_of(peer))
    }

    fn advance(&mut self) {
        self.next += clock::from_seconds(-(1.0 - self.random.f64()).ln() / self.arrivals_per_s);
    }

    fn contact_of(&mut self, peer: u32) -> u32 {
        let contacts = &self.graph.contacts[peer as usize];
        contacts[self.random.usize(..contacts.len())]
    }

    /// The next arrival: where to send which frame, and how many times.
    pub fn take(&mut self) -> (usize, Frame, u32) {
        let (workload, node, scheduled) = (self.workload, self.node, self.next);
        self.advance();
        let alice = self.peers[self.actors.draw(&mut self.random)];
        let is_hot = workload.hot_objects.count > 0 && self.random.f64() < workload.hot_objects.prob;
        let hot = is_hot.then(|| self.hot.draw(&mut self.random) as u32).filter(|&host| host != alice);
        let carol = hot.unwrap_or_else(|| self.contact_of(alice));
        let host = workload.node_of(carol);
        let timed =
            |kind, counts| if counts && scheduled >= WARM_UP_S as Nanos * SECOND { kind } else { UNTIMED };
        let blank = Frame { scheduled, ..bytemuck::Zeroable::zeroed() };
        if self.random.f64() < self.share_fraction {
            // A list that holds only the host leaves a share between two nodes, which is not timed.
            let bob = (0..16).map(|_| self.contact_of(alice)).find(|&bob| bob != carol).unwrap_or(carol);
            let bob = workload.node_of(bob);
            let hops = [(node, bob), (bob, host), (host, node)];
            let round_trips_ms: f64 = hops.iter().map(|&(from, to)| workload.added_rtt_ms(from, to)).sum();
            let frame = Frame {
                travel: clock::from_seconds(round_trips_ms / 2000.0),
                route: [host as u32, node as u32],
                body_bytes: SMALL_CALL,
                onward_bytes: SMALL_CALL,
                timed: timed(SHARE, hops.iter().all(|(from, to)| from != to)),
                ..blank
            };
            return (bob, frame, 1);
        }
        let row = workload.msg_mix[self.rows.draw(&mut self.random)];
        let reply = u32::try_from(row.reply_bytes).ok();
        let frame = Frame {
            route: [reply.map_or(NOWHERE, |_| node as u32), NOWHERE],
            body_bytes: row.request_bytes,
            onward_bytes: reply.unwrap_or(0),
            timed: timed(CALL, reply.is_some() && host != node),
            ..blank
        };
        (host, frame, row.train)
    }
}
