//! Counts the instructions of each operation under callgrind: those of all nodes together, with their encryption
//! and signatures, but without the kernel or the runtime's threads.

mod nodes;
mod operations;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};

use crate::operations::Operation;

/// The same as the `grano` command's.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Two runs of different lengths have the same start and end, which their difference leaves out.
const ROUNDS: [usize; 2] = [8, 24];
const ALLOWED_RISE: f64 = 1.05;
/// The allocator tidies its caches by the real clock, and so the more often the slower valgrind runs.
const TIMELESS_ALLOCATOR: &str = "tcache_gc_incr_bytes:1099511627776,dirty_decay_ms:-1,muzzy_decay_ms:-1";
const EXPECTED: &str = include_str!("../expected.toml");

/// Fails if an operation takes over 5% more instructions than expected.toml says. It needs valgrind, and a build
/// with `--profile dist`.
///
/// What it prints is a new expected.toml
#[derive(Parser)]
struct Args {
    /// [default: all]
    operations: Vec<Operation>,
    /// Keep callgrind's profiles in this folder, as OPERATION.ROUNDS
    #[arg(long, value_name = "FOLDER")]
    profiles: Option<PathBuf>,
    /// Only perform the operations, for this many rounds
    #[arg(long)]
    rounds: Option<usize>,
}

fn main() -> Result<()> {
    let Args { operations, profiles, rounds } = Args::parse();
    let operations = if operations.is_empty() { Operation::value_variants() } else { &operations };
    if let Some(rounds) = rounds {
        return operations.iter().try_for_each(|&operation| operations::perform(operation, rounds));
    }
    let (expected, temporary) = (toml::from_str::<BTreeMap<String, u64>>(EXPECTED)?, tempfile::tempdir()?);
    let (folder, mut risen) = (profiles.as_deref().unwrap_or(temporary.path()), Vec::new());
    std::fs::create_dir_all(folder)?;
    let counts = std::thread::scope(|scope| {
        let runs = Vec::from_iter(operations.iter().map(|it| scope.spawn(|| count_one(*it, folder))));
        runs.into_iter().map(|run| run.join().expect("counting does not panic")).collect::<Result<Vec<_>>>()
    })?;
    for (name, count) in operations.iter().copied().map(name).zip(counts) {
        println!("{name} = {count} # {:.2} times what was expected", count as f64 / expected[&name] as f64);
        risen.extend((count as f64 > ALLOWED_RISE * expected[&name] as f64).then_some(name));
    }
    ensure!(risen.is_empty(), "these take over 5% more instructions than expected: {}", risen.join(", "));
    Ok(())
}

fn name(operation: Operation) -> String {
    operation.to_possible_value().expect("none is hidden").get_name().to_owned()
}

fn count_one(operation: Operation, folder: &Path) -> Result<u64> {
    let ([few, many], name) = (ROUNDS, name(operation));
    let more = count(&name, many, folder)? - count(&name, few, folder)?;
    Ok(more / ((many - few) * operation.in_a_round()) as u64)
}

fn count(operation: &str, rounds: usize, folder: &Path) -> Result<u64> {
    let profile = folder.join(format!("{operation}.{rounds}"));
    let status = Command::new("valgrind")
        .args(["--quiet", "--tool=callgrind", &format!("--callgrind-out-file={}", profile.display())])
        .arg(std::env::current_exe()?)
        .args([operation, &format!("--rounds={rounds}")])
        .env("_RJEM_MALLOC_CONF", TIMELESS_ALLOCATOR)
        .status()
        .context("cannot run valgrind")?;
    ensure!(status.success(), "{operation} failed");
    let profile = std::fs::read_to_string(profile)?;
    Ok(profile.lines().find_map(|line| line.strip_prefix("totals: ")).context("no totals")?.parse()?)
}
