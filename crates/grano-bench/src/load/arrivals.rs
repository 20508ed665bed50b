//! The open-loop generator. The Poisson processes of a node's peers are merged into one for each
//! kind of arrival, which gives the same arrivals for far less work.

use std::collections::VecDeque;

use fastrand::Rng;
use futures_util::future::try_join_all;

use super::crew::Crew;
use super::tenant::Tenant;
use super::{Run, exponential};
use crate::check::Count;
use crate::clock::{MILLISECOND, NEVER, Nanos, SECOND, from_seconds};
use crate::workload::{Burst, MessageRow, Weighted, Workload};

/// A generator lets the node's other work run after this many arrivals. A far longer job would count as a slow
/// method, and get a thread that contends with its worker's.
const BATCH: u64 = 32;
/// One that is this late gets help.
const LATE: Nanos = 2 * MILLISECOND;
/// Arrivals still unissued this long after the load's end are missed.
const GRACE: Nanos = SECOND / 4;
/// A node runs a generator for each this many arrivals a second at its peak.
const LANE_RATE: f64 = 10_000.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    Share,
    Train,
    Reexport,
    Mint,
    Enliven,
    Revoke,
    Probe,
}

impl Source {
    const ALL: [Self; 7] =
        [Self::Share, Self::Train, Self::Reexport, Self::Mint, Self::Enliven, Self::Revoke, Self::Probe];

    /// Arrivals a second, on a node whose peers have that weight.
    fn rate(self, workload: &Workload, weight: f64) -> f64 {
        let mix = &workload.msg_mix;
        let mean_train = mix.iter().map(|row| row.weight * f64::from(row.train)).sum::<f64>()
            / mix.iter().map(|row| row.weight).sum::<f64>();
        match self {
            Self::Share => workload.share_rate * weight,
            Self::Train => workload.msg_rate / mean_train * weight,
            Self::Reexport => workload.reexport_rate * weight,
            Self::Mint => workload.persistent.mint * weight,
            Self::Enliven => workload.persistent.enliven * weight,
            Self::Revoke => workload.persistent.revoke * weight,
            Self::Probe => workload.probe_rate / workload.nodes as f64,
        }
    }

    fn factor(self, burst: &Burst) -> f64 {
        match self {
            Self::Share => burst.share_factor,
            Self::Train => burst.msg_factor,
            _ => 1.0,
        }
    }
}

/// A Poisson process whose rate changes in steps.
struct Process {
    /// When each step ends, in seconds, and its rate. The current one is last.
    steps: Vec<(f64, f64)>,
    time_s: f64,
    random: Rng,
}

impl Process {
    fn new(workload: &Workload, source: Source, rate: f64, random: Rng) -> Self {
        let end = f64::from(workload.duration_s);
        let mut bursts = workload.bursts.clone();
        bursts.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let before_and_during =
            |b: &Burst| [(b.at_s.min(end), rate), ((b.at_s + b.for_s).min(end), rate * source.factor(b))];
        let steps = bursts.iter().flat_map(before_and_during).chain([(end, rate)]).rev().collect();
        Self { steps, time_s: 0.0, random }
    }

    fn next(&mut self) -> Nanos {
        while let Some(&(end, rate)) = self.steps.last() {
            let at = self.time_s + exponential(&mut self.random) / rate;
            if rate > 0.0 && at < end {
                self.time_s = at;
                return from_seconds(at);
            }
            // The process has no memory, so it can start afresh in the next step.
            self.time_s = end;
            self.steps.pop();
        }
        NEVER
    }
}

struct Stream {
    source: Source,
    process: Process,
    due: Nanos,
}

struct Arrival {
    source: Source,
    due: Nanos,
    /// Each arrival gets a generator of its own, so that skipping one changes no other.
    random: Rng,
}

/// Arrivals of all kinds in order of time, so that a generator which is late still issues the workload's mix.
struct Timetable([Stream; Source::ALL.len()]);

impl Timetable {
    fn new(mut process: impl FnMut(Source) -> Process) -> Self {
        Self(Source::ALL.map(|source| {
            let mut process = process(source);
            Stream { source, due: process.next(), process }
        }))
    }

    fn pop_due(&mut self, now: Nanos) -> Option<Arrival> {
        let stream = self.0.iter_mut().min_by_key(|stream| stream.due).filter(|stream| stream.due <= now)?;
        let arrival =
            Arrival { source: stream.source, due: stream.due, random: stream.process.random.fork() };
        stream.due = stream.process.next();
        Some(arrival)
    }
}

/// An arrival with its first draws made, so that its place can be loaded before it is due.
struct Drawn {
    arrival: Arrival,
    /// Absent for a probe.
    tenant: Option<&'static Tenant>,
    /// Present for a train.
    row: Option<&'static MessageRow>,
    hot: Option<usize>,
    /// The first that it is likely to try.
    place: Option<usize>,
}

/// A generator's next arrivals. Picking one of millions of places is three cache misses, each of which needs the last.
struct Lane {
    timetable: Timetable,
    next: VecDeque<Drawn>,
}

impl Lane {
    fn new(issuer: &Issuer, timetable: Timetable) -> Self {
        let mut lane = Self { timetable, next: VecDeque::new() };
        (0..3).for_each(|_| lane.draw(issuer));
        lane
    }

    fn next_due(&self) -> Nanos {
        self.next.front().map_or(NEVER, |it| it.arrival.due)
    }

    fn pop_due(&mut self, issuer: &Issuer, now: Nanos) -> Option<Drawn> {
        let drawn = self.next.pop_front_if(|it| it.arrival.due <= now)?;
        self.draw(issuer);
        Some(drawn)
    }

    /// Adds one, and takes each a step further.
    fn draw(&mut self, issuer: &Issuer) {
        self.next.extend(self.timetable.pop_due(NEVER - 1).map(|arrival| issuer.draw(arrival)));
        for (step, drawn) in self.next.iter_mut().rev().enumerate() {
            let Some(Tenant { places, .. }) = drawn.tenant else { continue };
            if step == 0 {
                places.prefetch();
            } else if step == 1 {
                let range = if drawn.row.is_some() { places.to_call() } else { places.to_share() };
                let ordinary = || (!range.is_empty()).then(|| drawn.arrival.random.clone().usize(range));
                drawn.place = drawn.hot.or_else(ordinary);
                drawn.place.inspect(|&place| places.prefetch_lock(place));
            } else {
                drawn.place.inspect(|&place| places.prefetch_place(place));
            }
        }
    }
}

struct Issuer {
    run: &'static Run,
    tenants: Vec<&'static Tenant>,
    by_weight: Weighted,
    rows: Weighted,
    hot_objects: Weighted,
    hosts: Weighted,
    helpers: Crew,
    /// Arrivals before this fell to an earlier life of the node, or to none.
    running_since: Nanos,
}

impl Run {
    /// Issues this node's arrivals, and does its chores, until the load ends.
    pub async fn generate(&'static self) {
        let (workload, graph) = (&self.plan.workload, &self.plan.graph);
        let weight = graph.weight_of_node(workload, self.index);
        let peak = |source: Source| workload.bursts.iter().map(|it| source.factor(it)).fold(1.0, f64::max);
        let total: f64 = Source::ALL.map(|source| source.rate(workload, weight) * peak(source)).iter().sum();
        let lanes = if self.is_busy_host(self.index) {
            0
        } else {
            (total / LANE_RATE).ceil().clamp(1.0, 64.0) as u64
        };
        let issuer = &*Box::leak(Box::new(Issuer {
            run: self,
            tenants: self.residents().collect(),
            by_weight: Weighted::new(self.residents().map(|tenant| graph.weights[tenant.index as usize])),
            rows: Weighted::new(workload.msg_mix.iter().map(|row| row.weight)),
            hot_objects: Weighted::new((1..=workload.hot_objects.count).map(|rank| 1.0 / f64::from(rank))),
            hosts: Weighted::new(graph.weights.iter().copied()),
            helpers: Crew::new(&self.node),
            running_since: if self.life == 0 { 0 } else { self.now() },
        }));
        let lane = |number| {
            let process = |source: Source| {
                let random = workload.random(&format!("{source:?} {number}"), self.index as u64);
                Process::new(workload, source, source.rate(workload, weight) / lanes as f64, random)
            };
            // On a peer of its own, it waits behind no other task.
            self.node.transient_peer().spawn(issuer.follow(Timetable::new(process)))
        };
        self.schedule_cascades();
        for task in (0..lanes).map(lane).chain(self.start_chores()).collect::<Vec<_>>() {
            self.must("generating the load", task.await);
        }
    }
}

impl Issuer {
    async fn follow(&'static self, timetable: Timetable) {
        let (run, end, mut lane) = (self.run, self.run.plan.load_end(), Lane::new(self, timetable));
        loop {
            let now = run.now();
            self.issue_batch(now, || lane.pop_due(self, now));
            if lane.next_due() < now - LATE && run.rig.impatient_batch.is_none() {
                self.catch_up(now, &mut lane).await;
            } else if lane.next_due() <= now {
                futures_lite::future::yield_now().await;
            } else if now >= end {
                return;
            } else {
                run.sleep_until(lane.next_due().min(end)).await;
            }
        }
    }

    /// A generator stands for many tenants, so on a full node it needs more turns than one of them gets.
    async fn catch_up(&'static self, now: Nanos, lane: &mut Lane) {
        let tasks = self.helpers.members.iter().map_while(|helper| {
            let mut batch = Vec::from_iter((0..BATCH).map_while(|_| lane.pop_due(self, now))).into_iter();
            (batch.len() > 0)
                .then(|| helper.spawn(async move { self.issue_batch(self.run.now(), || batch.next()) }))
        });
        self.run.must("generating the load", try_join_all(tasks).await);
    }

    fn issue_batch(&self, now: Nanos, mut next: impl FnMut() -> Option<Drawn>) {
        let (run, schedule) = (self.run, &self.run.plan.schedule);
        let (mut scheduled, mut issued, mut idle, mut down) = (0, 0, 0, 0);
        let mut oldest = if now > run.plan.load_end() + GRACE { NEVER } else { run.oldest_worth_issuing() };
        while issued + idle < run.rig.impatient_batch.unwrap_or(BATCH)
            && let Some(drawn) = next()
        {
            let due = drawn.arrival.due;
            if due < self.running_since || schedule.is_stopped(run.index, due) {
                down += u64::from(schedule.life(run.index, due) == run.life);
                continue;
            }
            scheduled += 1;
            if due < oldest {
                continue;
            }
            match self.issue(drawn) {
                true => issued += 1,
                false => idle += 1,
            }
            oldest = run.oldest_worth_issuing();
        }
        for (count, amount) in [
            (Count::Scheduled, scheduled),
            (Count::Issued, issued),
            (Count::NothingEligible, idle),
            (Count::Dropped, scheduled - issued - idle),
            (Count::SkippedWhileDown, down),
        ] {
            run.records.add(count, amount);
        }
    }

    fn draw(&self, mut arrival: Arrival) -> Drawn {
        let (workload, Arrival { source, random, .. }) = (&self.run.plan.workload, &mut arrival);
        let tenant = (*source != Source::Probe).then(|| self.tenants[self.by_weight.draw(random)]);
        let row = (*source == Source::Train).then(|| &workload.msg_mix[self.rows.draw(random)]);
        let is_hot = matches!(source, Source::Share | Source::Train)
            && workload.hot_objects.count > 0
            && random.f64() < workload.hot_objects.prob;
        let hot = is_hot.then(|| self.hot_objects.draw(random));
        Drawn { arrival, tenant, row, hot, place: None }
    }

    fn issue(&self, Drawn { arrival, tenant, row, hot, .. }: Drawn) -> bool {
        let (run, Arrival { source, due, mut random }) = (self.run, arrival);
        let (tenant, random) = (|| tenant.expect("it has been drawn"), &mut random);
        match source {
            Source::Share => run.root_share(tenant(), hot, due, random),
            Source::Train => run.send_train(tenant(), row.expect("it has been drawn"), hot, due, random),
            Source::Reexport => run.reexport(tenant(), due),
            Source::Mint => run.mint(tenant(), due),
            Source::Enliven => run.enliven(tenant(), due),
            Source::Revoke => run.revoke(tenant(), due),
            Source::Probe => run.probe(&self.hosts, random),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_generator_takes_the_workloads_mix_in_order_of_time() {
        let text = "peers = 2\nobjects = 2\nmsg_rate = 90000\nshare_rate = 10000\nduration_s = 3";
        let workload = Workload::parse(text, &[]).unwrap();
        let mut timetable = Timetable::new(|source| {
            let random = workload.random(&format!("{source:?}"), 0);
            Process::new(&workload, source, source.rate(&workload, 1.0), random)
        });
        let batch: Vec<_> = (0..8192).map(|_| timetable.pop_due(2 * SECOND).unwrap()).collect();
        assert!(batch.is_sorted_by_key(|arrival| arrival.due));
        let shares = batch.iter().filter(|arrival| arrival.source == Source::Share).count();
        assert!((shares as f64 / batch.len() as f64 - 0.1).abs() < 0.015, "{shares}");
    }

    #[test]
    fn arrivals_follow_the_rate_and_the_bursts() {
        let text =
            "peers = 2\nobjects = 2\nmsg_rate = 0\nshare_rate = 0\nduration_s = 3\nbursts = [[1, 1, 1, 4]]";
        let workload = Workload::parse(text, &[]).unwrap();
        let mut process = Process::new(&workload, Source::Share, 10_000.0, workload.random("test", 0));
        let mut counts = [0.0; 3];
        for at in std::iter::repeat_with(|| process.next()).take_while(|&at| at < NEVER) {
            counts[(at / SECOND) as usize] += 1.0f64;
        }
        for (count, expected) in counts.into_iter().zip([10_000.0, 40_000.0, 10_000.0]) {
            assert!((count / expected - 1.0).abs() < 0.04, "{counts:?}");
        }
    }
}
