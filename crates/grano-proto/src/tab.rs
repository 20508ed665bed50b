//! Memory that the host takes on another node's word, counted against that node's link.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What one link owes. It needs no lock, because what is charged may be freed on any thread.
#[derive(Clone, Default)]
pub struct Tab(Arc<AtomicUsize>);

/// Bytes that stay on a [`Tab`] until this is dropped.
pub struct Charge(Tab, usize);

impl Tab {
    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, Relaxed);
        Charge(self.clone(), bytes)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl Charge {
    pub fn tab(&self) -> &Tab {
        &self.0
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}
