//! Closed loops, and the clock and CPU readings around them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use grano::Peer;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::party::Process;

const WARM_UP: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Tally {
    operations: AtomicU64,
    stopping: AtomicBool,
    latencies: Mutex<Vec<Duration>>,
}

/// Paces one loop: `while laps.another() { one operation }`.
pub struct Laps {
    tally: Arc<Tally>,
    /// Operations that one lap stands for.
    weight: u64,
    running: bool,
    /// When this lap began. Only a lone loop reads the clock.
    began: Option<Instant>,
}

impl Laps {
    pub fn another(&mut self) -> bool {
        let finished_one = std::mem::replace(&mut self.running, true);
        if finished_one {
            self.tally.operations.fetch_add(self.weight, Relaxed);
        }
        if let Some(began) = &mut self.began {
            let now = Instant::now();
            self.tally.latencies.lock().extend(finished_one.then(|| now - *began));
            *began = now;
        }
        !self.tally.stopping.load(Relaxed)
    }
}

/// Where calls come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum Caller {
    /// Tasks of a peer, which run on its node's own workers
    #[default]
    Task,
    /// Tasks of a runtime like that of `#[tokio::main]`. Each party then has two cores
    Tokio,
}

/// Loops that run at the same time.
pub struct Loops {
    tally: Arc<Tally>,
    tasks: Mutex<Vec<BoxFuture<'static, Result<()>>>>,
}

impl Loops {
    pub fn start<F>(peer: &Peer, count: usize, weight: u64, body: impl FnMut(usize, Laps) -> F) -> Self
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        Self::start_as(Caller::Task, peer, count, weight, body)
    }

    pub fn start_as<F>(
        caller: Caller,
        peer: &Peer,
        count: usize,
        weight: u64,
        mut body: impl FnMut(usize, Laps) -> F,
    ) -> Self
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let tally = Arc::<Tally>::default();
        let laps =
            || Laps { tally: tally.clone(), weight, running: false, began: (count == 1).then(Instant::now) };
        let spawn = |body: F| match caller {
            Caller::Task => peer.spawn(body).map(|ended| ended?).boxed(),
            Caller::Tokio => tokio::spawn(body).map(|ended| ended?).boxed(),
        };
        let tasks = Mutex::new((0..count).map(|index| spawn(body(index, laps()))).collect());
        Self { tally, tasks }
    }

    pub fn operations(&self) -> u64 {
        self.tally.operations.load(Relaxed)
    }

    /// Ends the loops, and gives the sorted latencies of a lone one. Any failure in a loop is an error.
    pub async fn stop(self) -> Result<Vec<Duration>> {
        self.tally.stopping.store(true, Relaxed);
        for task in self.tasks.into_inner() {
            task.await?;
        }
        let mut latencies = std::mem::take(&mut *self.tally.latencies.lock());
        latencies.sort_unstable();
        Ok(latencies)
    }

    /// Warms up, measures and stops. `others` are the processes beside this one that do the work.
    pub async fn measure(self, seconds: u64, others: &[&Process]) -> Result<Value> {
        let mut warm = false;
        let count = async || {
            if !std::mem::replace(&mut warm, true) {
                self.tally.latencies.lock().clear();
            }
            Ok(self.operations())
        };
        let figures = measure_rate(seconds, others, count).await;
        let latencies = self.stop().await?;
        let mut figures = figures?;
        if !latencies.is_empty() {
            figures["p50_us"] = json!(rounded(percentile(&latencies, 50).as_secs_f64() * 1e6));
            figures["p99_us"] = json!(rounded(percentile(&latencies, 99).as_secs_f64() * 1e6));
        }
        Ok(figures)
    }
}

/// Reads `count` after the warm-up and again `seconds` later. `busy` is the cores that each of
/// `others`, and then this process, used meanwhile.
pub async fn measure_rate(
    seconds: u64,
    others: &[&Process],
    mut count: impl AsyncFnMut() -> Result<u64>,
) -> Result<Value> {
    let this = Process::this();
    let cpu = || others.iter().copied().chain([&this]).map(Process::cpu).collect::<Result<Vec<_>>>();
    tokio::time::sleep(WARM_UP).await;
    let (first, start, cpu_before) = (count().await?, Instant::now(), cpu()?);
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    let (last, elapsed, cpu_after) = (count().await?, start.elapsed().as_secs_f64(), cpu()?);
    ensure!(last > first, "no operation finished in {seconds} s; try a larger --seconds");
    let operations = (last - first) as f64;
    let used: Vec<f64> =
        cpu_after.iter().zip(cpu_before).map(|(after, before)| (*after - before).as_secs_f64()).collect();
    Ok(json!({
        "per_s": rounded(operations / elapsed),
        "cpu_us": rounded(used.iter().sum::<f64>() / operations * 1e6),
        "busy": used.iter().map(|seconds| rounded(seconds / elapsed)).collect::<Vec<_>>(),
    }))
}

pub fn percentile(sorted: &[Duration], percent: usize) -> Duration {
    sorted[(sorted.len() * percent / 100).min(sorted.len() - 1)]
}

pub fn millis(duration: Duration) -> f64 {
    rounded(duration.as_secs_f64() * 1e3)
}

pub fn rounded(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}
