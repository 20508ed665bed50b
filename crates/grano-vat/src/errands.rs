//! Counts of the work that a shutdown or a move waits for.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// Work that a shutdown or a move should let finish. It lasts until this is dropped.
#[derive(Clone)]
pub struct Errand(#[expect(dead_code, reason = "it is counted")] pub(crate) Arc<()>);

/// Errands of a kind that may never be without one.
#[derive(Debug, Default)]
pub(crate) struct Errands(Mutex<(Arc<()>, Awaited)>);

#[derive(Debug, Default)]
pub(crate) struct Awaited(Vec<Weak<()>>);

impl Errands {
    pub fn add(&self) -> Errand {
        Errand(self.0.lock().0.clone())
    }

    pub fn has_any(&self) -> bool {
        let (current, earlier) = &mut *self.0.lock();
        Arc::strong_count(current) > 1 || !earlier.are_over()
    }
}

impl Awaited {
    /// Those that there are now, and no later ones.
    pub fn of<'a>(all: impl IntoIterator<Item = &'a Errands>) -> Self {
        let mut awaited = Vec::new();
        for errands in all {
            let (current, earlier) = &mut *errands.0.lock();
            if Arc::strong_count(current) > 1 {
                earlier.0.push(Arc::downgrade(&std::mem::take(current)));
            }
            if !earlier.are_over() {
                awaited.extend_from_slice(&earlier.0);
            }
        }
        Self(awaited)
    }

    pub fn are_over(&mut self) -> bool {
        self.0.retain(|errands| errands.strong_count() > 0);
        self.0.is_empty()
    }
}
