//! Which links should move to another worker. It has no clock or sockets of its own.
//!
//! A second worker costs wake-ups and cache misses, so one joins only when another is nearly full, and leaves when its
//! load would fit elsewhere.

use std::cmp::Reverse;

/// A worker that uses this part of a core is nearly full.
pub(super) const FULL: f32 = 0.88;
/// At full [stride](crate::stride) it may use this much more, since its work gets cheaper as it falls behind.
const FULLER_AT_STRIDE: f32 = 0.08;
/// And two workers have little to save by joining, so they must be this much lighter.
const LIGHTER_AT_STRIDE: f32 = 0.25;
/// A smaller difference between two loads is not worth a move.
const UNEVEN: f32 = 0.15;
/// Two workers become one once their loads have added up to less than this for so many reviews. It is more than a core,
/// since much of a light load is wake-ups and small packets, which they then share.
const LIGHT: f32 = 1.3;
const LIGHT_REVIEWS: u32 = 50;
/// A review at which they are not light undoes this many, so that short bursts only put that off.
const HEAVY_REVIEW: u32 = 4;
/// If the one is full again as soon, the next try waits for this part of that sum, or else for a pause. One such failure
/// may have been a burst, so the first pause is short. Each further one in a row is this much longer.
const AFTER_FAILURE: f32 = 0.8;
const FIRST_PAUSE: u32 = 150;
const PAUSE_GROWTH: u32 = 4;
const LONGEST_PAUSE: u32 = 6000;
const SURELY_LIGHT: f32 = 0.75;
/// A move shows in the loads after this many reviews.
const SETTLING_REVIEWS: u32 = 3;

/// One worker, which need not have started.
pub(super) struct Reading<Link> {
    pub(super) load: f32,
    /// For locks. They bring in no worker, but leave it no time for its tasks either.
    pub(super) waits: f32,
    /// Each with its traffic.
    pub(super) links: Vec<(Link, u64)>,
}

pub(super) enum Move<Link> {
    Link {
        link: Link,
        to: usize,
    },
    /// Half of those that are ready. Only a task that waits for replies follows the links by itself.
    Tasks {
        from: usize,
        to: usize,
    },
}

#[derive(Default)]
pub(super) struct Balance {
    /// The longest of the workers' strides, from zero to one.
    pub(super) stride: f32,
    pub(super) usage: (f32, f32),
    pub(super) ceiling: Option<usize>,
    hold: u32,
    last_hold: u32,
    since_shed: u32,
    settling: u32,
    light: u32,
    /// The sum of the last two loads that were joined.
    joined: f32,
    /// For how many more reviews that can count as failed.
    trial: u32,
    /// The pause after the last failure, unless a try has worked since, and what is left of it.
    last_pause: Option<u32>,
    pause: u32,
}

impl Balance {
    /// It has been so many `reviews`' time since the last call.
    pub(super) fn review<Link: Copy>(
        &mut self,
        mut workers: Vec<Reading<Link>>,
        reviews: u32,
    ) -> Vec<Move<Link>> {
        self.settling = self.settling.saturating_sub(reviews);
        self.pause = self.pause.saturating_sub(reviews);
        if (1..=reviews).contains(&self.trial) {
            self.last_pause = None;
        }
        self.trial = self.trial.saturating_sub(reviews);
        self.hold = self.hold.saturating_sub(reviews);
        self.since_shed = self.since_shed.saturating_add(reviews);
        if self.settling > 0 {
            return Vec::new();
        }
        let (working, (cpu, waiting)) = (at_work(&workers), self.usage);
        let count = working.len();
        let is_short = waiting >= grano_vat::spin::knob!("K_SHORT", 9999) as f32 / 100. * count as f32;
        if let [one, other, ..] = working[..]
            && is_short
            && self.since_shed >= grano_vat::spin::knob!("K_SINCE", 15) as u32
            && cpu < 0.8 * (count - 2) as f32 + grano_vat::spin::knob!("K_WORTH", 135) as f32 / 100.
        {
            let first = grano_vat::spin::knob!("K_HOLD", 50) as u32;
            self.last_hold = if self.since_shed < 2 * self.last_hold + 100 { (2 * self.last_hold).clamp(first, 4 * first) } else { first };
            (self.hold, self.since_shed) = (rand::random_range(self.last_hold / 2..=self.last_hold * 3 / 2), 0);
            (self.ceiling, self.settling) = (Some(count - 1), SETTLING_REVIEWS);
            let (to, from) = (one.min(other), one.max(other));
            return workers[from].links.iter().map(|&(link, _)| Move::Link { link, to }).collect();
        }
        let is_capped = is_short || self.hold > 0;
        if self.since_shed > 400 {
            self.ceiling = None;
        }
        let full = FULL + FULLER_AT_STRIDE * self.stride;
        let mut moves = relieve(&mut workers, full, is_capped);
        if !moves.is_empty() && std::mem::take(&mut self.trial) > 0 {
            self.pause = self.last_pause.map_or(FIRST_PAUSE, |last| LONGEST_PAUSE.min(PAUSE_GROWTH * last));
            self.last_pause = Some(self.pause);
        }
        let limit = if self.pause > 0 { SURELY_LIGHT.max(AFTER_FAILURE * self.joined) } else { LIGHT };
        let limit = limit.min(LIGHT - LIGHTER_AT_STRIDE * self.stride);
        let at_work = at_work(&workers);
        let busy = |it: usize| workers[it].load + workers[it].waits;
        let by_busy = |one: &usize, other: &usize| busy(*one).total_cmp(&busy(*other));
        if let Some(to) = at_work.iter().copied().min_by(by_busy)
            && let Some(from) = at_work.iter().copied().max_by(by_busy)
            && moves.is_empty()
            && busy(from) >= full.max(busy(to) + UNEVEN)
        {
            moves.push(Move::Tasks { from, to });
        }
        match at_work[..] {
            [one, other, ..]
                if workers[one].load + workers[other].load < limit
                    && workers[other].load < FULL
                    && moves.is_empty() =>
            {
                self.light = LIGHT_REVIEWS.min(self.light + reviews);
                if self.light >= LIGHT_REVIEWS {
                    let (to, from) = (one.min(other), one.max(other));
                    (self.joined, self.trial) = (workers[to].load + workers[from].load, LIGHT_REVIEWS);
                    moves.extend(workers[from].links.iter().map(|&(link, _)| Move::Link { link, to }));
                }
            }
            _ => self.light = self.light.saturating_sub(HEAVY_REVIEW * reviews),
        }
        self.settling = if moves.is_empty() { 0 } else { SETTLING_REVIEWS };
        moves
    }
}

/// Evens each full worker out with an emptier one.
fn relieve<Link: Copy>(workers: &mut [Reading<Link>], full: f32, is_capped: bool) -> Vec<Move<Link>> {
    let mut moves = Vec::new();
    let mut order: Vec<_> = if is_capped { at_work(workers) } else { (0..workers.len()).collect() };
    // One that is at work already and has half a core to spare comes before a new one.
    let rank = |&it: &usize| if it > 0 && workers[it].links.is_empty() { 0.5 } else { workers[it].load };
    order.sort_by(|one, other| rank(one).total_cmp(&rank(other)));
    for (&to, &from) in order.iter().zip(order.iter().rev()).take(order.len() / 2) {
        let mut gap = workers[from].load - workers[to].load;
        let Reading { load, links, .. } = &mut workers[from];
        if *load < full {
            break;
        }
        let total = links.iter().map(|it| it.1).sum::<u64>() as f32;
        links.sort_by_key(|it| Reverse(it.1));
        for &(link, traffic) in links.iter().filter(|it| it.1 > 0) {
            let part = *load * traffic as f32 / total;
            if part + UNEVEN <= gap {
                gap -= 2. * part;
                moves.push(Move::Link { link, to });
            }
        }
    }
    moves
}

/// The first worker and those that have links, the emptiest first.
fn at_work<Link>(workers: &[Reading<Link>]) -> Vec<usize> {
    let mut at_work: Vec<_> =
        (0..workers.len()).filter(|&it| it == 0 || !workers[it].links.is_empty()).collect();
    at_work.sort_by(|&one, &other| workers[one].load.total_cmp(&workers[other].load));
    at_work
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four workers, whose links each need that part of a core.
    #[derive(Default)]
    struct Node {
        balance: Balance,
        places: Vec<usize>,
    }

    impl Node {
        /// Returns how many moves those reviews make, and each worker's load after them.
        fn run(&mut self, needs: &[f32], reviews: usize) -> (usize, [f32; 4]) {
            self.places.resize(needs.len(), 0);
            let read = |places: &[usize], worker| {
                let links = (0..needs.len()).filter(|&link| places[link] == worker);
                let load = links.clone().map(|link| needs[link]).sum::<f32>().min(1.);
                Reading {
                    load,
                    waits: 0.,
                    links: links.map(|link| (link, (needs[link] * 1e6) as u64)).collect(),
                }
            };
            let mut count = 0;
            for _ in 0..reviews {
                let moves = self.balance.review((0..4).map(|it| read(&self.places, it)).collect(), 1);
                count += moves.len();
                for step in moves {
                    if let Move::Link { link, to } = step {
                        self.places[link] = to;
                    }
                }
            }
            (count, [0, 1, 2, 3].map(|it| read(&self.places, it).load))
        }
    }

    #[test]
    fn a_load_that_one_worker_can_carry_stays_there() {
        assert_eq!(Node::default().run(&[0.1; 8], 1000).0, 0);
    }

    #[test]
    fn at_a_stride_workers_are_slower_to_part_and_to_join() {
        for (stride, moves) in [(0., true), (1., false)] {
            let mut node = Node { balance: Balance { stride, ..Balance::default() }, ..Node::default() };
            assert_eq!(node.run(&[0.46; 2], 10).0 > 0, moves);
            node.run(&[0.8; 2], 10);
            assert_eq!(node.run(&[0.55; 2], 100).0 > 0, moves);
        }
    }

    #[test]
    fn a_lone_link_is_not_passed_around() {
        assert_eq!(Node::default().run(&[3.], 1000).0, 0);
    }

    #[test]
    fn a_surge_is_spread_in_a_few_reviews_and_then_stays_put() {
        let mut node = Node::default();
        let (_, loads) = node.run(&[0.2; 16], 7);
        assert!(loads.iter().all(|&load| load < FULL), "{loads:?}");
        assert_eq!(node.run(&[0.2; 16], 1000).0, 0);
    }

    #[test]
    fn two_workers_seldom_try_again_to_become_one_that_was_too_full() {
        let mut node = Node::default();
        node.run(&[0.55; 2], 100);
        // Each try is two moves. After those of the first minute, there is one a minute.
        assert_eq!(node.run(&[0.55; 2], 5900), (2 * 3, [0.55, 0.55, 0., 0.]));
        assert_eq!(node.run(&[0.55; 2], 3000), (0, [0.55, 0.55, 0., 0.]));
        assert_eq!(node.run(&[0.55; 2], 60_000), (2 * 10, [0.55, 0.55, 0., 0.]));
        assert_eq!(node.run(&[0.4; 2], 100), (1, [0.8, 0., 0., 0.]));
    }

    #[test]
    fn a_burst_that_spoils_one_try_keeps_two_workers_apart_for_seconds_at_most() {
        let mut node = Node::default();
        for _ in 0..10 {
            node.run(&[0.8; 2], 100);
            while node.places != [0; 2] {
                node.run(&[0.42; 2], 1);
            }
            node.run(&[0.8; 2], 10);
            node.run(&[0.42; 2], 200);
            assert_eq!(node.places, [0; 2]);
            node.run(&[0.42; 2], 100);
        }
    }

    #[test]
    fn nor_do_short_bursts_that_come_often() {
        let mut node = Node::default();
        node.run(&[0.8; 2], 100);
        let is_one = |_| {
            node.run(&[0.8; 2], 3);
            node.run(&[0.3; 2], 27);
            node.places == [0; 2]
        };
        assert!((0..5).any(is_one));
    }

    #[test]
    fn an_overload_moves_nothing_once_all_are_full() {
        let mut node = Node::default();
        assert_eq!(node.run(&[1.; 8], 10).1, [1.; 4]);
        assert_eq!(node.run(&[1.; 8], 1000).0, 0);
    }

    #[test]
    fn a_full_worker_whose_link_is_too_heavy_to_move_gives_up_tasks() {
        let workers = [1., 0.4].map(|load| Reading { load, waits: 0., links: vec![((), 1)] });
        assert!(matches!(Balance::default().review(workers.into(), 1)[..], [Move::Tasks { from: 0, to: 1 }]));
    }

    #[test]
    fn so_does_one_whose_time_goes_on_waiting_for_locks() {
        let workers = [(0.75, 0.25), (0.8, 0.), (0.55, 0.)];
        let workers = workers.map(|(load, waits)| Reading { load, waits, links: vec![((), 1)] });
        assert!(matches!(Balance::default().review(workers.into(), 1)[..], [Move::Tasks { from: 0, to: 2 }]));
    }

    #[test]
    fn every_link_comes_back_after_a_surge() {
        for after in [0., 0.03] {
            let mut node = Node::default();
            node.run(&[0.2; 16], 100);
            node.run(&[after; 16], 100);
            assert_eq!(node.places, [0; 16]);
        }
    }
}
