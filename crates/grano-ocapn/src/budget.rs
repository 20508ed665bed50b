//! One bound for everything that a session can make us keep.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use grano_vat::Payload;

use crate::Config;

/// Roughly what a table entry costs, with the promise or proxy that goes with it.
const ENTRY_BYTES: usize = 512;

/// A session's account. Charging never fails; the session looks between messages, and aborts if it is over.
pub(crate) struct Budget {
    used: AtomicUsize,
    limit: usize,
    used_by_all: Arc<AtomicUsize>,
    limit_for_all: usize,
    equal_share: usize,
}

impl Budget {
    pub fn new(config: &Config, used_by_all: Arc<AtomicUsize>) -> Arc<Self> {
        Arc::new(Self {
            used: AtomicUsize::new(0),
            limit: config.session_bytes,
            used_by_all,
            limit_for_all: config.total_bytes,
            equal_share: config.total_bytes / config.max_connections,
        })
    }

    /// Accounts for one entry that keeps `bytes` of data.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        let bytes = bytes + ENTRY_BYTES;
        self.used.fetch_add(bytes, Relaxed);
        self.used_by_all.fetch_add(bytes, Relaxed);
        Charge { budget: self.clone(), bytes }
    }

    pub fn charge_for(self: &Arc<Self>, payload: &Payload) -> Charge {
        self.charge(payload.bytes.len() + size_of_val(&payload.caps[..]))
    }

    /// How much the session should keep of what it could do without.
    pub fn spare(&self) -> usize {
        let is_crowded = self.used_by_all.load(Relaxed) > self.limit_for_all / 2;
        (if is_crowded { self.equal_share.min(self.limit) } else { self.limit }) / 4
    }

    pub fn is_exceeded(&self) -> bool {
        self.is_beyond_quarters(4, 0)
    }

    pub fn is_half_used(&self) -> bool {
        self.is_beyond_quarters(2, 0)
    }

    /// Whether to keep this much more, if one call could fail instead. The last quarter is for what could not.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        !self.is_beyond_quarters(3, bytes)
    }

    fn is_beyond_quarters(&self, quarters: usize, more: usize) -> bool {
        let [used, by_all] =
            [&self.used, &*self.used_by_all].map(|it| (it.load(Relaxed) + more) * 4 / quarters);
        used > self.limit || (used > self.equal_share && by_all > self.limit_for_all)
    }
}

/// Refunded when dropped.
pub(crate) struct Charge {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Charge {
    /// Takes over another charge to the same session.
    pub fn absorb(&mut self, mut other: Charge) {
        self.bytes += std::mem::take(&mut other.bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.bytes, Relaxed);
        self.budget.used_by_all.fetch_sub(self.bytes, Relaxed);
    }
}
