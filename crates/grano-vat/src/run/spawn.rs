//! A peer's tasks, and their way into its queue when they are woken.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll, Waker};

use async_task::{Runnable, Task};
use grano_proto::rules::Rule;
use grano_proto::{PeerId, WorkerId};
use pin_project_lite::pin_project;

use crate::peer::Peer;
use crate::run::Command;
use crate::run::schedule::ALL;
use crate::turn::{Context, starter};
use crate::vat::{Tables, Vat};

const MOST_SHARED: usize = 256;

/// Takes a task that is woken by a thread which has a worker's lock.
struct Catch {
    vat: *const Vat,
    task: Cell<Option<(PeerId, Runnable)>>,
}

scoped_tls::scoped_thread_local!(static CATCH: Catch);

pin_project! {
    /// An async block would keep room for the future twice.
    struct InContext<F> {
        #[pin]
        future: F,
        context: Context,
    }
}

impl<F: Future> Future for InContext<F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, cx: &mut task::Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        this.context.enter(|| this.future.poll(cx))
    }
}

impl Peer {
    /// Runs `future` on the node's threads, as this peer. Dropping the task cancels it.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.spawn_in(Context::Task(self.clone(), starter(self)), future)
    }

    /// The same, for a task that works [for a share](crate::turn::is_for_share).
    pub fn spawn_for_share<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let context = if Rule::FlagSharedTasks.holds() { Context::TaskForShare } else { Context::Task };
        self.spawn_in(context(self.clone(), starter(self)), future)
    }

    /// Runs `work` as such a task would.
    pub fn enter_for_share<R>(self: &Arc<Self>, work: impl FnOnce() -> R) -> R {
        Context::TaskForShare(self.clone(), starter(self)).enter(work)
    }

    pub(crate) fn spawn_in<T: Send + 'static>(
        self: &Arc<Self>,
        context: Context,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (runnable, task) = self.task(InContext { future, context });
        runnable.schedule();
        task
    }

    pub(crate) fn task<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> (Runnable, Task<T>) {
        let (peer, future) = (self.clone(), self.vat.workers.current().tasks.list(future));
        let schedule = move |runnable| peer.schedule(runnable);
        async_task::Builder::new().propagate_panic(true).spawn(|()| future, schedule)
    }

    /// A task may be woken at any moment, so this never waits for the lock. Those of a vat that has closed go by
    /// its commands, where they are cancelled.
    fn schedule(&self, task: Runnable) {
        if self.vat.are_tasks_cancelled() {
            self.vat.command(Command::Task(Some(self.id), task));
        } else if CATCH.is_set() && CATCH.with(|catch| catch.vat == Arc::as_ptr(&self.vat)) {
            CATCH.with(|catch| catch.task.set(Some((self.id, task))));
        } else if let Some(mut state) =
            self.vat.workers.current().state.try_lock().filter(|state| !state.host.is_closed)
        {
            state.host.queue_task(self.id, task);
        } else {
            self.vat.command(Command::Task(Some(self.id), task));
        }
    }
}

impl Vat {
    /// Gives another worker about half of the tasks that are ready at this one.
    pub fn share_tasks(&self, other: WorkerId) {
        let (tables, mut seen) = (&mut *self.lock().host, 0);
        for place in 0..tables.runnable[ALL].len().min(MOST_SHARED) {
            let peer = tables.runnable[ALL][place];
            let tasks = &mut tables.tenant(peer).tasks;
            let before = seen / 2;
            seen = (seen + tasks.len()).min(2 * MOST_SHARED);
            for task in tasks.drain(tasks.len() - (seen / 2 - before)..) {
                self.command_at(self.workers.get(other), Command::Task(Some(peer), task));
            }
        }
    }
}

impl Tables {
    #[inline]
    pub(crate) fn queue_task(&mut self, peer: PeerId, task: Runnable) {
        self.tenant(peer).tasks.push_back(task);
        self.list(peer);
    }

    /// For the waker of a [task](slot::as_task), while the vat is open.
    #[inline]
    pub(crate) fn wake_in_place(&mut self, waker: Waker) {
        let catch = Catch { vat: self.vat.as_ptr(), task: Cell::new(None) };
        CATCH.set(&catch, || waker.wake());
        if let Some((peer, task)) = catch.task.into_inner() {
            self.queue_task(peer, task);
        }
    }
}
