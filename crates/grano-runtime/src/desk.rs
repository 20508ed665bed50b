//! What workers leave for each other, and what each says of its load.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use crossbeam_queue::SegQueue;
use grano_transport::{Address, Detached};
use grano_vat::{LinkId, WorkerId, spin};

use crate::census::thread_cpu_time;
use crate::shortage::Shortage;
use crate::udp::Dedicated;
use crate::{tcp, websocket};

/// Beyond this many letters, datagrams are dropped, as a full socket would drop them. A crowd's small ones get more room.
const MOST_DATAGRAMS: usize = 1024;
const MOST_SMALL_DATAGRAMS: usize = 16_384;
const SMALL_BYTES: usize = 512;
/// A load is measured over this long.
pub(crate) const SPAN: Duration = Duration::from_millis(10);
/// A reading counts half as much after this long. Any sooner, and each burst would bring in a worker.
const HALF_LIFE: Duration = Duration::from_millis(20);
/// A thread that has had less than this part of its working time as CPU time never counts as full.
const ENOUGH_CPU: f32 = 0.65;
/// A datagram costs about as much as this many bytes of messages.
const DATAGRAM_BYTES: u64 = 100;

/// How much a link has carried since the last review.
#[derive(Clone, Default)]
pub(crate) struct Traffic(Arc<AtomicU64>);

impl Traffic {
    pub(crate) fn count(&self, bytes: usize) {
        self.0.fetch_add(bytes as u64 + DATAGRAM_BYTES, Relaxed);
    }

    pub(crate) fn peek(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn take(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }
}

/// The socket that goes to another worker with a link.
pub(crate) enum Berth {
    Udp(Dedicated),
    Web(websocket::Travelling),
    /// Any datagrams that the link still tries go by the shared socket.
    Tcp(tcp::Travelling),
    /// None does, since many links use it. Whoever reads it passes the link's datagrams on.
    Shared,
}

/// The terms on which a further worker has a link.
pub(crate) struct Tenancy {
    /// Where its datagrams get through to, if anywhere. It goes back when that changes.
    pub(crate) address: Option<Address>,
    pub(crate) traffic: Traffic,
    pub(crate) is_lodger: bool,
}

pub(crate) enum Letter {
    /// From the first worker.
    Carry(Detached, Berth, Tenancy),
    GiveBack(LinkId),
    /// To the first worker.
    Returned(Detached, Berth, Tenancy),
    /// A link has output at a worker that does not have it.
    Unknown(LinkId),
    /// It has come to the wrong worker's socket.
    Datagram(Address, Vec<u8>),
    /// Datagrams of that size, for a socket that their sender does not have.
    Output(Address, Vec<u8>, usize),
}

#[derive(Default)]
pub(crate) struct Desk {
    pub(crate) letters: SegQueue<Letter>,
    /// Each has the bits of an `f32`.
    load: AtomicU32,
    waits: AtomicU32,
    pub(crate) shortage: Shortage,
    /// It is the first, or has been given links.
    pub(crate) is_needed: AtomicBool,
    /// The number of a worker that should have some of its tasks, plus one.
    pub(crate) relief: AtomicU8,
}

impl Desk {
    pub(crate) fn is_needed(&self) -> bool {
        self.is_needed.load(Relaxed)
    }

    pub(crate) fn take_relief(&self) -> Option<WorkerId> {
        self.relief.swap(0, Relaxed).checked_sub(1).map(WorkerId)
    }

    /// The part of a core that the worker has lately used.
    pub(crate) fn load(&self) -> f32 {
        f32::from_bits(self.load.load(Relaxed))
    }

    /// The part of its time that it has waited for locks besides.
    pub(crate) fn waits(&self) -> f32 {
        f32::from_bits(self.waits.load(Relaxed))
    }

    pub(crate) fn put(&self, letter: Letter) {
        let most = match &letter {
            Letter::Datagram(_, bytes) | Letter::Output(_, bytes, _) => {
                if bytes.len() <= SMALL_BYTES {
                    MOST_SMALL_DATAGRAMS
                } else {
                    MOST_DATAGRAMS
                }
            }
            _ => usize::MAX,
        };
        if self.letters.len() < most {
            self.letters.push(letter);
        }
    }
}

/// Measures a worker's load.
pub(crate) struct Gauge {
    since: Instant,
    idle: Duration,
    /// The thread that had the sockets then, its CPU time, and its waits for locks.
    thread: Option<(ThreadId, Duration, Duration)>,
    /// It has had a core for most of its working time. More workers would not help one that waits for a core.
    has_core: bool,
    share: f32,
}

impl Gauge {
    pub(crate) fn new(now: Instant) -> Self {
        Self { since: now, idle: Duration::ZERO, thread: None, has_core: true, share: 1. }
    }

    /// Call it each turn.
    pub(crate) fn record(&mut self, now: Instant, idle: Duration, desk: &Desk) {
        self.idle += idle;
        let span = now - self.since;
        if span < SPAN {
            return;
        }
        let (worked, mut waits) = (span.saturating_sub(self.idle), Duration::ZERO);
        // CPU time takes a system call, and cannot make a worker that mostly sleeps any less full.
        let reading =
            (worked >= span / 4).then(|| (thread::current().id(), thread_cpu_time(), spin::waited()));
        if let Some(((_, before, waited), (_, cpu_time, _))) =
            self.thread.zip(reading).filter(|(last, new)| last.0 == new.0)
        {
            self.has_core = cpu_time - before >= worked.mul_f32(ENOUGH_CPU);
            self.share = (cpu_time - before).div_duration_f32(worked).min(1.);
            // One more worker would only lengthen those.
            waits = worked.min(spin::waited() - waited);
        }
        let load = (worked - waits).div_duration_f32(span) * if self.has_core { 1. } else { ENOUGH_CPU };
        let load = match grano_vat::spin::knob!("K_CPU", 0) {
            0 => load,
            1 => (worked - waits).div_duration_f32(span).min(if self.has_core { 1. } else { self.share }),
            _ => (worked - waits).div_duration_f32(span).min(if desk.shortage.part(now) < 0.5 { 1. } else { self.share * worked.div_duration_f32(span) }),
        };
        let kept = 0.5_f32.powf(span.div_duration_f32(HALF_LIFE));
        let mix = |old: f32, new: f32| (kept * old + (1. - kept) * new).to_bits();
        desk.load.store(mix(desk.load(), load), Relaxed);
        desk.waits.store(mix(desk.waits(), waits.div_duration_f32(span)), Relaxed);
        (self.since, self.idle, self.thread) = (now, Duration::ZERO, reading);
    }
}
