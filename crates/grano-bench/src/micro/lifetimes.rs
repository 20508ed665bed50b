//! The cases about what it costs to start, to hold on and to let go.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use grano::{Node, Ref, Reply};
use serde_json::{Value, json};

use super::meter::{Loops, millis, percentile, rounded};
use super::objects::{Message, Object, SMALL, echo_loop, live_objects};
use super::party::{Party, Process, Stage};

const BATCH: usize = 100;
/// An unreachable object is promised to be freed within this.
const RECLAIM: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);

pub async fn create_many(host: &Party, count: usize) -> Result<Vec<Ref<Object>>> {
    let maker = host.agent.object().await?;
    let mut objects = Vec::with_capacity(count);
    while objects.len() < count {
        objects.extend(try_join_all((objects.len()..count).take(BATCH).map(|_| maker.create())).await?);
    }
    Ok(objects)
}

/// Waits until `host` has exactly `expected` objects.
pub async fn expect_live(host: &Party, expected: u64) -> Result<()> {
    expect_count("objects", expected, || host.agent.live_objects()).await
}

/// Waits until a host's `count` of `what` is exactly `expected`.
pub async fn expect_count(what: &str, expected: u64, count: impl Fn() -> Reply<u64>) -> Result<()> {
    let start = Instant::now();
    loop {
        let live = count().await?;
        if live == expected {
            return Ok(());
        }
        ensure!(start.elapsed() < RECLAIM, "the host has {live} {what} and should have {expected}");
        tokio::time::sleep(POLL).await;
    }
}

/// The resident sizes of the host and of this process, once traffic has died down.
async fn settled_sizes(host: &Party) -> Result<[u64; 2]> {
    tokio::time::sleep(Duration::from_millis(500)).await;
    Ok([host.process.resident_bytes()?, Process::this().resident_bytes()?])
}

async fn growth_for_each(host: &Party, before: [u64; 2], count: usize) -> Result<Value> {
    let after = settled_sizes(host).await?;
    let each = |side: usize| rounded((after[side] as f64 - before[side] as f64) / count as f64);
    Ok(json!({ "host_bytes": each(0), "client_bytes": each(1) }))
}

/// Calls `party` one call at a time. The slowest shows how long either node stalled.
async fn watch_for_stalls(stage: &Stage, party: &Party) -> Result<Loops> {
    let object = party.agent.object().await?;
    Ok(Loops::start(&stage.alice, 1, 1, |_, laps| echo_loop(object.clone(), SMALL, laps)))
}

async fn slowest_call_ms(watch: Loops) -> Result<Option<f64>> {
    Ok(watch.stop().await?.pop().map(millis))
}

pub async fn hold(stage: &Stage, count: usize) -> Result<Value> {
    let carol = stage.carol().await?;
    let before = settled_sizes(&carol).await?;
    let watch = watch_for_stalls(stage, &carol).await?;
    let objects = create_many(&carol, count).await?;
    let slowest = slowest_call_ms(watch).await?;
    expect_live(&carol, count as u64).await?;
    let mut figures = growth_for_each(&carol, before, count).await?;
    let dropped = Instant::now();
    drop(objects);
    expect_live(&carol, 0).await?;
    figures["slowest_call_while_growing_ms"] = json!(slowest);
    figures["all_freed_ms"] = json!(millis(dropped.elapsed()));
    Ok(figures)
}

/// A session joins two peers, so this makes a square of them: each of ours opens a ticket from each of Carol's.
pub async fn sessions(stage: &Stage, count: usize) -> Result<Value> {
    let carol = stage.carol().await?;
    let names = || (0..=count.isqrt()).map(|index| format!("peer-{index}"));
    let tickets = try_join_all(names().map(|name| carol.agent.add_peer(name))).await?;
    let clients = try_join_all(names().map(async |name| stage.node.peer(&name).await)).await?;
    let before = settled_sizes(&carol).await?;
    let mut message = Message::new(SMALL);
    let mut held = Vec::with_capacity(count);
    for client in &clients {
        let opens = tickets.iter().take(count - held.len()).map(|ticket| client.open::<Object>(ticket));
        let objects = try_join_all(opens).await?;
        let data = message.fresh();
        for reply in try_join_all(objects.iter().map(|object| object.echo(data))).await? {
            message.check(&reply)?;
        }
        held.extend(objects);
    }
    growth_for_each(&carol, before, held.len()).await
}

/// The other nodes all live in this process, each with its own key, threads and connection.
pub async fn idle(stage: &Stage, nodes: usize, seconds: u64) -> Result<Value> {
    let carol = stage.carol().await?;
    let (ticket, _) = carol.agent.mint("only").await?;
    let mut holders = Vec::new();
    for _ in 0..nodes {
        let node = Node::builder().threads(1).start().await?;
        holders.push((node.transient_peer().open::<Object>(&ticket).await?, node));
    }
    settled_sizes(&carol).await?;
    let (start, before) = (Instant::now(), carol.process.cpu()?);
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    let cores = (carol.process.cpu()? - before).div_duration_f64(start.elapsed());
    let resident = carol.process.resident_bytes()?;
    let mut message = Message::new(SMALL);
    for (object, _) in &holders {
        let reply = object.echo(message.fresh()).await?;
        message.check(&reply)?;
    }
    Ok(json!({ "host_cores": rounded(cores), "host_resident_bytes": resident }))
}

pub async fn sever(stage: &Stage, count: usize) -> Result<Value> {
    let (mut carol, bob) = (stage.carol().await?, stage.bob().await?);
    let imports = create_many(&carol, count).await?;
    for first in (0..count).step_by(BATCH) {
        let exports: Vec<_> = (first..count).take(BATCH).map(|_| stage.alice.host(Object::new())).collect();
        carol.agent.keep(exports).await?;
    }
    let watch = watch_for_stalls(stage, &bob).await?;
    carol.kill()?;
    let killed = Instant::now();
    carol.agent.broken().await;
    let noticed = Instant::now();
    for import in &imports {
        import.broken().await;
    }
    let all_broken = noticed.elapsed();
    while live_objects() > 0 {
        ensure!(killed.elapsed() < RECLAIM, "{} objects outlived their holder", live_objects());
        tokio::time::sleep(POLL).await;
    }
    Ok(json!({
        "noticed_ms": millis(noticed - killed),
        "all_broken_ms": millis(all_broken),
        "all_freed_ms": millis(noticed.elapsed()),
        "slowest_bystander_call_ms": slowest_call_ms(watch).await?,
    }))
}

/// Each start makes a data folder, a peer and a ticket, which Alice then opens over a new link.
pub async fn startup(stage: &Stage, starts: usize) -> Result<Value> {
    let (mut times, mut resident) = (Vec::new(), 0);
    for _ in 0..starts {
        let start = Instant::now();
        let carol = stage.carol().await?;
        expect_live(&carol, 0).await?;
        times.push(start.elapsed());
        resident = carol.process.resident_bytes()?;
    }
    times.sort_unstable();
    let (median, slowest) = (percentile(&times, 50), percentile(&times, 100));
    Ok(json!({ "p50_ms": millis(median), "max_ms": millis(slowest), "resident_bytes": resident }))
}
