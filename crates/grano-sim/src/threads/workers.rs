//! Running a node's workers from the world's own thread.

use grano_vat::{WorkerId, as_worker};

use crate::world::World;

impl World {
    /// Those whose lock no thread is held up with.
    pub(super) fn free_workers(&self, node: usize) -> impl Iterator<Item = WorkerId> {
        self.machines[node].workers().filter(move |&it| self.shared.lock_holder.place() != Some((node, it)))
    }

    pub(super) fn any_free_worker(&mut self, node: usize) -> WorkerId {
        let free: Vec<_> = self.free_workers(node).collect();
        self.rng.choice(free).expect("the first is always free")
    }

    pub(crate) fn has_jobs(&self, node: usize) -> bool {
        self.free_workers(node).any(|worker| as_worker(worker, || self.machines[node].vat.has_jobs()))
    }

    /// Has each run about that many jobs, and returns how many they ran.
    pub(crate) fn run(&self, node: usize, jobs: usize) -> usize {
        self.free_workers(node).map(|worker| as_worker(worker, || self.machines[node].vat.run(jobs))).sum()
    }

    /// No time passes meanwhile, so a node that spins would hang the run.
    pub(crate) fn run_until_idle(&self, node: usize) -> usize {
        const MOST_JOBS: usize = 5_000_000;
        let mut jobs = 0;
        loop {
            let more = self.run(node, MOST_JOBS);
            jobs += more;
            assert!(jobs < MOST_JOBS, "a node never came to rest");
            // One worker's jobs may have made some for another.
            if more == 0 || self.setup.workers == 1 {
                return jobs;
            }
        }
    }
}
