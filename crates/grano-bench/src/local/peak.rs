//! `grano bench micro peak` and `hotspot`: the main job's mix on four nodes of one core each, offered
//! more than fits.
//!
//! The supervisor reads the nodes' records while they run, so work counts when it ends and not when it was due.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::cluster::{Cluster, NodeOptions};
use crate::check::{Count, Histogram, Latency, Phase, Records};
use crate::clock::{NEVER, Nanos, SECOND, from_seconds, monotonic, to_seconds};
use crate::conditions::Network;
use crate::load::{BUSY_HOST, Rig};
use crate::plan::Plan;
use crate::workload::{WARM_UP_S, Workload};

pub const NODES: usize = 4;
/// How many arrivals a generator issues in one job, by default.
pub const BATCH: u64 = 512;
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
/// These first steps ask under half a core of the busy host.
const LIGHT_STEPS: Nanos = 3;
/// The nodes are then held at this multiple of the best rate so far, until they are saturated.
const SATURATION: f64 = 1.5;
/// They are once less than this part of it gets through.
const KEEPING_UP: f64 = 0.9;
/// How long the nodes have to recover, at half the peak.
const RECOVERY_S: f64 = 20.0;
/// They have recovered once calls succeed at this p99 for one reading.
const NORMAL_P99_MS: f64 = 50.0;
const READING: Nanos = SECOND / 4;

/// What is offered too much.
#[derive(Clone, Copy, PartialEq)]
pub enum Target {
    /// Every node, each by its own generator. What counts is the messages that end.
    AllNodes,
    /// One host, by the others. What counts is the methods that it runs.
    BusyHost,
}

pub struct Trial<'a> {
    pub target: Target,
    /// One for each node.
    pub cores: &'a [usize],
    pub peers: usize,
    /// The length of each burst.
    pub seconds: f64,
    /// The most arrivals that a generator issues in one job.
    pub batch: u64,
}

#[derive(Serialize)]
pub struct Figures {
    peak_per_s: f64,
    goodput_2x: f64,
    goodput_5x: f64,
    /// This and the next are of the worse burst. `None` is infinite.
    admitted_p99_ms: Option<f64>,
    recovered_s: Option<f64>,
    broken_refs: u64,
    burst_2x: Burst,
    burst_5x: Burst,
}

#[derive(Serialize)]
struct Burst {
    per_s: f64,
    arrivals: u64,
    dropped_arrivals: u64,
    calls: Outcomes,
    shares: Outcomes,
    /// Calls to the nodes that are not overloaded.
    #[serde(skip_serializing_if = "Option::is_none")]
    bystander_calls: Option<Outcomes>,
    recovered_s: Option<f64>,
    broken_refs: u64,
}

#[derive(Serialize)]
struct Outcomes {
    succeeded: u64,
    failed: u64,
    /// Of those that succeeded.
    p99_ms: Option<f64>,
}

impl From<Histogram> for Outcomes {
    fn from(mut times: Histogram) -> Self {
        let failed = std::mem::take(&mut times.infinite);
        Self { succeeded: times.count(), failed, p99_ms: times.spread().p99.filter(|_| times.count() > 0) }
    }
}

/// What all the nodes have done so far.
struct Reading {
    at: Nanos,
    /// What counts for the target.
    served: u64,
    arrivals: u64,
    dropped: u64,
    /// Those to the target.
    calls: Histogram,
    bystander_calls: Option<Histogram>,
    shares: Histogram,
    broken_refs: u64,
}

impl Reading {
    fn rate_since(&self, earlier: &Self) -> f64 {
        (self.served - earlier.served) as f64 / to_seconds(self.at - earlier.at)
    }

    /// A dropped arrival counts as a call that failed.
    fn is_normal_since(&self, earlier: &Self) -> bool {
        let mut calls = self.calls.since(&earlier.calls);
        calls.infinite += self.dropped - earlier.dropped;
        calls.count() > 0 && calls.spread().p99.is_some_and(|p99| p99 <= NORMAL_P99_MS)
    }
}

/// A rate of the target's work, and the rate of messages that asks for it.
#[derive(Clone, Copy)]
struct Peak {
    served: f64,
    offered: f64,
}

impl Trial<'_> {
    pub fn measure(&self) -> Result<Figures> {
        let peak = self.find_peak()?;
        let (twice, five_times) = (self.offer_burst(peak, 2.0)?, self.offer_burst(peak, 5.0)?);
        let worse = |figure: fn(&Burst) -> Option<f64>| Some(figure(&twice)?.max(figure(&five_times)?));
        Ok(Figures {
            peak_per_s: peak.served.round(),
            goodput_2x: twice.per_s / peak.served,
            goodput_5x: five_times.per_s / peak.served,
            admitted_p99_ms: worse(|burst| burst.calls.p99_ms),
            recovered_s: worse(|burst| burst.recovered_s),
            broken_refs: twice.broken_refs + five_times.broken_refs,
            burst_2x: twice,
            burst_5x: five_times,
        })
    }

    /// Waits until `at`, and fails if a promise has been broken.
    fn read(&self, cluster: &mut Cluster, at: Nanos) -> Result<Reading> {
        cluster.wait(at, |_| false)?;
        cluster.check_promises()?;
        let of = |records: &Records, count: Count| records.board.counts[count as usize].load(Relaxed);
        let sum = |count| cluster.records.iter().map(|records| of(records, count)).sum();
        let times = |latency| cluster.latencies(latency);
        let (served, calls, bystander_calls) = match self.target {
            Target::AllNodes => (sum(Count::MessagesDone), Latency::Call, None),
            Target::BusyHost => {
                (of(&cluster.records[BUSY_HOST], Count::Deliveries), Latency::BusyCall, Some(Latency::Call))
            }
        };
        Ok(Reading {
            at: cluster.clock.now(),
            served,
            arrivals: sum(Count::Scheduled),
            dropped: sum(Count::Dropped),
            calls: times(calls),
            bystander_calls: bystander_calls.map(times),
            shares: times(Latency::Share),
            broken_refs: sum(Count::BystanderBrokenRefs),
        })
    }

    /// The ramp's best second, or the rate at saturation if that is higher. A node does more in larger batches.
    fn find_peak(&self) -> Result<Peak> {
        let mut peak = self.ramp()?;
        loop {
            let rate = self.offer(&[(1.0 + self.seconds, peak.offered * SATURATION)], |cluster, start| {
                let before = self.read(cluster, start + SECOND)?;
                Ok(self.read(cluster, before.at + from_seconds(self.seconds))?.rate_since(&before))
            })?;
            let gain = (rate / peak.served).max(1.0);
            peak = Peak { served: peak.served * gain, offered: peak.offered * gain };
            if gain < SATURATION * KEEPING_UP {
                return Ok(peak);
            }
        }
    }

    /// The best second, as the rate rises until under two thirds of it get through.
    fn ramp(&self) -> Result<Peak> {
        let rates = (0..STEPS).map(|step| MESSAGES_PER_S * FIRST_STEP * STEP.powi(step));
        let steps: Vec<_> = rates.map(|rate| (1.0, rate)).collect();
        self.offer(&steps, |cluster, start| {
            let (mut best, mut last) = (0.0, self.read(cluster, start)?);
            // The target's work for each message offered. One host's part of the mix shows while it keeps up.
            let mut part = if self.target == Target::AllNodes { 1.0 } else { 0.0 };
            for (second, &(_, offered)) in (1..).zip(&steps) {
                let reading = self.read(cluster, start + second * SECOND)?;
                let rate = reading.rate_since(&last);
                if self.target == Target::BusyHost && second <= LIGHT_STEPS {
                    let so_far: f64 = steps[..second as usize].iter().map(|step| step.1).sum();
                    part = reading.served as f64 / so_far;
                }
                (best, last) = (rate.max(best), reading);
                if best > 0.0 && rate < part * offered * 2.0 / 3.0 {
                    break;
                }
            }
            ensure!(best > 0.0 && part > 0.0, "no message got through");
            Ok(Peak { served: best, offered: best / part })
        })
    }

    fn offer_burst(&self, peak: Peak, factor: f64) -> Result<Burst> {
        let half = peak.offered / 2.0;
        self.offer(
            &[(1.0, half), (self.seconds, peak.offered * factor), (RECOVERY_S, half)],
            |cluster, start| {
                let before = self.read(cluster, start + SECOND)?;
                let mut last = self.read(cluster, before.at + from_seconds(self.seconds))?;
                let bystander_calls = last.bystander_calls.as_ref().zip(before.bystander_calls.as_ref());
                let mut burst = Burst {
                    per_s: last.rate_since(&before).round(),
                    arrivals: last.arrivals - before.arrivals,
                    dropped_arrivals: last.dropped - before.dropped,
                    calls: last.calls.since(&before.calls).into(),
                    shares: last.shares.since(&before.shares).into(),
                    bystander_calls: bystander_calls.map(|(now, then)| now.since(then).into()),
                    recovered_s: None,
                    broken_refs: 0,
                };
                let end = last.at;
                while burst.recovered_s.is_none() && to_seconds(last.at - end) < RECOVERY_S {
                    let reading = self.read(cluster, last.at + READING)?;
                    burst.recovered_s = reading.is_normal_since(&last).then(|| to_seconds(last.at - end));
                    last = reading;
                }
                Ok(Burst { broken_refs: last.broken_refs, ..burst })
            },
        )
    }

    /// Offers each step's messages a second for its seconds, until `watch` returns. That is told when they start.
    fn offer<T>(
        &self,
        steps: &[(f64, f64)],
        watch: impl FnOnce(&mut Cluster, Nanos) -> Result<T>,
    ) -> Result<T> {
        // Nothing is timed during a run's warm-up, so that has no load, and the clock starts near its end.
        let (mut end, mut bursts) = (0.0, Vec::new());
        for &(seconds, rate) in [(WARM_UP_S as f64, 0.0)].iter().chain(steps) {
            bursts.push([end, seconds, rate / MESSAGES_PER_S, rate / MESSAGES_PER_S]);
            end += seconds;
        }
        let (peers, objects) = (self.peers, self.peers * OBJECTS_PER_PEER);
        let text = format!(
            "nodes = {NODES}\npeers = {peers}\nobjects = {objects}\nmsg_rate = {MESSAGES_PER_S}\n\
         duration_s = {end}\nbursts = {bursts:?}\n{MIX}"
        );
        let (plan, start) = (Plan::new(Workload::parse(&text, &[])?, 0)?, WARM_UP_S as Nanos * SECOND);
        let rig = Rig {
            trace: false,
            impatient_batch: Some(self.batch),
            busy_host: self.target == Target::BusyHost,
            plant: None,
        };
        let cores = Vec::from_iter(self.cores.iter().map(|&core| vec![core]));
        let options = NodeOptions { cores: &cores, rig, history: None };
        let mut cluster = Cluster::start(&plan, Network::start(&plan.workload.network)?, options)?;
        cluster
            .wait(NEVER, |cluster| cluster.records.iter().all(|records| records.phase() == Phase::Ready))?;
        cluster.start_clock(monotonic() - start + super::RUN_UP);
        watch(&mut cluster, start)
    }
}
