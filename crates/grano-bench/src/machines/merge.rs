//! `grano bench merge`: from the machines' summaries to the report.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};

use super::FAULT_SLACK;
use crate::WorkloadArgs;
use crate::check::Sample;
use crate::clock::from_seconds;
use crate::load::clock_sync::parent_of;
use crate::load::post::SUMMARY_EXTENSION;
use crate::plan::Plan;
use crate::report::Report;
use crate::summary::Summary;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The summaries of one run, or folders that hold them at any depth
    #[arg(required = true)]
    summaries: Vec<PathBuf>,
    /// Write the full report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

pub fn merge(args: Args) -> Result<ExitCode> {
    let plan = Plan::new(args.workload.read()?, FAULT_SLACK)?;
    let mut found = Vec::new();
    for entry in args.summaries.iter().flat_map(walkdir::WalkDir::new) {
        let path = entry?.into_path();
        if path.extension().is_some_and(|extension| extension == SUMMARY_EXTENSION) {
            let summary =
                Summary::decode(&std::fs::read(&path)?).with_context(|| format!("reading {path:?}"))?;
            ensure!(
                summary.workload == plan.workload.digest(),
                "{path:?} is of another workload, or of other --set values"
            );
            found.push(summary);
        }
    }
    ensure!(!found.is_empty(), "no .{SUMMARY_EXTENSION} file was found");
    // A witness's copy gives way to a later summary of the same records.
    found.sort_by_key(|summary| (summary.audited, summary.counts.iter().sum::<u64>()));
    let latest: BTreeMap<_, _> =
        found.into_iter().map(|summary| ((summary.node, summary.records_id), summary)).collect();
    let summaries: Vec<_> = latest.into_values().collect();
    let finals: Vec<_> =
        summaries.iter().filter(|summary| summary.audited).map(|summary| summary.node).collect();
    ensure!(finals.is_sorted_by(|a, b| a < b), "the summaries are of more than one run");

    let mut report = Report::merge(&plan, &summaries);
    unseen_faults(&plan, &summaries).into_iter().for_each(|reason| report.invalidate(reason));
    report.publish(args.report.as_deref())
}

/// A fault of a few seconds must leave a second in which its node heard nothing from its parent.
fn unseen_faults(plan: &Plan, summaries: &[Summary]) -> Vec<String> {
    let mut reasons = Vec::new();
    for fault in plan.workload.faults.iter().filter(|fault| fault.for_s >= 3.0) {
        let from = plan.second_of(from_seconds(fault.at_s) - FAULT_SLACK);
        let to = plan.second_of(from_seconds(fault.end_s()) + FAULT_SLACK);
        for &node in &fault.nodes {
            let own = || summaries.iter().filter(|summary| summary.node == node);
            let heard = |second: usize| own().any(|s| s.seconds[second].samples[Sample::Pongs as usize] > 0);
            let parent_is_across = parent_of(plan, node).is_some_and(|parent| !fault.nodes.contains(&parent));
            if parent_is_across && to + 1 < plan.seconds() && (from..=to).all(heard) {
                reasons.push(format!("node {node} saw nothing of the {:?} at {} s", fault.kind, fault.at_s));
            }
        }
    }
    reasons
}
