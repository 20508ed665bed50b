//! The moments between a thread's holds of locks, so that a simulator can hold it up there and run the others.
//!
//! In a release build they compile to nothing.

use std::cell::Cell;

/// Whether this build has interludes.
#[inline(always)]
pub fn exist() -> bool {
    cfg!(any(debug_assertions, feature = "sabotage"))
}

/// Where a thread is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Interlude {
    /// It is about to take its first lock, or has let go of its last.
    Unlocked,
    /// It has its worker's lock, and is about to take a link's.
    BeforeLink,
    /// It cannot go on until another thread lets go of a worker's lock.
    Blocked,
}

thread_local! {
    static HOOK: Cell<Option<fn(Interlude)>> = const { Cell::new(None) };
}

/// Has this thread call `hook` at each.
pub fn set(hook: fn(Interlude)) {
    HOOK.set(Some(hook));
}

impl Interlude {
    /// Calls the thread's hook, if it has one and `is_there`.
    #[inline(always)]
    pub fn pass_if(self, is_there: impl FnOnce() -> bool) {
        if exist()
            && let Some(hook) = HOOK.get()
            && is_there()
        {
            hook(self);
        }
    }
}
