//! Gives each poll of a task tokio's budget, so that one whose channels or sockets are always ready still yields.
//!
//! Tokio hands a budget only to what it polls itself, and `block_on` would make blocking calls panic. But a
//! [`RestoreOnPending`] puts back the budget that it was made under, so each worker keeps one that was made under
//! a whole budget.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use tokio::task::coop::{RestoreOnPending, poll_proceed, unconstrained};

thread_local! {
    static WHOLE: Cell<Option<RestoreOnPending>> = const { Cell::new(None) };
}

/// Lets this thread give out budgets.
pub(crate) fn prepare_thread() -> io::Result<()> {
    WHOLE.set(Some(tokio::runtime::Builder::new_current_thread().build()?.block_on(poll_fn(poll_proceed))));
    Ok(())
}

/// Runs `work` under a whole budget, and leaves the thread with none, since synchronous methods cannot yield.
#[inline]
pub(crate) fn with_budget(work: impl FnOnce()) {
    let mut work = Some(work);
    let scope = unconstrained(poll_fn(|context| {
        if let Some(whole) = WHOLE.take() {
            drop(whole);
            if let Poll::Ready(whole) = poll_proceed(context) {
                WHOLE.set(Some(whole));
            }
        }
        Poll::Ready(work.take().map(|work| work()))
    }));
    let _ = pin!(scope).poll(&mut Context::from_waker(Waker::noop()));
}
