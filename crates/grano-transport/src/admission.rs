//! Limits on what strangers' datagrams can make a node do.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use foldhash::HashMap;
use grano_vat::Time;
use grano_vat::wire::encode;

use crate::datagram::{ConnectionId, Mac};
use crate::secret::Secret;
use crate::socket::Way;
use crate::target::Target;

/// With this many waiting, one more needs a cookie.
const CROWD: usize = 32;
/// With more than this many, other threads help.
const FEW: usize = 8;
/// One who would wait behind this many is put off, or behind twice as many once he has brought a cookie.
const THRONG: usize = 128;
/// Those who are put off are to return a little faster than others are answered, but at least this far apart.
const RETURN_GAP: Duration = Duration::from_micros(200);
const SHORTEST_WAIT: Duration = Duration::from_millis(50);
/// That schedule reaches this far, which leaves a dialler time within its lease.
pub const NEAR_WAIT: Duration = Duration::from_secs(7);
/// Those who find it full return this far apart, so that refusing them costs the same however many they are.
const OVERFLOW_GAP: Duration = Duration::from_micros(150);
pub const LONGEST_WAIT: Duration = Duration::from_secs(30);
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
    waiting: BTreeMap<Place, Initiation>,
    /// For each host with any: how many, and the round of its last.
    hosts: HashMap<IpAddr, (usize, u64)>,
    /// Where each address's latest is.
    places: HashMap<Target, Place>,
    serial: u64,
    /// When the last who was put off is to return, and the last who found that schedule full.
    last_return: Time,
    last_overflow: Time,
    /// When the latest are to return, by their initiations' first bytes. A copy must not take a second place.
    told: HashMap<u8, (Mac, Time)>,
    /// The usual time between two answers while a throng waits, and when the last was.
    pace: (Duration, Time),
}

/// The round in which an initiation is answered, and its serial number. A host has one in each round. Round zero is
/// for those that have been put back.
type Place = (u64, u64);

/// What to tell an initiation that is not queued.
pub enum Rebuff {
    Cookie(Mac),
    Later(Duration),
}

impl Admission {
    /// Queues or drops an initiation, or else says what its dialler must do.
    pub fn admit(
        &mut self,
        now: Time,
        secret: &Secret,
        initiation: Initiation,
        (cookie, insists): (Mac, bool),
    ) -> Option<Rebuff> {
        let (remote, own) = (initiation.way.target(), self.hosts.get(&host(initiation.way.address.remote)));
        if self.waiting.len() >= CROWD {
            let ahead = own.map_or(self.hosts.len(), |_| self.waiting.len());
            let is_polite = !insists && !self.places.contains_key(&remote);
            // TCP has shown where it comes from.
            let is_located = initiation.way.address.is_websocket() && initiation.way.label.is_none();
            if is_polite && ahead >= if cookie == Mac::default() { THRONG } else { 2 * THRONG } {
                return Some(Rebuff::Later(self.next_wait(now, initiation.mac)));
            }
            let period = now.0 / COOKIE_PERIOD.as_nanos() as u64;
            let cookie_in = |period: u64| secret.mac(&encode(&("cookie", period, remote)));
            let current = cookie_in(period);
            if !is_located && cookie != current && cookie != cookie_in(period.wrapping_sub(1)) {
                return Some(Rebuff::Cookie(current));
            }
            // A dialler that has grown impatient keeps its place, and takes no second one.
            if let Some(earlier) = self.places.get(&remote).and_then(|place| self.waiting.get_mut(place)) {
                *earlier = initiation;
                return None;
            }
        }
        let current = self.waiting.range((1, 0)..).next().map_or(0, |(&(round, _), _)| round);
        self.insert(own.map_or(current, |&(_, last)| last) + 1, initiation);
        if let Some((&last, _)) = self.waiting.last_key_value().filter(|_| self.waiting.len() > MAX_WAITING) {
            self.remove(last);
        }
        None
    }

    /// If they came again as they liked, refusing them would leave no time for letting any in.
    fn next_wait(&mut self, now: Time, mac @ [slot, ..]: Mac) -> Duration {
        let told = self.told.get(&slot).filter(|&&(other, time)| other == mac && now < time).copied();
        let time = told.map_or_else(|| self.next_return(now, slot), |(_, time)| time);
        self.told.insert(slot, (mac, time));
        time - now
    }

    fn next_return(&mut self, now: Time, random: u8) -> Time {
        let near = (self.last_return + RETURN_GAP.max(self.pace.0 * 3 / 4)).max(now + SHORTEST_WAIT);
        let far = (self.last_overflow + OVERFLOW_GAP).max(now + NEAR_WAIT / 2);
        if near <= now + NEAR_WAIT {
            self.last_return = near;
            near
        } else if far <= now + LONGEST_WAIT {
            self.last_overflow = far;
            far
        } else {
            now + LONGEST_WAIT / 2 + LONGEST_WAIT / 2 * random.into() / 256
        }
    }

    pub fn note_answer(&mut self, now: Time) {
        let gap = now - std::mem::replace(&mut self.pace.1, now);
        if self.waiting.len() >= CROWD {
            // A stall says nothing of the pace after it.
            self.pace.0 = (self.pace.0 * 255 + gap.min(SHORTEST_WAIT)) / 256;
        }
    }

    fn insert(&mut self, round: u64, initiation: Initiation) {
        self.serial += 1;
        let (count, last) = self.hosts.entry(host(initiation.way.address.remote)).or_default();
        (*count, *last) = (*count + 1, round.max(*last));
        self.places.insert(initiation.way.target(), (round, self.serial));
        self.waiting.insert((round, self.serial), initiation);
    }

    fn remove(&mut self, place: Place) -> Option<Initiation> {
        let initiation = self.waiting.remove(&place)?;
        let (from, remote) = (host(initiation.way.address.remote), initiation.way.target());
        let (count, last) = self.hosts.get_mut(&from).expect("its host is counted");
        (*count, *last) = (*count - 1, last.saturating_sub((*last == place.0).into()));
        if *count == 0 {
            self.hosts.remove(&from);
        }
        if self.places.get(&remote) == Some(&place) {
            self.places.remove(&remote);
        }
        Some(initiation)
    }

    /// The next initiation. One that `is_answered` already costs nothing, and any other needs `may_work`.
    pub fn next(&mut self, may_work: bool, is_answered: impl Fn(&Initiation) -> bool) -> Option<Initiation> {
        let (&place, _) =
            self.waiting.first_key_value().filter(|(_, first)| may_work || is_answered(first))?;
        self.remove(place)
    }

    /// One for another thread, if there are more than this one will soon answer.
    pub fn next_spare(&mut self, is_new: impl Fn(&Initiation) -> bool) -> Option<Initiation> {
        let mut spare = self.waiting.range((1, 0)..).take(FEW).filter(|_| self.waiting.len() > FEW);
        let (&place, _) = spare.find(|(_, it)| is_new(it))?;
        self.remove(place)
    }

    /// For one that no other thread can answer.
    pub fn put_back(&mut self, initiation: Initiation) {
        self.insert(0, initiation);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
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
                admission.admit(Time(1), &secret, initiation, (cookie, remote != other))
            };
            if let Some(Rebuff::Cookie(cookie)) = admit(Mac::default()) {
                admit(cookie);
            }
        }
        assert_eq!(admission.waiting.len(), MAX_WAITING, "one host may use the room that others leave");
        std::iter::from_fn(|| admission.next(true, |_| true)).position(|it| it.way.address.remote == other)
    }

    #[test]
    fn a_crowd_of_many_hosts_is_put_off_for_ever_longer_but_not_one_who_insists() {
        let (mut admission, secret) = (Admission::default(), Secret::new([1; 32]));
        let mut dial = |number: u32, insists| {
            let way = Target::from(SocketAddr::from(((0x7f00_0000 + number).to_be_bytes(), 1))).into();
            let mut admit = |cookie| {
                let (from, noise, part) = Default::default();
                let initiation = Initiation { way, from, mac: u128::from(number).to_le_bytes(), noise, part };
                admission.admit(Time(1), &secret, initiation, (cookie, insists))
            };
            match admit(Mac::default())? {
                Rebuff::Cookie(cookie) => admit(cookie).map(|_| panic!("its cookie is good")),
                Rebuff::Later(wait) => Some(wait),
            }
        };
        let waits: Vec<_> = (0..100_000).filter_map(|number| dial(number, false)).collect();
        assert_eq!((waits.len(), waits[0]), (100_000 - THRONG, SHORTEST_WAIT));
        let in_second = |second| waits.iter().filter(|wait| wait.as_secs() == second).count();
        assert!((0..13).all(|second| (4500..12_000).contains(&in_second(second))));
        assert!(waits.iter().all(|wait| wait.as_secs() < 14));
        assert_eq!(dial(99_999, false), waits.last().copied(), "a copy takes no second place");
        assert_eq!(dial(100_000, true), None);
    }

    #[test]
    fn those_who_are_put_off_return_about_as_fast_as_they_can_be_answered() {
        let (mut admission, gap) = (Admission::default(), Duration::from_millis(2));
        for port in 1..100 {
            let (from, mac, noise, part) = Default::default();
            let way = Target::from(SocketAddr::from(([127, 0, 0, 1], port))).into();
            admission.insert(1, Initiation { way, from, mac, noise, part });
        }
        (0..2000).for_each(|answer| admission.note_answer(Time(0) + gap * answer));
        let last = (0..1000_u128).map(|it| admission.next_wait(Time(0), it.to_le_bytes())).last().unwrap();
        assert!((700 * gap..1000 * gap).contains(&last), "{last:?}");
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
