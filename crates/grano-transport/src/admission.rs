//! Limits on what strangers' datagrams can make a node do.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use grano_vat::Time;
use grano_vat::wire::encode;

use crate::datagram::{ConnectionId, Mac};
use crate::secret::Secret;
use crate::socket::Way;

/// With this many waiting, one more needs a cookie.
const CROWD: usize = 32;
/// With more than this many, other threads help.
const FEW: usize = 8;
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
    pub way: Way,
    pub from: ConnectionId,
    /// It tells copies from others.
    pub mac: Mac,
    pub noise: Vec<u8>,
    pub part: Vec<u8>,
}

/// Whoever has one IPv6 address has its whole /64.
pub fn host(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & !u128::from(u64::MAX)).into(),
        ip => ip,
    }
}

/// Initiations that wait to be answered. Hosts take turns, so a crowd behind one address delays only itself.
///
/// A turn answers one, after it has served the live links. So handshakes get the time that those leave.
#[derive(Default)]
pub struct Admission {
    /// By the round in which each is answered. A host has one in each round.
    waiting: VecDeque<(u64, Initiation)>,
    /// How many at its front have been put back.
    put_back: usize,
}

impl Admission {
    /// Queues or drops an initiation, or else returns the cookie that it must bring.
    pub fn admit(&mut self, now: Time, secret: &Secret, initiation: Initiation, cookie: Mac) -> Option<Mac> {
        let remote = initiation.way.target();
        if self.waiting.len() >= CROWD {
            let period = now.0 / COOKIE_PERIOD.as_nanos() as u64;
            let cookie_in = |period: u64| secret.mac(&encode(&("cookie", period, remote)));
            if cookie != cookie_in(period) && cookie != cookie_in(period.wrapping_sub(1)) {
                return Some(cookie_in(period));
            }
            // A dialler that has grown impatient keeps its place, and takes no second one.
            if let Some((_, earlier)) = self.waiting.iter_mut().find(|(_, it)| it.way.target() == remote) {
                *earlier = initiation;
                return None;
            }
        }
        let last =
            self.waiting.iter().rfind(|(_, other)| host(other.way.address.remote) == host(remote.address));
        let current = self.waiting.front().map_or(0, |(round, _)| *round);
        let round = last.map_or(current, |(round, _)| *round) + 1;
        self.waiting.insert(self.waiting.partition_point(|(other, _)| *other <= round), (round, initiation));
        self.waiting.truncate(MAX_WAITING);
        None
    }

    /// The next initiation. One that `is_answered` already costs nothing, and any other needs `may_work`.
    pub fn next(&mut self, may_work: bool, is_answered: impl Fn(&Initiation) -> bool) -> Option<Initiation> {
        let first = self.waiting.pop_front_if(|(_, first)| may_work || is_answered(first));
        self.put_back = self.put_back.saturating_sub(first.is_some().into());
        first.map(|(_, initiation)| initiation)
    }

    /// One for another thread, if there are more than this one will soon answer.
    pub fn next_spare(&mut self, is_new: impl Fn(&Initiation) -> bool) -> Option<Initiation> {
        let mut spare = self.waiting.iter().enumerate().skip(self.put_back).take(FEW);
        let (place, _) = spare.find(|(_, (_, it))| is_new(it)).filter(|_| self.waiting.len() > FEW)?;
        self.waiting.remove(place).map(|(_, initiation)| initiation)
    }

    /// For one that no other thread can answer.
    pub fn put_back(&mut self, initiation: Initiation) {
        self.waiting.push_front((self.waiting.front().map_or(0, |(round, _)| *round), initiation));
        self.put_back += 1;
    }

    pub fn deadline(&self) -> Time {
        self.waiting.front().map_or(Time::NEVER, |_| Time(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a crowd are answered before one that came last, from elsewhere.
    fn place_behind(crowd: impl Fn(u16) -> SocketAddr, other: &str) -> Option<usize> {
        let (mut admission, secret, other) =
            (Admission::default(), Secret::new([1; 32]), other.parse().unwrap());
        for remote in (1..=10_000).map(crowd).chain([other]) {
            let way = crate::Target::from(remote).into();
            let mut admit = |cookie| {
                let (from, mac, noise, part) = Default::default();
                let initiation = Initiation { way, from, mac, noise, part };
                admission.admit(Time(1), &secret, initiation, cookie)
            };
            admit(Mac::default()).map(admit);
        }
        assert_eq!(admission.waiting.len(), MAX_WAITING, "one host may use the room that others leave");
        std::iter::from_fn(|| admission.next(true, |_| true)).position(|it| it.way.address.remote == other)
    }

    #[test]
    fn a_crowd_at_one_host_keeps_no_other_waiting() {
        let ports = |port| SocketAddr::from(([127, 0, 0, 1], port));
        assert_eq!(place_behind(ports, "127.0.0.2:1"), Some(2));
        let subnet = |host| SocketAddr::from(([0x2001, 0xdb8, 0, 0, host, 0, 0, host], 1));
        assert_eq!(place_behind(subnet, "[2001:db8:0:1::1]:1"), Some(2));
        let mapped = |port| SocketAddr::from(([0, 0, 0, 0, 0, 0xffff, 0x7f00, 1], port));
        assert_eq!(place_behind(mapped, "[::ffff:127.0.0.2]:1"), Some(2));
    }
}
