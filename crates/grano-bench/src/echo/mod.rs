//! `grano bench echo`: a workload's messages and shares as bare TCP echoes, the floor under any runtime.
//!
//! Rates, sizes and destinations are the workload's. Nothing is encrypted, stored or counted. A
//! share goes Alice, Bob, host, Alice: three hops like the real one, but timed on one clock.

mod frame;
mod links;
mod node;
mod traffic;

use std::io::Write;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::WorkloadArgs;
use crate::check::Histogram;
use crate::clock::{self, Clock, SECOND};
use crate::conditions::{self, Network, Spec};
use crate::workload::{WARM_UP_S, Workload};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Only calls, root shares and the network's keys are taken from the workload. The output is JSON."
)]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// On many machines: be this node only, and print its summary
    #[arg(long, requires_all = ["hosts", "start"])]
    index: Option<usize>,
    /// Every node's host:port, separated by commas, or one with {} for the index
    #[arg(long, value_delimiter = ',', requires = "index")]
    hosts: Vec<String>,
    /// When the load starts, in Unix seconds
    #[arg(long, requires = "index")]
    start: Option<f64>,
    /// Add up the summaries of such a run
    #[arg(long, num_args = 1.., value_name = "SUMMARY", conflicts_with = "index")]
    merge: Vec<PathBuf>,
}

/// What one node measured, or several together.
#[derive(Default, Serialize, Deserialize)]
struct Summary {
    call: Histogram,
    share: Histogram,
    excess: Histogram,
    /// Shares that waited for a connection, which are left out of the two above.
    first_contact_excess: Histogram,
    cpu_s: f64,
}

pub fn run(args: Args) -> Result<()> {
    let workload = args.workload.read()?;
    ensure!(
        workload.duration_s as usize > WARM_UP_S,
        "`duration_s` must exceed the {WARM_UP_S} s of warm-up"
    );
    let output = if let (Some(index), Some(start)) = (args.index, args.start) {
        let names = crate::machines::addresses(&args.hosts, index, workload.nodes)?;
        let addresses = names.iter().map(resolve).collect::<Result<_>>()?;
        json!(node::run(&workload, index, addresses, &clock_starting_at(start))?)
    } else if args.merge.is_empty() {
        run_here(&workload)?
    } else {
        let read = |path| std::fs::read(path).with_context(|| format!("reading {path:?}"));
        merge(&workload, &args.merge.iter().map(read).collect::<Result<Vec<_>>>()?)?
    };
    Ok(writeln!(std::io::stdout(), "{output}")?)
}

fn clock_starting_at(unix_s: f64) -> Clock {
    Clock::new(clock::monotonic() + clock::from_seconds(unix_s) - clock::unix())
}

fn resolve(name: &String) -> Result<SocketAddr> {
    let found = name.to_socket_addrs().with_context(|| format!("looking up {name:?}"))?.next();
    found.with_context(|| format!("{name:?} has no address"))
}

/// Starts every node as a process of this machine, under the workload's network conditions.
fn run_here(workload: &Workload) -> Result<Value> {
    let (nodes, spec) = (workload.nodes, Spec { cuts: false, ..workload.network.clone() });
    conditions::gain_privileges(&spec)?;
    let network = Network::start(&spec)?;
    network.begin_load();
    // Holding a port on one loopback address keeps other runs from choosing it.
    let reserved = TcpListener::bind("127.0.0.1:0")?;
    let port = reserved.local_addr()?.port();
    let hosts: Vec<_> = (0..nodes).map(|node| format!("{}:{port}", network.ip(node))).collect();
    let start = clock::to_seconds(clock::unix() + 2 * SECOND) + nodes as f64 / 50.0;
    let mut children = Vec::new();
    for node in 0..nodes {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).stdout(Stdio::piped());
        command.args([
            format!("--index={node}"),
            format!("--hosts={}", hosts.join(",")),
            format!("--start={start}"),
        ]);
        network.attach(node, &mut command);
        children.push(command.spawn()?);
    }
    // Each ends by itself shortly after the load.
    let outputs = children.into_iter().map(|child| Ok(child.wait_with_output()?.stdout));
    let mut report = merge(workload, &outputs.collect::<Result<Vec<_>>>()?)?;
    report["network"] = json!(network.stats());
    Ok(report)
}

fn merge(workload: &Workload, summaries: &[Vec<u8>]) -> Result<Value> {
    ensure!(summaries.len() == workload.nodes, "{} summaries for {} nodes", summaries.len(), workload.nodes);
    let mut total = Summary::default();
    for (position, bytes) in summaries.iter().enumerate() {
        let one: Summary =
            serde_json::from_slice(bytes).with_context(|| format!("summary {position} is unusable"))?;
        total.call.merge(&one.call);
        total.share.merge(&one.share);
        total.excess.merge(&one.excess);
        total.first_contact_excess.merge(&one.first_contact_excess);
        total.cpu_s += one.cpu_s;
    }
    Ok(json!({
        "call_ms": total.call.spread(),
        "share_ms": total.share.spread(),
        "excess_ms": total.excess.spread(),
        "first_contact_excess_ms": total.first_contact_excess.spread(),
        "cores": total.cpu_s / f64::from(workload.duration_s),
    }))
}
