//! When a gate closes by itself.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use grano_wire::Time;

const PASSED: u64 = 0;

/// A time that can be moved either way until it has come, since it stands for a date and wall clocks get set.
pub(crate) struct Expiry(AtomicU64);

impl Expiry {
    pub fn at(time: Time) -> Self {
        Self(time.0.into())
    }

    pub fn time(&self) -> Time {
        Time(self.0.load(SeqCst))
    }

    /// Whoever sees that it has come records it, so that a move under way cannot undo what they saw.
    #[inline]
    pub fn has_passed(&self, now: Time) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |time| (now.0 >= time).then_some(PASSED)).is_ok()
    }

    /// Returns false if it has passed, or is at that time already.
    pub fn move_to(&self, to: Time, now: Time) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |time| (now.0 < time && time != to.0).then_some(to.0)).is_ok()
    }
}
