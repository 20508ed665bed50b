//! Which rows of a table have changed since it was saved.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::durable::records::TableId;

/// What the ledger holds of a row that has changed.
pub(super) enum Was<K> {
    Absent,
    /// It is there, under the very key that the table has.
    Present,
    /// It is there under this key, which the table has given up. An equal key may have other bytes.
    Removed(K),
}

pub struct Changes<K> {
    pub(super) table: TableId,
    pub(super) rows: BTreeMap<K, Was<K>>,
}

impl<K: Ord + Clone> Changes<K> {
    /// For a table whose rows are all in the ledger.
    pub(super) fn none(table: TableId) -> Self {
        Self { table, rows: BTreeMap::new() }
    }

    /// Notes a row that is about to be set or changed.
    pub fn set(&mut self, key: &K, exists: bool) {
        self.rows.entry(key.clone()).or_insert(if exists { Was::Present } else { Was::Absent });
    }

    /// Takes the very key that the table held.
    pub fn remove(&mut self, key: K) {
        match self.rows.entry(key.clone()) {
            Entry::Vacant(entry) => _ = entry.insert(Was::Removed(key)),
            Entry::Occupied(mut entry) => match entry.get() {
                Was::Absent => _ = entry.remove(),
                Was::Present => _ = entry.insert(Was::Removed(key)),
                Was::Removed(_) => {}
            },
        }
    }
}
