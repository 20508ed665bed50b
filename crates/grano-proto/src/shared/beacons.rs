//! A node's own beacons, and the links that may no longer begin with one.

use std::collections::VecDeque;
use std::time::Duration;

use grano_wire::{Beacon, Time};

use crate::slab::{Hasher, Map};

/// A beacon is passed on for this part of a lease, before the next takes over.
pub const BEACONS_IN_LEASE: u32 = 20;

pub(crate) struct Beacons {
    /// The next one. Nobody knows it yet, so it does not age.
    pub spare: Option<Beacon>,
    /// Each with its birth, which is when it was first sent. Oldest first.
    born: VecDeque<(Beacon, Time)>,
    /// The nonces of the hellos that have been answered lately, and when.
    answered: Map<u128, Time>,
}

impl Beacons {
    pub fn new(hasher: &Hasher) -> Self {
        Beacons { spare: None, born: VecDeque::new(), answered: Map::with_hasher(hasher.clone()) }
    }

    /// The one to send now, and its birth.
    #[inline]
    pub fn newest(&mut self, now: Time, lease: Duration) -> Option<(Beacon, Time)> {
        if self.spare.is_some() && self.born.back().is_none_or(|it| now - it.1 >= lease / BEACONS_IN_LEASE) {
            self.born.extend(self.spare.take().map(|beacon| (beacon, now)));
        }
        self.born.back().copied()
    }

    pub fn birth(&self, beacon: Beacon) -> Option<Time> {
        self.born.iter().find(|it| it.0 == beacon).map(|it| it.1)
    }

    pub fn note_answer(&mut self, nonce: u128, now: Time) {
        self.answered.insert(nonce, now);
    }

    pub fn has_answered(&self, nonce: u128) -> bool {
        self.answered.contains_key(&nonce)
    }

    /// A link's beacon is older than its hellos, so an answer need be remembered no longer than a beacon.
    pub fn forget_older(&mut self, now: Time, age: Duration) {
        self.born.retain(|(_, birth)| now - *birth <= age);
        self.answered.retain(|_, at| now - *at <= age);
    }
}
