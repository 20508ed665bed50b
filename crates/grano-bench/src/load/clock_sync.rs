//! Agreeing on the run's clock. The machines form a shallow tree, and each follows its parent.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use super::{Run, run};
use crate::check::Sample;
use crate::clock::{Nanos, SECOND, duration, from_seconds};
use crate::plan::Plan;

const CHILDREN: usize = 32;
const PERIOD: Nanos = SECOND / 2;
/// Two clocks are taken to drift apart by at most one part in this many. A quick exchange from before
/// the load therefore stays better, for minutes, than the slow ones of a busy machine.
const DRIFT: Nanos = 20_000;

/// How far this machine's run clock may be from the root's, or -1 until it has heard its parent.
static ERROR: AtomicI64 = AtomicI64::new(-1);

#[derive(Clone, Copy, grano::Data)]
pub struct Reading {
    now: Nanos,
    error: Nanos,
}

pub fn read_clock() -> Option<Reading> {
    Some(Reading { now: run().now(), error: ERROR.load(Relaxed) }).filter(|reading| reading.error >= 0)
}

/// All nodes, with those that no fault touches first, and how many of them can be parents.
fn ranking(plan: &Plan) -> (Vec<usize>, usize) {
    let mut nodes: Vec<_> = (0..plan.workload.nodes).collect();
    nodes.sort_by_key(|&node| (!plan.schedule.is_spared(node), plan.workload.loses(node)));
    let spared = nodes.iter().filter(|&&node| plan.schedule.is_spared(node)).count();
    (nodes, spared.max(1))
}

pub fn root(plan: &Plan) -> usize {
    ranking(plan).0[0]
}

pub fn parent_of(plan: &Plan, node: usize) -> Option<usize> {
    let (nodes, parents) = ranking(plan);
    let rank = nodes.iter().position(|&other| other == node)?;
    Some(nodes[(rank.checked_sub(1)? / CHILDREN) % parents])
}

/// Returns once the clock has been set, or is about to be needed, and goes on adjusting it.
pub async fn follow_parent(run: &'static Run) {
    match parent_of(run.plan, run.index) {
        None => {
            run.records.board.origin.store(crate::clock::monotonic() - run.now(), Relaxed);
            ERROR.store(0, Relaxed);
        }
        Some(parent) => {
            run.spawn(follow(run, parent));
            run.wait_for(run.now().max(0) + 10 * SECOND, || ERROR.load(Relaxed) >= 0).await;
        }
    }
}

/// What one round trip to the parent says about the run's clock.
#[derive(Clone, Copy)]
struct Exchange {
    at: Nanos,
    error: Nanos,
    origin: Nanos,
}

impl Exchange {
    fn error_at(&self, now: Nanos) -> Nanos {
        self.error + (now - self.at) / DRIFT
    }
}

async fn follow(run: &'static Run, parent: usize) {
    // The workload's delay is half each way. Only the rest of a round trip can be lopsided.
    let added = from_seconds(run.plan.workload.added_rtt_ms(run.index, parent) / 1e3);
    let (mut best, mut exchanges) = (None::<Exchange>, 0);
    loop {
        let pong = tokio::time::timeout(duration(2 * SECOND), run.harness.ping(parent)).await;
        if let Ok(Ok(pong)) = pong
            && let Some(reading) = pong.reading
        {
            exchanges += 1;
            let latest = Exchange {
                at: pong.midpoint,
                error: reading.error + (pong.round_trip - added).abs() / 2,
                origin: pong.midpoint - reading.now,
            };
            let chosen = best.filter(|best| best.error_at(latest.at) < latest.error).unwrap_or(latest);
            best = Some(chosen);
            let (error, origin) = (chosen.error_at(latest.at), chosen.origin);
            run.clock.set_origin(origin);
            run.records.board.origin.store(origin, Relaxed);
            ERROR.store(error, Relaxed);
            if (0..run.plan.load_end()).contains(&run.now()) {
                run.records.sample(run.plan.second_of(run.now()), Sample::Pongs).fetch_add(1, Relaxed);
                // The first exchanges after a restart include dialling, and time no bystander.
                if run.life == 0 || exchanges > 4 {
                    run.records.board.clock_error_us.fetch_max(error as u64 / 1000, Relaxed);
                }
            }
        }
        run.sleep(if exchanges < 8 { PERIOD / 4 } else { PERIOD }).await;
    }
}
