//! Finds the async methods that a step has woken before it panicked, as through a channel.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Wake, Waker};

use futures_util::task::AtomicWaker;

use super::outbox::Outbox;

/// One async method's waker.
pub(super) struct Ear {
    /// Its object's address. A channel in the object may hold this, so it must keep nothing.
    object: usize,
    task: AtomicWaker,
    is_misled: AtomicBool,
}

scoped_tls::scoped_thread_local!(static WOKEN: RefCell<Vec<Arc<Ear>>>);

impl Ear {
    pub fn new(object: &Arc<Outbox>) -> Arc<Self> {
        Arc::new(Self {
            object: Arc::as_ptr(object).addr(),
            task: AtomicWaker::new(),
            is_misled: false.into(),
        })
    }

    pub fn waker(self: &Arc<Self>, task: &Context<'_>) -> Waker {
        self.task.register(task.waker());
        self.clone().into()
    }

    /// Whether it has heard of something that was undone. Ask in a turn, so that the step which woke it has ended.
    pub fn is_misled(&self) -> bool {
        self.is_misled.load(Relaxed)
    }
}

impl Wake for Ear {
    fn wake(self: Arc<Self>) {
        // What unwinding drops would have gone in the rollback too.
        if WOKEN.is_set() && !std::thread::panicking() {
            WOKEN.with(|woken| woken.borrow_mut().push(self.clone()));
        }
        self.task.wake();
    }
}

/// Runs one of the object's steps.
pub(super) fn overhear(
    object: &Arc<Outbox>,
    step: impl FnOnce() -> std::thread::Result<()>,
) -> std::thread::Result<()> {
    let woken = RefCell::default();
    WOKEN.set(&woken, step).inspect_err(|_| {
        let own = woken.take().into_iter().filter(|ear| ear.object == Arc::as_ptr(object).addr());
        own.for_each(|ear| ear.is_misled.store(true, Relaxed));
    })
}
