//! The congestion controller, which is also the only place where quinn says what became of a datagram.
//!
//! Loss counts as congestion only if it is heavy, or if a queue has built up and the path now loses more than
//! it did without one. Without a queue the window grows by a quarter in each round trip, and with one as
//! Reno's does, so that TCP keeps its share.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

const INITIAL_PACKETS: u64 = 32;
/// A window of fewer packets than this waits for delayed acknowledgements, so only heavy loss leads to one.
const LOW_PACKETS: u64 = 16;
const MIN_PACKETS: u64 = 4;
const MAX_WINDOW: u64 = 16 << 20;
/// A round trip that has grown by less than this, or than an eighth, shows no queue.
const SMALLEST_QUEUE: Duration = Duration::from_millis(4);
/// Losing more than one byte in this many is congestion, even with no queue.
const HEAVY_LOSS: u64 = 6;
/// The bytes over which random loss is measured, and the packets by which loss may run ahead of twice that rate.
const LOSS_MEMORY: u64 = 4 << 20;
const EXCUSED_PACKETS: f64 = 8.0;
/// Packets that must arrive in a row to prove a path clean: at first, and after a loss.
const FIRST_PROOF: u32 = 1000;
const LATER_PROOF: u32 = 4000;

/// A handle that quinn and the connection share.
#[derive(Clone)]
pub(super) struct Path(Arc<Mutex<PathState>>);

pub(super) struct PathState {
    /// Batches with a piece in flight, by its packet's time of sending, which no other packet has.
    pub(super) flight: VecDeque<(Instant, Option<Bytes>)>,
    /// Batches that have lost a piece.
    pub(super) lost: Vec<Bytes>,
    pub(super) losses: usize,
    /// Packets that must yet arrive for the path to count as clean.
    pub(super) unproved: u32,
    /// Lets the next packet pass the window and the pacer.
    pub(super) is_exempt: bool,
    /// quinn reads the window only when it has something to send.
    pub(super) was_asked: bool,
    mtu: u64,
    window: u64,
    is_starting: bool,
    in_flight: u64,
    last_cut: Instant,
    /// The bytes that arrived, and were lost, while there was no queue.
    calm_acknowledged: u64,
    calm_lost: u64,
    /// Lost bytes that chance would still explain.
    excused: f64,
    round: Round,
    previous: Round,
}

/// What one round trip has shown.
#[derive(Clone, Copy)]
struct Round {
    start: Instant,
    acknowledged: u64,
    lost: u64,
    peak: u64,
    exempt: u64,
    /// No packet came back without queueing.
    has_queue: bool,
}

impl Round {
    fn new(start: Instant) -> Self {
        Self { start, acknowledged: 0, lost: 0, peak: 0, exempt: 0, has_queue: true }
    }
}

impl Path {
    pub(super) fn new(now: Instant, mtu: u16, is_clean: bool) -> Self {
        Self(Arc::new(Mutex::new(PathState {
            flight: VecDeque::new(),
            lost: Vec::new(),
            losses: 0,
            unproved: if is_clean { 0 } else { FIRST_PROOF },
            is_exempt: false,
            was_asked: false,
            mtu: mtu.into(),
            window: INITIAL_PACKETS * u64::from(mtu),
            is_starting: true,
            in_flight: 0,
            last_cut: now,
            calm_acknowledged: 0,
            calm_lost: 0,
            excused: 0.0,
            round: Round::new(now),
            previous: Round { has_queue: false, ..Round::new(now) },
        })))
    }

    pub(super) fn state(&self) -> MutexGuard<'_, PathState> {
        self.0.lock()
    }
}

impl PathState {
    /// Notes bytes that passed the window, and so must not use it up.
    pub(super) fn exempt(&mut self, bytes: usize) {
        self.round.exempt += bytes as u64;
    }

    fn has_queue(&self) -> bool {
        self.previous.has_queue && self.round.has_queue
    }

    fn end_round(&mut self, now: Instant) {
        self.previous = std::mem::replace(&mut self.round, Round::new(now));
        if !self.previous.has_queue {
            self.calm_acknowledged += self.previous.acknowledged;
            self.calm_lost += self.previous.lost;
        }
        if self.calm_acknowledged > LOSS_MEMORY {
            (self.calm_acknowledged, self.calm_lost) = (self.calm_acknowledged / 2, self.calm_lost / 2);
        }
        let chance = self.calm_lost as f64 / self.calm_acknowledged.max(1) as f64;
        let expected = 2.0 * chance * self.previous.acknowledged as f64;
        self.excused = self.excused.min(EXCUSED_PACKETS * self.mtu as f64) + expected;
    }

    /// A window that is not in use has not been tested, either way.
    fn is_in_use(&self) -> bool {
        3 * self.round.peak.max(self.previous.peak) >= self.window
    }
}

impl Controller for Path {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        let path = &mut *self.state();
        path.in_flight += bytes;
        path.round.peak = path.round.peak.max(path.in_flight);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        let path = &mut *self.state();
        if path.flight.pop_front_if(|(time, _)| *time == sent).is_none()
            && let Ok(index) = path.flight.binary_search_by_key(&sent, |(time, _)| *time)
        {
            path.flight[index].1 = None;
        }
        while path.flight.pop_front_if(|(_, batch)| batch.is_none()).is_some() {}
        path.unproved = path.unproved.saturating_sub(1);

        if sent > path.round.start {
            path.end_round(now);
        }
        path.round.acknowledged += bytes;
        // The smoothed time leaves out the delay of acknowledgements, and this packet's own is fresher.
        path.round.has_queue &= rtt.get().min(now - sent) > rtt.min() + SMALLEST_QUEUE.max(rtt.min() / 8);
        if path.is_in_use() && sent > path.last_cut {
            let growth = match (path.has_queue(), path.is_starting) {
                (true, _) => bytes * path.mtu / path.window,
                (false, true) => bytes,
                (false, false) => bytes / 4,
            };
            path.window = (path.window + growth).min(MAX_WINDOW);
        }
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.state().in_flight = in_flight;
    }

    /// `sent` is the time of the last packet that was lost, so earlier ones that are still in flight were too.
    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, bytes: u64) {
        let path = &mut *self.state();
        while let Some((_, batch)) = path.flight.pop_front_if(|(time, _)| *time <= sent) {
            let is_new = |batch: &Bytes| path.lost.last().is_none_or(|last| last.as_ptr() != batch.as_ptr());
            path.lost.extend(batch.filter(is_new));
        }
        path.losses += bytes.div_ceil(path.mtu) as usize;
        path.unproved = LATER_PROOF;
        path.round.lost += bytes;

        let Round { lost, acknowledged, .. } = path.previous;
        let (lost, acknowledged) = (lost + path.round.lost, acknowledged + path.round.acknowledged);
        let is_heavy = lost > MIN_PACKETS * path.mtu && lost * HEAVY_LOSS > lost + acknowledged;
        let is_overflow = path.has_queue() && bytes as f64 > path.excused;
        if path.has_queue() {
            path.excused = (path.excused - bytes as f64).max(0.0);
        }
        if is_persistent {
            (path.window, path.is_starting) = (path.window.min(INITIAL_PACKETS * path.mtu), true);
        } else if sent > path.last_cut && path.is_in_use() && (is_overflow || is_heavy) {
            let used = path.window.min(path.round.peak.max(path.previous.peak));
            let floor = if is_heavy { MIN_PACKETS } else { LOW_PACKETS };
            path.window = (used * 6 / 10).max(floor * path.mtu).min(path.window);
            (path.last_cut, path.is_starting) = (now, false);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        let path = &mut *self.state();
        path.mtu = mtu.into();
        path.window = path.window.max(MIN_PACKETS * path.mtu);
    }

    fn window(&self) -> u64 {
        let path = &mut *self.state();
        path.was_asked = true;
        // quinn does not pace a window beyond 32 bits.
        if path.is_exempt { 1 << 32 } else { path.window + path.round.exempt.max(path.previous.exempt) }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        INITIAL_PACKETS * self.state().mtu
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Path {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}
