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

/// Rows in pages of `N`, so that growing moves none. A look-up checks one bound.
pub(crate) struct Slab<T, const N: usize = 16> {
    pages: Vec<Box<[Cell<T>; N]>>,
    free: Vec<u32>,
    /// How many slots it has had.
    capacity: u32,
    len: usize,
}

struct Cell<T> {
    generation: u32,
    row: Option<T>,
}

impl<T, const N: usize> Default for Slab<T, N> {
    fn default() -> Self {
        Slab { pages: Vec::new(), free: Vec::new(), capacity: 0, len: 0 }
    }
}

impl<T, const N: usize> Slab<T, N> {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many slots it has had.
    pub fn capacity(&self) -> u32 {
        self.capacity
    }

    #[inline(always)]
    fn cell(&self, slot: u32) -> Option<&Cell<T>> {
        touch(1);
        self.pages.get(slot as usize / N).map(|page| &page[slot as usize % N])
    }

    #[inline(always)]
    fn cell_mut(&mut self, slot: u32) -> &mut Cell<T> {
        touch(1);
        &mut self.pages[slot as usize / N][slot as usize % N]
    }

    /// The name that the next row will have.
    pub fn next_id(&self) -> Id {
        self.free.last().map_or(Id { slot: self.capacity, generation: 0 }, |&slot| self.id(slot))
    }

    #[inline]
    pub fn insert(&mut self, row: T) -> Id {
        let slot = self.free.pop().unwrap_or_else(|| self.grow());
        self.cell_mut(slot).row = Some(row);
        self.len += 1;
        self.id(slot)
    }

    fn grow(&mut self) -> u32 {
        if (self.capacity as usize).is_multiple_of(N) {
            self.pages.push(Box::new(std::array::from_fn(|_| Cell { generation: 0, row: None })));
        }
        self.capacity += 1;
        self.capacity - 1
    }

    #[inline]
    pub fn remove(&mut self, slot: u32) -> T {
        let cell = self.cell_mut(slot);
        let row = cell.row.take().expect("the row exists");
        cell.generation += 1;
        // A slot whose generations are used up is retired.
        if cell.generation < u32::MAX {
            self.free.push(slot);
        }
        self.len -= 1;
        row
    }

    #[inline(always)]
    pub fn id(&self, slot: u32) -> Id {
        Id { slot, generation: self.cell(slot).expect("the slot has been used").generation }
    }

    /// The slot, unless the row has gone.
    #[inline(always)]
    pub fn find(&self, id: Id) -> Option<u32> {
        let cell = self.cell(id.slot)?;
        (cell.generation == id.generation && cell.row.is_some()).then_some(id.slot)
    }

    #[inline]
    pub fn prefetch(&self, slot: u32) {
        self.cell(slot).into_iter().for_each(prefetch::value);
    }

    #[inline(always)]
    pub fn get(&self, slot: u32) -> Option<&T> {
        self.cell(slot)?.row.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..self.capacity).filter_map(|slot| Some((slot, self.get(slot)?)))
    }
}

impl<T, const N: usize> Index<u32> for Slab<T, N> {
    type Output = T;
    #[inline(always)]
    fn index(&self, slot: u32) -> &T {
        self.get(slot).expect("the row exists")
    }
}

impl<T, const N: usize> IndexMut<u32> for Slab<T, N> {
    #[inline(always)]
    fn index_mut(&mut self, slot: u32) -> &mut T {
        self.cell_mut(slot).row.as_mut().expect("the row exists")
    }
}
