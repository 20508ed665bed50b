//! Puts a saved object's turns and late answers in one order, which their saves and their output then keep.
//!
//! So whatever they send leaves after the save of all that it could have seen.

use std::mem::take;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::{BoxFuture, OptionFuture};
use grano_vat::turn::{self, LateAnswer, Output};
use grano_vat::{Error, Result};
use grano_vat::dep::{Mutex, MutexGuard};

use crate::durable::objects::outbox::Outbox;
use crate::durable::objects::parcel::{Parcel, Stake};
use crate::durable::objects::{hearing, late};
use crate::stream::{Origin, Undoable};

/// Beyond this, its streams take no items until a save has committed.
const MOST_UNCONFIRMED: usize = 16 << 20;

pub(in crate::durable) struct Order {
    pub outbox: Arc<Outbox>,
    /// Held from before a turn runs until its save is queued.
    rollbacks: Mutex<Rollbacks>,
    /// The bytes of its streams' items that wait for a save.
    unconfirmed: AtomicUsize,
}

#[derive(Default)]
struct Rollbacks {
    begun: u64,
    ended: u64,
    /// Those that follow a panic of a step that could change saved state.
    of_changes: u64,
}

/// Code that began at this point has heard of no change that was undone, unless a rollback has begun since.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::durable) struct Epoch(u64);

/// One step of a method or of a late answer.
pub(in crate::durable) struct Turn<'a> {
    order: &'a Arc<Order>,
    rollbacks: MutexGuard<'a, Rollbacks>,
    late: Option<(LateAnswer, Arc<Stake>, Epoch)>,
}

impl Order {
    pub fn new(outbox: Arc<Outbox>) -> Arc<Self> {
        Arc::new(Self { outbox, rollbacks: Mutex::default(), unconfirmed: 0.into() })
    }

    pub fn enter(self: &Arc<Self>) -> Turn<'_> {
        Turn { order: self, rollbacks: self.rollbacks.lock(), late: None }
    }

    /// Runs the program's code, which began in that epoch.
    pub fn attend<R>(self: &Arc<Self>, Epoch(rollbacks): Epoch, code: impl FnOnce() -> R) -> (R, Output) {
        Origin { object: self.clone(), rollbacks }.enter(|| turn::hold_output(code))
    }

    /// After one that has failed, the state stays spoiled.
    pub fn end_rollback(&self, has_succeeded: bool) {
        self.rollbacks.lock().ended += u64::from(has_succeeded);
        self.outbox.loss.notify_waiters();
    }
}

impl Undoable for Order {
    fn confirm(self: Arc<Self>, rollbacks: u64, bytes: usize) -> BoxFuture<'static, Result<()>> {
        Box::pin(async move {
            self.unconfirmed.fetch_add(bytes, Relaxed);
            // The save ends the count, since a slow reader's call may not be polled for long afterwards.
            let counted =
                scopeguard::guard(self.clone(), move |it| _ = it.unconfirmed.fetch_sub(bytes, Relaxed));
            // A turn that is running ends first.
            let stands = self.enter().epoch() == Epoch(rollbacks);
            match stands && (self.outbox.is_idle() || self.outbox.settled_with(counted).await.is_ok()) {
                true => Ok(()),
                false => Err(Error::not_delivered(
                    "a change of this stream's object was undone: ask it for a new stream",
                )),
            }
        })
    }

    fn is_crowded(&self) -> bool {
        self.unconfirmed.load(Relaxed) >= MOST_UNCONFIRMED && !self.outbox.is_idle()
    }

    fn end(&self) -> BoxFuture<'static, ()> {
        let end = self.outbox.end();
        Box::pin(async { _ = OptionFuture::from(end).await })
    }
}

impl Turn<'_> {
    /// Runs a step of the program's, and keeps back what it sends.
    pub fn attempt(&self, step: impl FnOnce()) -> (std::thread::Result<()>, Output) {
        let step = || {
            hearing::overhear(&self.order.outbox, self.changes_undone(), || {
                catch_unwind(AssertUnwindSafe(step)).inspect_err(|_| grano_vat::note_panic())
            })
        };
        self.order.attend(self.epoch(), step)
    }

    pub fn epoch(&self) -> Epoch {
        Epoch(self.rollbacks.begun)
    }

    /// Whether memory holds what a panic has left, and has yet to be read again.
    pub fn is_spoiled(&self) -> bool {
        self.rollbacks.begun > self.rollbacks.ended
    }

    pub fn changes_undone(&self) -> u64 {
        self.rollbacks.of_changes
    }

    pub fn undo_change(&mut self) {
        self.rollbacks.of_changes += 1;
    }

    pub fn spoil(&mut self) {
        self.rollbacks.begun += 1;
        self.order.outbox.loss.notify_waiters();
    }

    /// Takes a late answer out of a method's output. What it does before its first wait is part of this step.
    pub fn take_over(&mut self, stake: &Arc<Stake>, output: &mut Output) {
        if let Some(mut late) = output.late.take() {
            let (progress, first) = self.order.attend(self.epoch(), || late::begin(&mut late));
            output.append(first);
            self.late = progress.is_pending().then(|| (late, stake.clone(), self.epoch()));
        }
    }

    /// Queues output behind every save so far.
    pub fn send(&mut self, mut parcel: Parcel) {
        self.order.outbox.owe(take(&mut parcel.output.promises));
        self.order.outbox.queue(parcel);
    }

    /// Lets out what may leave. The thread's own output must not be held.
    pub fn leave(self) {
        let Self { order, rollbacks, late } = self;
        drop(rollbacks);
        if let Some((late, stake, epoch)) = late {
            order.outbox.peer.spawn(late::finish(order.clone(), stake, epoch, late));
        }
        order.outbox.release();
    }
}
