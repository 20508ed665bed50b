//! The end of a run: let go of everything, and try every token.

use std::sync::atomic::Ordering::Relaxed;

use super::repair::ALL;
use super::{Run, Work};
use crate::check::{Phase, Promise};
use crate::clock::{MILLISECOND, Nanos, SECOND, from_seconds};

impl Run {
    /// Waits until `done`, but not past `deadline`. Says whether it is done.
    pub async fn wait_for(&self, deadline: Nanos, done: impl Fn() -> bool) -> bool {
        while !done() && self.now() < deadline {
            self.sleep(20 * MILLISECOND).await;
        }
        done()
    }

    fn unfinished(&self, work: Work) -> usize {
        self.pending[work as usize].load(Relaxed)
    }

    /// Verdicts must be on record by then, before the run is stopped.
    pub(super) fn last_verdict(&self) -> Nanos {
        from_seconds(self.plan.workload.deadline_s()) - 3 * SECOND
    }

    pub async fn drain(&'static self) {
        let workload = &self.plan.workload;
        let deadline = self.last_verdict();
        let calls_ended =
            || [Work::Call, Work::Repair, Work::FirstCall].map(|work| self.unfinished(work)) == [0; 3];

        self.wait_for(self.now() + 2 * SECOND, calls_ended).await;
        let release_all = async move {
            for tenant in self.all_tenants() {
                self.visit_places(tenant, ALL, |mut place| {
                    tenant.take(&mut place).into_iter().for_each(|held| self.release(tenant.index, held));
                })
                .await;
            }
        };
        self.must("dropping the references", self.spawn(release_all).await);

        self.wait_for(deadline.min(self.now() + 20 * SECOND), calls_ended).await;
        let is_ward = |node| workload.loses(node) && self.plan.witness_of(node) == Some(self.index);
        let is_own = |node| node == self.index && !workload.loses(node);
        for node in (0..workload.nodes).filter(|&node| is_own(node) || is_ward(node)) {
            self.try_all_tokens(node, deadline).await;
        }

        self.wait_for(deadline, || calls_ended() && self.unfinished(Work::Probe) == 0).await;
        self.judge_silence();
        self.records.enter(Phase::Released);
    }

    /// By now every call has had time to be answered, or to fail with its reference.
    fn judge_silence(&self) {
        let workload = &self.plan.workload;
        if workload.slow_peers.iter().any(|slow| slow.at_s + slow.for_s > f64::from(workload.duration_s)) {
            return;
        }
        for (work, promise, what) in [
            (Work::Call, Promise::P2, "call"),
            (Work::Repair, Promise::P2, "repair"),
            (Work::FirstCall, Promise::P3, "hand-off"),
        ] {
            for _ in 0..self.unfinished(work) {
                self.records.violation(promise, || {
                    format!("a {what} neither worked nor failed by the end of the drain")
                });
            }
        }
    }
}
