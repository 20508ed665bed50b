//! What a supervisor changes about a run, beyond its workload.

use super::{Plant, Run};
use crate::clock::{MILLISECOND, Nanos};

/// The node whose methods are slow, if any are.
pub const BUSY_HOST: usize = 0;
/// How long each of them computes.
const BUSY_METHOD: Nanos = 60_000;
/// How late an impatient generator still issues an arrival.
const PATIENCE: Nanos = 20 * MILLISECOND;

#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Rig {
    /// What to get wrong on purpose, to test the checker.
    #[arg(long)]
    pub plant: Option<Plant>,
    /// Issue at most this many arrivals in a job. Drop and count late ones, as clients with a timeout would.
    #[arg(long)]
    pub impatient_batch: Option<u64>,
    /// One node has slow methods and no arrivals, so that the others overload it.
    #[arg(long)]
    pub busy_host: bool,
    /// Log what the workers and links do in each second.
    #[arg(long)]
    pub trace: bool,
}

impl Rig {
    /// The same, as a node's arguments.
    pub fn arguments(self) -> impl Iterator<Item = String> {
        let plant = self.plant.map(|plant| format!("--plant={plant:?}"));
        let batch = self.impatient_batch.map(|batch| format!("--impatient-batch={batch}"));
        [plant, batch, self.busy_host.then(|| "--busy-host".into()), self.trace.then(|| "--trace".into())]
            .into_iter()
            .flatten()
    }
}

impl Run {
    pub(super) fn is_busy_host(&self, node: usize) -> bool {
        self.rig.busy_host && node == BUSY_HOST
    }

    /// The work of a method that began at `start`.
    pub(super) fn compute(&self, start: Nanos) {
        while self.is_busy_host(self.index) && self.now() < start + BUSY_METHOD {}
    }

    /// Arrivals that were due before this are dropped.
    pub(super) fn oldest_worth_issuing(&self) -> Nanos {
        if self.rig.impatient_batch.is_some() { self.now() - PATIENCE } else { Nanos::MIN }
    }
}
