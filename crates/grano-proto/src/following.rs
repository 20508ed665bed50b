//! An import of an object that has a lasting name. Unless it is barred, it follows a planned move of its host.
//! See `steps::keeping` and `steps::moving`.

use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;

use grano_wire::ObjectId;

/// What all the handles to such an import share.
pub struct Following<C> {
    /// What its host calls the object, at any home.
    pub name: ObjectId,
    /// With no successor, it breaks at a move like any other import.
    fate: OnceLock<Option<C>>,
    /// For the host: the furthest that it has come from the successor, so that no message passes each earlier home.
    pub shortcut: AtomicPtr<C>,
}

impl<C> Following<C> {
    pub fn new(name: ObjectId) -> Self {
        Following { name, fate: OnceLock::new(), shortcut: AtomicPtr::default() }
    }

    /// What takes its messages, now that its host has moved.
    #[inline]
    pub fn successor(&self) -> Option<&C> {
        self.fate.get()?.as_ref()
    }

    /// Whether it would follow a move that came now.
    #[inline]
    pub fn may_follow(&self) -> bool {
        self.fate.get().is_none()
    }

    /// Keeps it from following. Returns false if it is too late for that.
    pub fn bar(&self) -> bool {
        self.fate.get_or_init(|| None).is_none()
    }

    /// Returns false if it has been barred.
    pub fn lead_to(&self, successor: C) -> bool {
        self.fate.set(Some(successor)).is_ok()
    }
}
