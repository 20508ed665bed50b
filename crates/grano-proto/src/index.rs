//! Finds a table's rows by a hash that each row keeps.

use hashbrown::HashTable;

/// A large index is this many tables, so that none takes long to grow.
const PARTS: usize = 64;
const SPLIT_AT: usize = 14_000;

/// A table takes its bucket from the low bits, and its tag from the high ones.
fn widen(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

pub(crate) struct Index {
    parts: Vec<HashTable<u32>>,
    len: usize,
}

impl Default for Index {
    fn default() -> Index {
        Index { parts: vec![HashTable::new()], len: 0 }
    }
}

impl Index {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn part(&self, hash: u32) -> usize {
        (hash >> 24) as usize & (self.parts.len() - 1)
    }

    #[inline]
    pub fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.parts[self.part(hash)].find(widen(hash), |&slot| is_it(slot)).copied()
    }

    #[inline]
    pub fn insert(&mut self, slot: u32, hash_of: impl Fn(u32) -> u32) {
        if self.len == SPLIT_AT && self.parts.len() == 1 {
            let whole = std::mem::replace(&mut self.parts, vec![HashTable::new(); PARTS]);
            whole.into_iter().flatten().for_each(|slot| self.place(slot, &hash_of));
        }
        self.place(slot, &hash_of);
        self.len += 1;
    }

    #[inline]
    fn place(&mut self, slot: u32, hash_of: &impl Fn(u32) -> u32) {
        let hash = hash_of(slot);
        let part = self.part(hash);
        self.parts[part].insert_unique(widen(hash), slot, |&slot| widen(hash_of(slot)));
    }

    #[inline]
    pub fn take(&mut self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        let part = self.part(hash);
        let (slot, _) = self.parts[part].find_entry(widen(hash), |&slot| is_it(slot)).ok()?.remove();
        self.len -= 1;
        Some(slot)
    }

    /// Shrinks the parts that are nearly empty.
    pub fn trim(&mut self, hash_of: impl Fn(u32) -> u32) {
        for part in
            self.parts.iter_mut().filter(|part| part.len() < PARTS && part.capacity() > 8 * (part.len() + 4))
        {
            part.shrink_to(2 * (part.len() + 4), |&slot| widen(hash_of(slot)));
        }
    }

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
