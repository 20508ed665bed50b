//! Agreeing on the run's clock. The machines form a shallow tree, and each follows its parent.

use std::collections::VecDeque;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};

use crate::check::Sample;
use crate::clock::{Nanos, SECOND, duration, from_seconds};
use crate::load::{Run, run};
use crate::plan::Plan;

const CHILDREN: usize = 32;
const PERIOD: Nanos = SECOND / 2;
/// The offset comes from the quickest of this many recent exchanges, so that drift cannot build up.
const WINDOW: usize = 32;

/// How far this machine's run clock may be from the root's, or -1 until it has heard its parent.
static ERROR: AtomicI64 = AtomicI64::new(-1);

#[derive(Clone, Copy, Serialize, Deserialize)]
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

async fn follow(run: &'static Run, parent: usize) {
    // The workload's delay is half each way. Only the rest of a round trip can be lopsided.
    let added = from_seconds(run.plan.workload.added_rtt_ms(run.index, parent) / 1e3);
    let mut recent = VecDeque::new();
    loop {
        let pong = tokio::time::timeout(duration(2 * SECOND), run.harness.ping(parent)).await;
        if let Ok(Ok(pong)) = pong
            && let Some(reading) = pong.reading
        {
            recent.truncate(WINDOW - 1);
            recent.push_front((
                reading.error + (pong.round_trip - added).abs() / 2,
                pong.midpoint - reading.now,
            ));
            let &(error, origin) = recent.iter().min().expect("just pushed");
            run.clock.set_origin(origin);
            run.records.board.origin.store(origin, Relaxed);
            ERROR.store(error, Relaxed);
            if (0..run.plan.load_end()).contains(&run.now()) {
                run.records.sample(run.plan.second_of(run.now()), Sample::Pongs).fetch_add(1, Relaxed);
                // The first exchanges after a restart include dialling, and time no bystander.
                if run.life == 0 || recent.len() > 4 {
                    run.records.board.clock_error_us.fetch_max(error as u64 / 1000, Relaxed);
                }
            }
        }
        run.sleep(if recent.len() < 8 { PERIOD / 4 } else { PERIOD }).await;
    }
}
