//! Three member processes on this machine, timed from a client.

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use grano::{Node, Peer, Ticket};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::history::{History, Minted, Standing, check_tickets};
use super::member::Desk;
use super::outage::Outages;

const LONE_OPERATIONS: usize = 2000;
const MINTERS: u64 = 1000;
const CLIENTS: u64 = 256;

/// Long enough for a takeover, and for calls to the lost node to fail.
const FAULT: Duration = Duration::from_secs(14);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many grants to mint before the restarts
    #[arg(long, default_value_t = 1_000_000)]
    grants: u64,
    /// Where to put the data folders, which decides the disk that is measured
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// Let no keeper serve in place of a member that is down
    #[arg(long)]
    no_takeover: bool,
    /// Leave out the last minute, in which members are killed under load
    #[arg(long)]
    skip_outages: bool,
}

struct Members {
    running: [Option<Child>; 3],
    addresses: String,
    seed: u128,
    no_takeover: bool,
    folder: TempDir,
}

impl Members {
    fn new(args: &Args) -> Result<Self> {
        let ports: Vec<_> = (0..3).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<_, _>>()?;
        let addresses =
            ports.iter().map(|port| Ok(port.local_addr()?.to_string())).collect::<Result<Vec<_>>>()?;
        let folder = TempDir::with_prefix_in("grano-ledger-", &args.dir)?;
        let (seed, no_takeover) = (fastrand::u128(..), args.no_takeover);
        Ok(Self { running: Default::default(), addresses: addresses.join(","), seed, no_takeover, folder })
    }

    fn data(&self, index: usize) -> PathBuf {
        self.folder.path().join(index.to_string())
    }

    /// Starts members, and returns the ticket that the first mints once it serves, and how long that took.
    async fn start(&mut self, indices: &[usize]) -> Result<(Ticket, f64)> {
        let start = Instant::now();
        for &index in indices {
            self.spawn(index)?;
        }
        let output =
            self.running[0].as_mut().and_then(|home| home.stdout.take()).context("the home is not new")?;
        let line = timeout(Duration::from_secs(60), BufReader::new(output).lines().next_line()).await;
        let line = line.context("the home did not serve within a minute")??.context("the home exited")?;
        Ok((line.parse()?, start.elapsed().as_secs_f64()))
    }

    fn spawn(&mut self, index: usize) -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "ledger", "member", "--nodes", &self.addresses]);
        command.args(["--index", &index.to_string(), "--seed", &self.seed.to_string()]);
        command.arg("--data").arg(self.data(index)).args(self.no_takeover.then_some("--no-takeover"));
        self.running[index] = Some(command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?);
        Ok(())
    }

    async fn kill(&mut self, indices: &[usize]) -> Result<()> {
        for &index in indices {
            self.running[index].take().context("it is not running")?.kill().await?;
        }
        Ok(())
    }
}

pub async fn run(args: Args) -> Result<()> {
    let mut members = Members::new(&args)?;
    let (desk, _) = members.start(&[0, 1, 2]).await?;
    let node = Node::builder().start().await?;
    let peer = node.transient_peer();

    let mut tickets = lone_operations(&peer, &desk).await?;
    tickets.extend(many_mints(&peer, &desk, args.grants).await?);

    members.kill(&[0]).await?;
    println!("restart: the home serves after {:.2} s", members.start(&[0]).await?.1);
    members.kill(&[0, 1, 2]).await?;
    println!("restart of all three: the home serves after {:.2} s", members.start(&[0, 1, 2]).await?.1);
    members.kill(&[0]).await?;
    std::fs::remove_dir_all(members.data(0))?;
    println!("wipe: the home serves after {:.2} s", members.start(&[0]).await?.1);
    check_tickets(&peer, &tickets).await?;
    println!("checked all {} tickets", tickets.len());

    if args.skip_outages {
        return Ok(());
    }
    under_load("the home", &[0], &mut members, &peer, &desk).await?;
    under_load("both keepers", &[1, 2], &mut members, &peer, &desk).await
}

async fn lone_operations(peer: &Peer, desk: &Ticket) -> Result<Vec<Minted>> {
    let desk = peer.open::<Desk>(desk).await?;
    let (mut tickets, mut mints, mut revocations) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..LONE_OPERATIONS {
        let (key, start) = (fastrand::u64(..), Instant::now());
        let ticket = desk.mint(key.to_string()).await?;
        mints.push(start.elapsed());
        let start = Instant::now();
        ensure!(desk.revoke(ticket.grant_id()).await?, "a grant was lost");
        revocations.push(start.elapsed());
        tickets.push(Minted { ticket, key, standing: Standing::Revoked });
    }
    for (name, mut times) in [("mint", mints), ("revoke", revocations)] {
        times.sort();
        let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1e3);
        println!("lone {name}: p50 {median:.2} ms, p99 {p99:.2} ms");
    }
    Ok(tickets)
}

async fn many_mints(peer: &Peer, desk: &Ticket, grants: u64) -> Result<Vec<Minted>> {
    let desk = peer.open::<Desk>(desk).await?;
    let start = Instant::now();
    let minters = (0..MINTERS).map(|minter| {
        let desk = desk.clone();
        peer.spawn(async move {
            let mut tickets = Vec::new();
            for _ in (minter..grants).step_by(MINTERS as usize) {
                let key = fastrand::u64(..);
                tickets.push(Minted {
                    ticket: desk.mint(key.to_string()).await?,
                    key,
                    standing: Standing::Minted,
                });
            }
            anyhow::Ok(tickets)
        })
    });
    let tickets = try_join_all(minters).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
    println!(
        "{grants} mints, {MINTERS} at a time: {:.0} mints/s",
        grants as f64 / start.elapsed().as_secs_f64()
    );
    Ok(tickets.into_iter().flatten().collect())
}

/// Kills members while clients work flat out, and brings them back later.
async fn under_load(
    who: &str,
    indices: &[usize],
    members: &mut Members,
    peer: &Peer,
    desk: &Ticket,
) -> Result<()> {
    let outages = Outages::watch(peer, desk);
    let mut injected = Ok(());
    let fault = async {
        sleep(Duration::from_secs(3)).await;
        members.kill(indices).await?;
        sleep(FAULT).await;
        indices.iter().try_for_each(|&index| members.spawn(index))?;
        sleep(Duration::from_secs(8)).await;
        anyhow::Ok(())
    };
    let history = History::make(peer, desk, CLIENTS, async { injected = fault.await }).await?;
    injected?;
    let outages: Vec<_> =
        outages.finish().iter().map(|(_, length)| format!("{:.2} s", length.as_secs_f64())).collect();
    let outages = if outages.is_empty() { "none".to_owned() } else { outages.join(", ") };
    println!("{who} killed for {FAULT:?} under load: outages {outages}; {}", history.check().await?);
    Ok(())
}
