//! The cases that repeat one operation in closed loops.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use grano::{ErrorKind, Ticket};
use serde_json::{Value, json};

use super::desk::{Desk, Folder};
use super::lifetimes::{create_many, expect_live};
use super::meter::{measure_rate, rounded};
use super::objects::{Message, Object, SMALL, consume_loop, echo, echo_loop};
use super::party::{Party, Stage};
use super::{Args, Case};

const IN_FLIGHT: usize = 1024;
/// By default, large payloads have about this much in flight.
const IN_FLIGHT_BYTES: usize = 8 << 20;
const SCALE_CALLERS: usize = 8;
const ONEWAY_BATCH: u64 = 256;

fn calls_in_flight(args: &Args, length: usize) -> usize {
    args.in_flight_or((IN_FLIGHT_BYTES / length).clamp(2, IN_FLIGHT))
}

pub async fn call(stage: &Stage, args: &Args) -> Result<Value> {
    let (carol, length) = (stage.carol().await?, args.size_or(SMALL));
    let object = carol.agent.object().await?;
    let body = |_, laps| echo_loop(object.clone(), length, laps);
    let loops = stage.loops(calls_in_flight(args, length), 1, body);
    loops.measure(args.seconds(), &[&carol.process]).await
}

/// Bob has Carol's object in a folder, which he shares with Alice. She gets its like from Carol too.
pub async fn folder(stage: &Stage, args: &Args) -> Result<Value> {
    let (carol, bob, length) = (stage.carol().await?, stage.bob().await?, args.size_or(SMALL));
    let carols = carol.agent.add_tenant("carol").await?;
    let bobs = stage.alice.open::<Desk>(&bob.agent.add_tenant("bob").await?).await?;
    let share = bobs.share_folder(&carols).await?;
    let direct = stage.alice.open::<Desk>(&carols).object().await?;
    let shared = stage.alice.open::<Folder>(&share).get().await?;

    let mut figures = json!({});
    for (way, object) in [("direct", &direct), ("folder", &shared)] {
        let body = |_, laps| echo_loop(object.clone(), length, laps);
        let loops = stage.loops(calls_in_flight(args, length), 1, body);
        figures[way] = loops.measure(args.seconds(), &[&carol.process, &bob.process]).await?;
    }
    for field in ["per_s", "cpu_us", "p50_us"] {
        if let Some((folder, direct)) =
            figures["folder"][field].as_f64().zip(figures["direct"][field].as_f64())
        {
            figures["ratio"][field] = json!(rounded(folder / direct));
        }
    }

    ensure!(bobs.revoke(share.grant_id()).await?, "the folder's grant was not there to revoke");
    let after = shared.echo(Message::new(SMALL).fresh()).await.map(drop).map_err(|error| error.kind());
    ensure!(after == Err(ErrorKind::Revoked), "a call through the revoked folder gave {after:?}");
    echo(&direct).await?;
    Ok(figures)
}

pub async fn local(stage: &Stage, args: &Args) -> Result<Value> {
    let length = args.size_or(SMALL);
    let object = stage.node.peer("carol").await?.host(Object::new());
    let body = |_, laps| echo_loop(object.clone(), length, laps);
    stage.loops(calls_in_flight(args, length), 1, body).measure(args.seconds(), &[]).await
}

pub async fn oneway(stage: &Stage, args: &Args) -> Result<Value> {
    let (carol, length) = (stage.carol().await?, args.size_or(SMALL));
    let loops = stage.loops(args.in_flight_or(8), ONEWAY_BATCH, |_, mut laps| {
        let sink = carol.agent.sink();
        async move {
            let (sink, mut message, mut sent) = (sink.await?, Message::new(length), 0);
            while laps.another() {
                for _ in 0..ONEWAY_BATCH {
                    sink.oneway().discard(message.fresh())?;
                }
                sent += ONEWAY_BATCH * length as u64;
                ensure!(sink.consumed().await? == sent, "the sink did not get exactly what was sent");
            }
            Ok(())
        }
    });
    loops.measure(args.seconds(), &[&carol.process]).await
}

pub async fn chain(stage: &Stage, args: &Args, links: usize) -> Result<Value> {
    let carol = stage.carol().await?;
    let first = carol.agent.object().await?;
    let loops = stage.loops(args.in_flight_or(IN_FLIGHT.div_ceil(links)), 1, |_, mut laps| {
        let (first, mut message) = (first.clone(), Message::new(SMALL));
        async move {
            while laps.another() {
                let reply = (1..links).fold(first.create(), |link, _| link.create()).echo(message.fresh());
                message.check(&reply.await?)?;
            }
            Ok(())
        }
    });
    let figures = loops.measure(args.seconds(), &[&carol.process]).await?;
    expect_live(&carol, 1).await?;
    Ok(figures)
}

pub async fn share(stage: &Stage, args: &Args) -> Result<Value> {
    let (carol, bob) = (stage.carol().await?, stage.bob().await?);
    let in_flight = args.in_flight_or(IN_FLIGHT);
    let objects = Arc::new(create_many(&carol, args.size_or(in_flight)).await?);
    let taker = bob.agent.object().await?;
    let loops = stage.loops(in_flight, 1, |_, mut laps| {
        let (objects, taker, mut message) = (objects.clone(), taker.clone(), Message::new(SMALL));
        async move {
            while laps.another() {
                let object = &objects[fastrand::usize(..objects.len())];
                let reply = taker.take(object, message.fresh()).await?;
                message.check(&reply)?;
            }
            Ok(())
        }
    });
    let figures = loops.measure(args.seconds(), &[&carol.process, &bob.process]).await?;
    drop(objects);
    expect_live(&carol, 0).await?;
    Ok(figures)
}

pub async fn references(stage: &Stage, args: &Args) -> Result<Value> {
    let (carol, bob) = (stage.carol().await?, stage.bob().await?);
    let objects = create_many(&carol, args.size_or(1000)).await?;
    let taker = bob.agent.object().await?;
    let loops = stage.loops(args.in_flight_or(1), 1, |_, mut laps| {
        let (objects, taker, mut message) = (objects.clone(), taker.clone(), Message::new(SMALL));
        async move {
            while laps.another() {
                let echoed = taker.take_all(&objects, message.fresh()).await?;
                ensure!(echoed == objects.len(), "only {echoed} objects echoed");
            }
            Ok(())
        }
    });
    loops.measure(args.seconds(), &[&carol.process, &bob.process]).await
}

pub async fn crowd(stage: &Stage, args: &Args) -> Result<Value> {
    let (host_cores, caller_cores) = stage.cores.for_crowd(args.size_or(4))?;
    let carol = stage.start(host_cores).await?;
    let hot = carol.agent.sink().await?;
    let mut callers = Vec::new();
    for &core in caller_cores {
        callers.push(stage.start(&[core]).await?);
    }
    for caller in &callers {
        let in_flight = args.in_flight_or(IN_FLIGHT);
        let sinks = match args.case {
            Case::Hot => vec![hot.clone(); in_flight],
            _ => {
                let tenant = if args.case == Case::Cores {
                    carol.agent.neighbour().await?
                } else {
                    carol.agent.clone()
                };
                try_join_all((0..in_flight).map(|_| tenant.sink())).await?
            }
        };
        caller.agent.start_calling(sinks).await?;
    }
    measure_callers(&carol, &callers, args).await
}

pub async fn scale(stage: &Stage, args: &Args) -> Result<Value> {
    let (host_cores, other_cores) = stage.cores.split(4)?;
    let mut figures = json!({});
    for count in [1, 4] {
        let carol = stage.start(&host_cores[..count]).await?;
        let tenants = (0..args.size_or(1000)).map(|_| carol.agent.neighbour().sink().into_future());
        let (sinks, mut callers) = (try_join_all(tenants).await?, Vec::new());
        for &core in other_cores.iter().rev().cycle().take(SCALE_CALLERS) {
            callers.push(stage.start(&[core]).await?);
        }
        for caller in &callers {
            let in_flight = sinks.iter().cycle().take(args.in_flight_or(sinks.len()));
            caller.agent.start_calling(in_flight.cloned().collect::<Vec<_>>()).await?;
        }
        let measured = measure_callers(&carol, &callers, args).await?;
        figures[format!("per_s_{count}")] = measured["per_s"].clone();
        figures[format!("host_busy_{count}")] = measured["busy"][0].clone();
    }
    Ok(figures)
}

/// Times the loops that `callers` have started, and stops them.
async fn measure_callers(carol: &Party, callers: &[Party], args: &Args) -> Result<Value> {
    let count =
        async || Ok(try_join_all(callers.iter().map(|caller| caller.agent.calls_made())).await?.iter().sum());
    let processes: Vec<_> = [carol].into_iter().chain(callers).map(|party| &party.process).collect();
    let mut figures = measure_rate(args.seconds(), &processes, count).await?;
    try_join_all(callers.iter().map(|caller| caller.agent.stop_calling())).await?;
    if let (Some(busy), Some(rate)) = (figures["busy"][0].as_f64(), figures["per_s"].as_f64()) {
        figures["host_cpu_us"] = json!(rounded(busy / rate * 1e6));
    }
    Ok(figures)
}

pub async fn mint(stage: &Stage, args: &Args) -> Result<Value> {
    let carol = stage.carol().await?;
    let loops = stage.loops(args.in_flight_or(IN_FLIGHT), 1, |_, mut laps| {
        let (agent, alice) = (carol.agent.clone(), stage.alice.clone());
        async move {
            let mut last = None;
            while laps.another() {
                let (ticket, grant) = agent.mint(fastrand::u64(..).to_string()).await?;
                ensure!(agent.revoke(grant).await?, "a new grant was not there to revoke");
                last = Some(ticket);
            }
            if let Some(ticket) = last {
                ensure!(alice.open::<Object>(&ticket).await.is_err(), "a revoked ticket opened");
            }
            Ok(())
        }
    });
    loops.measure(args.seconds(), &[&carol.process]).await
}

pub async fn open(stage: &Stage, args: &Args) -> Result<Value> {
    let carol = stage.carol().await?;
    let mut tickets: Vec<Ticket> = Vec::new();
    let count = args.size_or(10_000);
    while tickets.len() < count {
        let keys = (tickets.len()..count).take(IN_FLIGHT);
        let minted = try_join_all(keys.map(|key| carol.agent.mint(key.to_string()))).await?;
        tickets.extend(minted.into_iter().map(|(ticket, _)| ticket));
    }
    let tickets = Arc::new(tickets);
    let loops = stage.loops(args.in_flight_or(IN_FLIGHT), 1, |_, mut laps| {
        let (tickets, alice, mut message) = (tickets.clone(), stage.alice.clone(), Message::new(SMALL));
        async move {
            while laps.another() {
                let reply = alice.open::<Object>(&tickets[fastrand::usize(..count)]).echo(message.fresh());
                message.check(&reply.await?)?;
            }
            Ok(())
        }
    });
    loops.measure(args.seconds(), &[&carol.process]).await
}

pub async fn save(stage: &Stage, args: &Args) -> Result<Value> {
    let (carol, in_flight) = (stage.carol().await?, args.in_flight_or(IN_FLIGHT));
    let keys = 0..args.size_or(in_flight);
    let sinks = try_join_all(keys.map(|key| carol.agent.saved_sink(key.to_string()))).await?;
    let body = |index: usize, laps| consume_loop(sinks[index % sinks.len()].clone(), laps);
    stage.loops(in_flight, 1, body).measure(args.seconds(), &[&carol.process]).await
}
