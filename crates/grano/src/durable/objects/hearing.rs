//! Finds the async methods that may have heard from a step that panicked, as through a channel.
//!
//! Nothing shows when a method looks into a channel. So all are listening if their object's type may hold one, and
//! otherwise those that any of its steps has woken, as through a static.

use std::cell::RefCell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Wake, Waker};

use futures_util::task::AtomicWaker;

use crate::data::shape::Shape;
use crate::durable::objects::outbox::Outbox;

/// One async method's waker.
pub(in crate::durable) struct Ear {
    /// Its object's address. A channel in the object may hold this, so it must keep nothing.
    object: usize,
    task: AtomicWaker,
    is_misled: AtomicBool,
    /// How many changes had been undone when a step first woke it.
    listens_since: OnceLock<u64>,
    /// How many had been when the method began.
    began_at: u64,
    shape: &'static Shape,
}

scoped_tls::scoped_thread_local!(static WOKEN: RefCell<Vec<Arc<Ear>>>);

impl Ear {
    pub fn new(object: &Arc<Outbox>, shape: &'static Shape, undone: u64) -> Arc<Self> {
        Arc::new(Self {
            object: Arc::as_ptr(object).addr(),
            task: AtomicWaker::new(),
            is_misled: false.into(),
            listens_since: OnceLock::new(),
            began_at: undone,
            shape,
        })
    }

    pub fn waker(self: &Arc<Self>, task: &Context<'_>) -> Waker {
        self.task.register(task.waker());
        self.clone().into()
    }

    /// Whether it may have heard of one of the changes that have been `undone`.
    pub fn is_misled(&self, undone: u64) -> bool {
        self.is_misled.load(Relaxed)
            || self.listens_since.get().is_some_and(|&since| since < undone)
            || self.began_at < undone && self.shape.may_hold_channel()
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
pub(in crate::durable) fn overhear(
    object: &Arc<Outbox>,
    undone: u64,
    step: impl FnOnce() -> std::thread::Result<()>,
) -> std::thread::Result<()> {
    let woken = RefCell::default();
    let outcome = WOKEN.set(&woken, step);
    for ear in woken.take().into_iter().filter(|ear| ear.object == Arc::as_ptr(object).addr()) {
        ear.listens_since.get_or_init(|| undone);
        ear.is_misled.fetch_or(outcome.is_err(), Relaxed);
    }
    outcome
}
