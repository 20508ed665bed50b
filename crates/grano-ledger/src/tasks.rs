//! Spawning the ledger's tasks, so that they end with their node even on a runtime that outlives it.

use std::{cell::Cell, future::poll_fn, sync::Arc, task::Poll};

use parking_lot::{Mutex, ReentrantMutex};
use tokio::{
    runtime::Handle,
    task::{AbortHandle, JoinHandle},
};

tokio::task_local! {
    static CURRENT: Arc<Guests>;
}

/// Use this in place of `tokio::spawn`.
pub(crate) fn spawn<F: Future<Output: Send> + Send + 'static>(work: F) -> JoinHandle<F::Output> {
    match CURRENT.try_with(Arc::clone) {
        Ok(guests) => guests.spawn(work),
        Err(_) => tokio::spawn(work),
    }
}

/// Where the tasks of one node run.
#[derive(Clone)]
pub(crate) enum Spawner {
    /// On a runtime that ends with the node.
    Own(Handle),
    Guests(Arc<Guests>),
}

impl Spawner {
    pub(crate) fn spawn<F: Future<Output: Send> + Send + 'static>(&self, work: F) -> JoinHandle<F::Output> {
        match self {
            Self::Own(runtime) => runtime.spawn(work),
            Self::Guests(guests) => guests.spawn(work),
        }
    }

    /// Runs `work`, which may [`spawn`].
    pub(crate) fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        match self {
            Self::Own(runtime) => {
                let _context = runtime.enter();
                work()
            }
            Self::Guests(guests) => {
                let (_context, _turn) = (guests.runtime.enter(), guests.has_ended.lock());
                CURRENT.sync_scope(guests.clone(), work)
            }
        }
    }
}

/// The tasks of one node on a test's runtime.
pub(crate) struct Guests {
    runtime: Handle,
    /// Locked for each poll, since a node counts on its tasks running one at a time.
    has_ended: ReentrantMutex<Cell<bool>>,
    tasks: Mutex<Vec<AbortHandle>>,
}

impl Guests {
    pub(crate) fn on(runtime: Handle) -> Arc<Self> {
        Arc::new(Self { runtime, has_ended: Default::default(), tasks: Mutex::default() })
    }

    fn spawn<F: Future<Output: Send> + Send + 'static>(self: &Arc<Self>, work: F) -> JoinHandle<F::Output> {
        let (guests, mut work) = (self.clone(), Box::pin(CURRENT.scope(self.clone(), work)));
        let task = self.runtime.spawn(poll_fn(move |context| {
            let has_ended = guests.has_ended.lock();
            if has_ended.get() { Poll::Pending } else { work.as_mut().poll(context) }
        }));
        let has_ended = self.has_ended.lock();
        if has_ended.get() {
            task.abort();
        }
        let mut tasks = self.tasks.lock();
        if tasks.len() == tasks.capacity() {
            tasks.retain(|task| !task.is_finished());
        }
        tasks.push(task.abort_handle());
        task
    }

    /// None of the tasks runs once this has returned.
    pub(crate) fn end(&self) {
        self.has_ended.lock().set(true);
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.iter().for_each(AbortHandle::abort);
    }
}
