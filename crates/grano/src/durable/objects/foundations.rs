//! What ties a facet to the saved objects that it stands on, its *foundations*.
//!
//! Each facet in memory has one gate, which any of its foundations closes. So it needs no gate of theirs, and does not
//! depend on their staying in memory.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use grano_ledger::Batch;
use grano_vat::{Cap, Error, ErrorKind, Gate, Result};
use grano_vat::dep::Mutex;

use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{ObjectName, Space};
use crate::durable::slots::shrink;

/// Ends the error of a restore function that lacked only objects which were never created.
pub(in crate::durable) const NOT_YET: &str = "that may yet be created";

tokio::task_local! {
    /// That of the object whose restore function is running.
    static RESTORING: RefCell<Footing>;
}

/// The gates of the facets in memory, by the saved objects of one peer that they stand on.
#[derive(Default)]
pub(in crate::durable) struct Facets(Mutex<HashMap<ObjectName, Vec<Weak<Gate>>>>);

impl Facets {
    /// Closes the gates of one object's facets, and returns them.
    pub fn close(&self, saved: &ObjectName, why: &Error) -> Vec<Arc<Gate>> {
        let gates: Vec<_> =
            self.0.lock().get(saved).into_iter().flatten().filter_map(Weak::upgrade).collect();
        gates.iter().for_each(|gate| gate.close(why.clone()));
        gates
    }

    /// Whether a facet in memory stands on that object.
    pub fn has(&self, saved: &ObjectName, facet: &Cap) -> bool {
        let is_its = |gate: &Weak<Gate>| facet.gates().iter().any(|its| Arc::as_ptr(its) == gate.as_ptr());
        self.0.lock().get(saved).is_some_and(|gates| gates.iter().any(is_its))
    }

    /// Forgets the gates that have been freed.
    pub fn sweep(&self) {
        let mut all = self.0.lock();
        all.retain(|_, gates| {
            gates.retain(|gate| gate.strong_count() > 0);
            !gates.is_empty()
        });
        shrink(&mut all);
    }
}

/// A facet's gate, and its foundations.
pub(in crate::durable) struct Footing {
    gate: Arc<Gate>,
    on: HashSet<(Space, ObjectName)>,
    /// The refusals of the loads that found nothing.
    misses: Vec<Error>,
    /// One of those objects was deleted, and so can never be found.
    has_lost_one: bool,
}

impl Footing {
    pub fn new(gate: Arc<Gate>) -> Self {
        Self { gate, on: HashSet::new(), misses: Vec::new(), has_lost_one: false }
    }

    /// Adds all that a restore function loads.
    pub async fn gather<T>(self, restore: impl Future<Output = T>) -> (T, Self) {
        let gathering = async {
            let restored = restore.await;
            (restored, RESTORING.with(|it| it.replace_with(|it| Self::new(it.gate.clone()))))
        };
        RESTORING.scope(RefCell::new(self), gathering).await
    }

    /// Adds the saved object that `reference` leads to.
    pub fn add(&mut self, term: &LeaderTerm, space: Space, saved: &ObjectName, reference: &Cap) {
        if self.on.insert((space, saved.clone())) {
            let memory = term.memory(space);
            memory.facets.0.lock().entry(saved.clone()).or_default().push(Arc::downgrade(&self.gate));
        }
        // It may have closed its facets just before.
        if reference.gates().iter().any(|gate| gate.spec().tag == 0 && gate.is_closed()) {
            self.gate.close(Error::not_delivered("a saved object that this one was built on has gone"));
        }
    }

    /// A restore function's error, with the objects that it lacked, however it has put that. A deletion goes by those.
    pub fn explain(&self, error: Error) -> Error {
        let unsaid = self.misses.iter().map(Error::message).filter(|miss| !error.message().contains(miss));
        let hope = (!self.misses.is_empty() && !self.has_lost_one).then_some(NOT_YET);
        let parts: Vec<_> = [error.message()].into_iter().chain(unsaid).chain(hope).collect();
        Error::new(error.kind(), parts.join("; "))
    }

    /// Records its foundations in the index of facets.
    ///
    /// The write is not awaited. Whatever is minted through the facet comes later in the ledger.
    pub fn record(self, term: &LeaderTerm, space: Space, facet: &ObjectName) -> Result<()> {
        let (mut batch, mut is_needed) = (Batch::new(), false);
        for (_, saved) in self.on.iter().filter(|(its, _)| *its == space) {
            let entry = space.facet(saved, facet);
            if term.read::<()>(&entry)?.is_none() {
                batch.put(&entry, &[]);
                // Otherwise it is found by its key too, and the entry only spares a list of holders its restore.
                is_needed |= !facet.is_named_after(saved);
            }
        }
        let written = if batch.is_empty() { Ok(()) } else { term.write(batch).map(drop) };
        if is_needed { written } else { Ok(()) }
    }
}

pub(in crate::durable) fn is_restoring() -> bool {
    RESTORING.try_with(|_| ()).is_ok()
}

/// Ties the object that is being restored, if any, to a saved object that it has loaded.
pub(in crate::durable) fn build_on(term: &LeaderTerm, space: Space, saved: &ObjectName, reference: &Cap) {
    let _ = RESTORING.try_with(|footing| footing.borrow_mut().add(term, space, saved, reference));
}

/// Notes a load that has failed, if an object is being restored.
pub(in crate::durable) fn note_miss(error: &Error, is_deleted: impl FnOnce() -> bool) {
    if error.kind() == ErrorKind::Refused {
        let _ = RESTORING.try_with(|footing| {
            let mut footing = footing.borrow_mut();
            footing.misses.push(error.clone());
            footing.has_lost_one |= is_deleted();
        });
    }
}
