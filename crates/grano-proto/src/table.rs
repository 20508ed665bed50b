//! A hash map that never takes long to grow, for small rows of which another node can make millions.

use std::hash::{BuildHasher, Hash};

use crate::effort::touch;
use crate::index::Index;
use crate::slab::Hasher;

pub(crate) struct Table<K, V> {
    rows: Index<(K, V)>,
    hasher: Hasher,
}

#[inline]
fn hash(hasher: &Hasher, key: &impl Hash) -> u32 {
    touch(1);
    (hasher.hash_one(key) >> 32) as u32
}

impl<K: Copy + Eq + Hash, V: Copy> Table<K, V> {
    pub fn new(hasher: &Hasher) -> Self {
        Table { rows: Index::default(), hasher: hasher.clone() }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.rows.get(hash(&self.hasher, key), |(other, _)| other == *key).map(|(_, value)| value)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Returns the value that it replaces.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let old = self.remove(&key);
        self.rows.insert((key, value), |(key, _)| hash(&self.hasher, &key));
        old
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.rows.take(hash(&self.hasher, key), |(other, _)| other == *key).map(|(_, value)| value)
    }

    pub fn into_rows(self) -> impl ExactSizeIterator<Item = (K, V)> {
        self.rows.into_rows()
    }
}
