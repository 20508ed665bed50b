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
    /// Drop and count late arrivals, as clients with a timeout would.
    #[arg(long)]
    pub impatient: bool,
    /// One node has slow methods and no arrivals, so that the others overload it.
    #[arg(long)]
    pub busy_host: bool,
}

impl Rig {
    /// The same, as a node's arguments.
    pub fn arguments(self) -> impl Iterator<Item = String> {
        let flags = [(self.impatient, "--impatient"), (self.busy_host, "--busy-host")];
        let flags = flags.into_iter().filter(|flag| flag.0).map(|flag| flag.1.to_owned());
        flags.chain(self.plant.map(|plant| format!("--plant={plant:?}")))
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
        if self.rig.impatient { self.now() - PATIENCE } else { Nanos::MIN }
    }
}
