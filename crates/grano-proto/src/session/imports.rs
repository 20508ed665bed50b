//! The import table: one row for each export that a local peer holds, however many handles it has.

use std::collections::BTreeMap;
use std::hash::Hash;

use grano_wire::{Error, ExportId};

use crate::broken_imports::BrokenImport;
use crate::slab::{Hasher, Pages};
use crate::table::Table;

/// In a row's `handles`: it is in a list of dropped rows.
const LISTED: u32 = 1 << 31;
/// Dropped rows beyond this many do not wait, so that they are freed while they are in the cache.
const YOUNG_ROWS: usize = 1024;
/// An import that is received this often gives most of its count back, so that no count overflows.
const SURPLUS: u32 = 1 << 20;

/// In a row's number: it is among the strays.
const STRAY: u32 = 1 << 31;
/// How many rows one import may add to the table.
const GROWTH: u32 = 256;
/// The table grows only to this many rows, and a quarter more than its imports.
const FIRST_ROWS: u32 = 16;

/// It is vacant if `handles` is zero, because one whose last handle is dropped is [`LISTED`].
#[derive(Clone, Copy, Default)]
struct Row<S> {
    /// The high half of the export's identifier.
    generation: u32,
    session: S,
    /// Sendings that have arrived and not been released.
    received: u32,
    handles: u32,
}

const _: () = assert!(size_of::<Row<u32>>() == 16);

/// The imports of any number of sessions with one other party, which are told apart by numbers.
///
/// A row with no handle left waits a little, and is revived if its export comes again.
pub struct Imports<S = u32> {
    /// By the low half of the export's identifier, which a host takes from its own dense table.
    rows: Pages<Row<S>>,
    /// Those whose place is taken, as by a broken session's import, or is too far out. With that low half.
    strays: Pages<(u32, Row<S>)>,
    vacant_strays: Vec<u32>,
    stray_slots: Table<(S, ExportId), u32>,
    len: u32,
    /// Why the few rows that are known to have broken did.
    pub failures: BTreeMap<u32, (Error, BrokenImport)>,
    young: Vec<u32>,
    ripe: Vec<u32>,
}

fn halves(export: ExportId) -> (u32, u32) {
    (export.0 as u32, (export.0 >> 32) as u32)
}

impl<S: Copy + Default + Eq + Hash> Imports<S> {
    pub fn new(hasher: Hasher) -> Self {
        Imports {
            rows: Pages::default(),
            strays: Pages::default(),
            vacant_strays: Vec::new(),
            stray_slots: Table::new(&hasher),
            len: 0,
            failures: BTreeMap::new(),
            young: Vec::new(),
            ripe: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The low half of a row's export, and the row.
    #[inline]
    fn row(&mut self, slot: u32) -> (u32, &mut Row<S>) {
        if slot & STRAY == 0 {
            return (slot, &mut self.rows[slot]);
        }
        let (place, row) = &mut self.strays[slot & !STRAY];
        (*place, row)
    }

    /// The row, which stays where it is while it has a handle.
    #[inline]
    pub fn find(&self, session: S, export: ExportId) -> Option<u32> {
        let (place, generation) = halves(export);
        match self.rows.get(place) {
            Some(row) if row.handles != 0 && (row.session, row.generation) == (session, generation) => {
                Some(place)
            }
            _ => self.stray_slots.get(&(session, export)).copied(),
        }
    }

    /// Counts one more handle and `sendings` more receipts. Returns the row, and whether it is new.
    pub fn receive(&mut self, session: S, export: ExportId, sendings: u32) -> (u32, bool) {
        let Some(slot) = self.find(session, export) else {
            return (self.insert(session, export, sendings), true);
        };
        let (_, row) = self.row(slot);
        row.handles += 1;
        row.received = row.received.saturating_add(sendings);
        if row.received > SURPLUS {
            self.list(slot);
        }
        (slot, false)
    }

    fn insert(&mut self, session: S, export: ExportId, received: u32) -> u32 {
        let (place, generation) = halves(export);
        let row = Row { generation, session, received, handles: 1 };
        self.len += 1;
        // The host chooses the place, so the table grows only with the number of imports.
        let room = (self.rows.len() + GROWTH).min(self.len + self.len / 4 + FIRST_ROWS);
        while self.rows.len() <= place && self.rows.len() < room {
            self.rows.push(Row::default());
        }
        if self.rows.get(place).is_some_and(|row| row.handles == 0) {
            self.rows[place] = row;
            return place;
        }
        let stray = self.vacant_strays.pop().unwrap_or_else(|| self.strays.push((place, row)));
        self.strays[stray] = (place, row);
        let slot = stray | STRAY;
        self.stray_slots.insert((session, export), slot);
        slot
    }

    pub fn session(&self, slot: u32) -> S {
        if slot & STRAY == 0 { self.rows[slot].session } else { self.strays[slot & !STRAY].1.session }
    }

    pub fn add_handle(&mut self, slot: u32) {
        self.row(slot).1.handles += 1;
    }

    pub fn drop_handle(&mut self, slot: u32) {
        let (_, row) = self.row(slot);
        row.handles -= 1;
        if row.handles == 0 {
            self.list(slot);
        }
    }

    fn list(&mut self, slot: u32) {
        let (_, row) = self.row(slot);
        if row.handles & LISTED == 0 {
            row.handles |= LISTED;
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
            let (place, row) = self.row(slot);
            row.handles &= !LISTED;
            let Row { generation, session, received, handles } = *row;
            let export = ExportId(u64::from(generation) << 32 | u64::from(place));
            if handles == 0 {
                self.remove(slot, session, export);
                return Some((session, export, received, true));
            } else if received > SURPLUS {
                row.received = 1;
                return Some((session, export, received - 1, false));
            }
        }
    }

    fn remove(&mut self, slot: u32, session: S, export: ExportId) {
        if slot & STRAY != 0 {
            self.vacant_strays.push(slot & !STRAY);
            self.stray_slots.remove(&(session, export));
        }
        self.failures.remove(&slot);
        self.len -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_import_is_revived_and_then_releases_all_that_it_received() {
        let mut imports = Imports::new(Hasher::default());
        let (row, _) = imports.receive(1, ExportId(7), 1);
        imports.drop_handle(row);
        assert_eq!(imports.receive(1, ExportId(7), 1), (row, false));
        imports.ripen();
        assert_eq!(imports.next_release(), None);
        imports.drop_handle(row);
        imports.ripen();
        assert_eq!(imports.next_release(), Some((1, ExportId(7), 2, true)));
        assert!(imports.is_empty());
    }

    #[test]
    fn rows_that_want_one_place_or_a_far_one_stay_apart() {
        let mut imports = Imports::new(Hasher::default());
        let wanted = [(1, 7), (2, 7), (1, 1 << 32 | 7), (1, 1 << 30), (1, u64::MAX)];
        let wanted = wanted.map(|(session, id)| (session, ExportId(id)));
        let rows = wanted.map(|(session, export)| imports.receive(session, export, 1).0);
        for (row, (session, export)) in rows.into_iter().zip(wanted) {
            assert_eq!(imports.receive(session, export, 1), (row, false));
            (0..2).for_each(|_| imports.drop_handle(row));
            imports.ripen();
            assert_eq!(imports.next_release(), Some((session, export, 2, true)));
            assert_eq!(imports.find(session, export), None);
        }
        assert!(imports.is_empty() && imports.strays.len() as usize == imports.vacant_strays.len());
    }

    #[test]
    fn scattered_identifiers_take_room_by_their_number() {
        let mut imports = Imports::new(Hasher::default());
        (0..10_000).for_each(|step| _ = imports.receive(1, ExportId(step * 50), 1));
        assert!(imports.rows.len() <= 12_500 + FIRST_ROWS);
        assert!((0..10_000).all(|step| imports.find(1, ExportId(step * 50)).is_some()));
    }
}
