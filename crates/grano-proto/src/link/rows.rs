//! A link's table of rows that frames name by a key, and that each belong to one session.

use std::hash::{BuildHasher, Hash};

use crate::index::Index;
use crate::list::{List, Listed, Place};
use crate::slab::{Hasher, Slab};

/// An empty table that has had more rows than this starts afresh.
const MODEST: u32 = 256;

struct Row<K, V> {
    key: K,
    hash: u32,
    place: Place,
    value: V,
}

impl<K, V> Listed for Row<K, V> {
    #[inline]
    fn place(&mut self) -> &mut Place {
        &mut self.place
    }
}

/// Each row is in a [`List`] of its session's, so ending a session costs only its own rows.
pub struct Rows<K, V> {
    rows: Slab<Row<K, V>>,
    index: Index,
    hasher: Hasher,
}

impl<K: Copy + Eq + Hash, V> Rows<K, V> {
    pub fn new(hasher: &Hasher) -> Self {
        Rows { rows: Slab::default(), index: Index::default(), hasher: hasher.clone() }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    fn hash(&self, key: K) -> u32 {
        (self.hasher.hash_one(key) >> 32) as u32
    }

    #[inline]
    fn slot(&self, key: K) -> Option<u32> {
        self.index.find(self.hash(key), |slot| self.rows[slot].key == key)
    }

    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        self.slot(key).map(|slot| &self.rows[slot].value)
    }

    #[inline]
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.slot(key).map(|slot| &mut self.rows[slot].value)
    }

    /// For a key that has no row.
    #[inline]
    pub(crate) fn insert(&mut self, list: &mut List, key: K, value: V) {
        self.add(list, key, value);
    }

    #[inline]
    pub(crate) fn get_or_insert_with<'a>(
        &mut self,
        key: K,
        new: impl FnOnce() -> (&'a mut List, V),
    ) -> &mut V {
        let slot = self.slot(key).unwrap_or_else(|| {
            let (list, value) = new();
            self.add(list, key, value)
        });
        &mut self.rows[slot].value
    }

    #[inline(always)]
    fn add(&mut self, list: &mut List, key: K, value: V) -> u32 {
        let slot = self.rows.insert(Row { key, hash: self.hash(key), place: Place::default(), value }).slot;
        list.push(&mut self.rows, slot);
        self.index.insert(slot, |slot| self.rows[slot].hash);
        slot
    }

    #[inline]
    pub(crate) fn remove<'a>(&mut self, key: K, list_of: impl FnOnce(&V) -> &'a mut List) -> Option<V> {
        let slot = self.index.take(self.hash(key), |slot| self.rows[slot].key == key)?;
        let Row { place, value, .. } = self.rows.remove(slot);
        list_of(&value).remove(&mut self.rows, slot, place);
        Some(value)
    }

    /// The key of a session's oldest row.
    pub(crate) fn first(&self, list: List) -> Option<K> {
        list.first().map(|slot| self.rows[slot].key)
    }

    /// The keys of all its rows.
    pub(crate) fn keys(&self, list: List) -> Vec<K> {
        list.slots(|slot| self.rows[slot].place).map(|slot| self.rows[slot].key).collect()
    }

    /// The rows among `count` slots, and where to go on from.
    pub fn scan(&self, from: u32, count: u32) -> (impl Iterator<Item = (K, &V)>, Option<u32>) {
        let end = from.saturating_add(count).min(self.rows.capacity());
        let rows = (from..end).filter_map(|slot| self.rows.get(slot)).map(|row| (row.key, &row.value));
        (rows, (end < self.rows.capacity()).then_some(end))
    }

    /// Gives back some of the room that a burst took. A few rows that are scattered over it are never in the cache.
    pub fn trim(&mut self) {
        if self.rows.len() == 0 && self.rows.capacity() > MODEST {
            *self = Rows::new(&self.hasher);
        }
        self.index.trim(|slot| self.rows[slot].hash);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_has_just_its_own_rows_oldest_first() {
        let (mut rows, mut lists) = (Rows::new(&Hasher::default()), [List::default(); 3]);
        (0..30_usize).for_each(|key| rows.insert(&mut lists[key % 3], key, key % 3));
        for key in [1, 13, 28] {
            assert_eq!(rows.remove(key, |&owner| &mut lists[owner]), Some(1));
        }
        let mut drained = Vec::new();
        while let Some(key) = rows.first(lists[1]) {
            drained.extend(rows.remove(key, |&owner| &mut lists[owner]).map(|_| key));
        }
        assert_eq!(drained, [4, 7, 10, 16, 19, 22, 25]);
        assert_eq!((rows.len(), rows.get(3), rows.get(4)), (20, Some(&0), None));
    }
}
