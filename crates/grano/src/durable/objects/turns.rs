//! Runs a saved object's methods: each is saved if it returns, and undone if it panics.

use std::cell::RefCell;
use std::mem::take;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::turn::Output;
use grano_vat::{BoxFuture, Call, Cap, Error, ErrorKind, Method, Pause, Result, Servant};

use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::finding::not_saved;
use crate::durable::objects::instances::evict;
use crate::durable::objects::kinds::Load;
use crate::durable::objects::order::{Order, Turn};
use crate::durable::objects::outbox::{Outbox, pause_this};
use crate::durable::objects::parcel::{Parcel, Stake};
use crate::durable::objects::updates;
use crate::durable::objects::visitors::{Visitors, holds_unsaved};
use crate::durable::objects::warmth::{Warmer, Warmth};
use crate::durable::posts::{self, Books, Desk};
use crate::durable::records::{ObjectName, Space};
use crate::durable::saved_refs::{self, no_posts};
use crate::durable::state::{Image, References};
use crate::glue::{Dispatch, EndsEachTurn};
use crate::{Hosted, Object, OwnedData};

/// An object that can keep its state in the ledger. Its async methods take [`This`](crate::This).
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be saved: it needs `#[derive(grano::Data)]`, and `#[grano::object]` on its `impl` block",
    note = "in generic code, write `T: grano::Savable`"
)]
pub trait Savable: Object + OwnedData {}

impl<O: Object + OwnedData> Savable for O where <O::Interface as Dispatch<O>>::Turns: EndsEachTurn<O> {}

/// The same, once its type has been registered.
pub(in crate::durable) trait Stored: Object + OwnedData {}

impl<O: Object + OwnedData> Stored for O {}

/// A saved object that has just been hosted.
pub(in crate::durable) struct Resident {
    pub object: Cap,
    pub outbox: Arc<Outbox>,
    pub warmth: Warmth,
    pub visitors: Option<Arc<Visitors>>,
}

/// What [`load`] has come to.
pub(in crate::durable) enum Fetched {
    Hosted(Resident),
    /// The save of a migration, and what hosts the object once that has committed.
    Migrated(Vec<Batch>, Box<dyn FnOnce() -> Resident + Send>),
}

/// Reads a saved object from the ledger. This blocks.
pub(in crate::durable) fn load<O: Stored>(outbox: Arc<Outbox>, name: ObjectName) -> Result<Fetched> {
    let (object, mut image) = read::<O>(&outbox, &name, References::default())?;
    if !image.is_migrated() {
        return Ok(Fetched::Hosted(host(outbox, object, image)));
    }
    let save = contain("saved", || outbox.changes(&mut image, &object, no_posts))?;
    Ok(Fetched::Migrated(save.batches, Box::new(|| host(outbox, object, image))))
}

/// Loads a saved object, commits its migration if it has one, and hosts it.
pub(in crate::durable) async fn bring_in(
    load: Load,
    outbox: Arc<Outbox>,
    name: ObjectName,
) -> Result<Resident> {
    let (tenant, term) = (outbox.tenant.clone(), outbox.term.clone());
    let (batches, host) = match tenant.blocking(move || load(outbox, name)).await? {
        Fetched::Hosted(resident) => return Ok(resident),
        Fetched::Migrated(batches, host) => (batches, host),
    };
    let written = async {
        for batch in batches {
            term.write_in_turn(tenant.space, batch).await?;
        }
        Ok(())
    };
    // Also after a failure, since dropping the object may block.
    let written = written.await;
    tenant.services().blocking(move || written.map(|()| host())).await
}

/// Migrates an object in memory, makes the save that [`load`] would write, and drops both.
pub(in crate::durable) fn try_migrating<O: Stored>(
    term: Arc<LeaderTerm>,
    space: Space,
    name: &ObjectName,
) -> Result<()> {
    contain("migrated", || match Image::load::<O>(term.clone(), space, name, References::default())? {
        Some((object, mut image)) => {
            saved_refs::save(&mut image, &object, &term, space, name, no_posts).map(drop)
        }
        None => Ok(()),
    })
}

pub(in crate::durable) fn host<O: Stored>(outbox: Arc<Outbox>, object: O, image: Image) -> Resident {
    let warmth = Warmth::default();
    let visitors = O::holds_references().then(|| Visitors::new(&outbox));
    let home = Home {
        order: Order::new(outbox.clone()),
        warmer: warmth.warmer(),
        visitors: visitors.clone(),
        may_hold_channel: O::SHAPE.may_hold_channel(),
    };
    let object = outbox.peer.raw().host(Saved::boxed(object, image, home));
    outbox.belong_to(&object);
    Resident { object, outbox, warmth, visitors }
}

fn read<O: Stored>(outbox: &Outbox, name: &ObjectName, references: References) -> Result<(O, Image)> {
    let loading = || Image::load(outbox.term.clone(), outbox.tenant.space, name, references);
    contain("loaded", loading)?.ok_or_else(|| not_saved(name))
}

fn contain<T>(what: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(Error::failed(format!("its own code panicked while it was being {what}"))))
}

pub(in crate::durable) struct Saved<O> {
    pub object: Hosted<O>,
    image: Image,
    books: Books,
    home: Home,
}

pub(in crate::durable) type Outcome = std::thread::Result<()>;

/// What stays the same when the state is read again.
#[derive(Clone)]
struct Home {
    order: Arc<Order>,
    warmer: Warmer,
    /// `None` if its type holds no references.
    visitors: Option<Arc<Visitors>>,
    may_hold_channel: bool,
}

impl<O: Stored> Saved<O> {
    fn boxed(object: O, image: Image, home: Home) -> Box<dyn Servant> {
        Box::new(Self { object: Hosted(object), image, books: Books::default(), home })
    }

    fn receive(&self, call: &mut Call) -> Arc<Stake> {
        self.home.visitors.iter().for_each(|visitors| visitors.note(call));
        if self.home.may_hold_channel && (self.is_detached(call.method) || self.answers_later(call.method)) {
            self.home.order.outbox.close_channels_at_the_end();
        }
        self.home.order.outbox.stake_in(call)
    }

    /// For a turn that could change the state, and so may post.
    pub fn desk(&mut self) -> RefCell<Desk> {
        Desk::new(self.home.order.outbox.clone(), take(&mut self.books))
    }

    /// Ends a turn that could change the state: saves that, or undoes it after a panic. Says whether it has changed.
    pub fn settle(&mut self, turn: &mut Turn<'_>, desk: RefCell<Desk>, has_panicked: bool) -> bool {
        let Self { object, image, books, home } = self;
        let mut desk = scopeguard::guard(desk.into_inner(), |desk| *books = desk.into_books());
        home.warmer.warm_this();
        if !has_panicked {
            let post = |batch: &mut _| desk.write(batch);
            let changes = contain("saved", || Ok(home.order.outbox.changes(image, &object.0, post)));
            let changes =
                changes.unwrap_or_else(|panic| Err(Error::new(ErrorKind::Invalid, panic.message())));
            let changes = changes.map_err(|why| desk.blame(why));
            let has_changed = !changes.as_ref().is_ok_and(|save| save.batches.is_empty());
            home.order.outbox.save(changes);
            return has_changed;
        } else if !has_unsaved::<O>() && contain("saved", || Ok(image.shows(&object.0))) == Ok(true) {
            return false;
        }
        // This save is thrown away. It finds which of the references in memory are not in unsaved fields.
        let references = image.references.clone();
        let _ = contain("saved", || image.save(&object.0));
        drop(desk);
        turn.undo_change();
        self.read_again(turn, references);
        true
    }

    /// The same for a turn that could only read. That can still change an unsaved field, as through a lock.
    pub fn settle_reading(&self, turn: &mut Turn<'_>, has_panicked: bool) {
        self.home.warmer.warm_this();
        if has_panicked && has_unsaved::<O>() {
            self.read_again(turn, self.image.references.clone());
        }
    }

    fn read_again(&self, turn: &mut Turn<'_>, references: References) {
        let Self { object, image, home, .. } = self;
        let loses_references =
            contain("traced", || Ok(holds_unsaved(object, &image.references))).unwrap_or(true);
        turn.spoil();
        home.order.outbox.peer.spawn(roll_back::<O>(
            home.clone(),
            references,
            loses_references,
            pause_this(),
        ));
    }
}

/// Nothing can tell whether such a field has changed.
fn has_unsaved<O: Stored>() -> bool {
    O::SHAPE.finds(|shape| shape.has_unsaved)
}

/// Sends what a method has sent.
fn end(mut turn: Turn<'_>, stake: Arc<Stake>, outcome: &Outcome, output: Output, has_changed: bool) {
    let parcel = Parcel::new(output, Some(stake));
    turn.send(if outcome.is_ok() { parcel.of_a_turn(has_changed) } else { parcel.panicked() });
    turn.leave();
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
        self.object.method(name).or_else(|| posts::method(name))
    }

    /// A post's own method is checked when it is opened.
    fn allows(&self, method: &str, role: &str) -> bool {
        self.object.allows(method, role) || posts::method(method).is_some()
    }

    fn answers_later(&self, method: u32) -> bool {
        self.object.answers_later(method)
    }

    fn call(&self, mut call: Call) {
        let (stake, mut turn) = (self.receive(&mut call), self.home.order.enter());
        let (outcome, mut output) = turn.attempt(|| self.object.call(call));
        turn.take_over(&stake, &mut output);
        self.settle_reading(&mut turn, outcome.is_err());
        end(turn, stake, &outcome, output, false);
    }

    fn call_mut(&mut self, mut call: Call) {
        let order = self.home.order.clone();
        let (stake, mut turn) = (self.receive(&mut call), order.enter());
        let desk = self.desk();
        let (outcome, mut output) =
            turn.attempt(|| Desk::attend(&desk, || posts::open(&desk, &mut self.object.0, call)));
        turn.take_over(&stake, &mut output);
        let undoing = desk.borrow().undoing(outcome.is_err());
        let has_changed = self.settle(&mut turn, desk, outcome.is_err() || undoing.is_some());
        let Some(why) = undoing else { return end(turn, stake, &outcome, output, has_changed) };
        turn.send(Parcel::new(output, Some(stake)).undone(why));
        turn.leave();
    }

    fn forwarding_methods(&self) -> &'static [&'static str] {
        self.object.forwarding_methods()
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
        self.image.references.iter().for_each(visit);
    }

    fn namer(&self) -> grano_vat::Namer {
        |index| match posts::method_name(index) {
            Some(name) => Some(format!("{}.{name}", <O::Interface as crate::Interface>::NAME)),
            None => crate::object::method_name::<O>(index),
        }
    }

    fn type_name(&self) -> &'static str {
        O::NAME
    }
}
