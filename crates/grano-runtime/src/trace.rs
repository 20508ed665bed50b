//! Where each worker's time goes, and what holds each link up. Until a trace is first taken, nothing is measured for it.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use grano_transport::PathReading;
use grano_vat::spin::{Guarded, waited_for};
use grano_vat::{LinkStats, PublicKey, Queues, Standstills, TICK};
use parking_lot::Mutex;

use crate::census::thread_cpu_time;
use crate::shortage;
use crate::strain::Turns;
use crate::stride::Stride;

/// What a node has done since its trace was last taken.
#[derive(Clone, Debug)]
pub struct Trace {
    /// In the order in which they started.
    pub workers: Vec<WorkerTrace>,
    /// The steps that held them all.
    pub standstills: Standstills,
    /// Every link, as it is now.
    pub links: Vec<LinkStats>,
}

/// One worker's part of a [`Trace`].
#[derive(Clone, Debug, Default)]
pub struct WorkerTrace {
    /// The time that the next three are parts of. It is made of whole ticks.
    pub span: Duration,
    /// The thread that had the sockets waited for work.
    pub idle: Duration,
    /// It read or sent packets.
    pub at_sockets: Duration,
    /// It took its longest steps. A shorter stride counts in part.
    pub at_full_stride: Duration,
    /// The longest that the sockets went without a turn, idle time apart.
    pub longest_lap: Duration,
    /// Summed over all its threads.
    pub threads: ThreadTimes,
    /// The CPU time of those that were only helping with a backlog.
    pub helped: Duration,
    /// As they are now.
    pub queues: Queues,
    /// The links that it has carried in datagrams, by the other node.
    pub paths: BTreeMap<PublicKey, PathTrace>,
}

/// What threads have spent their time on.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// Running, which includes spinning for a lock.
    pub cpu: Duration,
    /// Ready to run, with no core. It is zero if the kernel does not count that.
    pub for_core: Duration,
    /// Waiting for a link's lock.
    pub for_links: Duration,
    /// Waiting for a worker's lock.
    pub for_workers: Duration,
}

/// One link's connection, which is read on each tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathTrace {
    /// The latest reading.
    pub latest: PathReading,
    /// How many readings there were.
    pub ticks: u32,
    /// How many of them found it blocked.
    pub blocked_ticks: u32,
}

/// Where one worker's threads note what they do.
#[derive(Default)]
pub(crate) struct Tracer(OnceLock<Mutex<WorkerTrace>>);

impl Tracer {
    /// What has been noted since the last call. The first call turns it on.
    pub(crate) fn take(&self) -> WorkerTrace {
        std::mem::take(&mut self.0.get_or_init(Mutex::default).lock())
    }

    pub(crate) fn is_on(&self) -> bool {
        self.0.get().is_some()
    }

    pub(crate) fn note_tick(&self, turns: &Turns, stride: Stride, paths: Vec<(PublicKey, PathReading)>) {
        let Some(mut trace) = self.0.get().map(Mutex::lock) else { return };
        trace.span += turns.length;
        trace.at_full_stride += turns.length.mul_f32(stride.part());
        trace.idle += turns.idle;
        trace.at_sockets += turns.at_sockets;
        trace.longest_lap = trace.longest_lap.max(turns.longest);
        for (node, latest) in paths {
            let path = trace.paths.entry(node).or_default();
            let blocked_ticks = path.blocked_ticks + u32::from(latest.is_blocked);
            *path = PathTrace { latest, ticks: path.ticks + 1, blocked_ticks };
        }
    }
}

/// Measures the thread that has it.
#[derive(Default)]
pub(crate) struct ThreadMeter {
    last: Option<(Instant, ThreadTimes)>,
    is_helper: bool,
}

impl ThreadMeter {
    /// Call it between jobs, with the role that the thread has from now on.
    #[inline]
    pub(crate) fn note(&mut self, tracer: &Tracer, is_helper: bool) {
        if let Some(trace) = tracer.0.get()
            && self.last.is_none_or(|(then, _)| is_helper != self.is_helper || then.elapsed() >= TICK / 4)
        {
            self.add_to(trace);
            self.is_helper = is_helper;
        }
    }

    #[cold]
    fn add_to(&mut self, trace: &Mutex<WorkerTrace>) {
        let now = ThreadTimes {
            cpu: thread_cpu_time(),
            for_core: shortage::waited(),
            for_links: waited_for(Guarded::Link),
            for_workers: waited_for(Guarded::Worker),
        };
        let Some((_, then)) = self.last.replace((Instant::now(), now)) else { return };
        let WorkerTrace { threads, helped, .. } = &mut *trace.lock();
        threads.cpu += now.cpu - then.cpu;
        threads.for_core += now.for_core.saturating_sub(then.for_core);
        threads.for_links += now.for_links - then.for_links;
        threads.for_workers += now.for_workers - then.for_workers;
        if self.is_helper {
            *helped += now.cpu - then.cpu;
        }
    }
}
