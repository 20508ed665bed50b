//! A map inside a saved object whose rows are saved one by one.

mod changes;
mod looks;
mod reading;
mod storing;

use std::borrow::Borrow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::panic::{RefUnwindSafe, UnwindSafe};

use parking_lot::Mutex;

use self::changes::Changes;
use self::looks::Observed;
use crate::{Trace, Tracer};

/// A sorted map for the large part of a saved object, such as a folder's files or a document's
/// lines.
///
/// The rest of a saved object is written out whole after each `&mut self` method. A table writes
/// only the rows that the method changed, however many, as part of the same save. It reads like a [`BTreeMap`], and in a message it is
/// an ordinary map.
///
/// ```
/// let mut files = grano::Table::new();
/// files.insert("plan.txt".to_owned(), 120);
/// assert_eq!(files.get("plan.txt"), Some(&120));
/// ```
pub struct Table<K, V> {
    rows: Observed<BTreeMap<K, V>>,
    /// `None` until the table has been saved. Locked because serde saves through `&self`.
    changes: Mutex<Option<Changes<K>>>,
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
    /// Sets a row, and returns what it held. A row that has an equal key keeps that key.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if let Some(changes) = self.changes.get_mut() {
            changes.set(&key, self.rows.contains_key(&key));
        }
        self.rows.insert(key, value)
    }

    /// Removes a row, and returns what it held.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let (key, value) = self.rows.remove_entry(key)?;
        if let Some(changes) = self.changes.get_mut() {
            changes.remove(key);
        }
        Some(value)
    }

    /// A row to change in place.
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        if let Some(changes) = self.changes.get_mut() {
            changes.edit(self.rows.get_key_value(key)?.0);
        }
        self.rows.get_mut(key)
    }

    /// Removes the rows that `keep` rejects.
    pub fn retain(&mut self, mut keep: impl FnMut(&K, &V) -> bool) {
        let changes = RefCell::new(self.changes.get_mut());
        let rejected = self.rows.extract_if(.., |key, value| {
            changes.borrow_mut().iter_mut().for_each(|changes| changes.lend(key));
            !keep(key, value)
        });
        for (key, _) in rejected {
            if let Some(changes) = &mut **changes.borrow_mut() {
                changes.remove(key);
            }
        }
    }
}

impl<K, V> From<BTreeMap<K, V>> for Table<K, V> {
    fn from(rows: BTreeMap<K, V>) -> Self {
        Self { rows: Observed::new(rows, None), changes: Mutex::new(None) }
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
        *self.rows == *other.rows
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
