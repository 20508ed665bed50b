//! `--trace`: what each node's workers and links did in each second. Each node logs its own, so a kill loses little.

use std::collections::HashMap;
use std::fmt::{self, Display, Formatter};
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use grano::internals::{PathTrace, Trace, WorkerTrace, take_trace};
use grano::{LinkStats, PublicKey};
use serde::{Deserialize, Serialize};

use crate::load::Run;

/// Times are milliseconds in this second, and the README has each field's meaning.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeSecond {
    t: i64,
    node: usize,
    standstills: usize,
    standstill_ms: f64,
    longest_standstill_ms: f64,
    workers: Vec<WorkerSecond>,
    links: Vec<LinkSecond>,
}

#[derive(Debug, Serialize, Deserialize)]
struct WorkerSecond {
    busy_ms: f64,
    sockets_ms: f64,
    stride_ms: f64,
    longest_lap_ms: f64,
    cpu_ms: f64,
    helpers_cpu_ms: f64,
    core_wait_ms: f64,
    link_wait_ms: f64,
    worker_wait_ms: f64,
    started: u64,
    messages: usize,
    tasks: usize,
    effects: usize,
    tenants: usize,
}

#[derive(Debug, Serialize, Deserialize)]
struct LinkSecond {
    to: Option<usize>,
    waiting_messages: usize,
    unacknowledged_bytes: usize,
    arrears: usize,
    lease_left_ms: f64,
    path: Option<PathSecond>,
}

#[derive(Debug, Serialize, Deserialize)]
struct PathSecond {
    worker: usize,
    round_trip_ms: f64,
    window_bytes: usize,
    in_flight_bytes: usize,
    blocked: f64,
    cuts: u32,
    datagrams: u32,
}

fn ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

fn log_path(folder: &Path, node: usize) -> PathBuf {
    folder.join(format!("trace-{node}"))
}

/// One process's part of a node's log.
pub struct TraceLog {
    file: File,
    nodes: HashMap<PublicKey, usize>,
    /// The totals that the next second's are counted from.
    started: HashMap<usize, u64>,
    paths: HashMap<PublicKey, PathTrace>,
}

impl TraceLog {
    pub fn open(folder: &Path, node: usize, nodes: impl Iterator<Item = PublicKey>) -> io::Result<Self> {
        let (file, (started, paths)) =
            (crate::files::open_to_append(&log_path(folder, node))?, Default::default());
        Ok(Self { file, nodes: nodes.zip(0..).collect(), started, paths })
    }

    /// Logs the second that has just ended, unless it was part of the setup.
    pub fn note(&mut self, run: &Run, t: i64) -> io::Result<()> {
        let Some(Trace { workers, standstills, links }) = take_trace(&run.node) else { return Ok(()) };
        let second = NodeSecond {
            t,
            node: run.index,
            standstills: standstills.count,
            standstill_ms: ms(standstills.total),
            longest_standstill_ms: ms(standstills.longest),
            links: links.iter().filter(|it| it.open).map(|link| self.link(link, &workers)).collect(),
            workers: workers.iter().enumerate().map(|(index, it)| self.worker(index, it)).collect(),
        };
        if t < 0 {
            return Ok(());
        }
        // The line break comes first, so that a line torn by a kill spoils no other.
        self.file.write_all(format!("\n{}", serde_json::to_string(&second)?).as_bytes())
    }

    fn worker(&mut self, index: usize, trace: &WorkerTrace) -> WorkerSecond {
        let WorkerTrace { threads, queues, .. } = trace;
        WorkerSecond {
            busy_ms: ms(trace.span.saturating_sub(trace.idle)),
            sockets_ms: ms(trace.at_sockets),
            stride_ms: ms(trace.at_full_stride),
            longest_lap_ms: ms(trace.longest_lap),
            cpu_ms: ms(threads.cpu),
            helpers_cpu_ms: ms(trace.helped),
            core_wait_ms: ms(threads.for_core),
            link_wait_ms: ms(threads.for_links),
            worker_wait_ms: ms(threads.for_workers),
            started: queues.started.saturating_sub(self.started.insert(index, queues.started).unwrap_or(0)),
            messages: queues.messages,
            tasks: queues.tasks,
            effects: queues.effects,
            tenants: queues.tenants,
        }
    }

    fn link(&mut self, link: &LinkStats, workers: &[WorkerTrace]) -> LinkSecond {
        let carried =
            workers.iter().enumerate().filter_map(|(at, it)| Some((at, *it.paths.get(&link.remote)?)));
        let path = carried.max_by_key(|(_, it)| it.ticks).map(|(worker, path @ PathTrace { latest, .. })| {
            let before = self.paths.insert(link.remote, path).unwrap_or_default().latest;
            // A new connection counts from zero.
            let more = |now: u32, before| now.checked_sub(before).unwrap_or(now);
            PathSecond {
                worker,
                round_trip_ms: ms(latest.round_trip),
                window_bytes: latest.window,
                in_flight_bytes: latest.in_flight,
                blocked: f64::from(path.blocked_ticks) / f64::from(path.ticks),
                cuts: more(latest.cuts, before.cuts),
                datagrams: more(latest.datagrams, before.datagrams),
            }
        });
        LinkSecond {
            to: self.nodes.get(&link.remote).copied(),
            waiting_messages: link.waiting_messages,
            unacknowledged_bytes: link.unacknowledged_bytes,
            arrears: link.arrears,
            lease_left_ms: ms(link.lease_left),
            path,
        }
    }
}

/// All the nodes' seconds, by node and then by time.
#[derive(Debug, Serialize)]
pub struct RunTrace(Vec<NodeSecond>);

impl RunTrace {
    pub fn read(folder: &Path, nodes: usize) -> io::Result<Self> {
        let mut seconds = Vec::new();
        for node in 0..nodes {
            seconds.extend(crate::files::read_lines(&log_path(folder, node))?);
        }
        Ok(Self(seconds))
    }
}

/// Each node's worst second for each figure.
impl Display for RunTrace {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        fn sum(second: &NodeSecond, field: fn(&WorkerSecond) -> f64) -> f64 {
            second.workers.iter().map(field).sum()
        }
        fn most(figures: impl Iterator<Item = f64>) -> f64 {
            figures.fold(0.0, f64::max)
        }
        type Column = (&'static str, fn(&NodeSecond) -> f64);
        let columns: [Column; 10] = [
            ("cpu ms", |it| sum(it, |worker| worker.cpu_ms)),
            ("for core", |it| sum(it, |worker| worker.core_wait_ms)),
            ("for links", |it| sum(it, |worker| worker.link_wait_ms)),
            ("for workers", |it| sum(it, |worker| worker.worker_wait_ms)),
            ("standstill", |it| it.standstill_ms),
            ("lap", |it| most(it.workers.iter().map(|worker| worker.longest_lap_ms))),
            ("mailboxes", |it| sum(it, |worker| worker.messages as f64)),
            ("unsent", |it| it.links.iter().map(|link| link.waiting_messages as f64).sum()),
            ("arrears", |it| it.links.iter().map(|link| link.arrears as f64).sum()),
            ("blocked %", |it| {
                most(it.links.iter().flat_map(|link| &link.path).map(|it| 100.0 * it.blocked))
            }),
        ];
        write!(f, "{:<8}", "most@s")?;
        columns.iter().try_for_each(|(name, _)| write!(f, "{name:>12}"))?;
        for seconds in self.0.chunk_by(|one, other| one.node == other.node) {
            write!(f, "\nnode {:<3}", seconds[0].node)?;
            for (_, figure) in columns {
                let worst = seconds.iter().map(|it| (figure(it), it.t)).max_by(|a, b| a.0.total_cmp(&b.0));
                let worst = worst.filter(|it| it.0 >= 0.5).map(|(figure, t)| format!("{figure:.0}@{t}"));
                write!(f, "{:>12}", worst.as_deref().unwrap_or("-"))?;
            }
        }
        writeln!(f, "\n")
    }
}
