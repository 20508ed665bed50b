//! What is remembered of certificates: the other side's for our objects, and ours for its objects.

use std::collections::{BTreeMap, VecDeque};

use grano_wire::{Digest, Malformed, Redemption, Roots, Time};
use hashbrown::HashSet;

use crate::effort::Deque;
use crate::slab::Hasher;

/// Spent certificates are forgotten in buckets of about a quarter of a second.
const BUCKET_SHIFT: u32 = 28;
const VERIFIED_ROOTS: usize = 32;
const SPENT_BYTES: usize = 16;

pub struct Certificates {
    /// Theirs.
    pub spent: Spent,
    pub verified: Verified,
    /// Ours.
    pub pins: Pins,
}

impl Certificates {
    pub fn new(hasher: Hasher) -> Certificates {
        Certificates { spent: Spent::new(hasher), verified: Verified::default(), pins: Pins::default() }
    }
}

/// Certificates that have been redeemed and have yet to expire.
pub struct Spent {
    buckets: BTreeMap<u64, HashSet<u64, Hasher>>,
    len: usize,
    hasher: Hasher,
}

impl Spent {
    fn new(hasher: Hasher) -> Spent {
        Spent { buckets: BTreeMap::new(), len: 0, hasher }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.len * SPENT_BYTES
    }

    /// Returns whether this was the first time.
    pub fn spend(&mut self, gift: u64, expiry: Time) -> bool {
        let bucket = self.buckets.entry(expiry.0 >> BUCKET_SHIFT);
        let is_first = bucket.or_insert_with(|| HashSet::with_hasher(self.hasher.clone())).insert(gift);
        self.len += usize::from(is_first);
        is_first
    }

    pub fn first_expiry(&self) -> Option<Time> {
        self.buckets.first_key_value().map(|(bucket, _)| Time((bucket + 1).saturating_mul(1 << BUCKET_SHIFT)))
    }

    pub fn expire(&mut self, now: Time) {
        while let Some(bucket) = self.buckets.first_entry().filter(|old| *old.key() < now.0 >> BUCKET_SHIFT) {
            self.len -= bucket.remove().len();
        }
    }
}

/// Recent roots whose signature was good, so that the certificates of one batch need one check.
#[derive(Default)]
pub struct Verified {
    good: VecDeque<Digest>,
    roots: Roots,
}

impl Verified {
    /// What the giver must have signed, unless that is known to be so.
    pub fn unchecked_root(&mut self, redemption: &Redemption<'_>) -> Result<Option<Digest>, Malformed> {
        Ok(Some(self.roots.of(redemption)?)
            .filter(|root| redemption.path.is_empty() || !self.good.contains(root)))
    }

    pub fn insert(&mut self, root: Digest) {
        self.good.truncate(VERIFIED_ROOTS - 1);
        self.good.push_front(root);
    }
}

/// Import rows that we keep until our certificates for them have expired.
#[derive(Default)]
pub struct Pins(Deque<(Time, u32)>);

impl Pins {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn rows(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|&(_, row)| row)
    }

    pub fn add(&mut self, row: u32, until: Time) {
        self.0.push_back((until, row));
    }

    pub fn first_expiry(&self) -> Option<Time> {
        self.0.front().map(|&(until, _)| until)
    }

    pub fn take_expired(&mut self, now: Time) -> Option<u32> {
        self.0.pop_front_if(|(until, _)| *until <= now).map(|(_, row)| row)
    }
}
