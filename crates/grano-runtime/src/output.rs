//! The rule for output. A quiet node sends at once. A busy one lets output gather for a moment, and for longer
//! while either end of a link is behind. Hand-offs go first, and wait only for a loaded node's
//! [stride](crate::stride).
//!
//! A packet rate cannot say whether a node is busy: one caller who waits for each reply makes more packets
//! than a loaded host, and holding them saves none. So only *overlapping* output counts: output on a link
//! that has heard nothing since it last sent. That caller never has any, and nor has the host that answers
//! it. Their link does not wait even on a busy node, unless an end is behind.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use grano_transport::Path;
use grano_vat::{Time, Urgency};

/// How often a busy node wakes to read, run and send. A share waits for up to four of these.
pub const BUSY_TICK: Duration = Duration::from_micros(400);
/// Ordinary output on a busy node leaves two ticks after the link's first frame, unless a hand-off takes it along.
/// Turns differ in length, so this falls between two ticks.
const BUSY_WAIT: Duration = Duration::from_micros(600);
/// On a long path it waits for this part of the round trip instead, up to a limit.
const WAITS_IN_ROUND_TRIP: u32 = 10;
const LONGEST_PATH_WAIT: Duration = Duration::from_millis(10);
/// A node is busy while overlaps come more often than this.
const OVERLAP_GAP: Duration = Duration::from_micros(500);
/// A link's overlaps count no more often than this, so it takes three links. Output on fewer merges unaided.
const LINK_OVERLAP_GAP: Duration = Duration::from_millis(1);
/// How far overlaps must run ahead of that rate for a node to be busy, and the most that is remembered.
const BUSY_LEAD: Duration = Duration::from_millis(10);
const LONGEST_LEAD: Duration = Duration::from_millis(30);

/// A heavy link rests only until it has about this many bytes. More would save nothing, and hold its lock for long.
const FULL_FLUSH: u128 = 24 << 10;

/// A link that has had no output for this many waits is unlikely to get company, and does not wait.
const SILENT_WAITS: u32 = 4;

/// Decides when each link's output leaves. It has no clock or sockets of its own.
pub struct OutputRule<Link> {
    links: HashMap<Link, LinkState>,
    urgent: VecDeque<Link>,
    /// Links with ordinary output, by when it should leave. One that has sent meanwhile is passed over.
    ordinary: BinaryHeap<Reverse<(Time, u64, Link)>>,
    /// Keeps links that are due at one time in the order of their offers.
    offers: u64,
    /// See [`Stride::gap`](crate::stride::Stride::gap), and the latest time that it has been told.
    gap: Duration,
    now: Time,
    overlaps: Arc<Overlaps>,
}

/// A time that each overlap, at any of a node's workers, moves ahead of the present.
#[derive(Default)]
pub(crate) struct Overlaps(AtomicU64);

impl Overlaps {
    /// One that coincides with another may go uncounted. A link that rests for a `gap` makes fewer, so each counts for more.
    fn count(&self, now: Time, gap: Duration) {
        let until = (Time(self.0.load(Relaxed)).max(now) + OVERLAP_GAP + gap / 2).min(now + LONGEST_LEAD);
        self.0.store(until.0, Relaxed);
    }

    fn are_frequent(&self, now: Time) -> bool {
        Time(self.0.load(Relaxed)) > now + BUSY_LEAD
    }
}

#[derive(Default)]
struct LinkState {
    /// It has sent since it last heard.
    is_unanswered: bool,
    leave_by: Option<Time>,
    last_offer: Option<Time>,
    last_sent: Option<Time>,
    /// How long it takes to gather [`FULL_FLUSH`], by its last flush, and when that was.
    filling: Option<(Duration, Time)>,
    /// A hand-off waits with its ordinary output.
    has_hand_off: bool,
    last_overlap: Option<Time>,
}

impl<Link: Ord> Default for OutputRule<Link> {
    fn default() -> Self {
        Self::sharing(Arc::default())
    }
}

impl<Link: Ord> OutputRule<Link> {
    pub(crate) fn sharing(overlaps: Arc<Overlaps>) -> Self {
        let (links, urgent, ordinary) = Default::default();
        Self { links, urgent, ordinary, offers: 0, gap: Duration::ZERO, now: Time(0), overlaps }
    }
}

impl<Link: Copy + Ord + Hash> OutputRule<Link> {
    /// Notes that a packet arrived on `link`.
    pub fn heard(&mut self, link: Link) {
        if let Some(state) = self.links.get_mut(&link) {
            state.is_unanswered = false;
        }
    }

    pub(crate) fn set_gap(&mut self, gap: Duration) {
        self.gap = gap;
    }

    /// Notes what the flush of a link that it has just named came to.
    pub(crate) fn flushed(&mut self, link: Link, bytes: u64) {
        if !self.gap.is_zero()
            && let Some(state) = self.links.get_mut(&link).filter(|_| bytes > 0)
        {
            let took = state.filling.map_or(self.gap, |(_, before)| self.now - before);
            let filling = (took.as_nanos() * FULL_FLUSH / u128::from(bytes)).min(u64::MAX.into());
            state.filling = Some((Duration::from_nanos(filling as u64), self.now));
        }
    }

    /// Whether a hand-off has waited for the flush that [`Self::next_ordinary`] has just named.
    pub(crate) fn take_hand_off(&mut self, link: Link) -> bool {
        self.links.get_mut(&link).is_some_and(|state| std::mem::take(&mut state.has_hand_off))
    }

    /// Notes that `link` has new or more urgent output.
    pub fn offer(&mut self, now: Time, link: Link, urgency: Urgency, path: Path) {
        let Path { hold, round_trip, emptied } = path;
        let state = self.links.entry(link).or_default();
        // What it was waiting with has left, so this output gets a wait of its own.
        if !hold.is_zero() && state.last_offer.is_some_and(|last| last < emptied) {
            state.leave_by = None;
        }
        let overlaps = state.is_unanswered && urgency > Urgency::Upkeep;
        if overlaps && state.last_overlap.is_none_or(|last| now >= last + LINK_OVERLAP_GAP) {
            state.last_overlap = Some(now);
            self.overlaps.count(now, self.gap * grano_vat::spin::knob!("K_OVERLAP", 1) as u32);
        }
        let last_offer = state.last_offer.replace(now);
        let is_streaming = state.last_overlap.is_some_and(|last| now < last + BUSY_LEAD + self.gap)
            && self.overlaps.are_frequent(now);
        let gap = state.filling.map_or(self.gap, |(filling, _)| filling.min(self.gap));
        let rest = state.last_sent.filter(|_| is_streaming).map_or(Duration::ZERO, |last| last + gap - now);
        self.now = now;
        let wait = match urgency {
            Urgency::Urgent => {
                state.has_hand_off = !rest.is_zero();
                if rest.is_zero() {
                    return self.urgent.push_back(link);
                }
                rest
            }
            Urgency::Plenty => Duration::ZERO,
            Urgency::Normal | Urgency::Aside | Urgency::Upkeep => {
                let is_active = last_offer.is_some_and(|last| now < last + SILENT_WAITS * hold);
                let busy_wait = (round_trip / WAITS_IN_ROUND_TRIP).clamp(BUSY_WAIT, LONGEST_PATH_WAIT);
                [(is_streaming, busy_wait), (is_active, hold)]
                    .into_iter()
                    .fold(rest, |wait, (applies, span)| if applies { wait.max(span) } else { wait })
            }
        };
        if state.leave_by.is_none_or(|leave_by| now + wait < leave_by) {
            (state.leave_by, self.offers) = (Some(now + wait), self.offers + 1);
            self.ordinary.push(Reverse((now + wait, self.offers, link)));
        }
    }

    /// Notes that `link` has ended.
    pub fn forget(&mut self, link: Link) {
        self.links.remove(&link);
    }

    /// The next link to flush ahead of all others.
    pub fn next_urgent(&mut self) -> Option<Link> {
        self.urgent.pop_front().inspect(|link| self.sent(link))
    }

    /// The next link whose ordinary output may leave: the one that has been due longest.
    pub fn next_ordinary(&mut self, now: Time) -> Option<Link> {
        self.now = now;
        self.pass_over_sent();
        self.deadline().filter(|&due| due <= now)?;
        self.ordinary.pop().map(|Reverse((.., link))| link).inspect(|link| self.sent(link))
    }

    fn pass_over_sent(&mut self) {
        while let Some(&Reverse((time, _, link))) = self.ordinary.peek()
            && self.links.get(&link).is_none_or(|state| state.leave_by != Some(time))
        {
            self.ordinary.pop();
        }
    }

    fn sent(&mut self, link: &Link) {
        if let Some(state) = self.links.get_mut(link) {
            (state.is_unanswered, state.leave_by, state.last_sent) = (true, None, Some(self.now));
        }
    }

    /// By when to ask for ordinary output again, if any is left.
    pub fn deadline(&self) -> Option<Time> {
        self.ordinary.peek().map(|Reverse((time, ..))| *time)
    }

    /// Whether the node should wake every `BUSY_TICK`, and not for each packet.
    pub fn is_busy(&self, now: Time) -> bool {
        self.overlaps.are_frequent(now)
    }
}

#[cfg(test)]
mod tests {
    use grano_vat::TICK;

    use super::*;

    const STEP: Duration = Duration::from_micros(20);

    /// A node whose sockets are a list.
    #[derive(Default)]
    struct Model {
        rule: OutputRule<u32>,
        now: Time,
        /// Links that have output waiting.
        ready: Vec<u32>,
        path: Path,
    }

    impl Model {
        /// Its links have this round trip.
        fn at(millis: u64) -> Self {
            Self::on(Path { round_trip: Duration::from_millis(millis), ..Path::default() })
        }

        fn on(path: Path) -> Self {
            Self { path, ..Self::default() }
        }

        /// Makes output on `link` and lets a step pass. Returns the links that sent a packet.
        fn step(&mut self, link: u32, urgency: Urgency) -> Vec<u32> {
            self.now = self.now + STEP;
            if !self.ready.contains(&link) || urgency > Urgency::Normal {
                self.rule.offer(self.now, link, urgency, self.path);
                self.ready.push(link);
            }
            let next = || self.rule.next_urgent().or_else(|| self.rule.next_ordinary(self.now));
            let sent: Vec<u32> = std::iter::from_fn(next).collect();
            self.ready.retain(|link| !sent.contains(link));
            assert_eq!(self.rule.deadline().is_some(), !self.ready.is_empty());
            sent
        }

        /// Makes output on `links` in turn for one [`TICK`], hearing nothing. Returns the packets sent.
        fn stream(&mut self, links: u32) -> usize {
            (0..5000).map(|step| self.step(step % links, Urgency::Normal).len()).sum()
        }

        /// Whether each of a thousand calls, made on `links` in turn, left at once.
        fn calls_leave_at_once(&mut self, links: std::ops::Range<u32>, background: u32) -> bool {
            links.cycle().take(1000).zip(0u32..).all(|(link, step)| {
                step.checked_rem(background).map(|other| self.step(other, Urgency::Normal));
                let has_left = self.step(link, Urgency::Normal).contains(&link);
                self.rule.heard(link);
                has_left
            })
        }
    }

    #[test]
    fn a_caller_who_waits_for_each_reply_is_never_held() {
        let mut node = Model::default();
        assert!(node.calls_leave_at_once(100..101, 0));
        assert!(node.calls_leave_at_once(100..150, 0), "nor one who visits nodes in turn");
        assert!(!node.rule.is_busy(node.now));

        node.stream(9);
        assert!(node.calls_leave_at_once(100..101, 9), "nor one on a busy node");
        assert!(node.rule.is_busy(node.now));
    }

    #[test]
    fn streams_on_several_links_leave_on_the_tick_until_they_end() {
        let mut node = Model::at(20);
        node.stream(9);
        let ticks = TICK.div_duration_f64(node.path.round_trip / 10).ceil() as usize;
        assert!((8 * ticks..=9 * ticks).contains(&node.stream(9)));
        node.now = node.now + LONGEST_LEAD;
        assert!(!node.rule.is_busy(node.now));
        assert!(node.step(0, Urgency::Normal).contains(&0));
    }

    #[test]
    fn streams_wait_a_tenth_of_the_round_trip_within_limits_and_lone_callers_do_not() {
        for (round_trip, wait) in [(0, BUSY_WAIT), (50, TICK / 20), (600, LONGEST_PATH_WAIT)] {
            let mut node = Model::at(round_trip);
            node.stream(30);
            // A link's next frame comes within thirty steps.
            let [fewest, most] = [wait + 30 * STEP, wait].map(|gap| 30.0 * TICK.div_duration_f64(gap));
            assert!((fewest - 30.0..=most + 30.0).contains(&(node.stream(30) as f64)));
            assert!(node.calls_leave_at_once(100..101, 9));
        }
    }

    #[test]
    fn output_that_hand_offs_take_along_needs_no_packets() {
        let mut node = Model::at(20);
        node.stream(9);
        let urgency = |step| if step / 9 % 5 == 0 { Urgency::Urgent } else { Urgency::Normal };
        let mut packets = || (0..4500).map(|step| node.step(step % 9, urgency(step)).len()).sum::<usize>();
        assert_eq!([packets(), packets()][1], 4500 / 5);
    }

    #[test]
    fn at_a_stride_a_streaming_link_sends_once_in_each_gap_and_a_quiet_one_at_once() {
        let (mut node, gap) = (Model::default(), TICK / 25);
        node.stream(9);
        node.rule.set_gap(gap);
        let sent: Vec<_> = (0..5000).flat_map(|step| node.step(step % 5, Urgency::Urgent)).collect();
        assert!((23..=25).contains(&sent.iter().filter(|&&link| link == 0).count()));
        assert!(node.rule.take_hand_off(0));
        assert!(node.calls_leave_at_once(100..101, 5));
        assert!(node.step(100, Urgency::Urgent).contains(&100));
    }

    #[test]
    fn a_heavy_link_rests_only_until_it_has_a_full_flush() {
        let (mut node, mut flushes) = (Model::default(), Vec::new());
        node.stream(9);
        node.rule.set_gap(TICK / 10);
        let mut waiting = 0;
        for step in 0..5000 {
            waiting += 200;
            if node.step(step % 5, Urgency::Urgent).contains(&0) {
                node.rule.flushed(0, waiting);
                flushes.push(std::mem::take(&mut waiting));
            }
        }
        assert!(flushes[3..].iter().all(|bytes| (20_000..28_000).contains(bytes)), "{flushes:?}");
    }

    #[test]
    fn links_that_are_always_due_do_not_starve_one_that_has_waited() {
        let (mut rule, now) = (OutputRule::default(), Time(1));
        rule.offer(now, 0, Urgency::Urgent, Path::default());
        assert_eq!(rule.next_urgent(), Some(0));
        rule.offer(now, 0, Urgency::Normal, Path::default());
        (1..100).for_each(|link| rule.offer(now, link, Urgency::Plenty, Path::default()));
        assert!([rule.next_ordinary(now), rule.next_ordinary(now)].contains(&Some(0)));
    }

    #[test]
    fn streams_on_a_few_links_leave_at_once() {
        assert_eq!(Model::default().stream(1), 5000);
        assert_eq!(Model::default().stream(2), 5000);
    }

    #[test]
    fn hand_offs_go_first_and_neither_they_nor_full_packets_wait() {
        let mut node = Model::on(Path { hold: TICK, ..Path::default() });
        node.stream(99);
        node.rule.offer(node.now, 1, Urgency::Plenty, node.path);
        assert_eq!(node.step(2, Urgency::Urgent)[..2], [2, 1]);
    }

    #[test]
    fn while_an_end_is_behind_active_links_wait_and_silent_ones_do_not() {
        let mut node = Model::on(Path { hold: TICK / 2, ..Path::default() });
        node.stream(99);
        assert!(node.stream(99) <= 2 * 99);
        assert!(node.step(100, Urgency::Normal).contains(&100));
        assert!(!node.step(100, Urgency::Normal).contains(&100));
    }

    #[test]
    fn output_gets_a_whole_hold_after_an_acknowledgement_has_taken_the_last() {
        let (mut rule, path, start) =
            (OutputRule::default(), Path { hold: TICK, ..Path::default() }, Time(1));
        rule.offer(start, 0, Urgency::Normal, path);
        assert_eq!(rule.next_ordinary(start), Some(0));
        rule.offer(start, 0, Urgency::Normal, path);
        rule.offer(start + 2 * STEP, 0, Urgency::Normal, Path { emptied: start + STEP, ..path });
        assert_eq!(rule.next_ordinary(start + TICK), None);
        assert_eq!(rule.next_ordinary(start + TICK + 2 * STEP), Some(0));
    }
}
