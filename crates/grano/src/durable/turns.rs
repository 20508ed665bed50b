//! Runs a saved object's methods: each is saved if it returns, and undone if it panics.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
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
use super::overlap::{Overlap, Turn};
use super::parcel::{Parcel, Stake};
use super::records::ObjectName;
use super::state::{Image, References};
use super::visitors::{Visitors, holds_unsaved};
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
    pub visitors: Option<Arc<Visitors>>,
}

/// Reads a saved object from the ledger and hosts it. This blocks.
pub(super) fn load<O: Savable>(outbox: Arc<Outbox>, name: ObjectName) -> Result<Resident> {
    let (object, image) = read::<O>(&outbox, &name, References::default())?;
    Ok(host(outbox, object, image))
}

pub(super) fn host<O: Savable>(outbox: Arc<Outbox>, object: O, image: Image) -> Resident {
    let warmth = Warmth::default();
    let visitors = O::holds_references().then(|| Visitors::new(&outbox));
    let home = Home { outbox: outbox.clone(), warmer: warmth.warmer(), visitors: visitors.clone() };
    let object = outbox.peer.raw().host(Saved::boxed(object, image, home));
    outbox.belong_to(&object);
    Resident { object, outbox, warmth, visitors }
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
    overlap: Arc<Overlap>,
    home: Home,
}

/// One call of a `&self` method.
struct Sharer {
    stake: Arc<Stake>,
    is_async: bool,
    is_waiting: bool,
    /// See [`Turn::wait`].
    waiter: Option<Arc<()>>,
}

type Outcome = std::thread::Result<()>;

/// What stays the same when the state is read again.
#[derive(Clone)]
struct Home {
    outbox: Arc<Outbox>,
    warmer: Warmer,
    /// `None` if its type holds no references.
    visitors: Option<Arc<Visitors>>,
}

impl<O: Savable> Saved<O> {
    fn boxed(object: O, image: Image, home: Home) -> Box<dyn Servant> {
        let overlap = Overlap::new(home.outbox.clone());
        Box::new(Self { object: Hosted(object), image: image.into(), overlap, home })
    }

    fn receive(&self, call: &mut Call) -> Arc<Stake> {
        self.home.visitors.iter().for_each(|visitors| visitors.note(call));
        self.home.outbox.stake_in(call)
    }

    fn share(&self, call: &mut Call, is_async: bool) -> Sharer {
        Sharer { stake: self.receive(call), is_async, is_waiting: false, waiter: None }
    }

    fn end_exclusive(&self, mut turn: Turn<'_>, stake: Arc<Stake>, outcome: Outcome, output: Output) {
        // A `HashMap` that has just been loaded has other bytes than were saved, which is no reason to undo anything.
        let (state, has_panicked) = (&self.object.0, outcome.is_err());
        let save = |image: &mut Image| {
            if has_panicked { image.save_if_changed(state, false) } else { image.save(state) }
        };
        self.end(&mut turn, stake, outcome, output, save);
        self.leave(turn);
    }

    /// Runs a `&self` method to its next wait or its end. It can change the state too, behind a lock or an atomic.
    fn step(&self, sharer: &mut Sharer, code: impl FnOnce() -> Poll<Outcome>) -> Poll<()> {
        let (mut turn, stake) = (self.overlap.enter(), &sharer.stake);
        let was_halfway = stake.has_changed();
        turn.waiting -= usize::from(sharer.is_waiting);
        turn.halfway -= usize::from(was_halfway);

        let print = || contain("Serialize", || Ok(self.image.lock().print(&self.object.0))).ok().flatten();
        let before = ((sharer.is_async || turn.halfway > 0) && !was_halfway).then(print);
        let (progress, output) = turn.run(stake, code);
        sharer.is_waiting = progress.is_pending();
        if let Some(before) = before.filter(|_| sharer.is_waiting || turn.halfway > 0 || turn.is_spoiled)
            && (before.is_none() || before != print())
        {
            stake.note_change();
        }
        let is_halfway = sharer.is_waiting && stake.has_changed();
        turn.waiting += usize::from(sharer.is_waiting);
        turn.halfway += usize::from(is_halfway);

        let parcel = |output| Parcel::new(output, Some(stake.clone()));
        match progress {
            Poll::Pending if turn.is_spoiled => turn.send(Parcel::new(output, None).undone_by_a_panic()),
            Poll::Pending => turn.wait(output, sharer.waiter.get_or_insert_default()),
            _ if turn.is_spoiled => turn.send_undone(parcel(output).of_its_method()),
            Poll::Ready(Err(_)) if stake.has_changed() => {
                let mut image = self.image.lock();
                let references = image.references.clone();
                let _ = contain("Serialize", || image.save_if_changed(&self.object.0, true));
                self.undo(&mut turn, references, &image);
                turn.send(parcel(output).panicked());
            }
            Poll::Ready(outcome) if turn.halfway == 0 => {
                let rows_are_out = turn.waiting > 0;
                self.end(&mut turn, stake.clone(), outcome, output, |image| {
                    image.save_if_changed(&self.object.0, rows_are_out)
                });
            }
            Poll::Ready(Err(_)) => turn.send(parcel(output).panicked()),
            // Even if it changed nothing, what it sent may show the other's half change.
            Poll::Ready(Ok(())) => turn.send(parcel(output).of_its_method()),
        }
        if is_halfway && !was_halfway {
            turn.prolong();
        } else if !sharer.is_waiting {
            sharer.waiter = None;
        }
        self.leave(turn);
        if sharer.is_waiting { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Ends a method when no other is halfway.
    fn end(
        &self,
        turn: &mut Turn<'_>,
        stake: Arc<Stake>,
        outcome: Outcome,
        output: Output,
        save: impl FnOnce(&mut Image) -> Result<Vec<Batch>>,
    ) {
        let mut image = self.image.lock();
        let references = outcome.is_err().then(|| image.references.clone());
        let changes = contain("Serialize", || save(&mut image));
        let is_unchanged = changes.as_ref().is_ok_and(Vec::is_empty);
        let Some(references) = references else {
            if !is_unchanged {
                stake.note_change();
            }
            self.home.outbox.save(changes);
            turn.all_saved();
            return turn.send(Parcel::new(output, Some(stake)).of_its_method());
        };
        if is_unchanged && are_exactly(&references, &image.references) {
            turn.all_saved();
        } else {
            self.undo(turn, references, &image);
        }
        turn.send(Parcel::new(output, Some(stake)).panicked());
    }

    /// Undoes every change since the last save. The others may have been built on the one that a panic cut short.
    ///
    /// `references` are those of the last save. `spoiled` has tried to save the present state, and so knows its own.
    fn undo(&self, turn: &mut Turn<'_>, references: References, spoiled: &Image) {
        let loses_references =
            contain("Trace", || Ok(holds_unsaved(&self.object, &spoiled.references))).unwrap_or(true);
        turn.spoil();
        self.home.outbox.peer.spawn(roll_back::<O>(
            self.home.clone(),
            self.overlap.clone(),
            references,
            loses_references,
            pause_this(),
        ));
    }

    fn leave(&self, turn: Turn<'_>) {
        self.home.warmer.warm_this();
        turn.leave();
    }
}

/// Unlike `==`, this tells apart references to one object that came through different gates.
fn are_exactly(one: &References, other: &References) -> bool {
    one.iter().count() == other.iter().count()
        && one.iter().zip(other.iter()).all(|(one, other)| one.has_same_path(other))
}

/// Replaces the state with the last one saved. The references that were saved in it go on working.
async fn roll_back<O: Savable>(
    home: Home,
    spoiled: Arc<Overlap>,
    references: References,
    loses_references: bool,
    pause: Pause,
) {
    let (outbox, pause) = (home.outbox.clone(), Arc::new(pause));
    let (paused, dismissed) = (pause.clone(), home.visitors.clone().filter(|_| loses_references));
    let reloading = move || {
        if !evict(&paused) {
            return Err(Error::failed("a method panicked, and another would not end"));
        }
        if spoiled.has_lost_one_way() {
            return Err(Error::failed("a method panicked, which undid a one-way message that ran beside it"));
        }
        let (object, image) = read::<O>(&home.outbox, &home.outbox.name, references)?;
        paused.fill(Saved::boxed(object, image, home));
        Ok(())
    };
    let rolling_back = async {
        outbox.settled().await?;
        outbox.tenant.services().blocking(reloading).await
    };
    if let Err(error) = rolling_back.await {
        outbox.unload(&error);
    } else if let Some(visitors) = dismissed {
        visitors.dismiss(&outbox);
    }
}

impl<O: Savable> Servant for Saved<O> {
    fn method(&self, name: &str) -> Option<Method> {
        self.object.method(name)
    }

    fn answers_later(&self, method: u32) -> bool {
        self.object.answers_later(method)
    }

    fn call(&self, mut call: Call) {
        let mut sharer = self.share(&mut call, false);
        let code = || Poll::Ready(catch_unwind(AssertUnwindSafe(|| self.object.call(call))));
        let _ = self.step(&mut sharer, code);
    }

    fn call_mut(&mut self, mut call: Call) {
        let (stake, mut turn) = (self.receive(&mut call), self.overlap.enter());
        let (outcome, output) =
            turn.run(&stake, || catch_unwind(AssertUnwindSafe(|| self.object.call_mut(call))));
        self.end_exclusive(turn, stake, outcome, output);
    }

    fn call_async(&self, mut call: Call) -> BoxFuture<'_> {
        let mut sharer = self.share(&mut call, true);
        Box::pin(async move {
            let method = AssertUnwindSafe(async { self.object.call_async(call).await }).catch_unwind();
            let mut method = pin!(Some(method));
            let steps = poll_fn(|cx| {
                self.step(&mut sharer, || {
                    method.as_mut().as_pin_mut().expect("it has not been stopped").poll(cx)
                })
            });
            tokio::select! {
                biased;
                () = steps => {}
                () = self.overlap.holds_up_a_rollback() => {
                    let _ = self.step(&mut sharer, || Poll::Ready(catch_unwind(AssertUnwindSafe(|| method.set(None)))));
                }
            }
        })
    }

    fn call_async_mut(&mut self, mut call: Call) -> BoxFuture<'_> {
        let stake = self.receive(&mut call);
        Box::pin(async move {
            let _errand = self.home.outbox.term.tenure.errand();
            let method = async { self.object.call_async_mut(call).await };
            let (outcome, output) = drive(&self.overlap, &stake, method).await;
            let mut turn = self.overlap.enter();
            turn.halfway = 0;
            self.end_exclusive(turn, stake, outcome, output);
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

/// Runs an async `&mut self` method to its end. Its changes cannot be looked at meanwhile, so it counts as halfway.
async fn drive(
    overlap: &Arc<Overlap>,
    stake: &Arc<Stake>,
    method: impl Future<Output = ()>,
) -> (Outcome, Output) {
    let mut method = pin!(AssertUnwindSafe(method).catch_unwind());
    poll_fn(|cx| {
        let mut turn = overlap.enter();
        turn.halfway = 1;
        let (progress, mut output) = turn.run(stake, || method.as_mut().poll(cx));
        if progress.is_pending() {
            turn.send_unsaved(Parcel::new(std::mem::take(&mut output), None));
        }
        turn.leave();
        progress.map(|outcome| (outcome, output))
    })
    .await
}
