//! The export table: what other peers hold, and how often each was sent.

use std::hash::{BuildHasher, Hash};

use grano_wire::{ExportId, Malformed, prefetch};

use crate::index::Index;
use crate::rules::Rule;
use crate::slab::{Hasher, Pages};

/// One object behind one set of gates, or one promise, as one session holds it.
pub struct Export<T, S = u32> {
    target: Option<T>,
    session: S,
    /// Sendings that have not been released.
    count: u32,
    generation: u32,
    /// Kept so that the index can grow without visiting every object. Zero if it is not in the index.
    hash: u32,
}

impl<T, S: Copy> Export<T, S> {
    #[inline]
    pub fn target(&self) -> &T {
        self.target.as_ref().expect("only exports in use are handed out")
    }

    pub(crate) fn is_indexed(&self) -> bool {
        self.hash != 0
    }

    #[inline]
    pub fn session(&self) -> S {
        self.session
    }
}

/// The exports of any number of sessions, which are told apart by a number. No identifier is issued twice.
pub struct Exports<T, S = u32> {
    rows: Pages<Export<T, S>>,
    free: Vec<u32>,
    len: usize,
    index: Index,
    hasher: Hasher,
}

impl<T, S: Copy + Eq + Hash> Exports<T, S> {
    pub fn new(hasher: Hasher) -> Self {
        Exports { rows: Pages::default(), free: Vec::new(), len: 0, index: Index::default(), hasher }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Zero is left for the root.
    fn id(&self, slot: u32) -> ExportId {
        ExportId(u64::from(self.rows[slot].generation) << 32 | u64::from(slot + 1))
    }

    #[inline]
    fn slot(&self, id: ExportId) -> Option<u32> {
        let slot = (id.0 as u32).checked_sub(1)?;
        let row = self.rows.get(slot)?;
        (row.generation == (id.0 >> 32) as u32 && row.target.is_some()).then_some(slot)
    }

    #[inline]
    pub(crate) fn prefetch(&self, id: ExportId) {
        self.rows.get((id.0 as u32).wrapping_sub(1)).into_iter().for_each(prefetch::value);
    }

    #[inline]
    pub fn get(&self, id: ExportId) -> Option<&Export<T, S>> {
        self.slot(id).map(|slot| &self.rows[slot])
    }

    fn hash(&self, session: S, path: u64) -> u32 {
        (self.hasher.hash_one((session, path)) as u32).max(1)
    }

    /// The session's export whose target `is_same`. `path` is any hash that such targets share.
    pub fn find(&self, session: S, path: u64, is_same: impl Fn(&T) -> bool) -> Option<ExportId> {
        let hash = self.hash(session, path);
        let is_it = |slot| self.rows[slot].hash == hash && self.find_at(slot, session, &is_same).is_some();
        self.index.find(hash, is_it).map(|slot| self.id(slot))
    }

    /// The same, for an export that may be in this slot.
    pub(crate) fn find_at(&self, slot: u32, session: S, is_same: impl Fn(&T) -> bool) -> Option<ExportId> {
        let row = self.rows.get(slot)?;
        (row.session == session && row.target.as_ref().is_some_and(is_same)).then(|| self.id(slot))
    }

    /// Counts one more sending of `target`. Also returns whether that made a row.
    pub fn send(
        &mut self,
        session: S,
        path: u64,
        target: T,
        is_same: impl Fn(&T, &T) -> bool,
    ) -> (ExportId, bool) {
        match self.find(session, path, |known| is_same(known, &target)) {
            Some(id) => (self.resend(id), false),
            None => (self.insert(session, Some(path), target), true),
        }
    }

    pub(crate) fn resend(&mut self, id: ExportId) -> ExportId {
        let count = &mut self.rows[id.0 as u32 - 1].count;
        *count = count.saturating_add(1);
        id
    }

    /// Where the next row will be.
    pub(crate) fn next_slot(&self) -> u32 {
        self.free.last().copied().unwrap_or(self.rows.len())
    }

    /// A row with no `path` can be found only by its slot.
    pub(crate) fn insert(&mut self, session: S, path: Option<u64>, target: T) -> ExportId {
        let hash = path.map_or(0, |path| self.hash(session, path));
        let mut row = Export { target: Some(target), session, count: 1, generation: 0, hash };
        let slot = match self.free.pop() {
            Some(slot) => {
                row.generation = self.rows[slot].generation;
                self.rows[slot] = row;
                slot
            }
            None => self.rows.push(row),
        };
        if path.is_some() {
            self.index.insert(slot, |slot| self.rows[slot].hash);
        }
        self.len += 1;
        self.id(slot)
    }

    /// Takes `count` sendings off an export that is there. Returns whether none is left.
    pub fn release(&mut self, id: ExportId, count: u32) -> Result<bool, Malformed> {
        let slot = self.slot(id).ok_or(Malformed("released something that is not exported"))?;
        let row = &mut self.rows[slot];
        row.count = row.count.checked_sub(count).ok_or(Malformed("released more than was sent"))?;
        Ok(row.count == 0 || !Rule::CountReleases.holds())
    }

    /// Gives an export that is there another target.
    pub fn replace(&mut self, id: ExportId, target: T) {
        self.rows[id.0 as u32 - 1].target = Some(target);
    }

    /// Ends an export, whatever its count.
    pub fn remove(&mut self, id: ExportId) -> Option<T> {
        let slot = self.slot(id)?;
        let row = &mut self.rows[slot];
        if row.is_indexed() {
            self.index.remove(row.hash, slot);
        }
        self.len -= 1;
        row.generation += u32::from(Rule::FreshIds.holds());
        // A slot whose generations are used up is retired.
        if row.generation < u32::MAX {
            self.free.push(slot);
        }
        row.target.take()
    }

    /// The exports among `count` slots, and where to go on from.
    pub fn scan(
        &self,
        from: u32,
        count: u32,
    ) -> (impl Iterator<Item = (ExportId, &Export<T, S>)>, Option<u32>) {
        let end = from.saturating_add(count).min(self.rows.len());
        let used = (from..end).filter(|&slot| self.rows[slot].target.is_some());
        (used.map(|slot| (self.id(slot), &self.rows[slot])), (end < self.rows.len()).then_some(end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_that_crosses_a_new_sending_frees_nothing() {
        let mut exports = Exports::new(Hasher::default());
        let mut send = |session| exports.send(session, 7, "doc", |a, b| a == b);
        let ((id, is_new), again, elsewhere) = (send(1), send(1), send(2));
        assert_eq!((is_new, again), (true, (id, false)));
        assert_ne!(elsewhere.0, id);
        assert_eq!(exports.release(id, 1), Ok(false));
        assert!(exports.release(id, 2).is_err());
        assert_eq!(exports.release(id, 1), Ok(true));
        assert_eq!(exports.remove(id), Some("doc"));
        assert_ne!(exports.send(1, 7, "doc", |a, b| a == b).0, id);
        assert!(exports.get(id).is_none());
    }
}
