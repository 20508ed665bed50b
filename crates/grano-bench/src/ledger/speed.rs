//! Mints, revocations and restarts, timed from a client.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use grano::{Node, Peer, Ticket};
use tokio::time::sleep;

use super::history::{History, Minted, Standing, check_tickets};
use super::member::Desk;
use super::members::Members;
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

pub async fn run(args: Args) -> Result<()> {
    let mut members = Members::new(&args.dir, !args.no_takeover)?;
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
