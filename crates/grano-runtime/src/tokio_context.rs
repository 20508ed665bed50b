//! Lets what runs on a node's threads use the tokio runtime that started the node.

use std::cell::RefCell;

use grano_vat::Runnable;
use tokio::runtime::Handle;

thread_local! {
    /// Present on a worker, and borrowed during each poll.
    static RUNTIME: RefCell<Option<Handle>> = const { RefCell::new(None) };
}

/// Runs a worker's whole life.
pub(crate) fn within(runtime: Option<&Handle>, work: impl FnOnce()) {
    RUNTIME.set(runtime.cloned());
    let _context = runtime.map(Handle::enter);
    work();
}

/// Polls a task by tokio's own rules: its budget makes it give way, and `block_in_place` lifts that budget.
/// Only `block_on` gives both. Synchronous methods stay outside it, so they may block as they like.
pub(crate) fn poll(task: Runnable) {
    RUNTIME.with(|runtime| match runtime.try_borrow_mut().as_deref() {
        Ok(Some(runtime)) => runtime.block_on(async { task.run() }),
        _ => task.run(),
    });
}
