//! The ways to borrow a table's rows.
//!
//! A borrowed row can change if it holds a lock or an atomic, so the table notes which ones it lends. These
//! methods hide the map's own, which are reached through `Deref`, and so must count every row as lent.

use std::borrow::Borrow;
use std::collections::{BTreeMap, btree_map};
use std::iter::FusedIterator;
use std::ops::{Deref, Index, RangeBounds};

use super::Table;

impl<K, V> Table<K, V> {
    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// The keys, in order.
    pub fn keys(&self) -> btree_map::Keys<'_, K, V> {
        self.rows.keys()
    }

    /// The rows, in order.
    pub fn iter(&self) -> Rows<'_, K, V, btree_map::Iter<'_, K, V>> {
        self.lend_each(self.rows.iter())
    }

    /// The values, in the order of their keys.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = &V> + ExactSizeIterator + Clone {
        self.iter().map(|(_, value)| value)
    }

    fn lend<'a>(&self, (key, value): (&'a K, &'a V)) -> (&'a K, &'a V) {
        self.changes.lock().iter_mut().for_each(|changes| changes.lend(key));
        (key, value)
    }

    fn lend_each<I>(&self, rows: I) -> Rows<'_, K, V, I> {
        let is_watching = self.changes.lock().as_ref().is_some_and(|changes| changes.is_watching());
        Rows { rows, watcher: is_watching.then_some(self) }
    }
}

impl<K: Ord, V> Table<K, V> {
    /// Whether there is such a row.
    pub fn contains_key<Q: Ord + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.rows.contains_key(key)
    }

    /// A row's value.
    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.get_key_value(key).map(|(_, value)| value)
    }

    /// A row's key and value.
    pub fn get_key_value<Q: Ord + ?Sized>(&self, key: &Q) -> Option<(&K, &V)>
    where
        K: Borrow<Q>,
    {
        self.rows.get_key_value(key).map(|row| self.lend(row))
    }

    /// The row with the least key.
    pub fn first_key_value(&self) -> Option<(&K, &V)> {
        self.iter().next()
    }

    /// The row with the greatest key.
    pub fn last_key_value(&self) -> Option<(&K, &V)> {
        self.iter().next_back()
    }

    /// The rows whose keys are in a range, in order.
    pub fn range<Q: Ord + ?Sized, R: RangeBounds<Q>>(
        &self,
        keys: R,
    ) -> Rows<'_, K, V, btree_map::Range<'_, K, V>>
    where
        K: Borrow<Q>,
    {
        self.lend_each(self.rows.range(keys))
    }
}

impl<K, V> Deref for Table<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        self.changes.lock().iter_mut().for_each(|changes| changes.lend_all(&self.rows));
        &self.rows
    }
}

impl<K: Ord + Borrow<Q>, Q: Ord + ?Sized, V> Index<&Q> for Table<K, V> {
    type Output = V;

    fn index(&self, key: &Q) -> &V {
        self.get(key).expect("the table has no row with that key")
    }
}

impl<'a, K, V> IntoIterator for &'a Table<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Rows<'a, K, V, btree_map::Iter<'a, K, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

/// An iterator over a table's rows.
pub struct Rows<'a, K, V, I> {
    rows: I,
    watcher: Option<&'a Table<K, V>>,
}

impl<'a, K, V, I> Rows<'a, K, V, I> {
    fn lend(&self, row: Option<(&'a K, &'a V)>) -> Option<(&'a K, &'a V)> {
        row.map(|row| self.watcher.map_or(row, |table| table.lend(row)))
    }
}

impl<'a, K, V, I: DoubleEndedIterator<Item = (&'a K, &'a V)>> Iterator for Rows<'a, K, V, I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<Self::Item> {
        self.nth(0)
    }

    fn nth(&mut self, skipped: usize) -> Option<Self::Item> {
        let row = self.rows.nth(skipped);
        self.lend(row)
    }

    fn last(mut self) -> Option<Self::Item> {
        self.next_back()
    }

    fn count(self) -> usize {
        self.rows.count()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.rows.size_hint()
    }
}

impl<'a, K, V, I: DoubleEndedIterator<Item = (&'a K, &'a V)>> DoubleEndedIterator for Rows<'a, K, V, I> {
    fn next_back(&mut self) -> Option<Self::Item> {
        let row = self.rows.next_back();
        self.lend(row)
    }
}

impl<'a, K, V> ExactSizeIterator for Rows<'a, K, V, btree_map::Iter<'a, K, V>> {}

impl<K, V, I: FusedIterator> FusedIterator for Rows<'_, K, V, I> where Self: Iterator {}

impl<K, V, I: Clone> Clone for Rows<'_, K, V, I> {
    fn clone(&self) -> Self {
        Self { rows: self.rows.clone(), watcher: self.watcher }
    }
}
