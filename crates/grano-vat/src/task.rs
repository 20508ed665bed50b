//! A peer's tasks, and their way into its queue when they are woken.

use std::cell::Cell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll, Waker};

use async_task::{Runnable, Task};
use grano_proto::PeerId;
use grano_proto::rules::Rule;
use pin_project_lite::pin_project;

use crate::model::{Command, Peer, Tables, Vat};
use crate::slot;
use crate::turn::Context;

/// Takes a task that is woken by a thread which has its vat's lock.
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

pin_project! {
    /// The whole of a task. From its first wait it has a place among those that a shutdown wakes, to drop them.
    struct Listed<F> {
        #[pin]
        future: F,
        vat: Arc<Vat>,
        place: Option<usize>,
    }

    impl<F> PinnedDrop for Listed<F> {
        fn drop(this: Pin<&mut Self>) {
            if let Some(place) = this.place {
                this.vat.stopping.unlist_task(place);
            }
        }
    }
}

impl<F: Future> Future for Listed<F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, cx: &mut task::Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let poll = slot::as_task(cx.waker(), || this.future.poll(cx));
        if poll.is_pending() && this.place.is_none() {
            *this.place = Some(this.vat.stopping.list_task(cx.waker()));
        }
        poll
    }
}

impl Peer {
    /// Runs `future` on the node's threads, as this peer. Dropping the task cancels it.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.spawn_in(Context::Task(self.clone()), future)
    }

    /// The same, for a task that works [for a share](crate::turn::is_for_share).
    pub fn spawn_for_share<T: Send + 'static>(
        self: &Arc<Self>,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let context = if Rule::FlagSharedTasks.holds() { Context::TaskForShare } else { Context::Task };
        self.spawn_in(context(self.clone()), future)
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
        let (peer, future) = (self.clone(), Listed { future, vat: self.vat.clone(), place: None });
        let schedule = move |task| peer.schedule(task);
        async_task::Builder::new().propagate_panic(true).spawn(|()| future, schedule)
    }

    /// A task may be woken at any moment, so this never waits for the lock. Those of a vat that has closed go by
    /// its commands, where they are cancelled.
    fn schedule(&self, task: Runnable) {
        if CATCH.is_set() && CATCH.with(|catch| catch.vat == Arc::as_ptr(&self.vat)) {
            CATCH.with(|catch| catch.task.set(Some((self.id, task))));
        } else if let Some(mut state) = self.vat.state.try_lock().filter(|state| !state.host.is_closed) {
            state.host.queue_task(self.id, task);
        } else {
            self.vat.command(Command::Task(Some(self.id), task));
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
