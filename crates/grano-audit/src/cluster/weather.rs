//! What a path does to datagrams, short of an outage. None of it excuses anything.

use std::time::Duration;

use rand::rngs::{SmallRng, StdRng};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

/// The IPv4 and UDP headers.
const HEADERS: usize = 28;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Condition {
    Loss {
        percent: f64,
    },
    /// Up to 100 ms of every second or so are lost.
    Bursts,
    /// A delay, and up to 10 ms more for each datagram, which reorders them.
    Delay {
        millis: u64,
    },
    Duplicates,
    /// Datagrams are cut short or have a bit flipped, in place of the real one or ahead of it.
    Damage,
    /// Old datagrams come again, lost ones and those of earlier processes too, and copies come from another port.
    Replays,
    Mtu {
        bytes: usize,
    },
    /// A NAT gives the dialler a new port every 2 s or so.
    NewPorts,
    /// A firewall passes only TCP: to the node that is dialled, from it, or both.
    Firewall {
        requests: bool,
        replies: bool,
    },
}

/// Deals conditions so that each has its turn.
pub struct Forecast {
    dice: StdRng,
    deck: Vec<Condition>,
    only: Vec<String>,
}

impl Forecast {
    /// If `only` has any names, other conditions are left out.
    pub fn new(seed: u64, only: Vec<String>) -> Self {
        Self { dice: StdRng::seed_from_u64(!seed), deck: Vec::new(), only }
    }

    /// What one node's paths suffer next, and for how many times `unit`.
    pub fn spell(&mut self, unit: Duration) -> (Vec<Condition>, Duration) {
        let count = *[0, 0, 1, 1, 2, 3].choose(&mut self.dice).expect("there are some");
        let mut conditions: Vec<_> = (0..count).map(|_| self.deal()).collect();
        let is_named = |it: &Condition| self.only.iter().any(|name| format!("{it:?}").starts_with(name));
        conditions.retain(|condition| self.only.is_empty() || is_named(condition));
        (conditions, unit.mul_f64(self.dice.random_range(1.0..3.0)))
    }

    fn deal(&mut self) -> Condition {
        use Condition::*;
        if self.deck.is_empty() {
            let requests = self.dice.random();
            self.deck.extend([0.1, 1.0, 3.0, 10.0].map(|percent| Loss { percent }));
            self.deck.extend([
                Bursts,
                Duplicates,
                Damage,
                Replays,
                NewPorts,
                Mtu { bytes: 1280 },
                Mtu { bytes: 1500 },
            ]);
            self.deck.push(Delay { millis: self.dice.random_range(0..20) });
            self.deck.extend([
                Firewall { requests: true, replies: true },
                Firewall { requests, replies: !requests },
            ]);
            self.deck.shuffle(&mut self.dice);
        }
        self.deck.pop().expect("it was filled")
    }
}

/// A datagram that the path lets out.
pub struct Arrival {
    pub bytes: Vec<u8>,
    pub delay: Duration,
    /// It comes from a port that is not the sender's.
    pub is_stray: bool,
}

/// One direction between two nodes, through all their lives.
pub struct Path {
    is_request: bool,
    dice: SmallRng,
    burst: std::ops::Range<Instant>,
    /// Samples of what it has carried: the first datagrams from each port, and any.
    remembered: [Vec<Vec<u8>>; 2],
}

impl Path {
    pub fn new(is_request: bool) -> Self {
        let burst = Instant::now()..Instant::now();
        Self { is_request, dice: SmallRng::from_os_rng(), burst, remembered: Default::default() }
    }

    /// What becomes of a datagram. `count` hears of everything that is done to it.
    pub fn carry(
        &mut self,
        conditions: &[Condition],
        bytes: &[u8],
        is_opening: bool,
        mut count: impl FnMut(&'static str),
    ) -> Vec<Arrival> {
        self.remember(bytes, is_opening);
        let arrival =
            |bytes: &[u8]| Arrival { bytes: bytes.to_vec(), delay: Duration::ZERO, is_stray: false };
        let (mut arrivals, mut is_lost) = (Vec::new(), false);
        for condition in conditions {
            let (what, loses) = match *condition {
                Condition::Loss { percent } if self.dice.random_bool(percent / 100.0) => ("lost", true),
                Condition::Bursts if self.is_in_burst() => ("lost in bursts", true),
                Condition::Duplicates if self.dice.random_bool(0.2) => {
                    arrivals.push(Arrival { delay: self.millis_below(30), ..arrival(bytes) });
                    ("duplicated", false)
                }
                Condition::Damage if self.dice.random_bool(0.1) => {
                    arrivals.push(arrival(&self.damage(bytes)));
                    ("damaged", self.dice.random_bool(0.2))
                }
                Condition::Replays if self.dice.random_bool(0.1) => {
                    let sample = self.remembered.get(self.dice.random_range(0..3));
                    let old = sample.and_then(|sample| sample.choose(&mut self.dice));
                    let is_stray = old.is_none() || self.dice.random();
                    arrivals.push(Arrival { is_stray, ..arrival(old.map_or(bytes, |old| old)) });
                    ("replayed", false)
                }
                _ => continue,
            };
            count(what);
            is_lost |= loses;
        }
        arrivals.extend((!is_lost).then(|| arrival(bytes)));
        for condition in conditions {
            let before = arrivals.len();
            match *condition {
                Condition::Mtu { bytes } => {
                    arrivals.retain(|arrival| arrival.bytes.len() + HEADERS <= bytes);
                    (arrivals.len()..before).for_each(|_| count("too large for the path"));
                }
                Condition::Firewall { requests, replies }
                    if [replies, requests][usize::from(self.is_request)] =>
                {
                    arrivals.drain(..).for_each(|_| count("stopped by a firewall"));
                }
                Condition::Delay { millis } => {
                    for arrival in &mut arrivals {
                        arrival.delay += Duration::from_millis(millis) + self.millis_below(10);
                        count("delayed");
                    }
                }
                _ => {}
            }
        }
        arrivals
    }

    fn millis_below(&mut self, limit: u64) -> Duration {
        Duration::from_millis(self.dice.random_range(0..limit))
    }

    fn remember(&mut self, bytes: &[u8], is_opening: bool) {
        let sample = &mut self.remembered[usize::from(is_opening)];
        if sample.len() < 64 {
            sample.push(bytes.to_vec());
        } else if self.dice.random_bool(0.05) {
            // The later slots are seldom replaced, so that some datagrams grow old.
            sample[(self.dice.random::<f64>().powi(4) * 64.0) as usize] = bytes.to_vec();
        }
    }

    fn is_in_burst(&mut self) -> bool {
        if self.burst.end <= Instant::now() {
            let start = Instant::now() + self.millis_below(2000);
            self.burst = start..start + self.millis_below(100);
        }
        self.burst.contains(&Instant::now())
    }

    /// Half of the time it is the header that suffers.
    fn damage(&mut self, bytes: &[u8]) -> Vec<u8> {
        let (mut bytes, reach) = (bytes.to_vec(), if self.dice.random() { 40 } else { usize::MAX });
        let place = self.dice.random_range(0..bytes.len().clamp(1, reach));
        match bytes.get_mut(place) {
            Some(byte) if self.dice.random() => *byte ^= 1 << self.dice.random_range(0..8),
            _ => bytes.truncate(place),
        }
        bytes
    }
}
