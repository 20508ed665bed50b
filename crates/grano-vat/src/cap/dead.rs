//! Frees an object that only its neighbours' dead references keep.
//!
//! A reference on the object's own node points straight at it, and nothing can take that pointer away. So this counts
//! the dead ones, and if they are all that is left, takes the object's state out. The references keep the empty shell.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_wire::Time;

use crate::cap::Gated;
use crate::vat::Vat;

const EVERY: Duration = Duration::from_secs(5);

/// References looked at by one job.
const SLICE: usize = 1024;

/// The references with gates that peers of this node hold to each other's objects.
#[derive(Default)]
pub(crate) struct Neighbourly {
    references: Vec<Weak<Gated>>,
    cursor: usize,
    /// [`Time::NEVER`] during a search.
    next_search: Time,
}

impl Neighbourly {
    #[inline]
    pub fn add(&mut self, reference: &Arc<Gated>) {
        // Most are short-lived, and each entry keeps an allocation. So each new one checks two others.
        for _ in 0..self.references.len().min(2) {
            self.cursor = self.cursor.checked_sub(1).unwrap_or(usize::MAX).min(self.references.len() - 1);
            if self.references[self.cursor].strong_count() == 0 {
                self.references.swap_remove(self.cursor);
            }
        }
        self.references.push(Arc::downgrade(reference));
    }
}

impl Vat {
    /// Starts a search if one is due.
    pub(crate) fn find_dead_references(self: &Arc<Self>) {
        let mut books = self.books.lock();
        let all = &mut books.neighbourly;
        if !all.references.is_empty() && self.now() >= all.next_search {
            all.next_search = Time::NEVER;
            let waiting = std::mem::take(&mut all.references);
            drop(books);
            Search { vat: self.clone(), waiting, dead: BTreeMap::new() }.resume();
        }
    }
}

struct Search {
    vat: Arc<Vat>,
    waiting: Vec<Weak<Gated>>,
    /// By their objects' addresses. They are held, so that no live reference can take the place of one in its object's count.
    dead: BTreeMap<usize, Vec<Arc<Gated>>>,
}

impl Search {
    fn resume(mut self) {
        self.vat.clone().chore(move || {
            let slice = self.waiting.split_off(self.waiting.len().saturating_sub(SLICE));
            let kept: Vec<_> =
                slice.into_iter().filter(|it| it.upgrade().is_some_and(|it| self.look_at(it))).collect();
            let mut books = self.vat.books.lock();
            books.neighbourly.references.extend(kept);
            if self.waiting.is_empty() {
                books.neighbourly.next_search = self.vat.now() + EVERY;
            } else {
                drop(books);
                self.resume();
            }
        });
    }

    /// Returns whether to look at it again.
    fn look_at(&mut self, reference: Arc<Gated>) -> bool {
        // Until then it may be on its way back to be restored.
        let (now, grace) = (self.vat.now(), self.vat.config.lease + self.vat.config.cert_ttl);
        if reference.gates.found_dead(now).is_none_or(|since| now - since < grace) {
            return true;
        }
        let dead = self.dead.entry(Arc::as_ptr(&reference.object).addr()).or_default();
        dead.push(reference.clone());
        !reference.object.collect_if_held_only(dead.len())
    }
}
