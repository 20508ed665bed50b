//! Counts the instructions of each operation under callgrind: those of all nodes together, with their encryption
//! and signatures, but without the kernel or the runtime's threads.

mod nodes;
mod operations;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};

use crate::operations::{LOOPS, Operation};

/// The same as the `grano` command's.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Two runs of different lengths have the same start and end, which their difference leaves out.
const ROUNDS: [usize; 2] = [8, 24];
const ALLOWED_RISE: f64 = 1.1;
const EXPECTED: &str = include_str!("../expected.toml");

/// Fails if an operation takes over 10% more instructions than expected.toml says. It needs valgrind, and a build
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
    /// Only perform the operations, this many times 1,024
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
    let names = Vec::from_iter(operations.iter().map(|operation| format!("{operation:?}").to_lowercase()));
    let counts = std::thread::scope(|scope| {
        let runs = Vec::from_iter(names.iter().map(|name| scope.spawn(|| count_one(name, folder))));
        runs.into_iter().map(|run| run.join().expect("counting does not panic")).collect::<Result<Vec<_>>>()
    })?;
    for (name, count) in names.into_iter().zip(counts) {
        println!("{name} = {count} # {:.2} times what was expected", count as f64 / expected[&name] as f64);
        risen.extend((count as f64 > ALLOWED_RISE * expected[&name] as f64).then_some(name));
    }
    ensure!(risen.is_empty(), "these take over 10% more instructions than expected: {}", risen.join(", "));
    Ok(())
}

fn count_one(operation: &str, folder: &Path) -> Result<u64> {
    let [few, many] = ROUNDS;
    Ok((count(operation, many, folder)? - count(operation, few, folder)?) / ((many - few) * LOOPS) as u64)
}

fn count(operation: &str, rounds: usize, folder: &Path) -> Result<u64> {
    let profile = folder.join(format!("{operation}.{rounds}"));
    let status = Command::new("valgrind")
        .args(["--quiet", "--tool=callgrind", &format!("--callgrind-out-file={}", profile.display())])
        .arg(std::env::current_exe()?)
        .args([operation, &format!("--rounds={rounds}")])
        .status()
        .context("cannot run valgrind")?;
    ensure!(status.success(), "{operation} failed");
    let profile = std::fs::read_to_string(profile)?;
    Ok(profile.lines().find_map(|line| line.strip_prefix("totals: ")).context("no totals")?.parse()?)
}
