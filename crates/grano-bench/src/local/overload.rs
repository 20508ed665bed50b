//! `grano bench micro overload`: the main job's mix on four nodes of one core each, offered more than fits.
//!
//! The supervisor reads the nodes' records while they run, so work counts when it ends and not when it was due.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::cluster::{Cluster, NodeOptions};
use crate::check::{Count, Histogram, Latency, Phase};
use crate::clock::{NEVER, Nanos, SECOND, from_seconds, monotonic, to_seconds};
use crate::conditions::Network;
use crate::plan::Plan;
use crate::workload::{WARM_UP_S, Workload};

pub const NODES: usize = 4;
/// The rates are the main job's for this many nodes. Bursts scale them.
const MESSAGES_PER_S: f64 = 120_000.0;
const MIX: &str = "
    share_rate = 8000
    tenant_skew = 0.7
    community = [50, 0.7]
    contacts = 30
    hot_objects = [10, 0.05]
    msg_mix = [[70, 64, 64, 1], [25, 200, -1, 4], [5, 128, 2048, 1]]
    give_away_prob = 0.25
    reshare = [0.02, 2, 3]
    lifetime_mix = [[5, -1], [35, 0], [40, 10], [20, 300]]
";
const OBJECTS_PER_PEER: usize = 3000;
/// The search for the peak raises the rate each second, from a tenth of the above to 50 times that.
const FIRST_STEP: f64 = 0.1;
const STEP: f64 = 1.3;
const STEPS: i32 = 25;
/// How long the nodes have to recover, at half the peak.
const RECOVERY_S: f64 = 20.0;
/// They have recovered once calls succeed at this p99 for one reading.
const NORMAL_P99_MS: f64 = 50.0;
const READING: Nanos = SECOND / 4;

#[derive(Serialize)]
pub struct Figures {
    peak_per_s: f64,
    goodput_2x: f64,
    goodput_5x: f64,
    /// This and the next are of the worse burst. `None` is infinite.
    admitted_p99_ms: Option<f64>,
    recovered_s: Option<f64>,
    broken_refs: u64,
}

/// What all the nodes have done so far.
struct Reading {
    at: Nanos,
    messages: u64,
    calls: Histogram,
    broken_refs: u64,
}

impl Reading {
    /// Waits until `at`, and fails if a promise has been broken.
    fn take(cluster: &mut Cluster, at: Nanos) -> Result<Self> {
        cluster.wait(at, |_| false)?;
        let mut reading =
            Self { at: cluster.clock.now(), messages: 0, calls: Histogram::default(), broken_refs: 0 };
        for board in cluster.records.iter().map(|records| records.board) {
            let violations = board.violation_notes.read();
            ensure!(violations.is_empty(), "a promise was broken: {}", violations[0]);
            reading.messages += board.counts[Count::MessagesDone as usize].load(Relaxed);
            reading.broken_refs += board.counts[Count::BystanderBrokenRefs as usize].load(Relaxed);
            reading.calls.merge(&board.latencies[Latency::Call as usize].snapshot());
        }
        Ok(reading)
    }

    fn rate_since(&self, earlier: &Self) -> f64 {
        (self.messages - earlier.messages) as f64 / to_seconds(self.at - earlier.at)
    }
}

struct Burst {
    rate: f64,
    admitted_p99_ms: Option<f64>,
    recovered_s: Option<f64>,
    broken_refs: u64,
}

/// The nodes run on `cores`, and each burst lasts `seconds`.
pub fn measure(cores: &[usize], peers: usize, seconds: u64) -> Result<Figures> {
    let peak = find_peak(cores, peers)?;
    let burst = |factor| offer_burst(cores, peers, peak, factor, seconds as f64);
    let (twice, five_times) = (burst(2.0)?, burst(5.0)?);
    let worse = |figure: fn(&Burst) -> Option<f64>| Some(figure(&twice)?.max(figure(&five_times)?));
    Ok(Figures {
        peak_per_s: peak.round(),
        goodput_2x: twice.rate / peak,
        goodput_5x: five_times.rate / peak,
        admitted_p99_ms: worse(|burst| burst.admitted_p99_ms),
        recovered_s: worse(|burst| burst.recovered_s),
        broken_refs: twice.broken_refs + five_times.broken_refs,
    })
}

/// The most messages that end in one second, as the rate rises until under two thirds of it get through.
fn find_peak(cores: &[usize], peers: usize) -> Result<f64> {
    let steps: Vec<_> = (0..STEPS).map(|step| (1.0, MESSAGES_PER_S * FIRST_STEP * STEP.powi(step))).collect();
    offer(cores, peers, &steps, |cluster, start| {
        let (mut peak, mut last) = (0.0, Reading::take(cluster, start)?);
        for (second, &(_, offered)) in (1..).zip(&steps) {
            let reading = Reading::take(cluster, start + second * SECOND)?;
            let rate = reading.rate_since(&last);
            (peak, last) = (rate.max(peak), reading);
            if peak > 0.0 && rate < offered * 2.0 / 3.0 {
                break;
            }
        }
        ensure!(peak > 0.0, "no message got through");
        Ok(peak)
    })
}

fn offer_burst(cores: &[usize], peers: usize, peak: f64, factor: f64, seconds: f64) -> Result<Burst> {
    let steps = [(1.0, peak / 2.0), (seconds, peak * factor), (RECOVERY_S, peak / 2.0)];
    offer(cores, peers, &steps, |cluster, start| {
        let before = Reading::take(cluster, start + SECOND)?;
        let mut last = Reading::take(cluster, before.at + from_seconds(seconds))?;
        let (end, rate, mut admitted) = (last.at, last.rate_since(&before), last.calls.since(&before.calls));
        admitted.infinite = 0;
        let mut recovered_s = None;
        while recovered_s.is_none() && to_seconds(last.at - end) < RECOVERY_S {
            let reading = Reading::take(cluster, last.at + READING)?;
            let calls = reading.calls.since(&last.calls).spread();
            let is_normal = calls.count > 0 && calls.p99.is_some_and(|p99| p99 <= NORMAL_P99_MS);
            (recovered_s, last) = (is_normal.then(|| to_seconds(last.at - end)), reading);
        }
        let admitted_p99_ms = admitted.spread().p99.filter(|_| admitted.count() > 0);
        Ok(Burst { rate, admitted_p99_ms, recovered_s, broken_refs: last.broken_refs })
    })
}

/// Offers each step's messages a second for its seconds, until `watch` returns. That is told when they start.
fn offer<T>(
    cores: &[usize],
    peers: usize,
    steps: &[(f64, f64)],
    watch: impl FnOnce(&mut Cluster, Nanos) -> Result<T>,
) -> Result<T> {
    // Nothing is timed during a run's warm-up, so that has no load, and the clock starts near its end.
    let (mut end, mut bursts) = (0.0, Vec::new());
    for &(seconds, rate) in [(WARM_UP_S as f64, 0.0)].iter().chain(steps) {
        bursts.push([end, seconds, rate / MESSAGES_PER_S, rate / MESSAGES_PER_S]);
        end += seconds;
    }
    let objects = peers * OBJECTS_PER_PEER;
    let text = format!(
        "nodes = {NODES}\npeers = {peers}\nobjects = {objects}\nmsg_rate = {MESSAGES_PER_S}\n\
         duration_s = {end}\nbursts = {bursts:?}\n{MIX}"
    );
    let (plan, start) = (Plan::new(Workload::parse(&text, &[])?, 0)?, WARM_UP_S as Nanos * SECOND);
    let options = NodeOptions { cores, ..NodeOptions::default() };
    let mut cluster = Cluster::start(&plan, Network::start(&plan.workload.network)?, options)?;
    cluster.wait(NEVER, |cluster| cluster.records.iter().all(|records| records.phase() == Phase::Ready))?;
    cluster.start_clock(monotonic() - start + super::RUN_UP);
    watch(&mut cluster, start)
}
