//! What a host remembers of one giver's certificates.

use std::collections::{BTreeMap, VecDeque};

use grano_wire::{Digest, Time};
use hashbrown::HashSet;

use crate::slab::Hasher;

/// Spent certificates are forgotten in buckets of about a quarter of a second.
const BUCKET_SHIFT: u32 = 28;
const VERIFIED_ROOTS: usize = 32;
const SPENT_BYTES: usize = 16;

/// Certificates that have been redeemed and have yet to expire.
pub struct Spent {
    buckets: BTreeMap<u64, HashSet<u64, Hasher>>,
    len: usize,
    hasher: Hasher,
}

impl Spent {
    pub fn new(hasher: Hasher) -> Spent {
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

    pub fn expire(&mut self, now: Time) {
        while let Some(bucket) = self.buckets.first_entry().filter(|old| *old.key() < now.0 >> BUCKET_SHIFT) {
            self.len -= bucket.remove().len();
        }
    }
}

/// Recent roots whose signature was good, so that the certificates of one batch need one check.
#[derive(Default)]
pub struct Verified(VecDeque<Digest>);

impl Verified {
    pub fn contains(&self, root: &Digest) -> bool {
        self.0.contains(root)
    }

    pub fn insert(&mut self, root: Digest) {
        self.0.truncate(VERIFIED_ROOTS - 1);
        self.0.push_front(root);
    }
}
