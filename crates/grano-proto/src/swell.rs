//! Whether a sender's *total* of unanswered and unstarted messages has grown.
//!
//! A host judges each part of her backlog by itself, and a total that stays the same drifts among those parts. So its
//! word alone refuses nobody.

use std::time::Duration;

use grano_wire::Time;

use crate::config::TICK;

/// A sender hears that her host is behind only after so many ticks of growth.
const UNSEEN_TICKS: u32 = 2;
/// Growth is over after this long with no new peak, and an overload after this long with nobody to refuse.
const PAUSE: Duration = Duration::from_secs(1);
/// A peak is forgotten once her total has been under half of it for this long.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub struct Swell {
    peak: usize,
    near_peak: Time,
    /// In how many ticks there has been a new peak, and the last time that it grew or was found overloading.
    ticks: u16,
    last: Time,
    is_overload: bool,
}

impl Swell {
    /// Call it at least each tick in which her host may be behind. `now` must stay the same throughout a tick.
    pub fn note(&mut self, total: usize, now: Time) {
        if now - self.last > PAUSE {
            self.ticks = 0;
            if std::mem::take(&mut self.is_overload) || self.is_forgotten(now) {
                self.peak = 0;
            }
        }
        if total > self.peak + self.peak / 64 {
            let is_new_tick = std::mem::replace(&mut self.last, now) != now;
            (self.peak, self.ticks) = (total, self.ticks.saturating_add(is_new_tick.into()));
        }
        if total >= self.peak / 2 {
            self.near_peak = now;
        }
    }

    /// Whether it has grown for about that long.
    pub fn has_grown(&self, delay: Duration) -> bool {
        self.is_overload || TICK * (u32::from(self.ticks) + UNSEEN_TICKS) >= delay
    }

    /// The same, when her host finds that she is overloading it. If so, that holds for as long as the host goes on
    /// finding it, since refusals end the growth.
    pub fn confirms_overload(&mut self, delay: Duration, now: Time) -> bool {
        self.is_overload = self.has_grown(delay);
        if self.is_overload {
            self.last = now;
        }
        self.is_overload
    }

    pub fn is_forgotten(&self, now: Time) -> bool {
        now - self.near_peak > MEMORY
    }
}
