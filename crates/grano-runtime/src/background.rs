//! A crowd's links that have only a heartbeat or pushed items. Thousands come at once, and no caller waits for one.

use std::collections::VecDeque;
use std::time::Duration;

use grano_vat::Time;

/// A tick's heartbeats leave in so many parts, so that whatever is next on their way gets no burst.
const PARTS: usize = 20;
const GAP: Duration = Duration::from_millis(4);

pub(crate) struct Background<Link> {
    items: VecDeque<Link>,
    heartbeats: VecDeque<Link>,
    /// How many of those are due, and when so many more are.
    due: usize,
    next: (Time, usize),
}

impl<Link> Default for Background<Link> {
    fn default() -> Self {
        Self { items: VecDeque::new(), heartbeats: VecDeque::new(), due: 0, next: (Time(0), 0) }
    }
}

impl<Link> Background<Link> {
    pub(crate) fn add_items(&mut self, link: Link) {
        self.items.push_back(link);
    }

    pub(crate) fn add_heartbeat(&mut self, now: Time, link: Link) {
        if self.heartbeats.is_empty() {
            self.next = (now, 0);
        }
        self.heartbeats.push_back(link);
        self.next.1 = self.next.1.max(self.heartbeats.len().div_ceil(PARTS));
    }

    /// Heartbeats go first once they are due, so that no run of items costs a lease.
    pub(crate) fn next(&mut self, now: Time) -> Option<Link> {
        while self.next.0 <= now && self.due < self.heartbeats.len() {
            self.next.0 = self.next.0 + GAP;
            self.due = self.heartbeats.len().min(self.due + self.next.1);
        }
        let Some(due) = self.due.checked_sub(1) else { return self.items.pop_front() };
        self.due = due;
        self.heartbeats.pop_front()
    }

    pub(crate) fn deadline(&self) -> Time {
        match (self.due == 0 && self.items.is_empty(), self.heartbeats.is_empty()) {
            (false, _) => Time(0),
            (true, false) => self.next.0,
            (true, true) => Time::NEVER,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticks_heartbeats_leave_evenly_before_the_next_and_ahead_of_items() {
        let (mut background, start) = (Background::default(), Time(1));
        (0..1000).for_each(|link| background.add_heartbeat(start, link));
        background.add_items(-1);
        let mut parts = Vec::new();
        while let now = background.deadline().max(start)
            && now != Time::NEVER
        {
            assert!(now < start + grano_vat::TICK);
            parts.push(Vec::from_iter(std::iter::from_fn(|| background.next(now))));
        }
        assert_eq!(parts[0].pop(), Some(-1));
        assert!(parts.len() == PARTS && parts.iter().all(|part| part.len() == 1000 / PARTS));
    }
}
