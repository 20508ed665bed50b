//! Draws what an operator and her users do to a fleet, and compares every ticket and saved reference with a
//! [model](model) after each step.
//!
//! `GRANO_MODEL_SEEDS=1000..1200 cargo test -p grano --test restore_model -- --ignored` tries other seeds.

mod check;
mod estate;
mod model;
mod steps;

use steps::Run;

const STEPS: usize = 70;

fn run(seed: u64) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    runtime.block_on(async {
        let mut run = Run::new(seed).await.unwrap();
        for number in 0..STEPS {
            print!("seed {seed}, step {number}: ");
            run.step(number).await.unwrap();
            run.check().await.unwrap();
        }
    });
}

// Each is named after what 0.4.0 gets wrong in it.

#[test]
fn a_rollback_revives_no_reshare() {
    run(2);
}

#[test]
fn a_restore_closes_no_neighbours_reshare_for_good() {
    run(107);
}

#[test]
fn a_node_reopens_nothing_that_an_arrival_left_closed() {
    run(12);
}

#[test]
fn a_restore_drops_no_only_copy() {
    run(1);
}

#[test]
fn restores_give_no_tenant_two_homes() {
    run(65);
}

#[test]
#[ignore = "it takes its seeds from GRANO_MODEL_SEEDS"]
fn other_seeds() {
    let range = std::env::var("GRANO_MODEL_SEEDS").unwrap();
    let (first, end) = range.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run);
}
