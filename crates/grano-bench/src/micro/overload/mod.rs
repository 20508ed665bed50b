//! `grano bench micro overload`: a host with one core and many tenants is offered more than fits.

mod load;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use grano::ErrorKind;
use serde_json::{Value, json};

use super::desk::WORK;
use super::party::Stage;
use load::{Group, Manner, Record, Shape};

/// What a call is taken to cost its host, besides its method.
const OVERHEAD: Duration = Duration::from_micros(4);
/// The load is half of what fits for this long before the overload, and after it.
const BEFORE_S: f64 = 1.0;
const AFTER_S: f64 = 5.0;
/// The part of what fits that the bystanders of a greedy sender offer.
const BYSTANDERS: f64 = 0.3;
const SHARES_PER_S: f64 = 300.0;
/// The host is normal again once every message is answered within this time.
const NORMAL_S: f64 = 0.1;
const PATIENCE: Duration = Duration::from_secs(120);

/// Who offers too much.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum Greedy {
    /// 100 peers alike, who call every tenant
    #[default]
    Everyone,
    /// One peer, who calls every tenant
    Peer,
    /// One peer, who calls 1,000 objects of one tenant
    Tenant,
    /// One peer, who calls one object
    Object,
    /// Like `tenant`, with one-way messages
    Sends,
    /// Like `tenant`, with shares
    Shares,
    /// 100 peers, who call one tenant
    Crowd,
    /// Like `crowd`, with one-way messages
    CrowdSends,
}

impl Greedy {
    fn shape(self, all: usize) -> Shape {
        let (manner, peers, tenants, objects) = match self {
            Greedy::Everyone => (Manner::Call, 100, all, 10),
            Greedy::Peer => (Manner::Call, 1, all, 100),
            Greedy::Tenant => (Manner::Call, 1, 1, 1000),
            Greedy::Object => (Manner::Call, 1, 1, 1),
            Greedy::Sends => (Manner::Send, 1, 1, 1000),
            Greedy::Shares => (Manner::Share, 1, 1, 1000),
            Greedy::Crowd => (Manner::Call, 100, 1, 10),
            Greedy::CrowdSends => (Manner::Send, 100, 1, 10),
        };
        Shape { manner, peers, tenants, objects }
    }
}

#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(id = "overload")]
pub struct Options {
    /// For overload: who offers too much [default: everyone]
    #[arg(long, value_enum, value_name = "WHO")]
    greedy: Option<Greedy>,
    /// For overload: the whole load, in percent of what fits [default: 500]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(50..=2000))]
    percent: Option<u32>,
}

pub async fn measure(stage: &Stage, options: &Options, tenants: usize, seconds: f64) -> Result<Value> {
    let (carol, bob) = (stage.start(&stage.cores.carol()[..1]).await?, stage.bob().await?);
    let mut desks = Vec::new();
    for number in 0..tenants {
        desks.push(carol.agent.add_tenant(format!("tenant-{number}")).await?);
    }
    let (fits, greedy) = (1.0 / (WORK + OVERHEAD).as_secs_f64(), options.greedy.unwrap_or_default());
    let steady = if greedy == Greedy::Everyone { 0.0 } else { fits * BYSTANDERS };
    let peak = fits * f64::from(options.percent.unwrap_or(500)) / 100.0;
    let light = |manner, peers| Shape { manner, peers, tenants, objects: 10 };
    let plans = [
        ("greedy", greedy.shape(tenants), fits / 2.0 - steady, peak - steady),
        ("shares", light(Manner::Share, 10), SHARES_PER_S, SHARES_PER_S),
        ("bystanders", light(Manner::Call, 50), steady, steady),
    ];
    let mut groups = Vec::new();
    for (name, shape, usual, peak) in plans.into_iter().filter(|plan| plan.2 > 0.0) {
        let group = Group::new(&stage.node, shape, &desks, &bob.agent.add_tenant(name).await?).await?;
        groups.push((name, group, [(BEFORE_S, usual), (seconds, peak), (AFTER_S, usual)]));
    }

    let (start, end) = (Instant::now(), BEFORE_S + seconds);
    let offers = groups.into_iter().map(|(name, group, steps)| {
        tokio::task::spawn_blocking(move || (name, group.offer(start, &steps), group))
    });
    let offers: Vec<_> = offers.collect();
    tokio::time::sleep(Duration::from_secs_f64(end)).await;
    let mut figures =
        json!({ "fits_per_s": fits.round(), "host_mib": carol.process.resident_bytes()? >> 20 });
    let (mut timely, mut last_bad, mut broken) = (0, end, 0);
    for offer in offers {
        let (name, issued, group) = offer.await?;
        let waited = Instant::now();
        while group.records.lock().len() < issued {
            ensure!(waited.elapsed() < PATIENCE, "some of the messages were never answered");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let records = group.records.lock();
        let is_within = |it: &Record, limit| it.failure.is_none() && it.ended - it.due < limit;
        let second_half = end - seconds / 2.0..end;
        timely += records.iter().filter(|it| is_within(it, 1.0) && second_half.contains(&it.ended)).count();
        last_bad =
            records.iter().filter(|it| !is_within(it, NORMAL_S)).fold(last_bad, |last, it| it.due.max(last));
        broken += group.broken_references();
        figures[name] =
            outcomes(&Vec::from_iter(records.iter().filter(|it| (BEFORE_S..end).contains(&it.due))));
    }
    figures["timely_part"] = json!((timely as f64 / (fits * seconds / 2.0) * 100.0).round() / 100.0);
    figures["recovered_s"] = json!(((last_bad - end) * 100.0).round() / 100.0);
    figures["broken_refs"] = json!(broken);
    Ok(figures)
}

fn outcomes(records: &[&Record]) -> Value {
    let of = |failure| {
        let mut waits: Vec<_> =
            records.iter().filter(|it| it.failure == failure).map(|it| it.ended - it.due).collect();
        waits.sort_by(f64::total_cmp);
        (waits.len(), waits.get(waits.len() * 99 / 100).map(|wait| (wait * 1e4).round() / 10.0))
    };
    let ((delivered, p99_ms), (refused, refusal_p99_ms)) = (of(None), of(Some(ErrorKind::Overloaded)));
    json!({
        "offered": records.len(),
        "delivered": delivered,
        "refused": refused,
        "failed": records.len() - delivered - refused,
        "p99_ms": p99_ms,
        "refusal_p99_ms": refusal_p99_ms,
    })
}
