//! `grano bench ledger`: the speed and durability of tickets and saved objects, as a client sees them.

mod history;
mod member;
mod members;
mod outage;
mod sharing;
mod speed;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use grano::{Node, Ticket};

use self::history::History;
use self::outage::Outages;

/// Measures and checks a ledger of three members.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Start three members on this machine, and time mints, revocations, restarts and a takeover
    Speed(speed::Args),
    /// The same for a long chain of re-shares, and for a grant with very many descendants
    Sharing(sharing::Args),
    /// Run one of the three members. The first prints the ticket that `endure` needs
    Member(member::Args),
    /// Mint, save and revoke while you inject faults, then check everything that was acknowledged
    Endure {
        /// A file that starts with the line that the first member printed
        #[arg(long)]
        ticket_file: PathBuf,
        /// How long to keep the load up
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// How many clients work at once
        #[arg(long, default_value_t = 64)]
        clients: u64,
    },
}

/// Runs the command. An acknowledged operation that did not hold is an error.
pub fn run(command: Command) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        match command {
            Command::Speed(args) => speed::run(args).await,
            Command::Sharing(args) => sharing::run(args).await,
            Command::Member(args) => member::run(args).await,
            Command::Endure { ticket_file, seconds, clients } => {
                let text =
                    std::fs::read_to_string(&ticket_file).with_context(|| format!("{ticket_file:?}"))?;
                let desk = text.lines().next().unwrap_or_default().parse()?;
                endure(desk, Duration::from_secs(seconds), clients).await
            }
        }
    })
}

async fn endure(desk: Ticket, duration: Duration, clients: u64) -> Result<()> {
    let node = Node::builder().start().await?;
    let peer = node.transient_peer();
    let outages = Outages::watch(&peer, &desk);
    let history = History::make(&peer, &desk, clients, tokio::time::sleep(duration)).await?;
    for (from, length) in outages.finish() {
        println!("no ticket answered for {:.1} s, from {:.1} s", length.as_secs_f64(), from.as_secs_f64());
    }
    println!("{}", history.check().await?);
    Ok(())
}
