//! A reference that comes back through its membrane to another object than the one that handed it out.
//!
//! It keeps its gates, so an object that stored it would lose it at some later revocation. To show that mistake at
//! once, it is only *borrowed*: running code can use it until the call ends, unless the method says that it keeps it.
//! What was sent by then still arrives.

use std::sync::{Arc, OnceLock};

use event_listener::Event;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, ErrorKind, Result};

use crate::call::Awaits;
use crate::cap::{Cap, Kind};
use crate::gate::Gates;
use crate::membrane::Membrane;
use crate::peer::Peer;
use crate::wait::{notify_all, until};

/// One argument's borrowing, which all its copies share. See `borrow`.
pub(crate) struct Borrowing {
    pub peer: Arc<Peer>,
    pub outcome: OnceLock<Outcome>,
    pub changed: Event,
}

#[derive(PartialEq)]
pub(crate) enum Outcome {
    Kept,
    Over,
}

/// A reference, and the gates that its holder checks on it.
pub struct Parts {
    /// It has the gates that its host checks.
    pub unguarded: Cap,
    /// See [`Cap::guarded_for_good`].
    pub guard: Gates,
    /// See [`Peer::inherit_again`].
    pub inherited: Gates,
}

/// A call's borrowings, which are over when any copy of this is dropped.
#[derive(Clone, Default)]
pub(crate) struct Borrowed(Vec<Arc<Borrowing>>);

impl Borrowed {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, peer: &Arc<Peer>) -> Arc<Borrowing> {
        let borrowing = Borrowing { peer: peer.clone(), outcome: OnceLock::new(), changed: Event::new() };
        self.0.push_mut(Arc::new(borrowing)).clone()
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        for borrowing in self.0.iter().filter(|_| Rule::BorrowForOneCall.holds()) {
            if borrowing.outcome.set(Outcome::Over).is_ok() {
                notify_all(&borrowing.changed);
            }
        }
    }
}

impl Borrowing {
    pub fn is_kept(&self) -> bool {
        self.outcome.get() == Some(&Outcome::Kept)
    }

    fn is_over(&self) -> bool {
        self.outcome.get() == Some(&Outcome::Over)
    }

    pub async fn when_over(self: Arc<Self>) -> Error {
        until(&self.changed, || self.is_over()).await;
        overdue()
    }
}

#[cold]
fn overdue() -> Error {
    mark("a borrowed reference was used after its call");
    Error::new(
        ErrorKind::Invalid,
        "this reference was only borrowed, for a call that has ended: it came back through a share to another \
         object than the one that handed it out. Move it with a method that takes names, or keep it with \
         `Ref::while_shared`",
    )
}

impl Membrane {
    /// The borrowing that a reference behind this guard is under.
    #[inline]
    pub fn borrowed(&self) -> Option<&Arc<Borrowing>> {
        self.borrowing.as_ref().filter(|borrowing| !borrowing.is_kept())
    }

    /// `cap` as it came to the object that borrowed it through this membrane, and has now sent it through again.
    pub fn unborrowed<'a>(&self, cap: &'a Cap) -> &'a Cap {
        match cap.unwrap() {
            Ok((end, Some(guard))) if guard.borrowed().is_some() && guard.gates.is_same_set(&self.gates) => {
                end
            }
            _ => cap.shortest(),
        }
    }

    /// Why running code may no longer use a reference behind this guard.
    #[inline]
    pub fn overdue(&self) -> Option<Error> {
        self.borrowing.as_ref().filter(|borrowing| borrowing.is_over()).map(|_| overdue())
    }
}

impl Cap {
    /// The borrowing that this is under, or will be if it turns out to be coming back to another object.
    #[inline]
    pub(crate) fn borrowing(&self) -> Option<Arc<Borrowing>> {
        let (end, guard) = self.unwrap().ok()?;
        match &end.0 {
            Kind::Promise(promise) if let Awaits::Arrival(Some(it)) = &promise.awaits => Some(it.clone()),
            _ => guard?.borrowing.clone(),
        }
    }

    /// Why running code may no longer use this reference. A promise is judged when it settles.
    #[inline]
    pub(crate) fn overdue(&self) -> Option<Error> {
        self.unwrap().ok()?.1?.overdue()
    }

    /// For a reference that running code passes on. It breaks if it was borrowed for a call that has ended.
    #[inline]
    pub(crate) fn break_if_overdue(&mut self) {
        let Some(borrowing) = self.borrowing().filter(|borrowing| borrowing.is_over()) else { return };
        let judge = |cap: Cap| cap.overdue().map_or(cap, Cap::broken);
        *self = match self.is_pending() {
            true => {
                let later = borrowing.peer.copy_promise(self, Awaits::Arrival(None), |_| false, judge);
                self.mark_like(later)
            }
            false => judge(self.clone()),
        };
    }

    /// Takes a settled reference apart, for a holder that will put it together again after a restart.
    pub fn to_keep(&self) -> Result<Parts> {
        let (end, guard) = self.unwrap()?;
        if guard.as_ref().is_some_and(|guard| guard.borrowed().is_some()) {
            let why = "this reference is only borrowed, since it came back through a share to another object than the \
                       one that handed it out. Move it with a method that takes names, or keep it with `Ref::while_shared`";
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        self.failure().map_or(Ok(()), Err)?;
        let guard = guard.map(|guard| guard.gates.clone()).unwrap_or_default();
        Ok(Parts { unguarded: end.clone(), guard, inherited: end.inherited_gates() })
    }

    /// If the running call has borrowed this reference, it goes on working for as long as the share lasts.
    pub fn keep_while_shared(&self) {
        self.borrowing().into_iter().for_each(|borrowing| _ = borrowing.outcome.set(Outcome::Kept));
    }
}
