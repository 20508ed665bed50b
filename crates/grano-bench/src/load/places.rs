//! Where one peer keeps its handles. Over all peers there are millions.

use std::ops::{Index, IndexMut};

/// A row of places, each empty or filled. Only the end of the row grows, so the rest needs no spare room, which
/// huge pages would make resident.
pub struct Places<T> {
    fixed: Box<[Option<T>]>,
    added: Vec<Option<T>>,
}

impl<T> Places<T> {
    pub fn new(count: usize) -> Self {
        Self { fixed: std::iter::repeat_with(|| None).take(count).collect(), added: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.fixed.len() + self.added.len()
    }

    /// Adds an empty place, and returns it.
    pub fn add(&mut self) -> usize {
        self.added.push(None);
        self.len() - 1
    }
}

impl<T> Index<usize> for Places<T> {
    type Output = Option<T>;

    fn index(&self, place: usize) -> &Option<T> {
        self.fixed.get(place).unwrap_or_else(|| &self.added[place - self.fixed.len()])
    }
}

impl<T> IndexMut<usize> for Places<T> {
    fn index_mut(&mut self, place: usize) -> &mut Option<T> {
        match place.checked_sub(self.fixed.len()) {
            Some(added) => &mut self.added[added],
            None => &mut self.fixed[place],
        }
    }
}
