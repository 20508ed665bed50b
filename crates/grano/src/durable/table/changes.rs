//! Which rows of a table have changed since it was saved.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use grano_vat::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::Nesting;
use crate::durable::records::TableId;
use crate::durable::state::session::Probing;
use crate::durable::state::{Saving, fingerprint, session, sharing};

/// What the ledger holds of a row that may have changed.
enum Was<K> {
    Absent,
    /// It is there, under the very key that the table has.
    Present,
    /// The same, and the row has only been lent out since it had this fingerprint.
    Lent(Option<u64>),
    /// It is there under this key, which the table has given up. An equal key may encode differently.
    Removed(K),
}

/// The methods that read a table have no bounds to serialize with, so they go through these.
struct Watch<K, V> {
    one: fn(&mut Changes<K, V>, &K, &V),
    is_all_lent: bool,
}

pub struct Changes<K, V> {
    pub table: TableId,
    rows: BTreeMap<K, Was<K>>,
    /// `None` if a `V` is sure to hold no lock or atomic, and so cannot change while it is lent.
    watch: Option<Watch<K, V>>,
}

impl<K, V> Changes<K, V> {
    pub fn is_watching(&self) -> bool {
        self.watch.is_some()
    }

    pub fn lend(&mut self, key: &K, value: &V) {
        if let Some(Watch { one, is_all_lent: false }) = self.watch {
            one(self, key, value);
        }
    }

    pub fn lend_all(&mut self, rows: &BTreeMap<K, V>) {
        if let Some(Watch { one, is_all_lent: false }) = self.watch {
            rows.iter().for_each(|(key, value)| one(self, key, value));
            self.watch = Some(Watch { one, is_all_lent: true });
        }
    }

    fn take_back(&mut self) {
        self.watch.iter_mut().for_each(|watch| watch.is_all_lent = false);
    }
}

impl<K: Ord + Clone, V> Changes<K, V> {
    /// Notes a row that is about to be set or changed.
    pub fn set(&mut self, key: &K, exists: bool) {
        let was = self.rows.entry(key.clone()).or_insert(if exists { Was::Present } else { Was::Absent });
        if let Was::Lent(_) = was {
            *was = Was::Present;
        }
    }

    /// Takes the very key that the table held.
    pub fn remove(&mut self, key: K) {
        match self.rows.entry(key.clone()) {
            Entry::Vacant(entry) => _ = entry.insert(Was::Removed(key)),
            Entry::Occupied(mut entry) => match entry.get() {
                Was::Absent => _ = entry.remove(),
                Was::Present | Was::Lent(_) => _ = entry.insert(Was::Removed(key)),
                Was::Removed(_) => {}
            },
        }
    }
}

impl<K: Ord + Clone + Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Changes<K, V> {
    /// For a table whose rows are all in the ledger.
    pub fn none(table: TableId) -> Self {
        let watch = (!sharing::is_plain::<V>()).then_some(Watch { one: Self::watch, is_all_lent: false });
        Self { table, rows: BTreeMap::new(), watch }
    }

    fn watch(&mut self, key: &K, value: &V) {
        self.rows.entry(key.clone()).or_insert_with(|| Was::Lent(session::with(|_| print(value))));
    }

    /// Adds these to what the probe has seen. It forgets the rows that came back unchanged, unless they may still be out.
    pub fn probe(&mut self, rows: &BTreeMap<K, V>, probing: &mut Probing) {
        let changed = self.rows.iter().filter(|(key, was)| !is_unchanged(was, rows.get(key)));
        let prints = changed.map(|(key, _)| fingerprint::hash((print(key), rows.get(key).map(print))));
        match prints.reduce(u64::wrapping_add) {
            Some(sum) => {
                probing.changed_rows = Some(fingerprint::hash((probing.changed_rows, self.table, sum)))
            }
            None if probing.rows_are_out => {}
            None => {
                self.rows.clear();
                self.take_back();
            }
        }
    }

    pub fn save(&mut self, rows: &BTreeMap<K, V>, saving: &mut Saving) -> Result<()> {
        self.take_back();
        for (key, was) in std::mem::take(&mut self.rows) {
            let row = rows.get_key_value(&key);
            if !is_unchanged(&was, row.map(|(_, value)| value)) {
                let old = match &was {
                    Was::Absent => None,
                    Was::Present | Was::Lent(_) => row.map(|(key, _)| key),
                    Was::Removed(key) => Some(key),
                };
                saving.set_row(self.table, old, row)?;
            }
            if let Some((key, value)) = row.filter(|_| saving.rows_are_out) {
                self.lend(key, value);
            }
        }
        Ok(())
    }
}

fn print(value: &impl Serialize) -> Option<u64> {
    fingerprint::exact(value, Nesting::VALUE).ok()
}

fn is_unchanged<K>(was: &Was<K>, value: Option<&impl Serialize>) -> bool {
    matches!(was, Was::Lent(before @ Some(_)) if *before == value.and_then(print))
}
