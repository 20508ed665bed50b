//! What each phase of a run has taken.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::node::Usage;
use super::tally::Tally;
use crate::check::{Histogram, Spread};
use crate::clock::{Nanos, cpu_time, monotonic, to_seconds};

#[derive(Serialize)]
pub struct Report {
    pub clients: u32,
    pub seed: u64,
    pub phases: Vec<Phase>,
    pub violations: u64,
    pub examples: Vec<String>,
    /// Why the run has failed, apart from violations.
    pub failures: Vec<String>,
}

/// All counts at one moment.
pub struct Reading {
    at: Nanos,
    own_cpu: Nanos,
    nodes: Vec<Usage>,
    times: [Histogram; 3],
}

impl Reading {
    pub fn new(nodes: Vec<Usage>, Tally { times, .. }: &Tally) -> Self {
        let times = [&times.line, &times.share, &times.lateness].map(|it| it.snapshot());
        Self { at: monotonic(), own_cpu: cpu_time(), nodes, times }
    }

    /// For a process that is about to be replaced.
    pub fn forget_first_node(&mut self) {
        self.nodes[0] = Usage { ledger_term: self.nodes[0].ledger_term, ..Usage::default() };
    }
}

#[derive(Serialize)]
pub struct Phase {
    pub name: &'static str,
    pub seconds: f64,
    /// At its end.
    pub following: usize,
    pub nodes: Vec<NodeUse>,
    pub line_ms: Spread,
    pub share_ms: Spread,
    /// The clients' cores, and how late their turns were. Over a second spoils the run.
    pub client_cores: f64,
    pub lateness_ms: Spread,
    pub errors: BTreeMap<String, u64>,
}

#[derive(Serialize)]
pub struct NodeUse {
    pub cores: f64,
    pub resident_mb: f64,
    pub connections: u64,
    pub datagrams_per_second: f64,
    pub dials: u64,
    pub handshakes: u64,
    /// By how much its ledger's term has risen.
    pub elections: u64,
}

impl Phase {
    pub fn between(name: &'static str, before: &Reading, after: &Reading, tally: &Tally) -> Self {
        let seconds = to_seconds(after.at - before.at);
        let node = |(old, new): (&Usage, &Usage)| NodeUse {
            cores: to_seconds(new.cpu - old.cpu) / seconds,
            resident_mb: new.resident_bytes as f64 / 1e6,
            connections: new.connections,
            datagrams_per_second: new.datagrams.saturating_sub(old.datagrams) as f64 / seconds,
            dials: new.dials.saturating_sub(old.dials),
            handshakes: new.handshakes.saturating_sub(old.handshakes),
            elections: new.ledger_term.saturating_sub(old.ledger_term),
        };
        let [line_ms, share_ms, lateness_ms] =
            [0, 1, 2].map(|it| after.times[it].since(&before.times[it]).spread());
        Self {
            name,
            seconds,
            following: tally.followers().count(),
            nodes: before.nodes.iter().zip(&after.nodes).map(node).collect(),
            line_ms,
            share_ms,
            client_cores: to_seconds(after.own_cpu - before.own_cpu) / seconds,
            lateness_ms,
            errors: std::mem::take(&mut tally.errors.lock()),
        }
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = |time: Option<f64>| time.map_or("never".into(), |it| format!("{it:.1} ms"));
        let Self { name, seconds, following, client_cores, .. } = self;
        writeln!(f, "{name}: {seconds:.1} s, and then {following} clients follow")?;
        for (index, node) in self.nodes.iter().enumerate() {
            let NodeUse {
                cores,
                resident_mb,
                connections,
                datagrams_per_second,
                dials,
                handshakes,
                elections,
            } = node;
            write!(f, "  node {index}: {cores:.2} cores, {resident_mb:.0} MB, {connections} connections, ")?;
            writeln!(
                f,
                "{datagrams_per_second:.0} datagrams/s, {handshakes} handshakes, {dials} dials, {elections} elections"
            )?;
        }
        for (what, it) in [("lines", &self.line_ms), ("shares", &self.share_ms)] {
            if it.count > 0 {
                writeln!(
                    f,
                    "  {} {what}: p50 {}, p99 {}, p99.9 {}",
                    it.count,
                    ms(it.p50),
                    ms(it.p99),
                    ms(it.p999)
                )?;
            }
        }
        writeln!(f, "  clients: {client_cores:.2} cores, late by {} at p99", ms(self.lateness_ms.p99))?;
        self.errors.iter().try_for_each(|(error, count)| writeln!(f, "  {count} times, {error}"))
    }
}
