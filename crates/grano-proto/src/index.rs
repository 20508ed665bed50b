//! Finds a table's rows by a hash that each row keeps.

use hashbrown::HashTable;

/// A large index is this many tables, so that none takes long to grow.
const PARTS: usize = 256;
/// A part with fewer rows is quick to shrink.
const FEW: usize = 64;
const SPLIT_AT: usize = 1750;

/// A table takes its bucket from the low bits, and its tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// It holds the rows' slots, or else small rows themselves.
pub(crate) struct Index<T = u32> {
    parts: Vec<HashTable<T>>,
    len: usize,
}

impl<T> Default for Index<T> {
    fn default() -> Self {
        Index { parts: vec![HashTable::new()], len: 0 }
    }
}

impl<T: Copy> Index<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The first part gets twice the share of the last. With equal shares, all would fill and grow together.
    #[inline]
    fn part(&self, hash: u32) -> usize {
        let x = u64::from(hash >> 16);
        ((x * (x + (2 << 16)) / 3 * self.parts.len() as u64) >> 32) as usize
    }

    #[inline]
    pub fn get(&self, hash: u32, is_it: impl Fn(T) -> bool) -> Option<&T> {
        self.parts[self.part(hash)].find(widen(hash), |&slot| is_it(slot))
    }

    #[inline]
    pub fn find(&self, hash: u32, is_it: impl Fn(T) -> bool) -> Option<T> {
        self.get(hash, is_it).copied()
    }

    #[inline]
    pub fn insert(&mut self, slot: T, hash_of: impl Fn(T) -> u32) {
        if self.len == SPLIT_AT && self.parts.len() == 1 {
            let whole = std::mem::replace(&mut self.parts, vec![HashTable::new(); PARTS]);
            whole.into_iter().flatten().for_each(|slot| self.place(slot, &hash_of));
        }
        self.place(slot, &hash_of);
        self.len += 1;
    }

    #[inline]
    fn place(&mut self, slot: T, hash_of: &impl Fn(T) -> u32) {
        let hash = hash_of(slot);
        let part = self.part(hash);
        self.parts[part].insert_unique(widen(hash), slot, |&slot| widen(hash_of(slot)));
    }

    #[inline]
    pub fn take(&mut self, hash: u32, is_it: impl Fn(T) -> bool) -> Option<T> {
        let part = self.part(hash);
        let (slot, _) = self.parts[part].find_entry(widen(hash), |&slot| is_it(slot)).ok()?.remove();
        self.len -= 1;
        Some(slot)
    }

    /// Shrinks the parts that are nearly empty.
    pub fn trim(&mut self, hash_of: impl Fn(T) -> u32) {
        for part in
            self.parts.iter_mut().filter(|part| part.len() < FEW && part.capacity() > 8 * (part.len() + 4))
        {
            part.shrink_to(2 * (part.len() + 4), |&slot| widen(hash_of(slot)));
        }
    }

    pub fn into_rows(self) -> impl ExactSizeIterator<Item = T> {
        let mut rows = self.parts.into_iter().flatten();
        (0..self.len).map(move |_| rows.next().expect("the rows are counted"))
    }
}

impl Index {
    /// Returns whether it was there.
    pub fn remove(&mut self, hash: u32, slot: u32) -> bool {
        self.take(hash, |other| other == slot).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_row_is_found_after_the_split() {
        let (mut index, hash_of) = (Index::default(), |slot: u32| slot.wrapping_mul(2_654_435_761));
        let slots = 0..3 * SPLIT_AT as u32;
        slots.clone().for_each(|slot| index.insert(slot, hash_of));
        for slot in slots {
            assert_eq!(index.find(hash_of(slot), |other| other == slot), Some(slot));
            assert!(index.remove(hash_of(slot), slot) && !index.remove(hash_of(slot), slot));
        }
        assert_eq!(index.len(), 0);
    }
}
