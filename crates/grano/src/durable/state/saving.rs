//! Writes the rows of an object's tables.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::changes::{Changes, Was};
use super::record::{Depth, Written};
use crate::data::{Data, Fault, Mode, OwnedData, Reader, Result, places};
use crate::durable::records::{Space, TableId};

/// A save in progress.
pub struct Saving {
    pub(super) space: Space,
    pub(super) depth: Depth,
    /// The tables of the last save that this one has not met yet.
    pub(super) before: BTreeSet<TableId>,
    pub(super) after: BTreeSet<TableId>,
    /// Each row that has been set or removed, by its key in the ledger.
    pub(super) rows: Vec<(Bytes, Option<Written>)>,
    /// Present if this is only a look, which changes nothing. It says whether a table has rows to save.
    pub(super) has_unsaved_rows: Option<bool>,
}

/// Where the row with this very key is written. The key is hashed, because callers may choose it, and so its length.
pub(super) fn place(space: Space, table: TableId, key: &Written) -> Bytes {
    [&space.table(table), &blake3::hash(&key.value).as_bytes()[..24]].concat().into()
}

impl Saving {
    /// Returns the id that stands for the table.
    pub fn table<K: OwnedData + Ord + Clone, V: Data>(
        &mut self,
        rows: &BTreeMap<K, V>,
        changes: &mut Option<Changes<K>>,
    ) -> Result<TableId> {
        if let Some(has_unsaved_rows) = &mut self.has_unsaved_rows {
            *has_unsaved_rows |= changes.as_ref().is_none_or(|it| !it.rows.is_empty());
            return Ok(changes.as_ref().map_or(0, |it| it.table));
        }
        // One that comes from another object, or was left out while it was empty, is written afresh.
        let kept = changes.take().filter(|it| self.before.remove(&it.table));
        let table = kept.as_ref().map_or_else(rand::random, |it| it.table);
        self.after.insert(table);
        *changes = Some(Changes::none(table));
        let Some(Changes { rows: changed, .. }) = kept else {
            return rows.iter().try_for_each(|row| self.put(table, rows, row)).map(|()| table);
        };
        // First, since a removed key's place may be another's now.
        for was in changed.values() {
            if let Was::Removed(key) = was {
                self.rows.push((place(self.space, table, &Written::of(key, self.depth, None)?), None));
            }
        }
        let mut set = changed.keys().filter_map(|key| rows.get_key_value(key));
        set.try_for_each(|row| self.put(table, rows, row)).map(|()| table)
    }

    /// Shows the logs in a table's rows where they are, and saves nothing.
    pub fn show_places<K: Data, V: Data>(&self, rows: &BTreeMap<K, V>) -> Result<()> {
        rows.iter().try_for_each(|(key, value)| {
            let _inside = places::enter_item(rows, &Written::of(key, self.depth, None)?.value, value);
            Written::of(value, self.depth, None).map(drop)
        })
    }

    fn put<K: OwnedData + Ord, V: Data>(
        &mut self,
        table: TableId,
        rows: &BTreeMap<K, V>,
        row: (&K, &V),
    ) -> Result<()> {
        let key = Written::of(row.0, self.depth, None)?;
        // Two keys that differ only in what is not saved would share one place.
        if !K::SHAPE.is_scalar() && K::read(&mut Reader::new(&key.value, Mode::Load))?.cmp(row.0).is_ne() {
            return Err(Fault::new("a table's key would load as one that is not equal to it"));
        }
        let _inside = places::matters::<V>().then(|| places::enter_item(rows, &key.value, row.1));
        self.rows.push((place(self.space, table, &key), Some(Written::of(&row, self.depth, None)?)));
        Ok(())
    }
}
