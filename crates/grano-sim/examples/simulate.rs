//! Runs random seeds, or replays one. With `--features grano-sim/sabotage` it also counts rare branches.

use std::process::ExitCode;

use clap::Parser;
use clap::builder::ArgPredicate;
use rayon::prelude::*;

#[derive(Parser)]
struct Options {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000, default_value_if("nodes", ArgPredicate::IsPresent, "1"))]
    seeds: u64,
    /// Go on after a failure, and list them all
    #[arg(long)]
    keep_going: bool,
    /// Run this one seed, printing every event
    #[arg(long)]
    replay: Option<u64>,
    /// Run only the worlds that pass references through membranes
    #[arg(long, conflicts_with = "nodes")]
    membranes: bool,
    /// Run only the worlds in which a hostile holder tries to outlast its revocation
    #[arg(long, conflicts_with_all = ["nodes", "membranes"])]
    heists: bool,
    /// Run only the worlds in which threads are held up at random. It needs `--features grano-sim/sabotage`
    #[arg(long, conflicts_with_all = ["nodes", "membranes", "heists"])]
    threads: bool,
    /// Run only the worlds that send through a chain of facets
    #[arg(long, conflicts_with_all = ["nodes", "membranes", "heists", "threads"])]
    forwards: bool,
    /// Run only the worlds in which holders try to do more than their roles and expiries allow
    #[arg(long, conflicts_with_all = ["nodes", "membranes", "heists", "threads", "forwards"])]
    roles: bool,
    /// Run only the worlds in which holders keep a visitor's gates, and try to pass for her
    #[arg(long, conflicts_with_all = ["nodes", "membranes", "heists", "threads", "forwards", "roles"])]
    visitors: bool,
    /// Run one world of this many nodes, in place of many small ones. Give it again to replay
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..=50_000))]
    nodes: Option<u16>,
}

fn main() -> ExitCode {
    let Options {
        from,
        seeds,
        keep_going,
        replay,
        membranes,
        heists,
        threads,
        forwards,
        roles,
        visitors,
        nodes,
    } = Options::parse();
    let range = replay.map_or(from..from + seeds, |seed| seed..seed + 1);
    let run = |seed| match nodes {
        Some(nodes) => grano_sim::run_large_seed(seed, nodes.into(), replay.is_some()),
        None if membranes => grano_sim::run_sharing_seed(seed, replay.is_some()),
        None if heists => grano_sim::run_heist_seed(seed, replay.is_some()),
        None if threads => grano_sim::run_threads_seed(seed, replay.is_some()),
        None if forwards => grano_sim::run_forwards_seed(seed, replay.is_some()),
        None if roles => grano_sim::run_narrowing_seed(seed, replay.is_some()),
        None if visitors => grano_sim::run_visitor_seed(seed, replay.is_some()),
        None => grano_sim::run_seed(seed, replay.is_some()),
    };
    if keep_going {
        let failures = range.into_par_iter().filter_map(|seed| run(seed).err());
        let count =
            failures.inspect(|failure| println!("{}: {}", failure.seed, failure.violations[0])).count();
        return ExitCode::from(u8::from(count > 0));
    }
    match grano_sim::search(range.clone(), run) {
        Ok(grano_sim::Summary { deliveries, errors, frees, fingerprint }) => {
            println!(
                "seeds {range:?} kept every promise: {deliveries} deliveries, {errors} errors, {frees} frees, fingerprint {fingerprint:x}"
            );
            #[cfg(feature = "sabotage")]
            print_rare_branches();
            ExitCode::SUCCESS
        }
        Err(failure) => {
            let world = nodes.map(|nodes| format!(" --nodes {nodes}"));
            let only = [
                (membranes, " --membranes"),
                (heists, " --heists"),
                (threads, " --threads"),
                (forwards, " --forwards"),
                (roles, " --roles"),
                (visitors, " --visitors"),
            ]
            .into_iter()
            .find(|(is_on, _)| *is_on);
            println!("{failure}{}", world.as_deref().or(only.map(|(_, flag)| flag)).unwrap_or_default());
            ExitCode::FAILURE
        }
    }
}

#[cfg(feature = "sabotage")]
fn print_rare_branches() {
    let mut totals = std::collections::BTreeMap::<_, u64>::new();
    for (branch, count) in rayon::broadcast(|_| grano_vat::rules::take_marks()).into_iter().flatten() {
        *totals.entry(branch).or_default() += count;
    }
    totals.iter().for_each(|(branch, count)| println!("{count:12}  {branch}"));
}
