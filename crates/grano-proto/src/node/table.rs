//! A node's links, each behind its own lock. Finding one writes to nothing that other links share.

use std::sync::Arc;

use crossbeam_utils::CachePadded;
use crate::dep::{Mutex, MutexGuard};

use crate::effort::touch;
use crate::host::Host;
use crate::ids::LinkKey;
use crate::link::state::Link;
use crate::link::tray::Tray;
use crate::slab::Id;

pub(super) type Contents<H> = Option<Box<Link<H>>>;

/// It may hold a later link than the one that was asked for.
pub(super) struct Slot<H: Host> {
    link: CachePadded<Mutex<Contents<H>>>,
    /// Other workers read this for each message, so it is kept apart from the lock.
    pub tray: Arc<Tray<H>>,
}

impl<H: Host> Slot<H> {
    #[inline(always)]
    pub fn lock(&self) -> MutexGuard<'_, Contents<H>> {
        touch(1);
        crate::spin::lock(&self.link, crate::spin::Guarded::Link)
    }

    /// The same, with the lock left out if the node `is_alone`. The guard must outlast every use of the link.
    ///
    /// # Safety
    ///
    /// If so, the caller must hold the node's only endpoint, and reach the slot in no other way meanwhile.
    #[inline(always)]
    #[expect(clippy::mut_from_ref, reason = "the guard or the caller vouches for it")]
    pub unsafe fn hold(&self, is_alone: bool) -> (&mut Contents<H>, Option<MutexGuard<'_, Contents<H>>>) {
        let guard = if is_alone && false {
            touch(1);
            None
        } else {
            Some(self.lock())
        };
        // SAFETY: either it is locked, or nobody else can get here.
        (unsafe { &mut *self.link.data_ptr() }, guard)
    }
}

pub(super) struct Links<H: Host> {
    slots: boxcar::Vec<Arc<Slot<H>>>,
    /// The names that empty slots will have next.
    free: Mutex<Vec<LinkKey>>,
    /// Whoever makes or binds a link holds this, and takes it before any link's lock.
    pub meeting: Mutex<()>,
}

/// One worker's list of the same slots, in which it finds one in a quarter of the instructions.
pub(super) struct KnownSlots<H: Host>(Vec<Arc<Slot<H>>>);

impl<H: Host> KnownSlots<H> {
    pub fn new() -> Self {
        KnownSlots(Vec::new())
    }

    #[inline(always)]
    pub fn slot(&mut self, key: LinkKey, links: &Links<H>) -> &Slot<H> {
        if key.0.slot as usize >= self.0.len() {
            self.learn_through(key, links);
        }
        &self.0[key.0.slot as usize]
    }

    /// Slots are added one at a time, so all before a link's are there.
    #[cold]
    fn learn_through(&mut self, key: LinkKey, links: &Links<H>) {
        self.0.extend((self.0.len()..=key.0.slot as usize).map(|slot| links.slots[slot].clone()));
    }
}

impl<H: Host> Links<H> {
    pub fn new() -> Self {
        Links { slots: boxcar::Vec::new(), free: Mutex::default(), meeting: Mutex::default() }
    }

    #[inline(always)]
    pub fn slot(&self, key: LinkKey) -> &Slot<H> {
        &self.slots[key.0.slot as usize]
    }

    #[inline(always)]
    pub fn lock(&self, key: LinkKey) -> MutexGuard<'_, Contents<H>> {
        self.slot(key).lock()
    }

    #[inline(always)]
    pub fn tray(&self, key: LinkKey) -> &Arc<Tray<H>> {
        &self.slot(key).tray
    }

    #[inline]
    pub fn is_held(&self, key: LinkKey) -> bool {
        self.slot(key).link.is_locked()
    }

    /// A name that no link has had, for a slot that is empty.
    pub fn new_key(&self) -> LinkKey {
        let empty = || Arc::new(Slot { link: CachePadded::default(), tray: Arc::new(Tray::new()) });
        let grow = || LinkKey(Id { slot: self.slots.push(empty()) as u32, generation: 0 });
        self.free.lock().pop().unwrap_or_else(grow)
    }

    /// For a slot that has been emptied. One whose generations are used up is retired.
    pub fn free(&self, LinkKey(Id { slot, generation }): LinkKey) {
        self.free.lock().extend(generation.checked_add(1).map(|generation| LinkKey(Id { slot, generation })));
    }
}
