//! The cases that send one stream of large messages across a slow network, with small calls beside it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use grano::{Node, Ref, Ticket};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::meter::{millis, rounded};
use super::objects::{Agent, Reader, Script};
use super::party::{Cores, Party, Process};
use super::pulse::{Pulse, Waits};
use super::rival::Rival;
use super::{Args, Case};
use crate::conditions::{Network, Traffic, gain_privileges};
use crate::workload::parse_network;

const ALICE: usize = 0;
const CAROL: usize = 1;
const CALL_GAP: Duration = Duration::from_millis(10);

#[derive(Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "For bulk and bottleneck")]
pub struct Options {
    /// Set one of a workload's network keys, as in --set loss_percent=3. Alice is node 0
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// The congestion control of a TCP flow beside the stream [default: cubic for bottleneck]
    #[arg(long, value_name = "NAME")]
    rival: Option<String>,
    /// On two machines: be Carol, print a ticket, and serve until standard input ends
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// On two machines: be Alice, and send over the real network to this ticket's Carol
    #[arg(long, conflicts_with_all = ["overrides", "rival", "listen"])]
    ticket: Option<String>,
}

/// What lies between Alice and Carol.
pub enum Path {
    Relayed(Network),
    Real(Ticket),
}

impl Path {
    /// Leaves the calling thread at Alice's end.
    pub fn lay(args: &Args) -> Result<Self> {
        if let Some(ticket) = &args.stream.ticket {
            ensure!(args.case == Case::Bulk, "only `bulk` runs on two machines");
            return Ok(Self::Real(ticket.parse().context("--ticket")?));
        }
        let hardship = if args.case == Case::Bulk { "loss_percent = 1" } else { "bottleneck = [10, 40]" };
        let spec = parse_network(&format!("rtt_ms = [[40]]\n{hardship}"), &args.stream.overrides, 2)?;
        gain_privileges(&spec)?;
        let network = Network::start(&spec)?;
        network.enter(ALICE)?;
        Ok(Self::Relayed(network))
    }
}

/// When each of the stream's messages was answered.
#[derive(Default)]
struct Log(Vec<Instant>);

pub async fn measure(path: Path, cores: &Cores, args: &Args) -> Result<Value> {
    let node = Node::builder().threads(1).start().await?;
    let alice = node.transient_peer();
    let (agent, local) = match path {
        Path::Real(ticket) => (alice.open::<Agent>(&ticket).await?, None),
        Path::Relayed(network) => {
            let mut command = Party::command(cores.carol())?;
            network.attach(CAROL, command.arg(format!("--listen={}:0", network.ip(CAROL))));
            let carol = Party::start(command, &alice).await?;
            (carol.agent.clone(), Some(Local { carol, network, rival: None }))
        }
    };
    let (length, warm_up_s) = match args.case {
        Case::Bulk => (args.size_or(1_000_000), 2),
        _ => (args.size_or(100_000), 5),
    };
    let (reader, object) = (agent.reader(length).await?, agent.object().await?);
    let local = local.map(|local| local.begin(args)).transpose()?;
    let log = Arc::<Mutex<Log>>::default();
    let stream = alice.spawn(send_stream(reader, length, args.in_flight_or(16), log.clone()));
    let (began, pulse) = (Instant::now(), Pulse::start(&alice, object, CALL_GAP));
    let watch = async {
        tokio::time::sleep(Duration::from_secs(warm_up_s)).await;
        let (start, before) = (Instant::now(), local.as_ref().map(Local::read).transpose()?);
        tokio::time::sleep(Duration::from_secs(args.seconds())).await;
        let (end, after) = (Instant::now(), local.as_ref().map(Local::read).transpose()?);
        let mut figures = log.lock().figures(length, start, end)?;
        if let Some(error) = Waits::of([&pulse], began, end).and_then(|all| all.first_error) {
            bail!("a small call failed: {error}");
        }
        figures["call_ms"] = json!(Waits::of([&pulse], start, end));
        if let Some((local, (before, after))) = local.as_ref().zip(before.zip(after)) {
            local.add_figures(&mut figures, before, after, (end - start).as_secs_f64());
        }
        Ok(figures)
    };
    // Nothing waits for what is still in flight, which on a bad path can take minutes.
    tokio::select! {
        figures = watch => figures,
        failed = stream => match failed?.context("the stream failed")? {},
    }
}

async fn send_stream(
    reader: Ref<Reader>,
    length: usize,
    in_flight: usize,
    log: Arc<Mutex<Log>>,
) -> Result<Infallible> {
    let (script, mut replies, mut sent) = (Script::new(length), FuturesOrdered::new(), 0);
    loop {
        tokio::select! {
            biased;
            Some(reply) = replies.next() => {
                let () = reply?;
                log.lock().0.push(Instant::now());
            }
            () = reader.ready(), if replies.len() < in_flight => {
                replies.push_back(reader.read(script.message(sent)).into_future());
                sent += 1;
            }
        }
    }
}

impl Log {
    fn figures(&self, length: usize, start: Instant, end: Instant) -> Result<Value> {
        let read: Vec<_> = self.0.iter().copied().filter(|at| (start..end).contains(at)).collect();
        if read.is_empty() {
            bail!("no message arrived in the time; try a larger --seconds or a smaller --size");
        }
        let moments = [&[start][..], &read, &[end]].concat();
        let longest_gap = moments.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default();
        Ok(json!({
            "bytes_per_s": ((read.len() * length) as f64 / (end - start).as_secs_f64()).round(),
            "longest_gap_ms": millis(longest_gap),
        }))
    }
}

/// What can be seen only when both ends are on this machine.
struct Local {
    carol: Party,
    rival: Option<Rival>,
    network: Network,
}

struct Reading {
    /// Carol's, and Alice's.
    cpu_s: [f64; 2],
    sent: Option<Traffic>,
    rival_bytes: u64,
}

impl Local {
    fn begin(mut self, args: &Args) -> Result<Self> {
        self.network.begin_load();
        let control = args.stream.rival.as_deref().or((args.case == Case::Bottleneck).then_some("cubic"));
        self.rival = control.map(|name| Rival::start(&self.network, [ALICE, CAROL], name)).transpose()?;
        Ok(self)
    }

    fn read(&self) -> Result<Reading> {
        let alice = Process::this().cpu()?.as_secs_f64() - self.network.stats().cpu_s;
        Ok(Reading {
            cpu_s: [self.carol.process.cpu()?.as_secs_f64(), alice],
            sent: self.network.traffic(),
            rival_bytes: self.rival.as_ref().map_or(0, Rival::bytes_received),
        })
    }

    fn add_figures(&self, figures: &mut Value, before: Reading, after: Reading, seconds: f64) {
        figures["busy"] =
            json!([0, 1].map(|party| rounded((after.cpu_s[party] - before.cpu_s[party]) / seconds)));
        figures["sent_per_s"] =
            json!(after.sent.zip(before.sent).map(|(now, then)| now.per_second(then, seconds)));
        figures["network"] = json!(self.network.stats());
        if self.rival.is_some()
            && let Some(own) = figures["bytes_per_s"].as_f64()
        {
            let rival = (after.rival_bytes - before.rival_bytes) as f64 / seconds;
            figures["rival_bytes_per_s"] = json!(rival.round());
            figures["share"] = json!(rounded(own / (own + rival)));
            figures["rival_share"] = json!(rounded(rival / (own + rival)));
        }
    }
}
