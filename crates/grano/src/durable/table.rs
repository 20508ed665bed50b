//! A map inside a saved object whose rows are saved one by one.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Deref;
use std::panic::{RefUnwindSafe, UnwindSafe};

use grano_core::Result;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::records::TableId;
use super::state::{Loading, Saving};
use crate::{Trace, Tracer};

/// A sorted map for the large part of a saved object, such as a folder's files or a document's
/// lines.
///
/// The rest of a saved object is written out whole after each `&mut self` method. A table writes
/// only the rows that the method changed. It reads like a [`BTreeMap`], and in a message it is
/// an ordinary map.
///
/// ```
/// let mut files = grano::Table::new();
/// files.insert("plan.txt".to_owned(), 120);
/// assert_eq!(files.get("plan.txt"), Some(&120));
/// ```
pub struct Table<K, V> {
    rows: BTreeMap<K, V>,
    /// `None` until the table has been saved. Locked because serde saves through `&self`.
    stored: Mutex<Option<Stored<K>>>,
}

struct Stored<K> {
    id: TableId,
    changed: BTreeSet<K>,
}

impl<K, V> Table<K, V> {
    /// An empty table.
    pub fn new() -> Self {
        BTreeMap::new().into()
    }

    /// Removes every row.
    pub fn clear(&mut self) {
        *self = Self::new();
    }
}

impl<K: Ord + Clone, V> Table<K, V> {
    /// Sets a row, and returns what it held.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        mark(&mut self.stored, &key);
        self.rows.insert(key, value)
    }

    /// Removes a row, and returns what it held.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let (key, value) = self.rows.remove_entry(key)?;
        mark(&mut self.stored, &key);
        Some(value)
    }

    /// A row to change in place.
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        mark(&mut self.stored, self.rows.get_key_value(key)?.0);
        self.rows.get_mut(key)
    }

    /// Removes the rows that `keep` rejects.
    pub fn retain(&mut self, mut keep: impl FnMut(&K, &V) -> bool) {
        self.rows.retain(|key, value| {
            let kept = keep(key, value);
            if !kept {
                mark(&mut self.stored, key);
            }
            kept
        });
    }
}

fn mark<K: Ord + Clone>(stored: &mut Mutex<Option<Stored<K>>>, key: &K) {
    if let Some(stored) = stored.get_mut() {
        stored.changed.insert(key.clone());
    }
}

impl<K: Ord + Serialize, V: Serialize> Table<K, V> {
    fn save(&self, saving: &mut Saving) -> Result<TableId> {
        let mut stored = self.stored.lock();
        if let Some(Stored { id, changed }) = &mut *stored
            && saving.keep_table(*id)
        {
            for key in std::mem::take(changed) {
                saving.set_row(*id, &key, self.rows.get(&key))?;
            }
            return Ok(*id);
        }
        let id = saving.new_table();
        for (key, value) in &self.rows {
            saving.set_row(id, key, Some(value))?;
        }
        *stored = Some(Stored { id, changed: BTreeSet::new() });
        Ok(id)
    }
}

impl<K: Ord + Serialize, V: Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match Saving::with(|saving| self.save(saving)) {
            Some(id) => id.map_err(serde::ser::Error::custom)?.serialize(serializer),
            None => self.rows.serialize(serializer),
        }
    }
}

impl<'de, K: Ord + DeserializeOwned, V: DeserializeOwned> Deserialize<'de> for Table<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Some(loading) = Loading::take() else {
            return BTreeMap::deserialize(deserializer).map(Self::from);
        };
        let id = TableId::deserialize(deserializer)?;
        let rows = loading.rows(id).map_err(serde::de::Error::custom)?;
        Ok(Self { rows, stored: Mutex::new(Some(Stored { id, changed: BTreeSet::new() })) })
    }
}

impl<K, V> Deref for Table<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<'a, K, V> IntoIterator for &'a Table<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = std::collections::btree_map::Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.rows.iter()
    }
}

impl<K, V> From<BTreeMap<K, V>> for Table<K, V> {
    fn from(rows: BTreeMap<K, V>) -> Self {
        Self { rows, stored: Mutex::new(None) }
    }
}

impl<K: Ord, V> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        BTreeMap::from_iter(rows).into()
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K: Clone, V: Clone> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        self.rows.clone().into()
    }
}

impl<K: PartialEq, V: PartialEq> PartialEq for Table<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows
    }
}

impl<K: fmt::Debug, V: fmt::Debug> fmt::Debug for Table<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.rows.fmt(f)
    }
}

impl<K: Trace, V: Trace> Trace for Table<K, V> {
    const PLAIN: bool = <BTreeMap<K, V>>::PLAIN;

    fn trace(&self, tracer: &mut Tracer<'_>) {
        self.rows.trace(tracer);
    }
}

// These tell `#[grano::object]` that a table of plain data holds no references.
impl<K: UnwindSafe, V: UnwindSafe> UnwindSafe for Table<K, V> {}
impl<K: RefUnwindSafe, V: RefUnwindSafe> RefUnwindSafe for Table<K, V> {}
