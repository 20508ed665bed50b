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

#[test]
fn first_seed() {
    run(1);
}

#[test]
#[ignore = "it takes its seeds from GRANO_MODEL_SEEDS"]
fn other_seeds() {
    let range = std::env::var("GRANO_MODEL_SEEDS").unwrap();
    let (first, end) = range.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run);
}
