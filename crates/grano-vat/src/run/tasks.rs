//! The peers' tasks that are waiting. A node that stops must wake them to drop them, and all that they hold.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Waker};

use grano_proto::dep::Mutex;
use pin_project_lite::pin_project;
use slab::Slab;

use crate::call::slot;

/// The most room for waiting tasks that is kept once none waits.
const SPARE_PLACES: usize = 4096;

/// Those that one worker has spawned.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Tasks {
    waiting: Mutex<Slab<Waker>>,
    are_cancelled: AtomicBool,
}

pin_project! {
    /// The whole of a task. From its first wait it has a place in the list.
    pub(crate) struct Listed<F> {
        #[pin]
        future: F,
        tasks: Arc<Tasks>,
        place: Option<usize>,
    }

    impl<F> PinnedDrop for Listed<F> {
        fn drop(this: Pin<&mut Self>) {
            if let Some(place) = this.place {
                this.tasks.remove(place);
            }
        }
    }
}

impl<F: Future> Future for Listed<F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let poll = slot::as_task(cx.waker(), || this.future.poll(cx));
        if poll.is_pending() && this.place.is_none() {
            *this.place = Some(this.tasks.waiting.lock().insert(cx.waker().clone()));
            if this.tasks.are_cancelled() {
                cx.waker().wake_by_ref();
            }
        }
        poll
    }
}

impl Tasks {
    pub fn list<F>(self: &Arc<Self>, future: F) -> Listed<F> {
        Listed { future, tasks: self.clone(), place: None }
    }

    /// Whether a task that is woken is to be dropped.
    #[inline]
    pub fn are_cancelled(&self) -> bool {
        self.are_cancelled.load(SeqCst)
    }

    /// Has each task dropped when it is next woken, and with them the methods that wait.
    pub fn cancel(&self) {
        self.are_cancelled.store(true, SeqCst);
    }

    pub fn wake_all(&self) {
        let waiting: Vec<_> = self.waiting.lock().iter().map(|(_, task)| task.clone()).collect();
        waiting.into_iter().for_each(Waker::wake);
    }

    fn remove(&self, place: usize) {
        let mut waiting = self.waiting.lock();
        let _task = waiting.remove(place);
        if waiting.is_empty() && waiting.capacity() > SPARE_PLACES {
            *waiting = Slab::new();
        }
    }
}
