//! Everything about a run that each of its processes works out for itself, with the same result.

use anyhow::{Result, ensure};

use crate::clock::{Nanos, SECOND};
use crate::workload::{Graph, Schedule, Workload};

pub struct Plan {
    pub workload: Workload,
    pub graph: Graph,
    pub schedule: Schedule,
    /// By how much a fault may begin or end off its time.
    pub fault_slack: Nanos,
    /// For each node, more messages than one of its lives can send to another node.
    message_bounds: Vec<u32>,
}

impl Plan {
    pub fn new(workload: Workload, fault_slack: Nanos) -> Result<Self> {
        let graph = Graph::new(&workload);
        let schedule = Schedule::new(&workload, fault_slack);
        let mut plan = Self { workload, graph, schedule, fault_slack, message_bounds: Vec::new() };
        for node in 0..plan.workload.nodes {
            let bound = plan.most_messages(node);
            ensure!(
                bound < f64::from(plan.numbers_per_life(node)),
                "cannot honour `duration_s`: at these rates a node sends more messages than the checker can number"
            );
            plan.message_bounds.push(bound as u32);
        }
        Ok(plan)
    }

    fn most_messages(&self, node: usize) -> f64 {
        let w = &self.workload;
        let burst = w.bursts.iter().map(|b| b.msg_factor.max(b.share_factor)).fold(1.0, f64::max);
        let seconds = f64::from(w.duration_s);
        let own = (w.msg_rate * burst + w.reexport_rate + w.persistent.mint) * seconds
            + (w.objects * w.faults.len() as u64 + w.persistent.initial) as f64;
        let offspring = |fanout: f64, depth: u16| (0..=depth).map(|d| fanout.powi(d.into())).sum::<f64>();
        let reshared =
            offspring(w.reshare.prob * f64::from(w.reshare.fanout), w.reshare.max_depth.max(1) - 1);
        let cascaded: f64 = w.cascades.iter().map(|c| offspring(c.fanout.into(), c.depth)).sum();
        let first_calls = w.share_rate * burst * seconds * reshared + cascaded;
        let writes = first_calls * w.write_first_prob;
        let longest_train = w.msg_mix.iter().map(|row| f64::from(row.train)).fold(1.0, f64::max);
        // The tables are sparse files, so a generous bound costs only address space.
        1.5 * (own * self.graph.weight_of_node(w, node) + first_calls + writes)
            + 100.0 * longest_train
            + 100_000.0
    }

    pub fn message_bound(&self, node: usize) -> u32 {
        self.message_bounds[node]
    }

    /// Each life of a node numbers its objects, and its messages, in a range of this size.
    pub fn numbers_per_life(&self, node: usize) -> u32 {
        u32::MAX / self.schedule.lives(node) as u32
    }

    pub fn seconds(&self) -> usize {
        self.workload.duration_s as usize
    }

    pub fn load_end(&self) -> Nanos {
        Nanos::from(self.workload.duration_s) * SECOND
    }

    /// The second of load to which an operation scheduled at `at` is charged.
    pub fn second_of(&self, at: Nanos) -> usize {
        ((at / SECOND).max(0) as usize).min(self.seconds() - 1)
    }

    /// Whether what `sender` saw of `host`'s objects may never get there. On many machines a kill can
    /// take the records with it, and a node that is lost for good exchanges no claims.
    pub fn may_lose_claims(&self, sender: usize, host: usize) -> bool {
        self.fault_slack > 0
            && (self.schedule.lives(sender) > 1 || self.workload.loses(sender) || self.workload.loses(host))
    }

    /// Whether messages may still wait for this peer during the drain.
    pub fn stays_slow(&self, peer: u32) -> bool {
        let load_end = f64::from(self.workload.duration_s);
        self.workload.slow_peers.iter().any(|slow| slow.peer == peer && slow.at_s + slow.for_s > load_end)
    }

    /// The nodes that take part in the end of the run.
    pub fn survivors(&self) -> impl Iterator<Item = usize> {
        (0..self.workload.nodes).filter(|&node| !self.workload.loses(node))
    }

    /// The next node that no fault touches, or failing that the next to survive. It keeps copies
    /// of `node`'s records, writes its diary, and tries its tokens at the end if `node` is lost.
    pub fn witness_of(&self, node: usize) -> Option<usize> {
        let others = (1..self.workload.nodes).map(|step| (node + step) % self.workload.nodes);
        others
            .filter(|&other| !self.workload.loses(other))
            .min_by_key(|&other| !self.schedule.is_spared(other))
    }
}
