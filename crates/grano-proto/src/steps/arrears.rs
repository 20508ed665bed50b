//! Work that the other side's batches have left: vouches to check, and batches that waited for those or for a lost one.

use grano_wire::{Malformed, PublicKey, Signature};

use crate::host::Host;
use crate::link::chores::Later;
use crate::link::names::Vouch;
use crate::link::state::{Arrears, Link};

/// A link with more arrears than this brings a crowd, which goes behind other work.
const FEW: usize = 16;

impl<H: Host> Link<H> {
    /// Adds to a link's arrears, in order.
    pub(crate) fn put_off(&mut self, more: impl IntoIterator<Item = Arrears>) {
        let was_listed = !self.arrears.is_empty();
        self.arrears.extend(more);
        if !was_listed {
            self.list_arrears();
        }
    }

    fn list_arrears(&mut self) {
        let arrears = &self.arrears;
        if !arrears.is_empty() {
            let is_slow = arrears.len() > FEW || matches!(arrears[0], Arrears::CatchUp);
            self.later.push_back(Later::Arrears { is_slow });
        }
    }

    /// Does the next. A vouch is returned instead, and [`Self::vouch_checked`] must follow.
    pub(crate) fn next_arrears(&mut self) -> Option<(PublicKey, Signature)> {
        let next = self.is_open().then(|| self.arrears.pop_front())??;
        // A crowd's vouches can take a busy node longer than a lease. One that gets nowhere still lets it lapse.
        self.arrivals.latest_waiting().into_iter().for_each(|stamp| self.lease.earn(stamp));
        // While a vouch is being checked, another thread would only put its batch off again and again.
        if !matches!(next, Arrears::Vouch(..)) {
            self.list_arrears();
        }
        let outcome = match next {
            Arrears::Vouch(key, signature) => return Some((key, signature)),
            Arrears::Batch(number) => self.resume_batch(number).and_then(|()| self.catch_up()),
            Arrears::CatchUp => self.catch_up(),
        };
        outcome.unwrap_or_else(|violation| self.end_for(&violation));
        None
    }

    pub(crate) fn vouch_checked(&mut self, key: &PublicKey, is_signed: bool) {
        if !is_signed {
            self.end_for(&Malformed("a peer's word that a node speaks for it is not signed"));
        } else if let Some(party) = self.names.find(key) {
            *self.names.vouch_mut(party) = Vouch::Good;
        }
        self.list_arrears();
    }
}
