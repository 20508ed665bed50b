//! One node's process, whether a supervisor started it or it has a machine to itself.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use grano::Node;

use crate::WorkloadArgs;
use crate::check::{ClaimLog, History, Phase, Records};
use crate::clock::{Clock, MILLISECOND, Nanos, duration, from_seconds};
use crate::load::{Harness, Parts, Plant, Rig, Roster, Run, TokenLog, register_objects};
use crate::plan::Plan;
use crate::trace::TraceLog;

/// What a supervisor tells the node processes that it starts.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    #[arg(long)]
    index: usize,
    #[arg(long)]
    life: usize,
    /// That of the supervisor's clock. The checker compares the nodes' times during setup too.
    #[arg(long)]
    origin: Nanos,
    #[arg(long, value_delimiter = ',')]
    hosts: Vec<String>,
    #[arg(long)]
    data: PathBuf,
    /// The folder that the supervisor and all its nodes share.
    #[arg(long)]
    folder: PathBuf,
    #[arg(long)]
    history: Option<PathBuf>,
    #[command(flatten)]
    rig: Rig,
}

/// The file in the shared folder from which the run's keys are derived.
pub const SECRET_FILE: &str = "secret";

/// Runs until the supervisor kills or stops it. Its standard input is the file of its records.
pub fn run(args: Args) -> Result<()> {
    let plan = &*Box::leak(Box::new(Plan::new(args.workload.read()?, 0)?));
    let file = File::from(std::os::fd::AsFd::as_fd(&std::io::stdin()).try_clone_to_owned()?);
    let records = &*Box::leak(Box::new(Records::open(&file, plan, args.index)?));
    if args.rig.plant == Some(Plant::RoughSetup) {
        std::thread::sleep(duration(args.index as Nanos * 1000 * MILLISECOND));
    }
    let origin = || Some(records.board.origin.load(Relaxed)).filter(|&origin| origin != 0);
    let launch = Launch {
        plan,
        records,
        clock: Clock::new(origin().unwrap_or(args.origin)),
        life: args.life,
        listen: args.hosts[args.index].clone(),
        roster: Roster::new(std::fs::read_to_string(args.folder.join(SECRET_FILE))?, args.hosts),
        data: &args.data,
        folder: &args.folder,
        history: args.history.as_deref(),
        rig: args.rig,
    };
    runtime()?.block_on(async {
        let run = launch.start().await?;
        prepare(run).await?;
        while origin().map(|origin| run.clock.set_origin(origin)).is_none() {
            run.sleep(10 * MILLISECOND).await;
        }
        load_and_drain(run).await;
        std::future::pending().await
    })
}

/// Like the node whose tasks use its timers, it lasts as long as the process.
pub fn runtime() -> std::io::Result<&'static tokio::runtime::Runtime> {
    Ok(Box::leak(Box::new(tokio::runtime::Builder::new_current_thread().enable_all().build()?)))
}

pub struct Launch<'a> {
    pub plan: &'static Plan,
    pub records: &'static Records,
    pub clock: Clock,
    pub life: usize,
    pub listen: String,
    pub roster: Roster,
    pub data: &'a Path,
    /// Where the checker's files go.
    pub folder: &'a Path,
    pub history: Option<&'a Path>,
    pub rig: Rig,
}

impl Launch<'_> {
    /// Starts the node, with default settings except those that the workload names.
    pub async fn start(self) -> Result<&'static Run> {
        let Self { plan, records, life, roster, .. } = self;
        let (workload, index) = (&plan.workload, records.node);
        let first_start = records.lives[life].started.fetch_add(1, Relaxed) == 0;
        ensure!(first_start, "these records are of an earlier start, and `faults` has no restart now");
        records.enter(Phase::Starting);
        records.board.worker_threads.store(std::thread::available_parallelism()?.get() as u64, Relaxed);
        let report_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            records.flaw(|| panic.to_string());
            report_panic(panic);
        }));

        let clock = &*Box::leak(Box::new(self.clock));
        crate::logging::start(index, clock)?;

        let contact = |node: usize| roster.contacts[node].clone();
        let mut builder = register_objects(Node::builder())
            .key(roster.node_key(index))
            .advertise(&roster.contacts[index].hints[0])
            // Inside, since a run empties or replaces the folder to stand for a whole disk.
            .witness(self.data.join("witness"))
            .data_dir(self.data)
            .cert_ttl(duration(from_seconds(workload.cert_ttl_s)));
        if let Some(keepers) = workload.keepers_of(index) {
            builder = builder.keepers(keepers.map(contact));
        }
        let is_kept_here =
            |&home: &usize| workload.keepers_of(home).is_some_and(|keepers| keepers.contains(&index));
        builder = builder.keeps_for((0..workload.nodes).filter(is_kept_here).map(contact));
        let (claims, tokens) = (ClaimLog::open(self.folder, records)?, TokenLog::open(self.folder, index)?);
        let history = self.history.map(|folder| History::open(folder, index)).transpose()?;
        let keys = roster.contacts.iter().map(|contact| contact.key);
        let trace = self.rig.trace.then(|| TraceLog::open(self.folder, index, keys)).transpose()?;
        let node = builder.listen(&self.listen).await.with_context(|| format!("starting node {index}"))?;
        let run = Run::install(Parts {
            plan,
            records,
            clock,
            claims: Box::leak(Box::new(claims)),
            tokens,
            history,
            life,
            rig: self.rig,
            harness: Harness::new(&node, roster, index),
            node,
        });
        std::thread::Builder::new().name("monitor".into()).spawn(|| crate::monitor::watch(run, trace))?;
        Ok(run)
    }
}

pub async fn prepare(run: &'static Run) -> Result<()> {
    let prepared = if run.life == 0 { run.set_up().await } else { run.recover().await };
    prepared.with_context(|| format!("node {}", run.index))?;
    run.records.enter(Phase::Ready);
    Ok(())
}

pub async fn load_and_drain(run: &'static Run) {
    run.sleep_until(-100 * MILLISECOND).await;
    for dear in run.plan.workload.dear_packets.iter().filter(|dear| dear.node == run.index) {
        grano::internals::set_packet_cost(&run.node, Duration::from_micros(dear.micros.into()));
    }
    run.must("waiting for SIGTERM", run.stop_at_signal());
    run.schedule_moves();
    run.begin_load();
    run.generate().await;
    run.drain().await;
}
