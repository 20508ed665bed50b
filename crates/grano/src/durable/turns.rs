//! Runs a saved object's methods: each is saved if it returns, and undone if it panics.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;

use futures_util::FutureExt;
use grano_ledger::Batch;
use grano_vat::turn::Output;
use grano_vat::{BoxFuture, Call, Cap, Error, Method, Pause, Result, Servant};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::instances::evict;
use super::objects::not_saved;
use super::outbox::{Outbox, pause_this};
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
    /// Held until a save is queued, so that saves are queued in the order in which they were made.
    image: Mutex<Image>,
    /// Async `&self` methods that have not finished.
    readers: AtomicUsize,
    home: Home,
}

/// What stays the same when the state is read again.
#[derive(Clone)]
struct Home {
    name: ObjectName,
    outbox: Arc<Outbox>,
    warmer: Warmer,
}

impl<O: Savable> Saved<O> {
    fn boxed(object: O, image: Image, home: Home) -> Box<dyn Servant> {
        Box::new(Self { object: Hosted(object), image: image.into(), readers: 0.into(), home })
    }

    fn end_exclusive(&self, outcome: std::thread::Result<()>, output: Output) {
        self.end(outcome, output, |image| image.save(&self.object.0));
    }

    /// A `&self` method can change the state too, behind a lock or an atomic.
    fn end_shared(&self, outcome: std::thread::Result<()>, output: Output) {
        self.end(outcome, output, |image| {
            image.save_if_changed(&self.object.0, self.readers.load(SeqCst) > 0)
        });
    }

    fn end(
        &self,
        outcome: std::thread::Result<()>,
        output: Output,
        save: impl FnOnce(&mut Image) -> Result<Vec<Batch>>,
    ) {
        let Home { outbox, warmer, .. } = &self.home;
        let mut image = self.image.lock();
        if outcome.is_ok() {
            outbox.end_turn(contain("Serialize", || save(&mut image)), output);
            drop(image);
        } else {
            let references = image.references.clone();
            let is_unchanged = contain("Serialize", || save(&mut image)).is_ok_and(|it| it.is_empty())
                && are_exactly(&references, &image.references);
            let panicked = Error::failed("the method panicked");
            if is_unchanged {
                outbox.end_turn(Ok(Vec::new()), Output::default());
            } else if self.readers.load(SeqCst) > 0 {
                // They have the state borrowed, and could save what the panic left.
                outbox.end_turn(Err(panicked.clone()), Output::default());
            } else {
                outbox.end_turn(Ok(Vec::new()), Output::default());
                outbox.peer.spawn(roll_back::<O>(self.home.clone(), references, pause_this()));
            }
            drop(image);
            output.fail(panicked);
        }
        warmer.warm_this();
        outbox.release();
    }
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

    fn call(&self, call: Call) {
        let call = self.home.outbox.intercept(call);
        let (outcome, output) =
            self.home.outbox.begin_turn(|| catch_unwind(AssertUnwindSafe(|| self.object.call(call))));
        self.end_shared(outcome, output);
    }

    fn call_mut(&mut self, call: Call) {
        let call = self.home.outbox.intercept(call);
        let (outcome, output) =
            self.home.outbox.begin_turn(|| catch_unwind(AssertUnwindSafe(|| self.object.call_mut(call))));
        self.end_exclusive(outcome, output);
    }

    fn call_async(&self, call: Call) -> BoxFuture<'_> {
        let (outbox, call) = (&self.home.outbox, self.home.outbox.intercept(call));
        Box::pin(async move {
            self.readers.fetch_add(1, SeqCst);
            let turn = async { self.object.call_async(call).await };
            let (outcome, output) = drive(outbox, turn).await;
            self.readers.fetch_sub(1, SeqCst);
            self.end_shared(outcome, output);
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

/// Runs an async method to its end. What it sends before a wait leaves without a save: it may be waiting
/// for those very messages, and a panic must still be able to undo its changes.
async fn drive(outbox: &Arc<Outbox>, turn: impl Future<Output = ()>) -> (std::thread::Result<()>, Output) {
    let mut turn = pin!(AssertUnwindSafe(turn).catch_unwind());
    poll_fn(|cx| {
        match outbox.begin_turn(|| turn.as_mut().poll(cx)) {
            (Poll::Ready(outcome), output) => return Poll::Ready((outcome, output)),
            (Poll::Pending, output) => outbox.end_turn(Ok(Vec::new()), output),
        }
        outbox.release();
        Poll::Pending
    })
    .await
}
