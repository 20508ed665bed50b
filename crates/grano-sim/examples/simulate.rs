//! Runs random seeds, or replays one. With `--features grano-sim/sabotage` it also counts rare branches.

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
struct Options {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Run this one seed, printing every event
    #[arg(long)]
    replay: Option<u64>,
}

fn main() -> ExitCode {
    let Options { from, seeds, replay } = Options::parse();
    let range = replay.map_or(from..from + seeds, |seed| seed..seed + 1);
    match grano_sim::search(range.clone(), |seed| grano_sim::run_seed(seed, replay.is_some())) {
        Ok(grano_sim::Summary { deliveries, errors, frees, .. }) => {
            println!(
                "seeds {range:?} kept every promise: {deliveries} deliveries, {errors} errors, {frees} frees"
            );
            #[cfg(feature = "sabotage")]
            print_rare_branches();
            ExitCode::SUCCESS
        }
        Err(failure) => {
            println!("{failure}");
            ExitCode::FAILURE
        }
    }
}

#[cfg(feature = "sabotage")]
fn print_rare_branches() {
    let mut totals = std::collections::BTreeMap::<_, u64>::new();
    for (branch, count) in rayon::broadcast(|_| grano_core::rules::take_marks()).into_iter().flatten() {
        *totals.entry(branch).or_default() += count;
    }
    totals.iter().for_each(|(branch, count)| println!("{count:12}  {branch}"));
}
