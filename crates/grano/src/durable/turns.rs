//! Runs a saved object's methods: each is saved if it returns, and undone if it panics.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use grano_vat::turn::{self, Output};
use grano_vat::{BoxFuture, Call, Cap, Error, Method, Pause, Result, Servant};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::instances::evict;
use super::objects::not_saved;
use super::order::{Order, Turn};
use super::outbox::{Outbox, pause_this};
use super::parcel::{Parcel, Stake};
use super::records::ObjectName;
use super::state::{Image, References};
use super::updates;
use super::visitors::{Visitors, holds_unsaved};
use super::warmth::{Warmer, Warmth};
use crate::glue::{Dispatch, EndsEachTurn};
use crate::{Hosted, Object};

/// An object that can keep its state in the ledger. Its async methods take [`This`](crate::This).
pub trait Savable: Object + Serialize + DeserializeOwned {}

impl<O: Object + Serialize + DeserializeOwned> Savable for O where
    <O::Interface as Dispatch<O>>::Turns: EndsEachTurn<O>
{
}

/// The same, once its type has been registered.
pub(super) trait Stored: Object + Serialize + DeserializeOwned {}

impl<O: Object + Serialize + DeserializeOwned> Stored for O {}

/// A saved object that has just been hosted.
pub(super) struct Resident {
    pub object: Cap,
    pub outbox: Arc<Outbox>,
    pub warmth: Warmth,
    pub visitors: Option<Arc<Visitors>>,
}

/// Reads a saved object from the ledger and hosts it. This blocks.
pub(super) fn load<O: Stored>(outbox: Arc<Outbox>, name: ObjectName) -> Result<Resident> {
    let (object, image) = read::<O>(&outbox, &name, References::default())?;
    Ok(host(outbox, object, image))
}

pub(super) fn host<O: Stored>(outbox: Arc<Outbox>, object: O, image: Image) -> Resident {
    let warmth = Warmth::default();
    let visitors = O::holds_references().then(|| Visitors::new(&outbox));
    let home =
        Home { order: Order::new(outbox.clone()), warmer: warmth.warmer(), visitors: visitors.clone() };
    let object = outbox.peer.raw().host(Saved::boxed(object, image, home));
    outbox.belong_to(&object);
    Resident { object, outbox, warmth, visitors }
}

fn read<O: Stored>(outbox: &Outbox, name: &ObjectName, references: References) -> Result<(O, Image)> {
    let loading = || Image::load(outbox.term.clone(), outbox.tenant.space, name, references);
    contain("Deserialize", loading)?.ok_or_else(|| not_saved(name))
}

fn contain<T>(code: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(Error::failed(format!("its `{code}` panicked"))))
}

pub(super) struct Saved<O> {
    pub object: Hosted<O>,
    image: Mutex<Image>,
    home: Home,
}

pub(super) type Outcome = std::thread::Result<()>;

/// What stays the same when the state is read again.
#[derive(Clone)]
struct Home {
    order: Arc<Order>,
    warmer: Warmer,
    /// `None` if its type holds no references.
    visitors: Option<Arc<Visitors>>,
}

/// Runs the program's code, and keeps back what it sends.
pub(super) fn attempt(code: impl FnOnce()) -> (Outcome, Output) {
    turn::hold_output(|| catch_unwind(AssertUnwindSafe(code)))
}

impl<O: Stored> Saved<O> {
    fn boxed(object: O, image: Image, home: Home) -> Box<dyn Servant> {
        Box::new(Self { object: Hosted(object), image: image.into(), home })
    }

    fn receive(&self, call: &mut Call) -> Arc<Stake> {
        self.home.visitors.iter().for_each(|visitors| visitors.note(call));
        self.home.order.outbox.stake_in(call)
    }

    /// Ends a turn that may have changed the state: saves that, or undoes it after a panic. Says whether it had.
    pub fn settle(&self, turn: &mut Turn<'_>, has_panicked: bool, is_exclusive: bool) -> bool {
        let (mut image, state) = (self.image.lock(), &self.object.0);
        let references = has_panicked.then(|| image.references.clone());
        // A `HashMap` that has just been loaded has other bytes than were saved, which is no reason to undo anything.
        let changes = contain("Serialize", || match is_exclusive && !has_panicked {
            true => image.save(state),
            false => image.save_if_changed(state, false),
        });
        let is_unchanged = changes.as_ref().is_ok_and(Vec::is_empty);
        match references {
            None => self.home.order.outbox.save(changes),
            Some(references) if is_unchanged && are_exactly(&references, &image.references) => {}
            Some(references) => self.undo(turn, references, &image),
        }
        self.home.warmer.warm_this();
        !is_unchanged
    }

    /// `references` are those of the last save. `spoiled` has tried to save the present state, and so knows its own.
    fn undo(&self, turn: &mut Turn<'_>, references: References, spoiled: &Image) {
        let loses_references =
            contain("Trace", || Ok(holds_unsaved(&self.object, &spoiled.references))).unwrap_or(true);
        turn.spoil();
        let rolling_back = roll_back::<O>(self.home.clone(), references, loses_references, pause_this());
        self.home.order.outbox.peer.spawn(rolling_back);
    }

    fn end(
        &self,
        mut turn: Turn<'_>,
        stake: Arc<Stake>,
        (outcome, mut output): (Outcome, Output),
        is_exclusive: bool,
    ) {
        turn.take_over(&stake, &mut output);
        let has_changed = self.settle(&mut turn, outcome.is_err(), is_exclusive);
        let parcel = Parcel::new(output, Some(stake));
        turn.send(if outcome.is_ok() { parcel.of_a_turn(has_changed) } else { parcel.panicked() });
        turn.leave();
    }
}

/// Unlike `==`, this tells apart references to one object that came through different gates.
fn are_exactly(one: &References, other: &References) -> bool {
    one.iter().count() == other.iter().count()
        && one.iter().zip(other.iter()).all(|(one, other)| one.has_same_path(other))
}

/// Replaces the state with the last one saved. The references that were saved in it go on working.
async fn roll_back<O: Stored>(home: Home, references: References, loses_references: bool, pause: Pause) {
    let (order, pause) = (home.order.clone(), Arc::new(pause));
    let (paused, dismissed) = (pause.clone(), home.visitors.clone().filter(|_| loses_references));
    let reloading = move || {
        if !evict(&paused) {
            return Err(Error::failed("a method panicked, and another would not end"));
        }
        let outbox = &home.order.outbox;
        let (object, image) = read::<O>(outbox, &outbox.name, references)?;
        paused.fill(Saved::boxed(object, image, home));
        Ok(())
    };
    let outbox = &order.outbox;
    let rolling_back = async {
        outbox.settled().await?;
        outbox.tenant.services().blocking(reloading).await
    };
    let outcome = rolling_back.await;
    match (&outcome, dismissed) {
        (Err(error), _) => outbox.unload(error),
        (Ok(()), Some(visitors)) => visitors.dismiss(outbox),
        (Ok(()), None) => {}
    }
    order.end_rollback(outcome.is_ok());
}

impl<O: Stored> Servant for Saved<O> {
    fn method(&self, name: &str) -> Option<Method> {
        self.object.method(name)
    }

    fn answers_later(&self, method: u32) -> bool {
        self.object.answers_later(method)
    }

    fn call(&self, mut call: Call) {
        let (stake, turn) = (self.receive(&mut call), self.home.order.enter());
        self.end(turn, stake, attempt(|| self.object.call(call)), false);
    }

    fn call_mut(&mut self, mut call: Call) {
        let (stake, turn) = (self.receive(&mut call), self.home.order.enter());
        let ran = attempt(|| self.object.call_mut(call));
        self.end(turn, stake, ran, true);
    }

    fn is_detached(&self, method: u32) -> bool {
        self.object.is_detached(method)
    }

    fn call_detached(&self, mut call: Call) -> BoxFuture<'static> {
        let stake = self.receive(&mut call);
        self.home.warmer.warm_this();
        Box::pin(updates::run::<O>(self.home.order.clone(), stake, call))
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
