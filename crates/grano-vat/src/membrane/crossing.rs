//! What happens to references that cross a membrane.
//!
//! One that goes out, in a result or in a message to a guarded reference, gains the membrane's gates at its host.
//! One that comes in is guarded, unless it is coming back and is restored or borrowed.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::Resource;
use grano_proto::rules::{Rule, mark};
use grano_wire::{ObjectId, Result};

use crate::call::{Awaits, Payload, Promise, Responder};
use crate::cap::{Cap, Kind};
use crate::gate::Gates;
use crate::membrane::Borrowing;
use crate::membrane::restore::Comeback;
use crate::peer::Peer;
use crate::run::Command;

/// Gates that references cross, and the peer on their inner side.
#[derive(Clone)]
pub(crate) struct Membrane {
    pub peer: Arc<Peer>,
    pub gates: Gates,
    /// The [giver](crate::cap::Object::giver) that hands references out through them, or takes them in. A guard at rest has none.
    pub object: Option<ObjectId>,
    /// What that went by before it was named.
    pub formerly: Option<ObjectId>,
    /// Present on the guard of a borrowed reference.
    pub borrowing: Option<Arc<Borrowing>>,
}

impl Membrane {
    /// What a message to this hosted object crosses. It may have no gates.
    #[inline]
    pub fn of(target: &Cap) -> Option<Membrane> {
        let (object, peer) = target.hosted()?;
        let membrane = Membrane::new(peer, target.gates().membranes().clone()).at(Some(object.giver()));
        Some(Membrane { formerly: Some(object.id()).filter(|&id| Some(id) != membrane.object), ..membrane })
    }

    #[inline]
    pub fn new(peer: &Arc<Peer>, gates: Gates) -> Membrane {
        Membrane { peer: peer.clone(), gates, object: None, formerly: None, borrowing: None }
    }

    /// The same gates, as references cross them on their way from or to `object`.
    #[inline]
    pub fn at(self, object: Option<ObjectId>) -> Membrane {
        Membrane { object, formerly: None, borrowing: None, ..self }
    }

    pub fn and(&self, other: &Membrane) -> Result<Membrane> {
        let borrowing = [self, other].into_iter().find_map(Membrane::borrowed).cloned();
        Ok(Membrane { gates: self.gates.union(&other.gates)?, borrowing, ..self.clone() })
    }

    /// An object that has no host yet gets this one.
    pub fn hosts(&self, cap: &Cap) -> bool {
        cap.object().is_some_and(|object| Arc::ptr_eq(object.adopt(&self.peer), &self.peer))
    }

    pub fn let_all_in(&self, payload: &mut Payload) {
        payload.caps.iter_mut().for_each(|cap| *cap = self.let_in(cap, Keeping::Guarded, || None));
    }

    /// The same for a result. One that has taken piped messages is not restored: a revocation may have dropped
    /// them, and later ones must not arrive after that gap.
    pub fn let_result_in(&self, payload: &mut Payload, caller: &Responder) {
        if self.restores() && caller.promise().is_some_and(|promise| promise.pending.lock().has_piped) {
            payload.caps.iter_mut().for_each(|cap| *cap = self.guard(cap));
        } else {
            self.let_all_in(payload);
        }
    }

    /// `cap` as it is after coming in. A result has no call to be borrowed for, so there `borrow` gives nothing.
    pub fn let_in(
        &self,
        cap: &Cap,
        keeping: Keeping,
        borrow: impl FnOnce() -> Option<Arc<Borrowing>>,
    ) -> Cap {
        let cap = cap.without_mark();
        if !self.is_undecided(cap) {
            return self.let_in_now(cap, keeping, borrow);
        }
        let (membrane, judge, borrowing) = (self.clone(), self.clone(), borrow());
        let is_new = move |promise: &Promise| judge.is_new_to(promise);
        self.peer.copy_promise(cap, Awaits::Arrival(borrowing.clone()), is_new, move |cap| {
            membrane.let_in_now(&cap, keeping, || borrowing)
        })
    }

    #[inline]
    fn restores(&self) -> bool {
        self.object.is_some() && Rule::Restore.holds()
    }

    /// Whether `cap` is a promise that may yet turn out to be coming back.
    pub fn is_undecided(&self, cap: &Cap) -> bool {
        // What went out to this very peer has kept its guard.
        let may_be_back = |promise: &Promise| {
            !self.is_new_to(promise)
                && (!cap.is_guarded() || matches!(promise.awaits, Awaits::Offer(_) | Awaits::Gift(_)))
        };
        self.restores() && matches!(&cap.end().0, Kind::Promise(promise) if may_be_back(promise))
    }

    fn let_in_now(
        &self,
        cap: &Cap,
        keeping: Keeping,
        borrow: impl FnOnce() -> Option<Arc<Borrowing>>,
    ) -> Cap {
        let borrowing =
            match self.restores().then(|| self.comeback_with_guard(self.unborrowed(cap))).flatten() {
                Some(Comeback::Restored(was)) => return was,
                Some(Comeback::ToAnother) => borrow().filter(|borrowing| !borrowing.is_kept()),
                None => None,
            };
        match keeping {
            _ if borrowing.is_some() => Membrane { borrowing, ..self.clone() }.guard(self.unborrowed(cap)),
            Keeping::Guarded if Rule::GuardArguments.holds() => self.guard(cap),
            _ => cap.clone(),
        }
    }

    /// A guarded reference is restored only if that gives it the same guard again.
    fn comeback_with_guard(&self, cap: &Cap) -> Option<Comeback> {
        match cap.unwrap().ok()? {
            (end, None) => self.comeback(end),
            (end @ Cap(Kind::Remote(_)), Some(guard)) => {
                self.comeback(end).filter(|comeback| match comeback {
                    Comeback::Restored(was) => was.guard_gates().is_same_set(&guard.gates),
                    Comeback::ToAnother => true,
                })
            }
            // A neighbour's object goes out with no guard, so it has gained this one since.
            (end, Some(_)) if !self.hosts(end) => {
                self.comeback(end).filter(|comeback| matches!(comeback, Comeback::ToAnother))
            }
            _ => None,
        }
    }

    /// `cap` as it is after going out. `to` is who gets it, if that is or may be a peer of this node.
    pub fn let_out(&self, cap: &Cap, to: Option<&Arc<Peer>>) -> Cap {
        if self.gates.is_empty() || cap.outright_in().is_some() {
            return cap.clone();
        }
        self.try_let_out(cap, to).unwrap_or_else(Cap::broken)
    }

    /// The same for a result that goes to this very peer. Another node's object keeps its guard, since the gate that
    /// it gains is checked by a host who may be the one that is revoked.
    pub fn let_out_to_itself(&self, cap: &Cap) -> Cap {
        let out = || self.let_out(cap, Some(&self.peer));
        match cap.unwrap() {
            _ if self.gates.is_empty() || cap.outright_in().is_some() => out(),
            Ok((Cap(Kind::Promise(_)), _)) if Rule::GateResolutions.holds() => {
                let membrane = self.clone();
                let copy =
                    self.peer.copy_promise_out(cap, &self.gates, move |cap| membrane.let_out_to_itself(&cap));
                copy.set_may_become_guarded(true);
                copy
            }
            Ok((Cap(Kind::Remote(_)), Some(guard))) if guard.borrowed().is_none() => {
                out().guarded_for_good(&guard.peer, guard.gates.clone())
            }
            _ => out(),
        }
    }

    fn try_let_out(&self, cap: &Cap, to: Option<&Arc<Peer>>) -> Result<Cap> {
        let (end, guard) = cap.unwrap()?;
        let guard = guard.as_ref().map_or(Gates::NONE, |guard| &guard.gates);
        // Whoever brought it in must not get at it, or give it to others, after its guard has closed.
        let gates = guard.union(&self.gates)?;
        self.peer.pay_for(&gates, [guard, &self.gates])?;
        let gain = || {
            let gated = end.gain(&gates, || end.as_let_out(self, guard))?;
            self.peer.pay_for(gated.gates(), [end.gates(), &gates]).map(|()| gated)
        };
        let is_echo = gates.len() == guard.len();
        let is_for_host = || {
            to.zip(end.hosted())
                .is_some_and(|(to, (_, host))| Arc::ptr_eq(to, host) && !to.is_relay.load(SeqCst))
        };
        match &end.0 {
            Kind::Broken(_) => Ok(end.clone()),
            // An offer of it would seem to work until it was used.
            Kind::Remote(remote) if let Some(why) = remote.session.failure.get() => Err(why.clone()),
            Kind::Promise(_) => Ok(self.let_out_later(cap, to)),
            _ if self.hosts(end) => gain(),
            _ if is_echo && is_for_host() || !Rule::GateOthers.holds() => Ok(end.clone()),
            kind => {
                self.peer.answer_for(&gates);
                match kind {
                    // Whoever gets it here could pass the offer on to its host.
                    Kind::Remote(_) => self.offer(end, guard, gates, is_echo && to.is_none()),
                    _ => {
                        self.gates.note_neighbours_crossing();
                        gain()
                    }
                }
            }
        }
    }

    fn let_out_later(&self, promise: &Cap, to: Option<&Arc<Peer>>) -> Cap {
        if !Rule::GateResolutions.holds() {
            return promise.end().clone();
        }
        mark("a promise went out through a membrane");
        let (membrane, to) = (self.clone(), to.cloned());
        self.peer.copy_promise_out(promise, &self.gates, move |cap| membrane.let_out(&cap, to.as_ref()))
    }
}

impl Peer {
    /// Charges for what a union of `parts` has added, or refuses it. One reference can take a row for every gate
    /// in a long chain of shares.
    #[inline]
    fn pay_for(self: &Arc<Self>, union: &Gates, parts: [&Gates; 2]) -> Result<()> {
        if union.unpaid(parts).next().is_none() {
            return Ok(());
        }
        let unpaid: Vec<_> = union.unpaid(parts).collect();
        let mut state = self.vat.lock();
        // Counting them twice leaves room for the peer's other references.
        let held = Resource::GateSets.bytes(state.accounts.used(self.id, Resource::GateSets));
        state.accounts.admit_many(self.id, Resource::GateSets, unpaid.len(), held)?;
        state.accounts.add(self.id, Resource::GateSets, unpaid.len());
        drop(state);
        for place in unpaid {
            let refund =
                |peer: Arc<Peer>| peer.vat.command(Command::Refund(peer.clone(), Resource::GateSets, 1));
            let _ = place.set(Box::new(scopeguard::guard(self.clone(), refund)));
        }
        Ok(())
    }
}

/// How a peer holds a reference that has come in, and is not its own coming back.
#[derive(Clone, Copy)]
pub(crate) enum Keeping {
    Guarded,
    Outright,
}

impl Peer {
    /// `cap` as it would go out through these gates, if a first-contact one spread as the others do.
    pub fn let_out_through(self: &Arc<Self>, gates: &Gates, cap: &Cap) -> Cap {
        Membrane::new(self, gates.clone()).let_out(cap, None)
    }
}

impl Cap {
    /// Makes `payload` what it would be if this local object had returned it to a call on this reference.
    pub fn as_if_returned(&self, payload: &mut Payload) {
        if let Some(membrane) = Membrane::of(self) {
            payload.caps.iter_mut().for_each(|cap| *cap = membrane.let_out(cap, None));
        }
        match self.unwrap() {
            Ok((_, guard)) => guard.into_iter().for_each(|guard| guard.let_all_in(payload)),
            Err(error) => payload.caps.fill(Cap::broken(error)),
        }
    }
}
