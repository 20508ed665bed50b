//! A long chain of re-shares, and a grant with very many descendants, timed from a client.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use grano::{ErrorKind, Node, Peer, Ref, Ticket};

use super::member::{Desk, Token};
use super::members::Members;

const SAMPLES: usize = 500;
const AT_A_TIME: usize = 1000;
const PAGE: usize = 100;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many re-shares the chain has
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=1000))]
    chain: u16,
    /// How many tickets are minted under one grant, and held open while it is revoked
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    descendants: u32,
    /// Where to put the data folders, which decides the disk that is measured
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

pub async fn run(args: Args) -> Result<()> {
    let mut members = Members::new(&args.dir, true)?;
    let (first, _) = members.start(&[0, 1, 2]).await?;
    let node = Node::builder().start().await?;
    let peer = node.transient_peer();

    let (mut last, mut desk) = (first.clone(), peer.open::<Desk>(&first).await?);
    for _ in 0..args.chain {
        last = desk.reshare().await?;
        desk = peer.open(&last).await?;
    }
    // So that none of the chain is in memory.
    members.kill(&[0]).await?;
    let (owner, _) = members.start(&[0]).await?;
    let owner = peer.open::<Desk>(&owner).await?;
    chain(&peer, &owner, &first, &last, args.chain).await?;
    descendants(&peer, &owner, args.descendants as usize).await
}

async fn chain(peer: &Peer, owner: &Ref<Desk>, first: &Ticket, last: &Ticket, length: u16) -> Result<()> {
    let open = async |ticket| peer.open::<Desk>(ticket).await;
    let desk = once(&format!("first open at depth {length}"), || open(last)).await?;
    for (depth, ticket, desk) in [(0, first, &open(first).await?), (length, last, &desk)] {
        median(&format!("open at depth {depth}"), async || open(ticket).await).await?;
        median(&format!("call at depth {depth}"), async || desk.ping().await).await?;
    }
    ensure!(once("revoke the chain", || owner.revoke(first.grant_id())).await?, "a grant was lost");
    ensure!(is_revoked(desk.ping().await), "the end of the chain outlived its start");
    Ok(())
}

async fn descendants(peer: &Peer, owner: &Ref<Desk>, count: usize) -> Result<()> {
    let root = owner.reshare().await?;
    let desk = peer.open::<Desk>(&root).await?;
    owner.mint("alone").await?;
    let minting =
        stream::iter(0..count).map(|_| desk.mint("crowded").into_future()).buffer_unordered(AT_A_TIME);
    let tickets: Vec<_> = once(&format!("mint {count} descendants"), || minting.try_collect()).await?;
    let opening =
        stream::iter(&tickets).map(|it| peer.open::<Token>(it).into_future()).buffer_unordered(AT_A_TIME);
    let tokens: Vec<_> = once("open them all", || opening.try_collect()).await?;

    median("call through one", async || tokens[0].key().await).await?;
    median("list another object's one grant", async || owner.grants_of("alone", PAGE).await).await?;
    median(&format!("list {PAGE} of their object's"), async || owner.grants_of("crowded", PAGE).await)
        .await?;
    ensure!(
        once("walk their tree", || owner.tree_size(root.grant_id())).await? == count + 1,
        "the tree is wrong"
    );
    ensure!(once("revoke them", || owner.revoke(root.grant_id())).await?, "a grant was lost");
    let calling = stream::iter(&tokens).map(|token| token.key().into_future()).buffer_unordered(AT_A_TIME);
    ensure!(calling.all(async |answer| is_revoked(answer)).await, "a descendant outlived its ancestor");
    ensure!(once("list their object's again", || owner.grants_of("crowded", PAGE)).await?.is_empty());
    Ok(())
}

fn is_revoked<T>(answer: grano::Result<T>) -> bool {
    answer.is_err_and(|error| error.kind() == ErrorKind::Revoked)
}

async fn once<T, F: IntoFuture<Output = grano::Result<T>>>(
    what: &str,
    work: impl FnOnce() -> F,
) -> Result<T> {
    let start = Instant::now();
    let result = work().await?;
    show(what, start.elapsed());
    Ok(result)
}

async fn median<T>(what: &str, work: impl AsyncFn() -> grano::Result<T>) -> Result<()> {
    let mut times = Vec::new();
    for _ in 0..SAMPLES {
        let start = Instant::now();
        work().await?;
        times.push(start.elapsed());
    }
    times.sort();
    show(&format!("{what}, p50"), times[SAMPLES / 2]);
    Ok(())
}

fn show(what: &str, time: Duration) {
    println!("{what}: {:.2} ms", time.as_secs_f64() * 1e3);
}
