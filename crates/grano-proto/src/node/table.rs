//! A node's links, each behind its own lock. Finding one writes to nothing that other links share.

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};

use crate::effort::touch;
use crate::host::Host;
use crate::ids::LinkKey;
use crate::link::state::Link;
use crate::slab::Id;

/// It may hold a later link than the one that was asked for.
type Slot<H> = Option<Box<Link<H>>>;

pub(super) struct Links<H: Host> {
    slots: boxcar::Vec<CachePadded<Mutex<Slot<H>>>>,
    /// The names that empty slots will have next.
    free: Mutex<Vec<LinkKey>>,
    /// Whoever makes or binds a link holds this, and takes it before any link's lock.
    pub meeting: Mutex<()>,
}

impl<H: Host> Links<H> {
    pub fn new() -> Self {
        Links { slots: boxcar::Vec::new(), free: Mutex::default(), meeting: Mutex::default() }
    }

    #[inline(always)]
    pub fn lock(&self, key: LinkKey) -> MutexGuard<'_, Slot<H>> {
        touch(1);
        crate::spin::lock(&self.slots[key.0.slot as usize], crate::spin::Guarded::Link)
    }

    /// A name that no link has had, for a slot that is empty.
    pub fn new_key(&self) -> LinkKey {
        let grow = || LinkKey(Id { slot: self.slots.push(CachePadded::default()) as u32, generation: 0 });
        self.free.lock().pop().unwrap_or_else(grow)
    }

    /// For a slot that has been emptied. One whose generations are used up is retired.
    pub fn free(&self, LinkKey(Id { slot, generation }): LinkKey) {
        self.free.lock().extend(generation.checked_add(1).map(|generation| LinkKey(Id { slot, generation })));
    }
}
