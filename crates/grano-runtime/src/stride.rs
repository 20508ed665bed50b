//! A loaded node works in longer steps. It has no clock or sockets of its own.
//!
//! A wake-up, a packet and a signature cost the same however few messages they serve. More workers only add to those, and
//! once they outnumber the cores, each waits for the others. So a node that outgrows one core first makes its tick longer,
//! and has each link send less often. That costs milliseconds. See `journal/stride.md`.

use std::sync::Arc;
use std::time::Duration;

use grano_vat::MAX_WORKERS;
use parking_lot::Mutex;

use crate::desk::SPAN;
use crate::output::BUSY_TICK;
use crate::pool::PATIENCE;
use crate::strain::Lap;

/// The tick, the least time between a link's packets, and the watchdog's patience, at full stride.
const LONGEST_TICK: Duration = Duration::from_micros(2400);
const LONGEST_GAP: Duration = Duration::from_millis(6);
const LONGEST_PATIENCE: Duration = Duration::from_millis(10);
/// In each of these, the stride is none at the first figure and full at the second. The cores that the node uses:
const NODE_LOAD: [f32; 2] = [1.05, 1.3];
/// Or the part of a core that one worker does.
const WORKER_LOAD: [f32; 2] = [0.8, 0.92];
/// But slow methods would gain nothing, so it also goes by the part of the work that is at the sockets.
const SOCKETS_PART: [f32; 2] = [0.08, 0.16];
/// And nor would packets that are large already.
const PACKET_BYTES: [f32; 2] = [32_000., 16_000.];
/// A reading counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_millis(25);

/// From zero, for a node that takes the shortest steps, to one.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Stride(f32);

impl Stride {
    pub(crate) fn part(self) -> f32 {
        self.0
    }

    fn between(self, shortest: Duration, longest: Duration) -> Duration {
        if self.0 == 0. { shortest } else { shortest + (longest - shortest).mul_f32(self.0) }
    }

    /// How often a busy worker wakes.
    pub(crate) fn tick(self) -> Duration {
        self.between(BUSY_TICK, LONGEST_TICK * grano_vat::spin::knob!("K_TICK", 100) as u32 / 100)
    }

    /// How long a link that has sent waits before it sends again, even a hand-off.
    pub(crate) fn gap(self) -> Duration {
        self.between(Duration::ZERO, LONGEST_GAP * grano_vat::spin::knob!("K_GAP", 100) as u32 / 100)
    }

    /// How long jobs may hold a worker's thread before another stands in.
    pub(crate) fn patience(self) -> Duration {
        self.between(PATIENCE, LONGEST_PATIENCE)
    }
}

/// What a worker has lately done in a second.
#[derive(Clone, Copy, Default)]
struct Rates {
    busy: f32,
    at_sockets: f32,
    flushes: f32,
    bytes: f32,
}

impl Rates {
    fn with(self, other: Rates, join: impl Fn(f32, f32) -> f32) -> Rates {
        Rates {
            busy: join(self.busy, other.busy),
            at_sockets: join(self.at_sockets, other.at_sockets),
            flushes: join(self.flushes, other.flushes),
            bytes: join(self.bytes, other.bytes),
        }
    }
}

/// Those of all a node's workers.
#[derive(Default)]
pub(crate) struct Efforts(Mutex<[(Rates, Stride); MAX_WORKERS]>);

impl Efforts {
    pub(crate) fn longest_stride(&self) -> f32 {
        self.0.lock().iter().map(|it| it.1.part()).fold(0., f32::max)
    }
}

/// Sets one worker's stride.
pub(crate) struct Pacer {
    node: Arc<Efforts>,
    /// The time since the last review, and the sums over it.
    span: Duration,
    sums: Rates,
    bytes_sent: u64,
    stride: Stride,
}

pub(crate) fn ramp(value: f32, [none, full]: [f32; 2]) -> f32 {
    let part = (value - none) / (full - none);
    if part > 0. { part.min(1.) } else { 0. }
}

impl Pacer {
    pub(crate) fn new(node: Arc<Efforts>) -> Self {
        let (span, sums, bytes_sent, stride) = Default::default();
        Self { node, span, sums, bytes_sent, stride }
    }

    pub(crate) fn stride(&self) -> Stride {
        self.stride
    }

    pub(crate) fn count_flush(&mut self) {
        self.sums.flushes += 1.;
    }

    /// Call it each turn. Returns whether a review is due.
    pub(crate) fn record(&mut self, lap: &Lap) -> bool {
        self.span += lap.length;
        self.sums.busy += lap.length.saturating_sub(lap.idle).as_secs_f32();
        self.sums.at_sockets += lap.at_sockets.as_secs_f32();
        self.span >= SPAN
    }

    /// `bytes_sent` is the worker's total. A node that is not [busy](crate::OutputRule::is_busy) has callers who wait for
    /// each reply, or few links, and a stride would only slow those.
    pub(crate) fn review(&mut self, worker: usize, bytes_sent: u64, is_busy: bool, shortage: f32, was_short: bool) {
        let bytes = (bytes_sent - std::mem::replace(&mut self.bytes_sent, bytes_sent)) as f32;
        let (span, sums) =
            (std::mem::take(&mut self.span), Rates { bytes, ..std::mem::take(&mut self.sums) });
        let kept = 0.5_f32.powf(span.div_duration_f32(HALF_LIFE));
        let mut workers = self.node.0.lock();
        let own =
            workers[worker].0.with(sums, |rate, sum| kept * rate + (1. - kept) * sum / span.as_secs_f32());
        workers[worker].0 = own;
        let node = workers.iter().fold(Rates::default(), |sum, it| sum.with(it.0, |one, other| one + other));
        let need = ramp(node.busy, NODE_LOAD).max(ramp(own.busy, WORKER_LOAD));
        let gain = ramp(node.at_sockets / node.busy, SOCKETS_PART)
            .min(ramp(node.bytes / node.flushes, PACKET_BYTES));
        self.stride = Stride(if grano_vat::spin::knob!("K_STRIDE", 0) == 1 { need } else if is_busy { need.min(gain) } else { 0. });
        if grano_vat::spin::knob!("K_SS", 0) == 1 { self.stride.0 = self.stride.0.max(shortage); }
        workers[worker].1 = self.stride;
        if was_short || shortage > 0.5 { self.stride.0 *= grano_vat::spin::knob!("K_FAR", 100) as f32 / 100.; }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Workers that send a packet every millisecond.
    struct Node {
        pacers: Vec<Pacer>,
        at_sockets: f32,
        packet_bytes: u64,
        is_busy: bool,
    }

    impl Node {
        fn new() -> Node {
            let efforts = Arc::<Efforts>::default();
            let pacers = (0..2).map(|_| Pacer::new(efforts.clone())).collect();
            Node { pacers, at_sockets: 0.4, packet_bytes: 2000, is_busy: true }
        }

        /// Their strides after so many milliseconds with these loads.
        fn run(&mut self, millis: u32, loads: [f32; 2]) -> [f32; 2] {
            let length = Duration::from_millis(1);
            for (_, worker) in (0..millis).flat_map(|it| [(it, 0), (it, 1)]) {
                let (pacer, busy) = (&mut self.pacers[worker], length.mul_f32(loads[worker]));
                let (at_sockets, idle) = (busy.mul_f32(self.at_sockets), length.saturating_sub(busy));
                pacer.count_flush();
                if pacer.record(&Lap { length, at_sockets, idle, queue: Duration::ZERO }) {
                    pacer.review(worker, pacer.bytes_sent + 10 * self.packet_bytes, self.is_busy, 0., false);
                }
            }
            [0, 1].map(|worker| self.pacers[worker].stride().part())
        }
    }

    #[test]
    fn a_surge_has_its_full_stride_within_a_tenth_of_a_second_and_a_calm_node_none() {
        let mut node = Node::new();
        assert_eq!(node.run(1000, [0.7, 0.]), [0.; 2]);
        assert_eq!(node.run(100, [0.75, 0.75]), [1.; 2]);
        assert_eq!(node.run(100, [0.45, 0.45]), [0.; 2]);
        assert_eq!([Stride(0.).tick(), Stride(0.).gap()], [BUSY_TICK, Duration::ZERO]);
    }

    #[test]
    fn a_full_worker_that_has_no_help_takes_it_too() {
        assert_eq!(Node::new().run(100, [1., 0.]), [1., 0.]);
    }

    #[test]
    fn slow_methods_large_packets_and_callers_who_wait_get_none() {
        for mut node in [
            Node { at_sockets: 0.05, ..Node::new() },
            Node { packet_bytes: 40_000, ..Node::new() },
            Node { is_busy: false, ..Node::new() },
        ] {
            assert_eq!(node.run(1000, [1., 1.]), [0.; 2]);
        }
    }
}
