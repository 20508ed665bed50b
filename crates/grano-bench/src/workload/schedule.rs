//! What the workload's faults and slow intervals mean for each peer at each instant.

use std::ops::Range;

use super::{BRIEF_S, Fault, FaultKind, Workload};
use crate::clock::{Nanos, SECOND, from_seconds};

/// A peer stays affected for this long after its fault or slow interval ends.
const AFTERMATH: Nanos = 20 * SECOND;

/// Brief faults with less than this between them can add up to one long outage of a link.
const RESPITE_S: f64 = 2.0;

/// The age of a reference: how many outages had ended when it was acquired.
pub type Era = u16;

/// One node's fault, or the time for which it has lost both keepers.
struct Outage {
    span: Range<Nanos>,
    /// The index of the fault behind it.
    fault: usize,
    /// References of this era or an earlier one are older than the outage's end.
    last_era: Era,
    /// Whether references and operations must survive it.
    is_harmless: bool,
}

pub struct Schedule {
    outages: Vec<Vec<Outage>>,
    /// When outages end, in ascending order.
    ends: Vec<Nanos>,
    /// For each node, when its process is dead or stopped.
    stops: Vec<Vec<Range<Nanos>>>,
    /// For each node, when its process is killed.
    kills: Vec<Vec<Nanos>>,
    slow: Vec<(u32, Range<Nanos>)>,
    lost_keepers: Vec<usize>,
    /// For each fault, whether it excuses no error.
    harmless: Vec<bool>,
}

impl Schedule {
    /// `slack` widens every fault at both ends, for faults that come from outside.
    pub fn new(workload: &Workload, slack: Nanos) -> Self {
        let span = |at_s: f64, end_s: f64| from_seconds(at_s) - slack..from_seconds(end_s) + slack;
        let faults_on = |node: usize| {
            workload.faults.iter().enumerate().filter(move |(_, fault)| fault.nodes.contains(&node))
        };
        let mut schedule = Self {
            outages: Vec::new(),
            ends: Vec::new(),
            stops: Vec::new(),
            kills: Vec::new(),
            slow: Vec::new(),
            lost_keepers: Vec::new(),
            harmless: workload.faults.iter().map(|fault| is_harmless(fault, &workload.faults)).collect(),
        };
        for node in 0..workload.nodes {
            let outage = |fault: usize, span| Outage {
                span,
                fault,
                last_era: 0,
                is_harmless: schedule.harmless[fault],
            };
            let mut outages: Vec<_> =
                faults_on(node).map(|(index, f)| outage(index, span(f.at_s, f.end_s()))).collect();
            let named = outages.len();
            if let Some([first, second]) = workload.keepers_of(node) {
                for ((i, a), (j, b)) in faults_on(first).flat_map(|a| faults_on(second).map(move |b| (a, b)))
                {
                    if let Some(both) = both_away(a, b) {
                        outages.push(outage(if a.at_s > b.at_s { i } else { j }, span(both.start, both.end)));
                    }
                }
            }
            if named == 0 && !outages.is_empty() {
                schedule.lost_keepers.push(node);
            }
            schedule.outages.push(outages);
            let stops = faults_on(node).map(|(_, fault)| fault).filter(|fault| fault.kind.stops());
            let kills = stops.clone().filter(|fault| fault.kind.kills());
            schedule.stops.push(stops.map(|fault| span(fault.at_s, fault.end_s())).collect());
            schedule.kills.push(kills.map(|fault| from_seconds(fault.at_s) - slack).collect());
        }
        schedule.ends = schedule.outages.iter().flatten().map(|outage| outage.span.end).collect();
        schedule.ends.sort_unstable();
        schedule.ends.dedup();
        for outage in schedule.outages.iter_mut().flatten() {
            outage.last_era = schedule.ends.partition_point(|&end| end < outage.span.end) as Era;
        }
        for slow in &workload.slow_peers {
            schedule.slow.push((slow.peer, from_seconds(slow.at_s)..from_seconds(slow.at_s + slow.for_s)));
        }
        schedule
    }

    /// Whether the workload has no fault and no slow peer.
    pub fn is_calm(&self) -> bool {
        self.ends.is_empty() && self.slow.is_empty()
    }

    pub fn is_harmless(&self, fault: usize) -> bool {
        self.harmless[fault]
    }

    fn outages_of(&self, peer: u32) -> &[Outage] {
        &self.outages[peer as usize % self.outages.len()]
    }

    /// Whether any of the peers is affected at any instant from `from` to `to`.
    pub fn affects(&self, peers: &[u32], from: Nanos, to: Nanos) -> bool {
        self.faults_affecting(peers, from, to).next().is_some() || self.is_slow(peers, from, to)
    }

    /// Whether any of them is affected by something that may make an operation fail.
    pub fn excuses(&self, peers: &[u32], from: Nanos, to: Nanos) -> bool {
        let mut outages = peers.iter().flat_map(|&peer| self.outages_of(peer));
        outages.any(|outage| !outage.is_harmless && lingers(&outage.span, from, to))
            || self.is_slow(peers, from, to)
    }

    fn is_slow(&self, peers: &[u32], from: Nanos, to: Nanos) -> bool {
        self.slow.iter().any(|(peer, span)| peers.contains(peer) && lingers(span, from, to))
    }

    /// The faults that affect any of the peers at any instant from `from` to `to`, with repeats.
    pub fn faults_affecting(&self, peers: &[u32], from: Nanos, to: Nanos) -> impl Iterator<Item = usize> {
        let outages = peers.iter().flat_map(|&peer| self.outages_of(peer));
        outages.filter(move |outage| lingers(&outage.span, from, to)).map(|outage| outage.fault)
    }

    /// The fault most likely to have broken a reference of that era between the peers: the latest
    /// that could have.
    pub fn blame(&self, peers: &[u32], era: Era, now: Nanos) -> Option<usize> {
        let outages = peers.iter().flat_map(|&peer| self.outages_of(peer)).filter(|o| !o.is_harmless);
        let suspects =
            outages.filter(|o| o.span.start <= now && (era <= o.last_era || lingers(&o.span, now, now)));
        let guilt = |outage: &&Outage| (era <= outage.last_era, outage.span.start);
        suspects.max_by_key(guilt).map(|outage| outage.fault)
    }

    /// The latest fault to have struck any of the peers by `now`.
    pub fn latest_fault(&self, peers: &[u32], now: Nanos) -> Option<usize> {
        let outages = peers.iter().flat_map(|&peer| self.outages_of(peer));
        let begun = outages.filter(|outage| outage.span.start <= now);
        begun.max_by_key(|outage| outage.span.start).map(|outage| outage.fault)
    }

    pub fn era(&self, now: Nanos) -> Era {
        self.ends.partition_point(|&end| end <= now) as Era
    }

    /// Whether a reference of that era is older than the end of a harmful outage of `node`.
    pub fn is_stale(&self, node: usize, era: Era, now: Nanos) -> bool {
        self.outages[node].iter().any(|o| !o.is_harmless && o.span.start <= now && era <= o.last_era)
    }

    pub fn is_stopped(&self, node: usize, at: Nanos) -> bool {
        self.stops[node].iter().any(|span| span.contains(&at))
    }

    /// How many times the node has been killed by `now`.
    pub fn life(&self, node: usize, now: Nanos) -> usize {
        self.kills[node].iter().filter(|&&at| at <= now).count()
    }

    pub fn lives(&self, node: usize) -> usize {
        self.kills[node].len() + 1
    }

    /// Whether no fault ever touches the node or takes both its keepers.
    pub fn is_spared(&self, node: usize) -> bool {
        self.outages[node].is_empty()
    }

    /// Nodes that no fault names, but that are cut off from both keepers at some time.
    pub fn lost_keepers(&self) -> &[usize] {
        &self.lost_keepers
    }
}

fn lingers(span: &Range<Nanos>, from: Nanos, to: Nanos) -> bool {
    span.start <= to && from < span.end + AFTERMATH
}

/// Whether `fault` is brief, even together with the brief ones around it, and is over before a worse one starts.
fn is_harmless(fault: &Fault, faults: &[Fault]) -> bool {
    let (mut from, mut to) = (fault.at_s, fault.end_s());
    let widens = |other: &Fault, from: f64, to: f64| {
        let is_near = other.at_s < to + RESPITE_S && from < other.end_s() + RESPITE_S;
        other.is_brief() && is_near && (other.at_s < from || to < other.end_s())
    };
    while let Some(other) = faults.iter().find(|other| widens(other, from, to)) {
        (from, to) = (from.min(other.at_s), to.max(other.end_s()));
    }
    let cuts_in = |other: &Fault| !other.is_brief() && (from..to + RESPITE_S).contains(&other.at_s);
    to <= from + BRIEF_S && !faults.iter().any(cuts_in)
}

/// The seconds for which two keepers, struck by one fault each, are both of no use.
fn both_away(a: &Fault, b: &Fault) -> Option<Range<f64>> {
    let (start, first_back) = (a.at_s.max(b.at_s), if a.end_s() < b.end_s() { a } else { b });
    // A restarted keeper may not vote until it has heard from the other one.
    let end = if first_back.kind.kills() { a.end_s().max(b.end_s()) } else { first_back.end_s() };
    // One that has been drained still votes.
    (start <= first_back.end_s() && a.kind != FaultKind::Move && b.kind != FaultKind::Move)
        .then_some(start..end)
}

impl Workload {
    /// Whether a fault on the node outlasts the run.
    pub fn loses(&self, node: usize) -> bool {
        self.faults.iter().any(|fault| fault.nodes.contains(&node) && fault.end_s() >= self.deadline_s())
    }
}
