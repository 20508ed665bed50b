//! Limits on what strangers' datagrams can make a node do.

use std::collections::VecDeque;
use std::time::Duration;

use grano_vat::Time;
use grano_vat::wire::encode;

use crate::datagram::{ConnectionId, Mac};
use crate::secret::Secret;
use crate::socket::Address;

/// Initiations are answered this often at most, which takes about a sixth of a core, after a burst of this many.
const HANDSHAKE_GAP: Duration = Duration::from_millis(2);
const HANDSHAKE_BURST: u32 = 256;
/// With this many waiting, one more needs a cookie. One host may have twice as many.
const CROWD: usize = 32;
const MAX_WAITING: usize = 1024;
/// A cookie is good for this period and the next.
const COOKIE_PERIOD: Duration = Duration::from_secs(60);

/// A token bucket.
pub struct Rate {
    gap: Duration,
    burst: Duration,
    /// When all that has been taken would have been, at the steady rate.
    until: Time,
}

impl Rate {
    pub fn new(gap: Duration, burst: u32) -> Self {
        Self { gap, burst: gap * burst, until: Time(0) }
    }

    pub fn next(&self) -> Time {
        Time(self.until.0.saturating_sub(self.burst.as_nanos() as u64))
    }

    pub fn take(&mut self, now: Time) -> bool {
        let is_allowed = self.next() <= now;
        self.until = if is_allowed { self.until.max(now) + self.gap } else { self.until };
        is_allowed
    }
}

pub struct Initiation {
    pub address: Address,
    pub from: ConnectionId,
    /// It tells copies from others.
    pub mac: Mac,
    pub noise: Vec<u8>,
}

/// Initiations that wait to be answered.
pub struct Admission {
    waiting: VecDeque<Initiation>,
    rate: Rate,
}

impl Default for Admission {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), rate: Rate::new(HANDSHAKE_GAP, HANDSHAKE_BURST) }
    }
}

impl Admission {
    /// Queues or drops an initiation, or else returns the cookie that it must bring.
    pub fn admit(&mut self, now: Time, secret: &Secret, initiation: Initiation, cookie: Mac) -> Option<Mac> {
        let remote = initiation.address.remote;
        if self.waiting.len() >= CROWD {
            let period = now.0 / COOKIE_PERIOD.as_nanos() as u64;
            let cookie_in = |period: u64| secret.mac(&encode(&("cookie", period, remote)));
            if cookie != cookie_in(period) && cookie != cookie_in(period.wrapping_sub(1)) {
                return Some(cookie_in(period));
            }
        }
        let from_there = self.waiting.iter().filter(|other| other.address.remote.ip() == remote.ip());
        if self.waiting.len() < MAX_WAITING && from_there.count() < 2 * CROWD {
            self.waiting.push_back(initiation);
        }
        None
    }

    /// The next initiation. One that `is_answered` already costs nothing, and any other needs `may_work`.
    pub fn next(
        &mut self,
        now: Time,
        may_work: bool,
        is_answered: impl Fn(&Initiation) -> bool,
    ) -> Option<Initiation> {
        self.waiting.pop_front_if(|first| is_answered(first) || may_work && self.rate.take(now))
    }

    pub fn deadline(&self) -> Time {
        self.waiting.front().map_or(Time::NEVER, |_| self.rate.next())
    }
}
