//! A map inside a saved object whose rows are saved one by one.

use std::borrow::Borrow;
use std::collections::{BTreeMap, btree_map};
use std::fmt;
use std::ops::Deref;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use grano_vat::dep::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::data::head::TABLE;
use crate::data::shape::{MAP, OTHER, Part, Shape};
use crate::data::{self, Head, Read, Reader, Writer, places};
use crate::durable::state::{Changes, handle};
use crate::{Data, OwnedData, Trace, Tracer};

/// A sorted map for the large part of a saved object, such as a folder's files or a document's
/// lines.
///
/// The rest of a saved object is written out whole after each `&mut self` method. A table writes
/// only the rows that the method changed, however many, as part of the same save. It reads like a
/// [`BTreeMap`]. In a message or in another table's row it is an ordinary map.
///
/// ```
/// let mut files = grano::Table::new();
/// files.insert("plan.txt".to_owned(), 120);
/// assert_eq!(files.get("plan.txt"), Some(&120));
/// ```
pub struct Table<K, V> {
    rows: BTreeMap<K, V>,
    /// `None` until the table has been saved. Locked because a save goes through `&self`.
    changes: Mutex<Option<Changes<K>>>,
    /// Its [place](places) at the last save or load, or 0.
    place: AtomicU64,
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
            changes.set(self.rows.get_key_value(key)?.0, true);
        }
        self.rows.get_mut(key)
    }

    /// Removes the rows that `keep` rejects.
    pub fn retain(&mut self, mut keep: impl FnMut(&K, &V) -> bool) {
        for (key, _) in self.rows.extract_if(.., |key, value| !keep(key, value)) {
            if let Some(changes) = self.changes.get_mut() {
                changes.remove(key);
            }
        }
    }
}

impl<K: OwnedData + Ord + Clone, V: Data> Data for Table<K, V> {
    const SHAPE: &'static Shape =
        &Shape::new("table", MAP | OTHER, &[Part::of::<K>("key"), Part::of::<V>("value")]);
    fn refuse_plain_refs<Saved>() {
        K::refuse_plain_refs::<Saved>();
        V::refuse_plain_refs::<Saved>();
    }
    const HAS_BLANK: bool = true;

    fn is_blank(this: &Self) -> bool {
        this.rows.is_empty()
    }

    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        let Some(saving) = &mut to.saving else { return Data::write(&this.rows, to) };
        // A log has a table's shape.
        if places::matters::<V>()
            && places::place_of(this).is_some_and(|place| this.place.swap(place, Relaxed) != place)
            && V::SHAPE.finds(|shape| shape.form == "table")
        {
            saving.show_places(&this.rows)?;
        }
        let id = saving.table(&this.rows, &mut this.changes.lock())?;
        to.put(Head::Extension(TABLE, &id.to_be_bytes()))
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        Data::show_references(&this.rows, tracer);
    }
}

impl<'de, K: OwnedData + Ord + Clone, V: OwnedData> Read<'de> for Table<K, V> {
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        match (from.loading, handle(from.peek()?)) {
            (Some(loading), Some(id)) => {
                from.head()?;
                let (rows, changes) = loading.borrow_mut().table(id)?;
                Ok(Self { rows, changes: changes.into(), place: 0.into() })
            }
            // Also in a load: older code may have moved it out of a row, in a `Rest`.
            _ => BTreeMap::read(from).map(Self::from),
        }
    }
}

/// As an ordinary map.
impl<K: Serialize, V: Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.rows.serialize(serializer)
    }
}

impl<'de, K: Ord + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for Table<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from)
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
    type IntoIter = btree_map::Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.rows.iter()
    }
}

/// For a migration that gives the rows another type.
impl<K, V> IntoIterator for Table<K, V> {
    type Item = (K, V);
    type IntoIter = btree_map::IntoIter<K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.rows.into_iter()
    }
}

impl<K, V> From<BTreeMap<K, V>> for Table<K, V> {
    fn from(rows: BTreeMap<K, V>) -> Self {
        Self { rows, changes: Mutex::new(None), place: 0.into() }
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
