//! A holder's narrowing of a reference of any kind. Only the object's host can put the limits on.

use std::sync::Arc;
use std::time::Duration;

use grano_proto::Outward;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, ErrorKind, Limit, MAX_ROLES, Result};

use crate::call::Promise;
use crate::cap::{Cap, Kind};
use crate::flat::Section;
use crate::gate::{Gates, too_many_roles};
use crate::membrane::{Offer, Past};
use crate::owed::Account;
use crate::peer::Peer;
use crate::turn;

impl Offer {
    /// Whether more limits can go with it. A host takes off all that a noted crossing added, and ignores an echo.
    fn takes_limits(&self) -> bool {
        self.outward.note.is_none() && !self.outward.is_echo || !Rule::NarrowingStandsAlone.holds()
    }

    /// Whether it only narrows an import whose host has moved, or is about to. Any other offer breaks at a move.
    pub(super) fn must_follow(&self) -> bool {
        let Kind::Remote(remote) = &self.import.0 else { return false };
        // In this order, so that a move which ends meanwhile is seen.
        (remote.is_leaving() || remote.successor().is_some())
            && self.gates.is_empty()
            && self.guards.is_empty()
    }

    /// The same limits, on whatever the import then leads to.
    pub(super) fn follow(&self) -> Cap {
        self.import.put_off(None).as_ref().unwrap_or(&self.import).narrow(&self.outward.limits)
    }

    /// The same import and gates, with more limits.
    fn narrowed(&self, limits: &[Limit]) -> Result<Cap> {
        let earlier = self.outward.limits.iter().filter(|_| Rule::AddLimits.holds());
        let outward = Outward { limits: merge(earlier.chain(limits))?, ..self.outward.clone() };
        Ok(Offer::of(&self.import, self.gates.clone(), outward, self.guards.clone()))
    }
}

/// Each role once, and then the earliest expiry, so that references with the same roles share their rows.
fn merge<'a>(limits: impl Iterator<Item = &'a Limit>) -> Result<Box<[Limit]>> {
    let (mut merged, mut until) = (Vec::with_capacity(2), None);
    for &limit in limits {
        match limit {
            Limit::Until(end) => until = Some(end.min(until.unwrap_or(end))),
            role if merged.contains(&role) => {}
            _ if merged.len() == MAX_ROLES => return Err(too_many_roles()),
            role => merged.push(role),
        }
    }
    merged.extend(until.map(Limit::Until));
    Ok(merged.into())
}

fn no_peer() -> Error {
    let why = "this reference belongs to no peer yet: await it first, or make its object with `peer.host`";
    Error::new(ErrorKind::Invalid, why)
}

impl Cap {
    /// A reference to the same object that is also under these limits, as is whatever comes out of it.
    pub fn narrow(&self, limits: &[Limit]) -> Cap {
        self.mark_like(self.map_end(|end| end.narrow_end(limits)).unwrap_or_else(Cap::broken))
    }

    /// The same for an expiry that is this long from now.
    pub fn expires_in(&self, lifetime: Duration) -> Cap {
        match self.end().narrower() {
            Some(peer) => self.narrow(&[Limit::Until(peer.vat.now() + lifetime)]),
            None => Cap::broken(self.failure().unwrap_or_else(no_peer)),
        }
    }

    fn narrow_end(&self, limits: &[Limit]) -> Result<Cap> {
        match &self.0 {
            Kind::Broken(_) => Ok(self.clone()),
            // An offer of it would seem to work until it was used.
            Kind::Remote(remote) if let Some(why) = remote.session.failure.get() => Err(why.clone()),
            Kind::Remote(remote) => {
                mark("an import was narrowed");
                let guards = remote.inherited().map(|it| remote.session.vat.name_all(&it.guard.gates));
                let limits = merge(limits.iter())?;
                let outward = Outward { gates: Vec::new(), note: None, is_echo: false, limits, token: 0 };
                Ok(Offer::of(self, Gates::default(), outward, guards.unwrap_or_default()))
            }
            Kind::Promise(promise)
                if let Some(offer) = promise.untaken_offer().filter(|it| it.takes_limits()) =>
            {
                offer.narrowed(limits)
            }
            Kind::Promise(_) => {
                mark("a promise was narrowed");
                // First, so that a promise which settles meanwhile is seen with its guard.
                let (may_become_guarded, limits) = (self.may_become_guarded(), limits.to_vec());
                let Some(peer) = self.narrower() else {
                    return if self.is_pending() { Err(no_peer()) } else { Ok(self.narrow(&limits)) };
                };
                let will_do = |promise: &Promise| promise.offer().is_some_and(Offer::takes_limits);
                let copy =
                    peer.copy_promise(self, self.awaits_of_copy(), will_do, move |it| it.narrow(&limits));
                copy.set_may_become_guarded(may_become_guarded || self.is_guarded());
                Ok(copy)
            }
            _ => {
                let vat = self.hosted().map(|(_, host)| &host.vat);
                self.gain(&self.gates().gates_for(limits, vat, None)?, || Past::Unknown)
            }
        }
    }

    /// A peer of the node that this reference is on, which has the clock and can wait for a promise.
    fn narrower(&self) -> Option<Arc<Peer>> {
        let of_promise = || {
            let Kind::Promise(promise) = &self.end().0 else { return None };
            if let Some(offer) = promise.untaken_offer() {
                return offer.import.narrower();
            }
            let (section, pending) = (Section::locked(), promise.pending.lock());
            let account = pending.account.upgrade();
            drop((pending, section));
            let Account { vat, key, .. } = &*account?;
            // One that has come in a message is the whole node's until it settles.
            let vat = vat.upgrade()?;
            vat.peer(&key.unwrap_or(vat.key()))
        };
        // The promise may settle at any moment, and then has its end's.
        self.holding_peer().or_else(turn::peer).or_else(of_promise).or_else(|| self.holding_peer())
    }
}
