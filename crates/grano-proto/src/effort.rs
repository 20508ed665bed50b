//! Counts the rows that each step touches, so that a test can catch one that grows with a table.
//!
//! A step is one hold of the endpoint. In a release build nothing is counted.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::ops::{Deref, DerefMut, RangeBounds};

use hashbrown::HashMap;

const IS_COUNTED: bool = cfg!(any(debug_assertions, feature = "sabotage"));

thread_local! {
    static TOUCHED: Cell<usize> = const { Cell::new(0) };
    static LONGEST: Cell<usize> = const { Cell::new(0) };
}

/// Counts rows against the present step.
#[inline(always)]
pub fn touch(rows: usize) {
    if IS_COUNTED {
        TOUCHED.set(TOUCHED.get() + rows);
    }
}

/// Ends the present step on this thread.
#[inline(always)]
pub fn next_step() {
    if IS_COUNTED {
        LONGEST.set(LONGEST.get().max(TOUCHED.take()));
    }
}

/// The most rows that one step on this thread has touched since the last call, if they are counted.
pub fn take_longest_step() -> Option<usize> {
    next_step();
    IS_COUNTED.then(|| LONGEST.take())
}

/// A collection whose scans are counted. Its methods hide those of the collection.
#[derive(Default)]
pub struct Counted<C>(C);

impl<C> Deref for Counted<C> {
    type Target = C;
    #[inline(always)]
    fn deref(&self) -> &C {
        &self.0
    }
}

impl<C> DerefMut for Counted<C> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut C {
        &mut self.0
    }
}

fn counted<I: Iterator>(rows: I) -> impl Iterator<Item = I::Item> {
    rows.inspect(|_| touch(1))
}

impl<C> Counted<C> {
    pub fn iter<'a>(&'a self) -> impl Iterator<Item = <&'a C as IntoIterator>::Item>
    where
        &'a C: IntoIterator,
    {
        counted(self.0.into_iter())
    }

    pub fn iter_mut<'a>(&'a mut self) -> impl Iterator<Item = <&'a mut C as IntoIterator>::Item>
    where
        &'a mut C: IntoIterator,
    {
        counted((&mut self.0).into_iter())
    }
}

impl<T> Counted<VecDeque<T>> {
    pub fn newest_first(&self) -> impl Iterator<Item = &T> {
        counted(self.0.iter().rev())
    }
}

impl<C: IntoIterator> IntoIterator for Counted<C> {
    type Item = C::Item;
    type IntoIter = std::iter::Inspect<C::IntoIter, fn(&C::Item)>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter().inspect(|_| touch(1))
    }
}

macro_rules! map_scans {
    ($map:ty, $($parameter:tt)*) => {
        impl<$($parameter)*> Counted<$map> {
            pub fn keys(&self) -> impl Iterator<Item = &K> {
                counted(self.0.keys())
            }

            pub fn values(&self) -> impl Iterator<Item = &V> {
                counted(self.0.values())
            }

            pub fn retain(&mut self, keep: impl FnMut(&K, &mut V) -> bool) {
                touch(self.0.len());
                self.0.retain(keep);
            }

            pub fn clear(&mut self) {
                touch(self.0.len());
                self.0.clear();
            }
        }
    };
}

map_scans!(HashMap<K, V, S>, K, V, S);
map_scans!(BTreeMap<K, V>, K: Ord, V);

impl<K, V, S> Counted<HashMap<K, V, S>> {
    pub fn with_hasher(hasher: S) -> Self {
        Counted(HashMap::with_hasher(hasher))
    }

    /// A full table moves every row to grow.
    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> Option<V>
    where
        K: Eq + Hash,
        S: BuildHasher,
    {
        if self.0.len() == self.0.capacity() {
            touch(self.0.len());
        }
        self.0.insert(key, value)
    }

    pub fn extract_if(&mut self, take: impl FnMut(&K, &mut V) -> bool) -> impl Iterator<Item = (K, V)> {
        touch(self.0.len());
        self.0.extract_if(take)
    }
}

impl<K: Ord, V> Counted<BTreeMap<K, V>> {
    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (&K, &V)> {
        counted(self.0.range(keys))
    }
}

impl<T: Ord> Counted<BTreeSet<T>> {
    pub fn range(&self, keys: impl RangeBounds<T>) -> impl Iterator<Item = &T> {
        counted(self.0.range(keys))
    }

    pub fn retain(&mut self, keep: impl FnMut(&T) -> bool) {
        touch(self.0.len());
        self.0.retain(keep);
    }
}

impl<T> Counted<VecDeque<T>> {
    pub fn retain(&mut self, keep: impl FnMut(&T) -> bool) {
        touch(self.0.len());
        self.0.retain(keep);
    }

    pub fn insert(&mut self, place: usize, row: T) {
        touch(place.min(self.0.len() - place));
        self.0.insert(place, row);
    }

    pub fn remove(&mut self, place: usize) -> Option<T> {
        touch(place.min(self.0.len().saturating_sub(place)));
        self.0.remove(place)
    }

    #[inline]
    pub fn pop_front(&mut self) -> Option<T> {
        touch(1);
        self.0.pop_front()
    }

    #[inline]
    pub fn pop_front_if(&mut self, is_due: impl FnOnce(&mut T) -> bool) -> Option<T> {
        touch(1);
        self.0.pop_front_if(is_due)
    }
}

/// In a sorted table a session's rows are together, and growing never stops the node.
pub type Sorted<K, V> = Counted<BTreeMap<K, V>>;
pub type SortedSet<T> = Counted<BTreeSet<T>>;
pub type Deque<T> = Counted<VecDeque<T>>;
