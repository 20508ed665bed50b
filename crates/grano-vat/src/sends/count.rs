//! One reference's counts, and one message's place in them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use grano_proto::Following;
use grano_wire::{Error, ErrorKind, Lost, Result};
use grano_proto::dep::{Mutex, MutexGuard};

use crate::cap::once_arc::OnceArc;
use crate::cap::{Cap, Object};
use crate::owed::Account;

/// With no weak count, it takes 32 bytes and not 48.
pub(crate) type SharedSends = triomphe::Arc<Sends>;

/// Millions of references may have one, and few lose anything.
#[derive(Default)]
pub(crate) struct Sends {
    pending: AtomicU64,
    /// Whose node reports what nobody has been told of.
    pub(super) sender: OnceArc<Account>,
    rare: OnceArc<Extra>,
}

#[derive(Default)]
struct Extra {
    rare: Mutex<Rare>,
    /// Present for a neighbour's reference that follows, which has no word to spare.
    following: Option<Arc<Following<Cap>>>,
}

// SAFETY: the compiler checks the fields, below. They lead to all of a node's tables, and a program that had to follow
// them there would reach the compiler's recursion limit.
unsafe impl Send for Sends {}
unsafe impl Sync for Sends {}
const _: fn(&Sends) -> [&(dyn Send + Sync); 3] = |Sends { pending, sender, rare }| [pending, sender, rare];

#[derive(Default)]
struct Rare {
    lost: Lost,
    /// The reason for the latest.
    why: Option<Error>,
    /// The most that its holder has been told of.
    told: Lost,
    /// Those of the promises that have settled on its reference.
    parts: Vec<SharedSends>,
    is_part: bool,
}

/// A one-way message that has yet to start. Dropping this leaves it unconfirmed for good.
pub struct Counted(Option<Place>);

enum Place {
    Of(SharedSends),
    /// A peer's own plain reference is just its object, which has no word to spare. It gets counts at its first loss.
    Own(Arc<Object>),
}

impl Counted {
    #[inline]
    pub(crate) fn of(sends: SharedSends) -> Counted {
        sends.pending.fetch_add(1, Relaxed);
        Counted(Some(Place::Of(sends)))
    }

    #[inline]
    pub(super) fn own(object: Arc<Object>) -> Counted {
        Counted(Some(Place::Own(object)))
    }

    /// It has started, or its sender is being told that it was not accepted.
    #[inline]
    pub(crate) fn clear(mut self) {
        if let Some(Place::Of(sends)) = self.0.take() {
            sends.pending.fetch_sub(1, Release);
        }
    }

    /// It did not start, unless the error says that its outcome is unknown.
    #[cold]
    pub(crate) fn lose(mut self, why: &Error) {
        self.count(why.kind() != ErrorKind::OutcomeUnknown, Some(why));
    }

    #[inline]
    pub(crate) fn settle(self, loss: Option<&Error>) {
        match loss {
            None => self.clear(),
            Some(why) => self.lose(why),
        }
    }

    fn count(&mut self, is_certain: bool, why: Option<&Error>) {
        let (sends, pending) = match self.0.take() {
            Some(Place::Of(sends)) => (sends, 1),
            Some(Place::Own(object)) => (object.sends(), 0),
            None => return,
        };
        let lost = Lost { not_started: is_certain.into(), unconfirmed: (!is_certain).into() };
        sends.sender.get().into_iter().for_each(|sender| *sender.lost_sends.lock() += lost);
        let mut rare = sends.rare();
        rare.lost += lost;
        rare.why = why.cloned().or(rare.why.take());
        // Under the lock, so that nobody counts it twice or not at all.
        sends.pending.fetch_sub(pending, Release);
    }
}

impl Drop for Counted {
    #[inline]
    fn drop(&mut self) {
        if self.0.is_some() {
            self.count(false, None);
        }
    }
}

impl Sends {
    pub fn of_follower(sender: &Arc<Account>, following: Following<Cap>) -> SharedSends {
        let sends = Sends::default();
        sends.sender.set(sender);
        sends.rare.set(&Arc::new(Extra { following: Some(following.into()), ..Extra::default() }));
        SharedSends::new(sends)
    }

    #[inline]
    pub fn following(&self) -> Option<&Arc<Following<Cap>>> {
        self.rare.get()?.following.as_ref()
    }

    fn rare(&self) -> MutexGuard<'_, Rare> {
        if self.rare.get().is_none() {
            self.rare.set(&Arc::default());
        }
        self.rare.get().expect("just set").rare.lock()
    }

    /// Its losses with those of its parts, and how many messages of them all are pending.
    fn gather(&self) -> (MutexGuard<'_, Rare>, u64) {
        let mut rare = self.rare();
        let mut pending = self.pending.load(Acquire);
        for part in std::mem::take(&mut rare.parts) {
            // First, since nothing can add to a part that only this has.
            let is_needed = SharedSends::count(&part) > 1;
            let (mut theirs, more) = part.gather();
            rare.lost += std::mem::take(&mut theirs.lost);
            rare.told += std::mem::take(&mut theirs.told);
            rare.why = theirs.why.take().or(rare.why.take());
            pending += more;
            drop(theirs);
            rare.parts.extend((is_needed || more > 0).then_some(part));
        }
        (rare, pending)
    }

    /// Takes on the counts of a promise that has settled on its reference.
    pub(super) fn adopt(&self, part: &SharedSends) {
        // Two promises in a chain may both pass it on.
        if std::mem::replace(&mut part.rare().is_part, true) {
            return;
        }
        let mut rare = self.rare();
        if rare.parts.len() == rare.parts.capacity() {
            drop(rare);
            rare = self.gather().0;
            let live = rare.parts.len();
            rare.parts.reserve(live);
        }
        rare.parts.push(part.clone());
    }

    /// Puts the counts on an error that its holder is getting.
    pub(super) fn tell(&self, error: Error, has_broken: bool) -> Error {
        if self.pending.load(Acquire) == 0 && self.rare.get().is_none() {
            return error.with_lost(Lost::default());
        }
        let (mut rare, pending) = self.gather();
        let mut all = rare.lost;
        *if error.follows_all_starts() { &mut all.not_started } else { &mut all.unconfirmed } += pending;
        // On a reference that works, those that are pending must not hide later losses.
        let told = if has_broken { all } else { rare.lost };
        if told.total() >= rare.told.total() {
            rare.told = told;
        }
        error.with_lost(all)
    }

    /// Its losses, unless a message is pending.
    pub fn settled(&self) -> Option<Lost> {
        let (rare, pending) = self.gather();
        (pending == 0).then_some(rare.lost)
    }

    /// How many its holder has been told of.
    pub(super) fn told(&self) -> u64 {
        self.rare.get().map_or(0, |_| self.gather().0.told.total())
    }

    /// For a flush that has reached its object. It fails if more than `told` are lost.
    pub(super) fn check(&self, told: u64) -> Result<()> {
        let rare = self.rare.get().map(|_| self.gather().0).filter(|rare| rare.lost.total() > told);
        let Some(why) = rare.map(|rare| rare.why.clone()) else { return Ok(()) };
        // Its kind must not say that the reference has ended.
        let error = match why {
            Some(why) if why.kind() == ErrorKind::Invalid => why,
            Some(why) => Error::failed(why.message()),
            None => Error::failed("no word came of an earlier message"),
        };
        Err(self.tell(error, false))
    }
}

impl Drop for Sends {
    fn drop(&mut self) {
        if self.rare.get().is_none() {
            return;
        }
        let Rare { lost, told, why, .. } = &*self.gather().0;
        let untold = lost.total().saturating_sub(told.total());
        let unconfirmed = untold.min(lost.unconfirmed.saturating_sub(told.unconfirmed));
        if untold > 0 {
            let lost = Lost { not_started: untold - unconfirmed, unconfirmed };
            super::report::untold(self.sender.get(), lost, why.as_ref());
        }
    }
}
