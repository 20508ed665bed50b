//! Notices whether a type's `Deserialize` looks at a table that it has just read.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// A table's rows. In the copy that checks a save, any use of them sets a flag.
pub struct Observed<T> {
    rows: T,
    was_seen: Option<Arc<AtomicBool>>,
}

impl<T> Observed<T> {
    pub fn new(rows: T, was_seen: Option<Arc<AtomicBool>>) -> Self {
        Self { rows, was_seen }
    }

    fn note(&self) {
        self.was_seen.iter().for_each(|flag| flag.store(true, Relaxed));
    }
}

impl<T> Deref for Observed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.note();
        &self.rows
    }
}

impl<T> DerefMut for Observed<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.note();
        &mut self.rows
    }
}
