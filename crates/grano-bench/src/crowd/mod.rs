//! `grano bench crowd`: many real clients connect to a few nodes, follow documents and share with each other.

mod browsers;
pub mod node;
mod nodes;
mod report;
mod tab;
mod tally;
mod wires;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use grano::{Node, Peer, Reconnecting, Ticket};
use rustix::process::{Resource, getrlimit};
use tokio::time::{sleep, timeout};

use self::browsers::{Browsers, Order};
use self::node::{Document, Line, Lobby, Share, Usage};
use self::nodes::Nodes;
use self::report::{Phase, Reading, Report};
use self::tab::Seat;
use self::tally::Tally;
use crate::clock::{Nanos, SECOND, duration, from_seconds, monotonic};
use crate::local::ramp::{Cores, parse_cores};

/// How long the last lines and shares may take.
const DRAIN: Nanos = 30 * SECOND;
/// The descriptors that a process needs beside its WebSockets.
const SPARE_DESCRIPTORS: u64 = 1536;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Over {
    Udp,
    Websocket,
}

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many clients, each with its own keys and link
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(2..=i64::from(wires::MOST_CLIENTS)))]
    clients: u32,
    /// What carries their datagrams
    #[arg(long, default_value = "websocket")]
    over: Over,
    /// How many nodes they are dealt among
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
    nodes: u8,
    /// Add two nodes that keep the others' ledgers
    #[arg(long)]
    keepers: bool,
    /// Documents on each node. The first few have most of the followers
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    documents: u32,
    /// Clients that arrive each second
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    arrivals: u32,
    /// Lines that are appended each second, in all
    #[arg(long, default_value_t = 10)]
    lines: u32,
    /// Shares each second, in all
    #[arg(long, default_value_t = 200)]
    shares: u32,
    /// How long the clients are idle, and then how long they are busy
    #[arg(long, default_value_t = 10)]
    seconds: u16,
    /// How long to wait for the clients after the last has arrived, or after a restart
    #[arg(long, default_value_t = 60)]
    patience: u16,
    /// Then kill the first node, start it again, and repeat the load
    #[arg(long)]
    restart: bool,
    /// Each node's `memory_budget`. The run then passes though some clients find no room
    #[arg(long, value_name = "BYTES")]
    memory_budget: Option<usize>,
    /// Each node's `Config::eager_links`
    #[arg(long, value_name = "COUNT")]
    eager_links: Option<usize>,
    /// Then freeze the first node for so many seconds. Up to 4, that must break nothing
    #[arg(long, value_name = "SECONDS")]
    pause: Option<u8>,
    /// Each node's threads
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    threads: u8,
    /// Each node's cores, as in --cores 0,1/2,3. The clients get the others
    #[arg(long, value_delimiter = '/', value_parser = parse_cores)]
    cores: Vec<Cores>,
    /// Decides who follows what, and who shares with whom. It is random if absent
    #[arg(long)]
    seed: Option<u64>,
    /// Write the full report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?.block_on(work)
}

pub fn run(args: Args) -> Result<ExitCode> {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        args.over == Over::Udp || u64::from(args.clients) + SPARE_DESCRIPTORS <= files,
        "{} WebSockets need more than this process's {files} open files: raise the limit, or use --over udp",
        args.clients
    );
    crate::logging::level()?;
    let file = args
        .report
        .as_ref()
        .map(|path| std::fs::File::create(path).with_context(|| format!("cannot write {}", path.display())));
    let file = file.transpose()?;
    let report = block_on(async { Run::prepare(&args).await?.play().await })?;
    file.map(|file| serde_json::to_writer_pretty(file, &report)).transpose()?;
    report.examples.iter().chain(&report.failures).for_each(|it| println!("FAILED: {it}"));
    println!("seed {}: {} violations", report.seed, report.violations);
    Ok(if report.violations == 0 && report.failures.is_empty() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

/// A number below `count`, of which each is about as likely as the inverse of its rank.
fn uneven(rng: &mut fastrand::Rng, count: u32) -> u32 {
    (f64::from(count + 1).powf(rng.f64()) as u32 - 1).min(count - 1)
}

async fn sleep_until(time: Nanos) {
    let wait = duration(time - monotonic());
    if !wait.is_zero() {
        sleep(wait).await;
    }
}

/// Whether that came true in time.
async fn wait_until(end: Nanos, holds: impl Fn() -> bool) -> bool {
    while !holds() && monotonic() < end {
        sleep(Duration::from_millis(20)).await;
    }
    holds()
}

/// Keeps this thread, and those that it starts, off the nodes' cores. Returns how many it has left.
fn leave_cores(taken: &[Cores]) -> Result<u32> {
    let mut own = rustix::thread::sched_getaffinity(None)?;
    taken.iter().flatten().for_each(|&core| own.unset(core));
    rustix::thread::sched_setaffinity(None, &own).context("--cores leaves none for the clients")?;
    Ok(own.count())
}

struct Run<'a> {
    args: &'a Args,
    nodes: Nodes<'a>,
    browsers: Browsers,
    tally: &'static Tally,
    rng: fastrand::Rng,
    /// The writer's, which also reads the nodes' counts.
    _own: (Node, Peer),
    lobbies: Vec<(Arc<Ticket>, Reconnecting<Lobby>)>,
    /// Document d is on node d mod `nodes`, and so is client d. Each has its last line that was saved.
    documents: Vec<(Arc<Ticket>, Reconnecting<Document>, u64)>,
    /// Each client's document.
    followed: Vec<u32>,
    shares: u32,
    report: Report,
}

impl<'a> Run<'a> {
    async fn prepare(args: &'a Args) -> Result<Self> {
        let (mut nodes, homes) = (Nodes::start(args)?, u32::from(args.nodes));
        let threads = leave_cores(&args.cores)?.min(args.clients);
        let node = Node::builder().threads(1).listen("127.0.0.1:0").await?;
        let (peer, mut lobbies) = (node.transient_peer(), Vec::new());
        for home in 0..homes {
            let ticket = nodes.lobby(home as usize).await?;
            lobbies.push((Arc::new(ticket.clone()), peer.keep_open::<Lobby>(&ticket)));
        }
        let create = async |document: u32| {
            let ticket = lobbies[(document % homes) as usize].1.get().await?.create(document).await?;
            anyhow::Ok((Arc::new(ticket.clone()), peer.keep_open(&ticket), 0))
        };
        let documents = try_join_all((0..args.documents * homes).map(create)).await?;
        let (seed, tally) = (args.seed.unwrap_or_else(|| fastrand::u64(..1 << 32)), Tally::new(args.clients));
        let (mut rng, tally) = (fastrand::Rng::with_seed(seed), &*Box::leak(Box::new(tally)));
        let followed =
            (0..args.clients).map(|it| uneven(&mut rng, args.documents) * homes + it % homes).collect();
        let (phases, examples, failures) = Default::default();
        Ok(Self {
            args,
            nodes,
            browsers: Browsers::start(args.clients, threads, args.over, tally)?,
            tally,
            rng,
            _own: (node, peer),
            lobbies,
            documents,
            followed,
            shares: 0,
            report: Report { clients: args.clients, seed, phases, violations: 0, examples, failures },
        })
    }

    async fn play(mut self) -> Result<Report> {
        self.introduce().await?;
        let mut reading = self.read().await?;
        self.arrive().await?;
        self.await_clients(0).await;
        self.end_phase("connect", &mut reading).await?;
        // What arriving has left to tidy is no part of idling.
        sleep(Duration::from_secs(self.args.seconds.min(3).into())).await;
        reading = self.read().await?;
        sleep(Duration::from_secs(self.args.seconds.into())).await;
        self.end_phase("idle", &mut reading).await?;
        self.load().await?;
        self.end_phase("busy", &mut reading).await?;
        if let Some(seconds) = self.args.pause {
            self.nodes.pause_first(Duration::from_secs(seconds.into())).await?;
            // Whatever it has broken shows within a lease.
            sleep(grano::Config::default().lease).await;
            self.end_phase("pause", &mut reading).await?;
        }
        if self.args.restart {
            reading.forget_first_node();
            let killed = monotonic();
            self.nodes.restart_first().await?;
            self.nodes.lobby(0).await?;
            self.introduce().await?;
            self.await_clients(killed).await;
            self.end_phase("restart", &mut reading).await?;
            self.load().await?;
            self.end_phase("busy again", &mut reading).await?;
        }
        (self.report.violations, self.report.examples) = self.tally.violations.lock().clone();
        Ok(self.report)
    }

    /// Asks each lobby until it answers.
    async fn ask_all<T>(&self, ask: impl AsyncFn(grano::Ref<Lobby>) -> grano::Result<T>) -> Result<Vec<T>> {
        let insist = async |(_, lobby): &(_, Reconnecting<Lobby>)| loop {
            match ask(lobby.get().await?).await {
                Ok(answer) => return anyhow::Ok(answer),
                Err(_) => sleep(grano_vat::TICK).await,
            }
        };
        let answers = timeout(Duration::from_secs(60), try_join_all(self.lobbies.iter().map(insist)));
        answers.await.context("a node has not answered for a minute")?
    }

    async fn introduce(&self) -> Result<()> {
        let tickets: Vec<_> = self.lobbies.iter().map(|it| Ticket::clone(&it.0)).collect();
        self.ask_all(async |lobby| lobby.introduce(tickets.clone()).await).await.map(drop)
    }

    async fn read(&self) -> Result<Reading> {
        let usage: Vec<Usage> = self.ask_all(async |lobby| lobby.usage().await).await?;
        Ok(Reading::new(usage, self.tally))
    }

    async fn end_phase(&mut self, name: &'static str, reading: &mut Reading) -> Result<()> {
        let before = std::mem::replace(reading, self.read().await?);
        let phase = Phase::between(name, &before, reading, self.tally);
        print!("{phase}");
        let is_restart = name == "restart";
        if !is_restart && !phase.errors.is_empty() {
            self.report.failures.push(format!("{name}: clients had errors with no fault"));
        }
        if phase.nodes.iter().skip((is_restart || name == "pause").into()).any(|node| node.elections > 0) {
            self.report.failures.push(format!("{name}: a ledger changed hands with no fault"));
        }
        self.report.phases.push(phase);
        Ok(())
    }

    async fn arrive(&self) -> Result<()> {
        let start = monotonic();
        for (client, &document) in (0..).zip(&self.followed) {
            sleep_until(start + Nanos::from(client) * SECOND / Nanos::from(self.args.arrivals)).await;
            let lobby =
                (self.args.shares > 0).then(|| self.lobbies[client as usize % self.lobbies.len()].0.clone());
            let seat = Seat { document, ticket: self.documents[document as usize].0.clone(), lobby };
            self.browsers.order(client, Order::Start(seat))?;
        }
        Ok(())
    }

    /// Those of the first node count only if they have come since it was `killed`.
    async fn await_clients(&mut self, killed: Nanos) {
        let is_in = |&client: &usize| {
            let start = if client % self.lobbies.len() == 0 { killed } else { 0 };
            let [following, joined] =
                [&self.tally.following, &self.tally.joined].map(|it| it[client].load(Relaxed));
            following > start && (self.args.shares == 0 || joined > start)
        };
        let missing = || (0..self.followed.len()).filter(|it| !is_in(it)).count();
        let end = monotonic() + Nanos::from(self.args.patience) * SECOND;
        if !wait_until(end, || missing() == 0).await && self.args.memory_budget.is_none() {
            self.report.failures.push(format!("{} clients did not get in", missing()));
        }
    }

    /// Lines come evenly and shares at random, among the clients that are in. Neither waits for the last.
    async fn load(&mut self) -> Result<()> {
        let present: Vec<u32> = self.tally.followers().collect();
        let (start, span) = (monotonic(), Nanos::from(self.args.seconds) * SECOND);
        let lines = (0..Nanos::from(self.args.lines) * Nanos::from(self.args.seconds)).map(|it| Line {
            document: self.rng.u32(..self.documents.len() as u32),
            due: start + it * SECOND / Nanos::from(self.args.lines),
        });
        let lines: Vec<_> = lines.collect();
        let append = async |&line: &Line| {
            sleep_until(line.due).await;
            let saved = async { self.documents[line.document as usize].1.get().await?.append(line).await };
            let number = saved.await.inspect_err(|error| self.tally.error("append", error)).ok()?;
            self.tally.note_line(number, line);
            Some((line.document, number))
        };
        let share = async {
            let mut due = start;
            while self.args.shares > 0 && present.len() > 1 && due < start + span {
                sleep_until(due).await;
                let from = uneven(&mut self.rng, present.len() as u32) as usize;
                let to = (from + self.rng.usize(1..present.len())) % present.len();
                let share = Share { number: self.shares, from: present[from], to: present[to], due };
                self.browsers.order(share.from, Order::Share(share))?;
                self.shares += 1;
                due += from_seconds(-(1.0 - self.rng.f64()).ln() / f64::from(self.args.shares));
            }
            anyhow::Ok(())
        };
        let (saved, shared, ()) =
            tokio::join!(join_all(lines.iter().map(append)), share, sleep_until(start + span));
        shared?;
        for (document, number) in saved.into_iter().flatten() {
            let last = &mut self.documents[document as usize].2;
            *last = number.max(*last);
        }
        let is_behind = |&&client: &&u32| {
            let last = self.documents[self.followed[client as usize] as usize].2;
            self.tally.positions[client as usize].load(Relaxed) < last
        };
        let left =
            || (present.iter().filter(is_behind).count(), self.shares - self.tally.ended.load(Relaxed));
        if !wait_until(monotonic() + DRAIN, || left() == (0, 0)).await {
            let (followers, shares) = left();
            self.report
                .failures
                .push(format!("{followers} clients lack a saved line, and {shares} shares hang"));
        }
        Ok(())
    }
}
