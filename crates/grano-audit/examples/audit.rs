//! The full outside check: `cargo run --release --example audit`.

use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use grano_audit::Plan;

/// Runs nodes that fail under load, and checks what they recorded against every promise.
#[derive(Parser)]
struct Arguments {
    /// One cluster runs for each seed, all at once. Each needs about three cores.
    #[arg(long, value_delimiter = ',', default_value = "1,2,3,4")]
    seeds: Vec<u64>,
    /// Seconds of outages that must break nothing.
    #[arg(long, default_value_t = 45)]
    calm: u64,
    /// Seconds in which tenants move, and nothing fails.
    #[arg(long, default_value_t = 25)]
    moves: u64,
    /// Seconds of faults of every kind.
    #[arg(long, default_value_t = 150)]
    storm: u64,
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    /// New references a second on each node.
    #[arg(long, default_value_t = 30)]
    rate: u32,
    /// Short-lived nodes in each process, which meet hosts through hand-offs.
    #[arg(long, default_value_t = 10)]
    strangers: usize,
    /// Apply only these conditions to datagrams, or `None`: Loss, Bursts, Delay, Duplicates, Damage, Replays, Mtu,
    /// NewPorts, Firewall.
    #[arg(long, value_delimiter = ',')]
    weather: Vec<String>,
    /// Have only these faults in the storm: Pause, Isolate, Mute, CutFrom, CutFromKeepers, Reset, Kill, Stop, OldDisk,
    /// EmptyDisk, DearPackets.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<String>,
    /// Judge the records in this folder again, list every violation, and run nothing.
    #[arg(long)]
    recheck: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    grano_audit::serve_if_asked()?;
    let arguments = Arguments::parse();
    let is_clean = match (&arguments.recheck, &arguments.seeds[..]) {
        (Some(folder), _) => {
            let verdict = grano_audit::check(folder)?;
            verdict.violations.iter().for_each(|it| println!("{:?}: {}", it.rule, it.evidence));
            println!("{verdict}");
            verdict.violations.is_empty()
        }
        (None, &[seed]) => run_one(&arguments, seed)?,
        (None, _) => run_all(&arguments)?,
    };
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_one(arguments: &Arguments, seed: u64) -> Result<bool> {
    let plan = Plan {
        seed,
        nodes: arguments.nodes,
        rate: arguments.rate,
        is_patient: false,
        strangers: arguments.strangers,
        calm: Duration::from_secs(arguments.calm),
        short_outage: Duration::from_secs(4),
        moves: Duration::from_secs(arguments.moves),
        storm: Duration::from_secs(arguments.storm),
        long_outage: Duration::from_secs(26),
        restores: true,
        cert_ttl: grano_vat::Config::default().cert_ttl,
        weather: arguments.weather.clone(),
        faults: arguments.faults.clone(),
    };
    let folder = tempfile::Builder::new().prefix(&format!("grano-audit-{seed}-")).tempdir()?;
    eprintln!("seed {seed}: recording in {}", folder.path().display());
    grano_audit::audit(&plan, folder.path())?;
    let verdict = grano_audit::check(folder.path())?;
    println!("seed {seed}\n{verdict}");
    if !verdict.violations.is_empty() {
        println!("The records and logs are in {}", folder.keep().display());
    }
    Ok(verdict.violations.is_empty())
}

/// A process keeps one record, so each seed gets its own.
fn run_all(
    Arguments { seeds, calm, moves, storm, nodes, rate, strangers, weather, faults, .. }: &Arguments,
) -> Result<bool> {
    let start = |seed| {
        let line = format!(
            "--seeds {seed} --calm {calm} --moves {moves} --storm {storm} --nodes {nodes} --rate {rate} --strangers {strangers}"
        );
        let weather = weather.iter().flat_map(|name| ["--weather", name]);
        let faults = faults.iter().flat_map(|name| ["--faults", name]);
        Command::new(std::env::current_exe()?).args(line.split(' ').chain(weather).chain(faults)).spawn()
    };
    let mut is_clean = true;
    for mut run in seeds.iter().map(start).collect::<std::io::Result<Vec<_>>>()? {
        is_clean &= run.wait()?.success();
    }
    Ok(is_clean)
}
