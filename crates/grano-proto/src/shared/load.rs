//! What a node's links tell it of its backlog, and what it tells them.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

#[derive(Default)]
pub struct Load {
    /// As of the last tick.
    links: AtomicUsize,
    is_full: AtomicBool,
    /// What the links' ticks have added up since the node last looked.
    messages: AtomicU64,
    is_refusing: AtomicBool,
    /// The space that has been lent to its links.
    lent: AtomicUsize,
}

/// What waits for a node whose links have run out of credit, there or at its senders.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    pub messages: u64,
    /// One of those senders is being refused.
    pub is_refusing: bool,
}

impl Load {
    pub fn links(&self) -> usize {
        self.links.load(Relaxed).max(1)
    }

    pub fn set_links(&self, links: usize) {
        self.links.store(links, Relaxed);
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    /// Returns how much of what is `wanted` a link gets. It leaves most of what is free in the `pool` to others.
    pub fn borrow_space(&self, wanted: usize, pool: usize) -> usize {
        let bytes = wanted.min(pool.saturating_sub(self.lent.load(Relaxed)) / 4);
        self.lent.fetch_add(bytes, Relaxed);
        bytes
    }

    pub fn repay_space(&self, bytes: usize) {
        self.lent.fetch_sub(bytes, Relaxed);
    }

    pub fn add(&self, demand: Demand) {
        self.messages.fetch_add(demand.messages, Relaxed);
        self.is_refusing.fetch_or(demand.is_refusing, Relaxed);
    }

    pub fn take(&self) -> Demand {
        Demand {
            messages: self.messages.swap(0, Relaxed),
            is_refusing: self.is_refusing.swap(false, Relaxed),
        }
    }
}
