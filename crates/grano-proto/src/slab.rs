//! The containers that tables are made of.

use std::hash::Hash;
use std::ops::{Index, IndexMut};

use grano_wire::prefetch;

use crate::effort::{Counted, touch};

/// Seeded by the host, so that a simulation replays exactly and a stranger cannot aim at one bucket.
pub type Hasher = foldhash::fast::FixedState;
pub(crate) type Map<K, V> = Counted<hashbrown::HashMap<K, V, Hasher>>;

/// Gives back the room that a burst took. A few rows that are scattered over it are never in the cache.
pub(crate) fn trim<K: Eq + Hash, V>(map: &mut Map<K, V>) {
    if map.capacity() > 8 * (map.len() + 4) {
        let room = 2 * (map.len() + 4);
        map.shrink_to(room);
    }
}

const PAGE: usize = 1024;

/// Rows that never move in bulk, so that a large table grows without a pause.
pub(crate) struct Pages<T> {
    pages: Vec<Vec<T>>,
    len: u32,
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Pages { pages: Vec::new(), len: 0 }
    }
}

impl<T> Pages<T> {
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn push(&mut self, row: T) -> u32 {
        if (self.len as usize).is_multiple_of(PAGE) {
            // Most links are small, so the first page grows as it fills.
            self.pages.push(Vec::with_capacity(if self.len == 0 { 0 } else { PAGE }));
        }
        self.pages.last_mut().expect("there is a page with room").push(row);
        self.len += 1;
        self.len - 1
    }

    #[inline]
    pub fn get(&self, slot: u32) -> Option<&T> {
        touch(1);
        self.pages.get(slot as usize / PAGE)?.get(slot as usize % PAGE)
    }
}

impl<T> Index<u32> for Pages<T> {
    type Output = T;
    #[inline]
    fn index(&self, slot: u32) -> &T {
        touch(1);
        &self.pages[slot as usize / PAGE][slot as usize % PAGE]
    }
}

impl<T> IndexMut<u32> for Pages<T> {
    #[inline]
    fn index_mut(&mut self, slot: u32) -> &mut T {
        touch(1);
        &mut self.pages[slot as usize / PAGE][slot as usize % PAGE]
    }
}

/// A row's name, which no later row has. Whatever keeps the row alive can use the slot alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Id {
    pub slot: u32,
    pub generation: u32,
}

pub(crate) struct Slab<T> {
    rows: Pages<(u32, Option<T>)>,
    free: Vec<u32>,
    len: usize,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Slab { rows: Pages::default(), free: Vec::new(), len: 0 }
    }
}

impl<T> Slab<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many slots it has had.
    pub fn capacity(&self) -> u32 {
        self.rows.len()
    }

    /// The name that the next row will have.
    pub fn next_id(&self) -> Id {
        self.free.last().map_or(Id { slot: self.rows.len(), generation: 0 }, |&slot| self.id(slot))
    }

    #[inline]
    pub fn insert(&mut self, row: T) -> Id {
        let slot = self.free.pop().unwrap_or_else(|| self.rows.push((0, None)));
        self.rows[slot].1 = Some(row);
        self.len += 1;
        self.id(slot)
    }

    #[inline]
    pub fn remove(&mut self, slot: u32) -> T {
        let (generation, row) = &mut self.rows[slot];
        *generation += 1;
        // A slot whose generations are used up is retired.
        if *generation < u32::MAX {
            self.free.push(slot);
        }
        self.len -= 1;
        row.take().expect("the row exists")
    }

    #[inline]
    pub fn id(&self, slot: u32) -> Id {
        Id { slot, generation: self.rows[slot].0 }
    }

    /// The slot, unless the row has gone.
    #[inline]
    pub fn find(&self, id: Id) -> Option<u32> {
        let (generation, row) = self.rows.get(id.slot)?;
        (*generation == id.generation && row.is_some()).then_some(id.slot)
    }

    #[inline]
    pub fn prefetch(&self, slot: u32) {
        self.rows.get(slot).into_iter().for_each(prefetch::value);
    }

    pub fn get(&self, slot: u32) -> Option<&T> {
        self.rows.get(slot)?.1.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..self.rows.len()).filter_map(|slot| Some((slot, self.rows[slot].1.as_ref()?)))
    }

    pub fn slots(&self) -> Vec<u32> {
        self.iter().map(|(slot, _)| slot).collect()
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;
    #[inline]
    fn index(&self, slot: u32) -> &T {
        self.rows[slot].1.as_ref().expect("the row exists")
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, slot: u32) -> &mut T {
        self.rows[slot].1.as_mut().expect("the row exists")
    }
}
