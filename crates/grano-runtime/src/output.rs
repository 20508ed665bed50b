//! The rule for output. A quiet node sends at once. A busy one lets output gather for a tick, which stretches
//! while the machine cannot keep up. Hand-offs go first, and wait for no tick.
//!
//! A packet rate cannot say whether a node is busy: one caller who waits for each reply makes more packets
//! than a loaded host, and holding them saves none. So only *overlapping* output counts: output on a link
//! that has heard nothing since it last sent. That caller never has any, and nor has the host that answers
//! it. Their link waits for no tick even on a busy node, unless the machine cannot keep up.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;
use grano_transport::Protection;
use grano_vat::{TICK, Time, Urgency};

/// How often a busy node reads its sockets. A share waits for up to four readings.
const POLL_INTERVAL: Duration = Duration::from_micros(240);
/// How long ordinary output waits on a busy node. Each link counts from its own first frame, so most leaves
/// with a hand-off and needs no packet of its own.
const BUSY_TICK: Duration = Duration::from_millis(2);
/// A node is busy while overlaps come more often than this.
const OVERLAP_GAP: Duration = Duration::from_micros(500);
/// A link's overlaps count no more often than this, so it takes three links. Output on fewer merges unaided.
const LINK_OVERLAP_GAP: Duration = Duration::from_millis(1);
/// How far overlaps must run ahead of that rate for a node to be busy, and the most that is remembered.
const BUSY_LEAD: Duration = Duration::from_millis(10);
const LONGEST_LEAD: Duration = Duration::from_millis(30);

/// A review this late means that the machine is short of CPU. Our own CPU time would not show it, because
/// much of a packet's cost falls in the kernel or a hypervisor.
const LATE: Duration = Duration::from_millis(3);
const SHORTEST_STRETCH: Duration = Duration::from_millis(2);
/// Beyond this, acknowledgements leave in packets of their own.
const SWAMPED_STRETCH: Duration = Duration::from_millis(32);
/// With fewer ordinary packets or links than these between reviews, packets are not what slows the machine.
const MANY_PACKETS: u32 = 150;
const MANY_LINKS: u32 = 20;

/// Decides when each link's output leaves. It has no clock or sockets of its own.
pub struct OutputRule<Link> {
    links: HashMap<Link, LinkState>,
    urgent: VecDeque<Link>,
    /// Links whose ordinary output need not wait.
    due: VecDeque<Link>,
    /// Links whose output waits, and since when, oldest first. One that has sent meanwhile is passed over.
    waiting: VecDeque<(Time, Link)>,
    is_turn_of_waiting: bool,
    /// Each overlap moves this ahead of the present.
    overlaps_until: Time,
    stretch: Duration,
    reviews: u64,
    /// Ordinary packets since the last review, and the links that they were on.
    packets: u32,
    active_links: u32,
}

#[derive(Default)]
struct LinkState {
    /// It has sent since it last heard.
    is_unanswered: bool,
    waiting_since: Option<Time>,
    last_overlap: Option<Time>,
    active_until_review: u64,
}

impl<Link> Default for OutputRule<Link> {
    fn default() -> Self {
        Self {
            links: HashMap::default(),
            urgent: VecDeque::new(),
            due: VecDeque::new(),
            waiting: VecDeque::new(),
            is_turn_of_waiting: false,
            overlaps_until: Time(0),
            stretch: Duration::ZERO,
            reviews: 0,
            packets: 0,
            active_links: 0,
        }
    }
}

impl<Link: Copy + Eq + Hash> OutputRule<Link> {
    /// Notes that a packet arrived on `link`.
    pub fn heard(&mut self, link: Link) {
        if let Some(state) = self.links.get_mut(&link) {
            state.is_unanswered = false;
        }
    }

    /// Notes that `link` has new or more urgent output.
    pub fn offer(&mut self, now: Time, link: Link, urgency: Urgency) {
        let state = self.links.entry(link).or_default();
        if state.is_unanswered && state.last_overlap.is_none_or(|last| now >= last + LINK_OVERLAP_GAP) {
            state.last_overlap = Some(now);
            self.overlaps_until = (self.overlaps_until.max(now) + OVERLAP_GAP).min(now + LONGEST_LEAD);
        }
        if urgency == Urgency::Urgent {
            return self.urgent.push_back(link);
        }
        self.packets += 1;
        self.active_links += u32::from(state.active_until_review <= self.reviews);
        state.active_until_review = self.reviews + 1;
        let overlaps = state.last_overlap.is_some_and(|last| now < last + BUSY_LEAD);
        if urgency == Urgency::Normal && (overlaps || !self.stretch.is_zero()) {
            self.waiting.push_back((*state.waiting_since.get_or_insert(now), link));
        } else {
            self.due.push_back(link);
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

    /// The next link whose ordinary output may leave.
    pub fn next_ordinary(&mut self, now: Time) -> Option<Link> {
        // They take turns, since links with large bodies are always due.
        self.is_turn_of_waiting ^= true;
        let waited = if self.is_turn_of_waiting { self.next_waiting(now) } else { None };
        let next = waited.or_else(|| self.due.pop_front()).or_else(|| self.next_waiting(now));
        next.inspect(|link| self.sent(link))
    }

    fn next_waiting(&mut self, now: Time) -> Option<Link> {
        let (tick, mut next) = (self.tick(now), None);
        while next.is_none() {
            let &(since, link) = self.waiting.front()?;
            next = self.links.get(&link).filter(|state| state.waiting_since == Some(since)).map(|_| link);
            self.waiting.pop_front_if(|_| next.is_none() || now >= since + tick)?;
        }
        next
    }

    fn sent(&mut self, link: &Link) {
        if let Some(state) = self.links.get_mut(link) {
            (state.is_unanswered, state.waiting_since) = (true, None);
        }
    }

    /// By when to ask for ordinary output again, if any is left.
    pub fn deadline(&self) -> Option<Time> {
        self.due.front().map(|_| Time(0)).or(self.waiting.front().map(|&(since, _)| since + self.tick(since)))
    }

    fn tick(&self, now: Time) -> Duration {
        self.stretch.max(if self.is_busy(now) { BUSY_TICK } else { Duration::ZERO })
    }

    fn is_busy(&self, now: Time) -> bool {
        self.overlaps_until > now + BUSY_LEAD
    }

    /// How often to read the sockets, or `None` if every packet should wake the node.
    pub fn poll_interval(&self, now: Time) -> Option<Duration> {
        self.is_busy(now).then_some(POLL_INTERVAL)
    }

    /// The length of the tick while the machine cannot keep up, and otherwise zero.
    pub fn stretch(&self) -> Duration {
        self.stretch
    }

    /// How much parity the machine can afford.
    pub fn protection(&self) -> Protection {
        match self.stretch {
            Duration::ZERO => Protection::Everything,
            _ if self.is_swamped() => Protection::Nothing,
            _ => Protection::HandOffs,
        }
    }

    fn is_swamped(&self) -> bool {
        self.stretch > SWAMPED_STRETCH
    }

    /// Adjusts the stretch. Call it every [`TICK`], with how late that call is.
    pub fn review(&mut self, lateness: Duration) {
        // A long tick leaves few packets, so they are counted as if it were shorter.
        let packets = f64::from(self.packets) * self.stretch.div_duration_f64(SWAMPED_STRETCH / 2).max(1.0);
        let is_loaded = self.active_links >= MANY_LINKS && packets >= f64::from(MANY_PACKETS);
        let stretch = match is_loaded {
            true if lateness >= LATE.max(self.stretch / 4) => {
                (2 * self.stretch).clamp(SHORTEST_STRETCH, TICK)
            }
            // Half after seven seconds, or after one and a half while swamped.
            true => self.stretch.mul_f64(if self.is_swamped() { 0.95 } else { 0.99 }),
            // Callers who wait for replies slow down as the tick grows, and this lets go of them quickly.
            false => self.stretch / 2,
        };
        self.stretch = if stretch < SHORTEST_STRETCH / 2 { Duration::ZERO } else { stretch };
        (self.reviews, self.packets, self.active_links) = (self.reviews + 1, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(20);

    /// A node whose sockets are a list.
    #[derive(Default)]
    struct Model {
        rule: OutputRule<u32>,
        now: Time,
        /// Links that have output waiting.
        ready: Vec<u32>,
    }

    impl Model {
        /// Makes output on `link` and lets a step pass. Returns the links that sent a packet.
        fn step(&mut self, link: u32, urgency: Urgency) -> Vec<u32> {
            self.now = self.now + STEP;
            if !self.ready.contains(&link) || urgency > Urgency::Normal {
                self.rule.offer(self.now, link, urgency);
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

        /// The stretch after some reviews that are each this late.
        fn after(&mut self, reviews: usize, links: u32, late_ms: u64) -> Duration {
            for _ in 0..reviews {
                self.stream(links);
                self.rule.review(Duration::from_millis(late_ms));
            }
            self.rule.stretch()
        }
    }

    #[test]
    fn a_caller_who_waits_for_each_reply_is_never_held() {
        let mut node = Model::default();
        assert!(node.calls_leave_at_once(100..101, 0));
        assert!(node.calls_leave_at_once(100..150, 0), "nor one who visits nodes in turn");
        assert_eq!(node.rule.poll_interval(node.now), None);

        node.stream(9);
        assert!(node.calls_leave_at_once(100..101, 9), "nor one on a busy node");
        assert!(node.rule.poll_interval(node.now).is_some());
    }

    #[test]
    fn streams_on_several_links_leave_on_the_tick_until_they_end() {
        let mut node = Model::default();
        node.stream(9);
        let ticks = TICK.div_duration_f64(BUSY_TICK).ceil() as usize;
        assert!((8 * ticks..=9 * ticks).contains(&node.stream(9)));
        node.now = node.now + LONGEST_LEAD;
        assert_eq!(node.rule.poll_interval(node.now), None);
        assert!(node.step(0, Urgency::Normal).contains(&0));
    }

    #[test]
    fn output_that_hand_offs_take_along_needs_no_packets() {
        let mut node = Model::default();
        node.stream(9);
        let urgency = |step| if step / 9 % 5 == 0 { Urgency::Urgent } else { Urgency::Normal };
        let mut packets = || (0..4500).map(|step| node.step(step % 9, urgency(step)).len()).sum::<usize>();
        assert_eq!([packets(), packets()][1], 4500 / 5);
    }

    #[test]
    fn links_that_are_always_due_do_not_starve_one_that_has_waited() {
        let (mut rule, now) = (OutputRule::default(), Time(1));
        rule.offer(now, 0, Urgency::Urgent);
        assert_eq!(rule.next_urgent(), Some(0));
        rule.offer(now, 0, Urgency::Normal);
        (1..100).for_each(|link| rule.offer(now, link, Urgency::Plenty));
        assert!([rule.next_ordinary(now), rule.next_ordinary(now)].contains(&Some(0)));
    }

    #[test]
    fn streams_on_a_few_links_leave_at_once() {
        assert_eq!(Model::default().stream(1), 5000);
        assert_eq!(Model::default().stream(2), 5000);
    }

    #[test]
    fn hand_offs_go_first_and_neither_they_nor_full_packets_wait() {
        let mut node = Model::default();
        node.after(10, 99, 40);
        node.rule.offer(node.now, 1, Urgency::Plenty);
        assert_eq!(node.step(2, Urgency::Urgent)[..2], [2, 1]);
    }

    #[test]
    fn it_takes_late_reviews_and_many_links_to_stretch_the_tick() {
        assert_eq!(Model::default().after(20, 99, 0), Duration::ZERO);
        assert_eq!(Model::default().after(20, 9, 40), Duration::ZERO);
        let mut node = Model::default();
        assert!((4 * LATE..=8 * LATE).contains(&node.after(20, 99, 3)));
        assert!(!node.rule.is_swamped());
        assert!(node.after(20, 99, 40) > TICK / 2);
        assert!(node.rule.is_swamped());
        assert!(node.stream(99) <= 2 * 99);
    }

    #[test]
    fn the_stretch_eases_slowly_under_load_and_at_once_without() {
        let mut node = Model::default();
        let stretch = node.after(10, 99, 3);
        assert!(node.after(10, 99, 0) > stretch / 2);
        assert_eq!(node.after(400, 99, 0), Duration::ZERO);
        node.after(10, 99, 40);
        assert_eq!(node.after(8, 1, 40), Duration::ZERO);
    }
}
