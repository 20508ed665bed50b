//! Applying the workload's faults on time.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};

use super::cluster::Cluster;
use crate::clock::{Nanos, SECOND, from_seconds, to_seconds};
use crate::conditions::Cut;
use crate::plan::Plan;
use crate::workload::FaultKind;

/// A step that comes later than this makes the run invalid.
const TOLERANCE: Nanos = SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// Take the copy that a `restore` will go back to.
    Copy,
    Start,
    End,
}

pub struct Injector<'a> {
    plan: &'a Plan,
    /// When each step of each fault is due. The next is last.
    steps: Vec<(Nanos, Step, usize)>,
    cuts: HashMap<usize, Cut>,
    /// The steps that were not taken on time.
    pub lapses: Vec<String>,
}

impl<'a> Injector<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let mut steps = Vec::new();
        for (index, fault) in plan.workload.faults.iter().enumerate() {
            if fault.kind == FaultKind::Restore {
                steps.push((from_seconds(fault.at_s - fault.age_s), Step::Copy, index));
            }
            steps.push((from_seconds(fault.at_s), Step::Start, index));
            steps.push((from_seconds(fault.end_s()), Step::End, index));
        }
        steps.sort_unstable_by(|a, b| b.cmp(a));
        Self { plan, steps, cuts: HashMap::new(), lapses: Vec::new() }
    }

    /// Takes the steps due before `time`, and waits until then.
    pub fn run_until(&mut self, cluster: &mut Cluster, time: Nanos) -> Result<()> {
        self.run_out(cluster, time)?;
        cluster.wait(time, |_| false)
    }

    /// Takes the steps due before `time`, and returns after the last.
    pub fn run_out(&mut self, cluster: &mut Cluster, time: Nanos) -> Result<()> {
        while let Some((due, step, index)) = self.steps.pop_if(|(due, ..)| *due < time) {
            cluster.wait(due, |_| false)?;
            let late = cluster.clock.now() - due;
            if late > TOLERANCE {
                self.lapses.push(format!("fault {index}: {step:?} came {:.1} s late", to_seconds(late)));
            }
            self.take(cluster, step, index)
                .with_context(|| format!("cannot honour `faults`, row {index}"))?;
        }
        Ok(())
    }

    fn take(&mut self, cluster: &mut Cluster, step: Step, index: usize) -> Result<()> {
        let fault = &self.plan.workload.faults[index];
        match (step, fault.kind) {
            (Step::Start, FaultKind::Partition) => {
                _ = self.cuts.insert(index, cluster.network.partition(&fault.nodes))
            }
            (Step::Start, FaultKind::Mute) => _ = self.cuts.insert(index, cluster.network.mute(&fault.nodes)),
            (Step::End, FaultKind::Partition | FaultKind::Mute) => _ = self.cuts.remove(&index),
            (step, kind) => {
                for &node in &fault.nodes {
                    let copy = cluster.folder.path().join(format!("copy-{index}-{node}"));
                    take_on_node(cluster, step, kind, node, &copy)?;
                }
            }
        }
        Ok(())
    }
}

fn take_on_node(cluster: &mut Cluster, step: Step, kind: FaultKind, node: usize, copy: &Path) -> Result<()> {
    let data = cluster.data_folder(node);
    // Deleting would hold up the next step. The old data goes with the run's folder.
    let set_aside = |data: &PathBuf| fs::rename(data, copy.with_extension("old"));
    match (step, kind) {
        (Step::Copy, _) => Ok(cluster.frozen(node, || copy_folder(&data, copy))??),
        (Step::Start, FaultKind::Pause) => cluster.pause(node),
        (Step::Start, _) => cluster.kill(node),
        (Step::End, FaultKind::Pause) => cluster.resume(node),
        (Step::End, FaultKind::Wipe) => cluster.restart(node, |data| set_aside(&data)),
        (Step::End, FaultKind::Restore) => {
            cluster.restart(node, |data| set_aside(&data).and_then(|()| fs::rename(copy, data)))
        }
        (Step::End, _) => cluster.restart(node, |_| Ok(())),
    }
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    for entry in walkdir::WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from).map_err(io::Error::other)?);
        if entry.file_type().is_dir() {
            fs::create_dir(&target)?;
            fs::set_permissions(&target, entry.metadata()?.permissions())?;
        } else {
            fs::copy(entry.path(), &target)?;
        }
    }
    Ok(())
}
