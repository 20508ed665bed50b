//! A slow start for calls that are answered late.
//!
//! Calls wait while their replies pile up, but a method that forwards its call has no reply yet. So when several
//! are unanswered, the next lets its peer do the work that they began. It goes on as soon as the peer is idle or
//! a small reply comes, since those calls may be waiting for it.

use grano_wire::Time;

use crate::config::TICK;

const FIRST_LIMIT: u32 = 8;
const GROWTH: u32 = 4;

/// Whether a peer has work that could answer the calls which it has started.
#[derive(Clone, Copy)]
pub enum Activity {
    Idle,
    /// With the number of times that it has run out of work after a [`Verdict::Yield`](crate::Verdict::Yield).
    Busy {
        idles: u32,
    },
}

/// A session's calls that have started and not been answered.
pub struct Running {
    count: u32,
    limit: u32,
    /// When a call met the limit, and how often its peer had been idle by then.
    stopped: Option<(Time, u32)>,
}

impl Default for Running {
    fn default() -> Running {
        Running { count: 0, limit: FIRST_LIMIT, stopped: None }
    }
}

impl Running {
    /// Whether another may start.
    #[inline]
    pub fn has_room(&mut self, now: Time, peer: Activity) -> bool {
        if self.count >= self.limit {
            if let Activity::Busy { idles } = peer {
                let (since, idles_then) = *self.stopped.get_or_insert((now, idles));
                if idles == idles_then && now - since < TICK {
                    return false;
                }
            }
            self.limit = self.count.saturating_mul(GROWTH);
        }
        self.stopped = None;
        true
    }

    #[inline]
    pub fn start(&mut self) {
        self.count += 1;
    }

    #[inline]
    pub fn end(&mut self) {
        self.count -= 1;
        self.limit = self.limit.min(self.count.saturating_mul(GROWTH)).max(FIRST_LIMIT);
    }

    /// Returns whether that lets a call go on.
    #[inline]
    pub fn note_small_reply(&mut self) -> bool {
        self.stopped.take().inspect(|_| self.limit = self.limit.saturating_mul(GROWTH)).is_some()
    }
}
