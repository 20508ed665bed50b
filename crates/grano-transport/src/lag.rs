//! How far behind the two ends of a connection are, and what follows from that.
//!
//! Silence usually means loss, and is answered with more packets. From a node that is behind it means a queue,
//! which those would lengthen. So each datagram says how far behind its sender is.

use std::time::Duration;

use grano_vat::Time;
use grano_vat::rules::Rule;

use crate::loss::Protection;
use crate::rtt::nanos;

/// The longest that ordinary output waits for company.
pub const LONGEST_HOLD: Duration = Duration::from_millis(256);
/// Beyond this hold, replies wait too.
const REPLIES_WAIT_FROM: Duration = Duration::from_millis(192);
/// A queue can grow this many times over before its node is heard from again.
const GROWTH: u32 = 4;
/// Output is held for this long after the other end last said that it was behind.
const FRESH: Duration = Duration::from_millis(750);

/// How long replies wait while other output waits for `hold`.
///
/// Calls that were held together are answered together, so holding their replies too doubles the wait and saves few
/// packets. That is the last resort, and reaches the whole hold only as that reaches its limit.
pub fn hold_of_replies(hold: Duration) -> Duration {
    hold.mul_f64(hold.saturating_sub(REPLIES_WAIT_FROM).div_duration_f64(LONGEST_HOLD - REPLIES_WAIT_FROM))
}

#[derive(Default)]
pub struct Lag {
    pub own: Duration,
    /// What the other end last said, and when.
    other: (Duration, Time),
    /// The period of the link's heartbeats. Holds and patience stay small beside it, so that no lease runs out.
    pub heartbeat: Duration,
}

impl Lag {
    /// This node's, as a datagram gives it.
    pub fn own_millis(&self) -> u16 {
        (nanos(self.own) / 1000).div_ceil(1000).try_into().unwrap_or(u16::MAX)
    }

    pub fn hear(&mut self, now: Time, millis: u16) {
        self.other = (Duration::from_millis(millis.into()), now);
    }

    /// How long ordinary output and acknowledgements wait for company.
    pub fn hold(&self, now: Time) -> Duration {
        let lag = if now < self.other.1 + FRESH { self.worse() } else { self.own };
        if !lag.is_zero() && Rule::BoundHold.holds() {
            lag.min(LONGEST_HOLD).min(self.heartbeat / 8)
        } else {
            lag
        }
    }

    fn worse(&self) -> Duration {
        self.own.max(self.other.0)
    }

    /// How much longer a silence must last before it means anything.
    pub fn patience(&self) -> Duration {
        if self.worse().is_zero() {
            return Duration::ZERO;
        }
        let patience = GROWTH * self.worse();
        if Rule::BoundPatience.holds() { patience.min(self.heartbeat * 2 / 5) } else { patience }
    }

    /// Hand-offs keep their parity until holding has no more to give.
    pub fn protection(&self) -> Protection {
        match self.worse() {
            Duration::ZERO => Protection::Everything,
            lag if lag <= LONGEST_HOLD => Protection::HandOffs,
            _ => Protection::Nothing,
        }
    }
}
