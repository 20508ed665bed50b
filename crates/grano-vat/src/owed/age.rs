//! How old a message on a promise or at a facet is: the round in which it first waited at either.
//!
//! It keeps that from one such place to the next. Unlike a round it passes to no other message, or a loop would keep it
//! for ever.

use std::cell::Cell;

thread_local! {
    static PASSED_ON: Cell<Option<u32>> = const { Cell::new(None) };
}

/// Runs `send`, which passes messages of this age on.
pub(crate) fn keeping_age<R>(age: Option<u32>, send: impl FnOnce() -> R) -> R {
    let _outer = scopeguard::guard(PASSED_ON.replace(age), |outer| PASSED_ON.set(outer));
    send()
}

/// Present while messages are being passed on.
pub(super) fn kept_age() -> Option<u32> {
    PASSED_ON.get()
}
