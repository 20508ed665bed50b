//! The moments at which a thread holds no lock, so that a simulator can hold it up there and run the others.
//!
//! In a release build they compile to nothing.

use std::cell::Cell;

/// Whether this build has interludes.
pub const EXIST: bool = cfg!(any(debug_assertions, feature = "sabotage"));

thread_local! {
    static HOOK: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// Has this thread call `hook` before it takes its first lock, and after it lets go of its last.
pub fn set(hook: fn()) {
    HOOK.set(Some(hook));
}

#[inline(always)]
pub(crate) fn pass_if(is_unlocked: impl FnOnce() -> bool) {
    if EXIST
        && let Some(hook) = HOOK.get()
        && is_unlocked()
    {
        hook();
    }
}
