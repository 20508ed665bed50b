//! Keeps `wss://` handshakes out of a process that is exiting.
//!
//! They need aws-lc's random number generator. aws-lc frees that in a destructor, and aborts the process
//! if a thread first uses it afterwards. Exit handlers run before destructors.

use std::{future::poll_fn, mem::forget, pin::pin, sync::Once, task::Poll, time::Duration};

use parking_lot::RwLock;

/// Read during each step of a handshake, and written for good when the process exits.
static RUNNING: RwLock<()> = RwLock::new(());

/// Bounds the wait, because a forked child has the lock without the threads that hold it.
const LONGEST_STEP: Duration = Duration::from_secs(2);

extern "C" fn end_handshakes() {
    forget(RUNNING.try_write_for(LONGEST_STEP));
}

/// Called when an endpoint starts, because its first handshake may come too late.
pub(super) fn watch() {
    static HANDLER: Once = Once::new();
    // SAFETY: the handler is a plain function that touches only a static, and does not unwind.
    HANDLER.call_once(|| _ = unsafe { libc::atexit(end_handshakes) });
}

/// Runs the handshake that `start` makes. It never ends if the process begins to exit.
pub(super) async fn unless_exiting<F: Future>(start: impl FnOnce() -> F) -> F::Output {
    let mut handshake = pin!(async { start().await });
    poll_fn(|cx| RUNNING.try_read().map_or(Poll::Pending, |_running| handshake.as_mut().poll(cx))).await
}
