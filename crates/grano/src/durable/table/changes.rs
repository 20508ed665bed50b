//! Which rows of a table have changed since it was saved.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};

use grano_vat::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::Nesting;
use crate::durable::records::TableId;
use crate::durable::state::session::Probing;
use crate::durable::state::{Old, Saving, fingerprint, sharing};

/// What the ledger holds of a row that may have changed.
enum Was<K> {
    Absent,
    /// It is there, under the very key that the table has.
    Present,
    /// The same, and the row has been overwritten.
    Replaced,
    /// The same, and the row has only been lent out.
    Lent,
    /// It is there under this key, which the table has given up. An equal key may encode differently.
    Removed(K),
}

/// For rows that can change while they are lent.
struct Watch<K> {
    /// The methods that read a table have no bounds to clone a key with, so they go through this.
    lend: fn(&mut BTreeMap<K, Was<K>>, &K),
    is_all_lent: bool,
    /// Each row's fingerprint as it was saved, by its key's. One taken as the row is lent would miss a change that
    /// came in through an `Arc` before.
    saved: HashMap<Option<u64>, Option<u64>>,
}

pub struct Changes<K> {
    pub table: TableId,
    rows: BTreeMap<K, Was<K>>,
    /// `None` if a row is sure to hold no lock or atomic.
    watch: Option<Watch<K>>,
}

impl<K> Changes<K> {
    pub fn is_watching(&self) -> bool {
        self.watch.is_some()
    }

    pub fn lend(&mut self, key: &K) {
        if let Some(Watch { lend, is_all_lent: false, .. }) = self.watch {
            lend(&mut self.rows, key);
        }
    }

    pub fn lend_all<V>(&mut self, rows: &BTreeMap<K, V>) {
        if let Some(watch @ Watch { is_all_lent: false, .. }) = &mut self.watch {
            rows.keys().for_each(|key| (watch.lend)(&mut self.rows, key));
            watch.is_all_lent = true;
        }
    }

    fn take_back(&mut self) {
        self.watch.iter_mut().for_each(|watch| watch.is_all_lent = false);
    }
}

impl<K: Ord + Clone> Changes<K> {
    /// Notes a row that is about to be set.
    pub fn set(&mut self, key: &K, exists: bool) {
        let was = self.rows.entry(key.clone()).or_insert(if exists { Was::Replaced } else { Was::Absent });
        if let Was::Lent | Was::Present = was {
            *was = Was::Replaced;
        }
    }

    /// Notes a row that is about to be changed in place.
    pub fn edit(&mut self, key: &K) {
        if let was @ Was::Lent = self.rows.entry(key.clone()).or_insert(Was::Present) {
            *was = Was::Present;
        }
    }

    /// Takes the very key that the table held.
    pub fn remove(&mut self, key: K) {
        match self.rows.entry(key.clone()) {
            Entry::Vacant(entry) => _ = entry.insert(Was::Removed(key)),
            Entry::Occupied(mut entry) => match entry.get() {
                Was::Absent => _ = entry.remove(),
                Was::Present | Was::Replaced | Was::Lent => _ = entry.insert(Was::Removed(key)),
                Was::Removed(_) => {}
            },
        }
    }
}

impl<K: Ord + Clone + Serialize + DeserializeOwned> Changes<K> {
    /// For a table whose rows are all in the ledger.
    pub fn none<V: Serialize>(table: TableId, rows: &BTreeMap<K, V>) -> Self {
        let watch = (!sharing::is_plain::<V>()).then(|| Watch {
            lend: |rows, key: &K| _ = rows.entry(key.clone()).or_insert(Was::Lent),
            is_all_lent: false,
            saved: rows.iter().map(|(key, value)| (print(key), print(value))).collect(),
        });
        Self { table, rows: BTreeMap::new(), watch }
    }

    /// Adds these to what the probe has seen. It forgets the rows that came back unchanged, unless they may still be out.
    pub fn probe<V: Serialize>(&mut self, rows: &BTreeMap<K, V>, probing: &mut Probing) {
        let changed = self.rows.iter().filter(|(key, was)| !self.is_unchanged(was, rows.get_key_value(key)));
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

    pub fn save<V>(&mut self, rows: &BTreeMap<K, V>, saving: &mut Saving) -> Result<()>
    where
        V: Serialize + DeserializeOwned,
    {
        self.take_back();
        for (key, was) in std::mem::take(&mut self.rows) {
            let row = rows.get_key_value(&key);
            if !self.is_unchanged(&was, row) {
                let old = match &was {
                    Was::Absent => None,
                    Was::Present | Was::Replaced | Was::Lent => row.map(|(key, _)| key),
                    Was::Removed(key) => Some(key),
                };
                if let Some(Watch { saved, .. }) = &mut self.watch {
                    old.and_then(|key| saved.remove(&print(key)));
                    saved.extend(row.map(|(key, value)| (print(key), print(value))));
                }
                let is_in_place = matches!(was, Was::Present | Was::Lent);
                saving.set_row(self.table, old.map(|key| Old { key, is_in_place }), row)?;
            }
            if let Some((key, _)) = row.filter(|_| saving.rows_are_out) {
                self.lend(key);
            }
        }
        Ok(())
    }

    fn is_unchanged(&self, was: &Was<K>, row: Option<(&K, &impl Serialize)>) -> bool {
        let (Was::Lent, Some(watch), Some((key, value))) = (was, &self.watch, row) else { return false };
        matches!(watch.saved.get(&print(key)), Some(saved @ Some(_)) if *saved == print(value))
    }
}

fn print(value: &impl Serialize) -> Option<u64> {
    fingerprint::exact(value, Nesting::VALUE).ok()
}
