//! What a node's methods have done, and the table of that in `grano top`.

use std::collections::BTreeMap;
use std::time::Duration;

use grano::{CallStats, MethodStats, Times};
use heck::ToSnakeCase;
use serde::{Deserialize, Serialize};

use super::status::Histogram;
use super::view::{left_out, quantile};
use crate::output::table;

/// Totals since the node started. See [`grano::MethodStats`].
#[derive(Clone, Debug, Default, grano::Data, Serialize, Deserialize)]
#[data(ignore_serde)]
pub(crate) struct MethodStatus {
    /// `Type.method`.
    pub name: String,
    pub waiting: Histogram,
    pub running: Histogram,
    pub failed: u64,
    pub invalid: u64,
    pub panicked: u64,
}

impl From<&Times> for Histogram {
    fn from(times: &Times) -> Self {
        let at_most = times.counts.iter().scan(0, |below, count| {
            *below += count;
            Some(*below)
        });
        let buckets = Times::BOUNDS.iter().map(Duration::as_secs_f64).zip(at_most).collect();
        Self { buckets, count: times.count(), sum_s: times.total.as_secs_f64() }
    }
}

pub(super) fn methods(stats: &CallStats) -> Vec<MethodStatus> {
    let describe = |(name, it): (&String, &MethodStats)| MethodStatus {
        name: name.clone(),
        waiting: (&it.waiting).into(),
        running: (&it.running).into(),
        failed: it.failed,
        invalid: it.invalid,
        panicked: it.panicked,
    };
    stats.methods.iter().map(describe).collect()
}

/// By the name of each error's kind, as in `not_delivered`.
pub(super) fn refusals(stats: &CallStats) -> Vec<(String, u64)> {
    stats.refused.iter().map(|(kind, count)| (format!("{kind:?}").to_snake_case(), *count)).collect()
}

/// Each method's work between two looks at some nodes.
#[derive(Default)]
pub(super) struct Activity(BTreeMap<String, Work>);

#[derive(Default)]
struct Work {
    /// These three are for each second.
    calls: f64,
    errors: f64,
    busy: f64,
    waiting: Histogram,
    running: Histogram,
    /// The node on which it has run for longest, and for how much of the time.
    busiest: (String, f64),
}

impl Activity {
    pub fn add(&mut self, node: &str, now: &[MethodStatus], earlier: &[MethodStatus], seconds: f64) {
        let (errors, unused) = (|it: &MethodStatus| it.failed + it.invalid + it.panicked, Default::default());
        for method in now {
            let before = earlier.iter().find(|it| it.name == method.name).unwrap_or(&unused);
            let (waiting, running) =
                (method.waiting.since(&before.waiting), method.running.since(&before.running));
            let errors = errors(method).saturating_sub(errors(before));
            if waiting.count + running.count + errors == 0 {
                continue;
            }
            let (work, busy) = (self.0.entry(method.name.clone()).or_default(), running.sum_s / seconds);
            work.calls += waiting.count as f64 / seconds;
            work.errors += errors as f64 / seconds;
            work.busy += busy;
            work.waiting.add(&waiting);
            work.running.add(&running);
            if busy >= work.busiest.1 {
                work.busiest = (node.to_owned(), busy);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The wait of every message.
    pub fn waiting(&self) -> Histogram {
        let mut all = Histogram::default();
        self.0.values().for_each(|work| all.add(&work.waiting));
        all
    }

    pub fn errors(&self) -> f64 {
        self.0.values().fold(0.0, |sum, work| sum + work.errors)
    }

    /// Those that have run for longest are first.
    pub fn table(&self, rows: usize) -> String {
        let mut all = Vec::from_iter(&self.0);
        all.sort_by(|a, b| b.1.busy.total_cmp(&a.1.busy));
        let row = |(name, work): (&String, &Work)| {
            [
                name.clone(),
                format!("{:.1}", work.calls),
                format!("{:.1}", work.errors),
                format!("{:.1}%", 100.0 * work.busy),
                format!("{:.1?}", Duration::from_secs_f64(work.running.mean_s())),
                quantile(&work.running, 0.99),
                quantile(&work.waiting, 0.99),
                work.busiest.0.clone(),
            ]
        };
        let heading =
            ["METHOD", "CALLS/S", "ERRORS/S", "RUNNING", "RUN MEAN", "RUN P99", "WAIT P99", "MOST ON"];
        table(heading, all.into_iter().take(rows).map(row)) + &left_out(self.len(), rows)
    }
}
