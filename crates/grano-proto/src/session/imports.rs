//! The import table: one row for each export that a local peer holds, however many handles it has.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

use grano_wire::{Error, ExportId, ObjectId};

use crate::index::Index;
use crate::slab::{Hasher, Pages};
use crate::table::Table;

/// In a row's `handles`: it is in a list of dropped rows.
const LISTED: u32 = 1 << 31;
/// Dropped rows beyond this many do not wait, so that they are freed while they are in the cache.
const YOUNG_ROWS: usize = 1024;
/// An import that is received this often gives most of its count back, so that no count overflows.
const SURPLUS: u32 = 1 << 20;

#[derive(Clone, Copy)]
struct Row<S> {
    export: ExportId,
    /// Of the holder and the object. Two that collide only look like twins.
    hash: u32,
    session: S,
    /// Sendings that have arrived and not been released.
    received: u32,
    handles: u32,
}

/// The imports of any number of sessions and local peers, which are told apart by numbers.
///
/// A row with no handle left waits a little, and is revived if its export comes again.
pub struct Imports<S = u32> {
    rows: Pages<Row<S>>,
    free: Vec<u32>,
    /// By holder and object, which also answers whether a holder has an object at all.
    index: Index,
    /// Further rows of a holder for the same object, behind other gates. By hash, session and export.
    twins: Table<(u32, S, ExportId), u32>,
    /// Why the few rows that are known to have broken did.
    pub failures: BTreeMap<u32, Error>,
    young: Vec<u32>,
    ripe: Vec<u32>,
    hasher: Hasher,
}

impl<S: Copy + Eq + Hash> Imports<S> {
    pub fn new(hasher: Hasher) -> Self {
        Imports {
            rows: Pages::default(),
            free: Vec::new(),
            index: Index::default(),
            twins: Table::new(&hasher),
            failures: BTreeMap::new(),
            young: Vec::new(),
            ripe: Vec::new(),
            hasher,
        }
    }

    pub fn len(&self) -> usize {
        self.index.len() + self.twins.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn hash(&self, holder: u32, object: ObjectId) -> u32 {
        self.hasher.hash_one((holder, object)) as u32
    }

    fn first(&self, hash: u32) -> Option<u32> {
        self.index.find(hash, |slot| self.rows[slot].hash == hash)
    }

    /// The row, which stays where it is while it has a handle.
    pub fn find(&self, session: S, holder: u32, export: ExportId, object: ObjectId) -> Option<u32> {
        let hash = self.hash(holder, object);
        let is_it = |&slot: &u32| (self.rows[slot].session, self.rows[slot].export) == (session, export);
        self.first(hash).filter(is_it).or_else(|| self.twins.get(&(hash, session, export)).copied())
    }

    /// Counts one more handle and `sendings` more receipts. Returns the row, and whether it is new.
    pub fn receive(
        &mut self,
        session: S,
        holder: u32,
        (export, object): (ExportId, ObjectId),
        sendings: u32,
    ) -> (u32, bool) {
        if let Some(slot) = self.find(session, holder, export, object) {
            self.rows[slot].handles += 1;
            self.rows[slot].received = self.rows[slot].received.saturating_add(sendings);
            if self.rows[slot].received > SURPLUS {
                self.list(slot);
            }
            return (slot, false);
        }
        let hash = self.hash(holder, object);
        let row = Row { export, hash, session, received: sendings, handles: 1 };
        let slot = self.free.pop().unwrap_or_else(|| self.rows.push(row));
        self.rows[slot] = row;
        if self.first(hash).is_some() {
            self.twins.insert((hash, session, export), slot);
        } else {
            self.index.insert(slot, |slot| self.rows[slot].hash);
        }
        (slot, true)
    }

    pub fn session(&self, slot: u32) -> S {
        self.rows[slot].session
    }

    pub fn add_handle(&mut self, slot: u32) {
        self.rows[slot].handles += 1;
    }

    pub fn drop_handle(&mut self, slot: u32) {
        self.rows[slot].handles -= 1;
        if self.rows[slot].handles == 0 {
            self.list(slot);
        }
    }

    fn list(&mut self, slot: u32) {
        if self.rows[slot].handles & LISTED == 0 {
            self.rows[slot].handles |= LISTED;
            self.young.push(slot);
            if self.young.len() > YOUNG_ROWS {
                self.ripen();
            }
        }
    }

    /// Ends the wait of the rows that have been dropped so far.
    pub fn ripen(&mut self) {
        self.ripe.append(&mut self.young);
    }

    pub fn has_young(&self) -> bool {
        !self.young.is_empty()
    }

    /// How many dropped rows have waited long enough.
    pub fn ripe(&self) -> usize {
        self.ripe.len()
    }

    /// The next release to send: a session, an export, a count, and whether the row has gone.
    pub fn next_release(&mut self) -> Option<(S, ExportId, u32, bool)> {
        loop {
            let slot = self.ripe.pop()?;
            let row = &mut self.rows[slot];
            row.handles &= !LISTED;
            let Row { session, export, received, handles, .. } = *row;
            if handles == 0 {
                self.remove(slot);
                return Some((session, export, received, true));
            } else if received > SURPLUS {
                row.received = 1;
                return Some((session, export, received - 1, false));
            }
        }
    }

    fn remove(&mut self, slot: u32) {
        let Row { session, hash, export, .. } = self.rows[slot];
        if !self.index.remove(hash, slot) {
            self.twins.remove(&(hash, session, export));
        }
        self.failures.remove(&slot);
        self.free.push(slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOC: ObjectId = ObjectId(99);

    #[test]
    fn a_dropped_import_is_revived_and_then_releases_all_that_it_received() {
        let mut imports = Imports::new(Hasher::default());
        let (row, _) = imports.receive(1, 5, (ExportId(7), DOC), 1);
        imports.drop_handle(row);
        assert_eq!(imports.receive(1, 5, (ExportId(7), DOC), 1), (row, false));
        imports.ripen();
        assert_eq!(imports.next_release(), None);
        imports.drop_handle(row);
        imports.ripen();
        assert_eq!(imports.next_release(), Some((1, ExportId(7), 2, true)));
        assert!(imports.is_empty());
    }

    #[test]
    fn rows_whose_hashes_collide_stay_apart() {
        let mut imports = Imports::new(Hasher::default());
        let exports = [7, 8, 9].map(ExportId);
        let rows = exports.map(|export| imports.receive(1, 5, (export, DOC), 1).0);
        for (row, export) in rows.into_iter().zip(exports) {
            assert_eq!(imports.find(1, 5, export, DOC), Some(row));
            imports.drop_handle(row);
            imports.ripen();
            assert_eq!(imports.next_release(), Some((1, export, 1, true)));
            assert_eq!(imports.find(1, 5, export, DOC), None);
        }
    }
}
