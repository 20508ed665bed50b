//! Where a call's result meets whoever waits for it.
//!
//! One word says which end may touch what, and the end that finishes last frees the slot. A lock and a count would
//! take nine atomic writes for each call. This takes three, or one for a callback.

use std::cell::UnsafeCell;
use std::mem::ManuallyDrop;
use std::pin::Pin;
use std::ptr::NonNull;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::{Context, Poll, Waker};

use grano_proto::prefetch;
use grano_wire::{Error, Result};

use crate::flat;

/// The waker is the [`Reply`]'s to change.
const EMPTY: u8 = 0;
/// The waker is for whichever end changes the state next.
const AWAITED: u8 = 1;
/// The [`Giver`] is taking the waker.
const GIVING: u8 = 2;
/// The giver has finished, and all is the reply's.
const GIVEN: u8 = 3;
/// The reply has finished, and all is the giver's.
const LEFT: u8 = 4;

type Callback<T> = Box<dyn FnOnce(Result<T>) + Send>;

pub(crate) struct Slot<T> {
    state: AtomicU8,
    waker: UnsafeCell<Option<Notice<T>>>,
    /// The giver's, until it has finished.
    result: UnsafeCell<Option<Result<T>>>,
    /// The reply's, until it has finished.
    callback: UnsafeCell<Option<Callback<T>>>,
}

/// The end that the result goes into.
pub(crate) struct Giver<T: 'static>(NonNull<Slot<T>>);

/// The end that it comes out of.
pub struct Reply<T>(Option<NonNull<Slot<T>>>);

// SAFETY: what a slot holds is `Send`, and neither end uses it through a shared reference.
unsafe impl<T: Send> Send for Giver<T> {}
unsafe impl<T: Send> Sync for Giver<T> {}
unsafe impl<T: Send> Send for Reply<T> {}
unsafe impl<T: Send> Sync for Reply<T> {}

/// What is left to do once a result is in its slot. It may run user code.
#[must_use]
pub(crate) enum Notice<T> {
    Wake(Waker),
    /// The same for a [task of a vat](as_task), which runs no user code.
    Schedule(Waker),
    /// The reply has gone, and may have left a callback.
    Left(Box<Slot<T>>),
}

scoped_tls::scoped_thread_local!(static TASK: Waker);

/// Polls a task of a vat, which has this waker. A future inside it may have a waker of its own.
#[inline]
pub(crate) fn as_task<R>(waker: &Waker, poll: impl FnOnce() -> R) -> R {
    TASK.set(waker, poll)
}

pub(crate) fn unanswered() -> Error {
    let is_panic = std::thread::panicking();
    Error::failed(if is_panic { "the method panicked" } else { "the method ended without a reply" })
}

#[inline]
pub(crate) fn pair<T>() -> (Giver<T>, Reply<T>) {
    let (state, waker, result, callback) = Default::default();
    let slot = NonNull::from(Box::leak(Box::new(Slot { state, waker, result, callback })));
    (Giver(slot), Reply(Some(slot)))
}

impl<T> Giver<T> {
    #[inline]
    pub fn prefetch(&self) {
        prefetch::line(self.0.as_ptr());
    }

    /// Whether the reply has been dropped, and has left no callback.
    pub fn is_unwanted(&self) -> bool {
        // SAFETY: the slot outlasts this end, and nothing writes the callback once the state is `LEFT`.
        unsafe { self.0.as_ref().state.load(Acquire) == LEFT && (*self.0.as_ref().callback.get()).is_none() }
    }

    /// Runs no user code, so it may be called under a lock.
    #[inline]
    pub fn give(self, result: Result<T>) -> Option<Notice<T>> {
        let slot = ManuallyDrop::new(self).0.as_ptr();
        // SAFETY: the slot lasts until this end stores `GIVEN` or finds `LEFT`, and it does nothing after the
        // first. It touches the result before that, and the waker only in the state `GIVING`.
        unsafe {
            (*slot).result.get().write(Some(result));
            let (mut state, mut waker) = ((*slot).state.load(Acquire), None);
            while state != LEFT {
                let next = if state == AWAITED { GIVING } else { GIVEN };
                state = match (*slot).state.compare_exchange(state, next, AcqRel, Acquire) {
                    Ok(AWAITED) => {
                        waker = (*(*slot).waker.get()).take();
                        GIVING
                    }
                    Ok(_) => return waker,
                    Err(changed) => changed,
                };
            }
            let mut slot = Box::from_raw(slot);
            if waker.is_some() {
                *slot.waker.get_mut() = waker;
            }
            Some(Notice::Left(slot))
        }
    }
}

impl<T> Drop for Giver<T> {
    fn drop(&mut self) {
        let notice = Giver(self.0).give(Err(unanswered()));
        flat::run(move || notice.into_iter().for_each(Notice::run));
    }
}

impl<T> Notice<T> {
    #[inline]
    fn for_waker(waker: &Waker) -> Self {
        let is_task = TASK.is_set() && TASK.with(|task| task.will_wake(waker));
        if is_task { Notice::Schedule(waker.clone()) } else { Notice::Wake(waker.clone()) }
    }

    #[inline]
    pub fn run(self) {
        match self {
            Notice::Wake(waker) | Notice::Schedule(waker) => waker.wake(),
            Notice::Left(mut slot) => {
                if let Some(callback) = slot.callback.get_mut().take() {
                    callback(slot.result.get_mut().take().expect("both ends have finished"));
                }
            }
        }
    }
}

impl<T> Unpin for Reply<T> {}

impl<T> Reply<T> {
    /// Gives the result to `callback`, here if it has come, and otherwise on the thread that brings it. A panic
    /// in the callback harms nothing else.
    #[inline]
    pub fn on_reply(mut self, callback: impl FnOnce(Result<T>) + Send + 'static) {
        self.leave(Some(Box::new(|result| flat::contain_panic(|| callback(result)))));
    }

    /// Arranges for `waker` to be woken. Returns false if the result has been given instead.
    ///
    /// # Safety
    ///
    /// Only for the reply of `slot`, which has just found it in `state`.
    unsafe fn wait(slot: *const Slot<T>, mut state: u8, waker: &Waker) -> bool {
        while matches!(state, EMPTY | AWAITED) {
            // SAFETY: the waker is this end's from finding or storing `EMPTY` until it stores `AWAITED`.
            let changed = unsafe {
                if state == EMPTY {
                    *(*slot).waker.get() = Some(Notice::for_waker(waker));
                }
                (*slot).state.compare_exchange(
                    state,
                    if state == EMPTY { AWAITED } else { EMPTY },
                    AcqRel,
                    Acquire,
                )
            };
            state = match changed {
                Ok(EMPTY) => return true,
                Ok(_) => EMPTY,
                Err(other) => other,
            };
        }
        if state == GIVING {
            // The giver may have taken an older waker.
            waker.wake_by_ref();
        }
        state == GIVING
    }

    #[inline]
    fn leave(&mut self, callback: Option<Callback<T>>) {
        let Some(slot) = self.0.take().map(NonNull::as_ptr) else { return };
        // SAFETY: the slot lasts until this end stores `LEFT`, and after that too if the giver had finished.
        unsafe {
            (*slot).callback.get().write(callback);
            if (*slot).state.swap(LEFT, AcqRel) == GIVEN {
                Notice::Left(Box::from_raw(slot)).run();
            }
        }
    }
}

impl<T> Drop for Reply<T> {
    #[inline]
    fn drop(&mut self) {
        self.leave(None);
    }
}

impl<T> Future for Reply<T> {
    type Output = Result<T>;

    #[inline(always)]
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let Some(slot) = self.0.map(NonNull::as_ptr) else { return Poll::Pending };
        // SAFETY: the slot lasts until this end leaves it. All of it is this end's once it has found `GIVEN`.
        unsafe {
            let state = (*slot).state.load(Acquire);
            if state != GIVEN && Self::wait(slot, state, cx.waker()) {
                return Poll::Pending;
            }
            self.0 = None;
            Poll::Ready(Box::from_raw(slot).result.into_inner().expect("the giver has finished"))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};
    use std::thread;

    use futures_lite::future::{block_on, poll_once};

    use super::*;

    /// Gives `ROUNDS` numbered results on another thread, each while `receive` has its reply.
    fn race(receive: impl Fn(usize, Reply<Box<usize>>)) {
        let (givers, queue) = mpsc::channel::<Giver<Box<usize>>>();
        let giving = thread::spawn(move || {
            for (round, giver) in queue.into_iter().enumerate() {
                giver.give(Ok(Box::new(round))).into_iter().for_each(Notice::run);
            }
        });
        for round in 0..ROUNDS {
            let (giver, reply) = pair();
            givers.send(giver).unwrap();
            receive(round, reply);
        }
        drop(givers);
        giving.join().unwrap();
    }

    const ROUNDS: usize = if cfg!(miri) { 60 } else { 20_000 };

    #[test]
    fn a_reply_whose_waker_keeps_changing_gets_its_result() {
        race(|round, mut reply| {
            let mut elsewhere = Context::from_waker(Waker::noop());
            let early = (0..round % 50).find_map(|_| match Pin::new(&mut reply).poll(&mut elsewhere) {
                Poll::Ready(result) => Some(result),
                Poll::Pending => None,
            });
            assert_eq!(*early.unwrap_or_else(|| block_on(reply)).unwrap(), round);
        });
    }

    #[test]
    fn a_callback_runs_once_even_after_a_poll() {
        let (heard, results) = mpsc::channel();
        race(|round, mut reply| {
            let heard = heard.clone();
            let hear = move |result: Result<Box<usize>>| heard.send(*result.unwrap() == round).unwrap();
            match (0..round % 3).find_map(|_| block_on(poll_once(&mut reply))) {
                Some(result) => hear(result),
                None => reply.on_reply(hear),
            }
        });
        assert_eq!(results.try_iter().filter(|&is_right| is_right).count(), ROUNDS);
    }

    #[test]
    fn a_dropped_reply_keeps_no_waker() {
        struct Idle;
        impl std::task::Wake for Idle {
            fn wake(self: Arc<Self>) {}
        }
        let idle = Arc::new(Idle);
        race(|_, mut reply| _ = Pin::new(&mut reply).poll(&mut Context::from_waker(&idle.clone().into())));
        assert_eq!(Arc::strong_count(&idle), 1);
    }

    #[test]
    fn a_dropped_giver_fails_the_call() {
        let (giver, reply) = pair::<()>();
        drop(giver);
        assert!(block_on(reply).is_err());
    }
}
