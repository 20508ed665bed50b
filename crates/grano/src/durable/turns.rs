//! Runs a saved object's methods: each is saved if it returns, and undone if it panics.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures_util::FutureExt;
use grano_ledger::Batch;
use grano_vat::turn::{self, Output};
use grano_vat::{BoxFuture, Call, Cap, Error, Method, Pause, Result, Servant};
use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::deferral::{Deferral, Stake};
use super::instances::evict;
use super::objects::not_saved;
use super::outbox::{Outbox, failed, pause_this};
use super::records::ObjectName;
use super::state::{Image, References};
use super::warmth::{Warmer, Warmth};
use crate::{Hosted, Object};

/// An object that can keep its state in the ledger.
pub(super) trait Savable: Object + Serialize + DeserializeOwned {}

impl<O: Object + Serialize + DeserializeOwned> Savable for O {}

/// A saved object that has just been hosted.
pub(super) struct Resident {
    pub object: Cap,
    pub outbox: Arc<Outbox>,
    pub warmth: Warmth,
}

/// Reads a saved object from the ledger and hosts it. This blocks.
pub(super) fn load<O: Savable>(outbox: Arc<Outbox>, name: ObjectName) -> Result<Resident> {
    let (object, image) = read::<O>(&outbox, &name, References::default())?;
    Ok(host(outbox, name, object, image))
}

pub(super) fn host<O: Savable>(outbox: Arc<Outbox>, name: ObjectName, object: O, image: Image) -> Resident {
    let warmth = Warmth::default();
    let home = Home { name, outbox: outbox.clone(), warmer: warmth.warmer() };
    Resident { object: outbox.peer.raw().host(Saved::boxed(object, image, home)), outbox, warmth }
}

fn read<O: Savable>(outbox: &Outbox, name: &ObjectName, references: References) -> Result<(O, Image)> {
    let loading = || Image::load(outbox.term.clone(), outbox.tenant.space, name, references);
    contain("Deserialize", loading)?.ok_or_else(|| not_saved(name))
}

fn contain<T>(code: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(Error::failed(format!("its `{code}` panicked"))))
}

struct Saved<O> {
    object: Hosted<O>,
    image: Mutex<Image>,
    /// Held while a `&self` method's code runs, so that each change is known to be that method's. And held
    /// until a save is queued, so that saves are queued in the order in which they were made.
    overlap: Mutex<Overlap>,
    home: Home,
}

/// The methods that are using the state at once.
#[derive(Default)]
struct Overlap {
    /// Async `&self` methods that are waiting.
    waiting: usize,
    /// Those of them that have changed the state. Nothing is saved while there is one.
    halfway: usize,
    deferral: Option<Arc<Deferral>>,
    /// A panic left a half change in memory, which is read again once the waiting methods have ended.
    is_spoiled: bool,
}

/// One call of a `&self` method.
struct Sharer {
    /// `None` if the method is sure to end with no other halfway.
    stake: Option<Stake>,
    is_waiting: bool,
    has_changed: bool,
}

impl Sharer {
    fn new(stake: Option<Stake>) -> Self {
        Self { stake, is_waiting: false, has_changed: false }
    }
}

type Outcome = std::thread::Result<()>;

/// What stays the same when the state is read again.
#[derive(Clone)]
struct Home {
    name: ObjectName,
    outbox: Arc<Outbox>,
    warmer: Warmer,
}

impl<O: Savable> Saved<O> {
    fn boxed(object: O, image: Image, home: Home) -> Box<dyn Servant> {
        Box::new(Self { object: Hosted(object), image: image.into(), overlap: Mutex::default(), home })
    }

    fn end_exclusive(&self, outcome: Outcome, output: Output) {
        self.end(&mut self.overlap.lock(), outcome, output, |image| image.save(&self.object.0));
        self.release();
    }

    /// Runs a `&self` method to its next wait or its end. It can change the state too, behind a lock or an atomic.
    fn step(
        &self,
        mut guard: MutexGuard<'_, Overlap>,
        sharer: &mut Sharer,
        code: impl FnOnce() -> Poll<Outcome>,
    ) -> Poll<()> {
        let (overlap, outbox) = (&mut *guard, &self.home.outbox);
        let was_halfway = sharer.has_changed;
        overlap.waiting -= usize::from(sharer.is_waiting);
        overlap.halfway -= usize::from(was_halfway);

        let print = || contain("Serialize", || Ok(self.image.lock().print(&self.object.0))).ok().flatten();
        let before = (sharer.stake.is_some() && !was_halfway).then(print);
        let sent = turn::messages_sent();
        let (progress, output) = outbox.begin_turn(code);
        let has_messages = turn::messages_sent() != sent;
        sharer.is_waiting = progress.is_pending();
        if let Some(before) = before.filter(|_| sharer.is_waiting || overlap.halfway > 0) {
            sharer.has_changed = before.is_none() || before != print();
        }

        match progress {
            _ if overlap.is_spoiled => outbox.end_turn(failed(output, &undone_by_a_panic())),
            Poll::Ready(Err(_)) if sharer.has_changed => {
                let references = self.image.lock().references.clone();
                self.undo(overlap, references);
                outbox.end_turn(failed(output, &panicked()));
            }
            Poll::Ready(outcome) if overlap.halfway == 0 => {
                let rows_are_out = overlap.waiting > 0;
                self.end(overlap, outcome, output, |image| {
                    image.save_if_changed(&self.object.0, rows_are_out)
                });
            }
            Poll::Ready(Err(_)) => outbox.end_turn(failed(output, &panicked())),
            Poll::Ready(Ok(())) if sharer.has_changed => {
                let stake = sharer.stake.as_ref().expect("another method is halfway");
                Deferral::join(&mut overlap.deferral, outbox, stake, output, has_messages);
                outbox.end_turn(Output::default());
            }
            // What it sent needs no new save, or cannot wait for one: it may be waiting for those very messages.
            Poll::Ready(Ok(())) | Poll::Pending => outbox.end_turn(match &overlap.deferral {
                Some(deferral) if has_messages && !sharer.has_changed => {
                    deferral.hold_behind_messages(output)
                }
                Some(deferral) if has_messages => {
                    deferral.let_messages_go();
                    output
                }
                _ => output,
            }),
        }

        let is_halfway = sharer.is_waiting && sharer.has_changed;
        overlap.waiting += usize::from(sharer.is_waiting);
        overlap.halfway += usize::from(is_halfway);
        overlap.deferral.iter().filter(|_| is_halfway && !was_halfway).for_each(|it| it.prolong());
        drop(guard);
        self.release();
        if sharer.is_waiting { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Ends a method when no other is halfway.
    fn end(
        &self,
        overlap: &mut Overlap,
        outcome: Outcome,
        output: Output,
        save: impl FnOnce(&mut Image) -> Result<Vec<Batch>>,
    ) {
        let (outbox, mut image) = (&self.home.outbox, self.image.lock());
        if outcome.is_ok() {
            outbox.save(contain("Serialize", || save(&mut image)));
            overlap.deferral.take().inspect(|deferral| deferral.end(Ok(())));
            return outbox.end_turn(output);
        }
        let references = image.references.clone();
        let is_unchanged = contain("Serialize", || save(&mut image)).is_ok_and(|it| it.is_empty())
            && are_exactly(&references, &image.references);
        if !is_unchanged {
            self.undo(overlap, references);
        }
        outbox.end_turn(failed(output, &panicked()));
    }

    /// Undoes every change since the last save. The others may have been built on the one that a panic cut short.
    fn undo(&self, overlap: &mut Overlap, references: References) {
        overlap.is_spoiled = true;
        overlap.deferral.take().inspect(|deferral| deferral.end(Err(undone_by_a_panic())));
        self.home.outbox.peer.spawn(roll_back::<O>(self.home.clone(), references, pause_this()));
    }

    fn release(&self) {
        self.home.warmer.warm_this();
        self.home.outbox.release();
    }
}

fn panicked() -> Error {
    Error::failed("the method panicked")
}

fn undone_by_a_panic() -> Error {
    Error::failed(
        "the call was undone, because a method that ran beside it panicked halfway through a change",
    )
}

/// Unlike `==`, this tells apart references to one object that came through different gates.
fn are_exactly(one: &References, other: &References) -> bool {
    one.iter().count() == other.iter().count()
        && one.iter().zip(other.iter()).all(|(one, other)| one.has_same_path(other))
}

/// Replaces the state with the last one saved. References to the object, and those in it, go on working.
async fn roll_back<O: Savable>(home: Home, references: References, pause: Pause) {
    let (outbox, pause) = (home.outbox.clone(), Arc::new(pause));
    let paused = pause.clone();
    let reloading = move || {
        if !evict(&paused) {
            return Err(Error::failed("a method panicked, and another would not end"));
        }
        let (object, image) = read::<O>(&home.outbox, &home.name, references)?;
        paused.fill(Saved::boxed(object, image, home));
        Ok(())
    };
    let rolling_back = async {
        outbox.settled().await?;
        outbox.tenant.services().blocking(reloading).await
    };
    if let Err(error) = rolling_back.await {
        outbox.unload(&error);
    }
}

impl<O: Savable> Servant for Saved<O> {
    fn method(&self, name: &str) -> Option<Method> {
        self.object.method(name)
    }

    fn call(&self, mut call: Call) {
        let overlap = self.overlap.lock();
        let mut sharer = Sharer::new((overlap.halfway > 0).then(|| Stake::of(&mut call)));
        let call = self.home.outbox.intercept(call);
        let code = || Poll::Ready(catch_unwind(AssertUnwindSafe(|| self.object.call(call))));
        let _ = self.step(overlap, &mut sharer, code);
    }

    fn call_mut(&mut self, call: Call) {
        let call = self.home.outbox.intercept(call);
        let (outcome, output) =
            self.home.outbox.begin_turn(|| catch_unwind(AssertUnwindSafe(|| self.object.call_mut(call))));
        self.end_exclusive(outcome, output);
    }

    fn call_async(&self, mut call: Call) -> BoxFuture<'_> {
        let mut sharer = Sharer::new(Some(Stake::of(&mut call)));
        let call = self.home.outbox.intercept(call);
        Box::pin(async move {
            let mut turn =
                pin!(AssertUnwindSafe(async { self.object.call_async(call).await }).catch_unwind());
            poll_fn(|cx| self.step(self.overlap.lock(), &mut sharer, || turn.as_mut().poll(cx))).await;
        })
    }

    fn call_async_mut(&mut self, call: Call) -> BoxFuture<'_> {
        let call = self.home.outbox.intercept(call);
        Box::pin(async move {
            let (outbox, turn) = (&self.home.outbox, async { self.object.call_async_mut(call).await });
            let (outcome, output) = drive(outbox, turn).await;
            self.end_exclusive(outcome, output);
        })
    }

    fn holds_references(&self) -> bool {
        self.object.holds_references()
    }

    fn trace(&self, visit: &mut dyn FnMut(&Cap)) {
        self.object.trace(visit);
        self.image.lock().references.iter().for_each(visit);
    }

    fn type_name(&self) -> &'static str {
        O::NAME
    }
}

/// Runs an async `&mut self` method to its end. What it sends before a wait leaves without a save: it may be waiting
/// for those very messages, and a panic must still be able to undo its changes.
async fn drive(outbox: &Arc<Outbox>, turn: impl Future<Output = ()>) -> (Outcome, Output) {
    let mut turn = pin!(AssertUnwindSafe(turn).catch_unwind());
    poll_fn(|cx| {
        match outbox.begin_turn(|| turn.as_mut().poll(cx)) {
            (Poll::Ready(outcome), output) => return Poll::Ready((outcome, output)),
            (Poll::Pending, output) => outbox.end_turn(output),
        }
        outbox.release();
        Poll::Pending
    })
    .await
}
