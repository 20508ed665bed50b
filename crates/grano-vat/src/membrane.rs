//! What happens to references that cross a membrane.
//!
//! One that goes out, in a result or in a message to a guarded reference, gains the membrane's gates. One that
//! comes in is guarded: its holder checks the gates whenever it sends, and hands it on as it came.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::absent;
use grano_proto::rules::{Rule, mark};
use grano_wire::{Error, Result, Time};

use crate::gate::{Gates, as_revocation};
use crate::model::{Cap, Kind, Membrane, Message, Payload, Promise, Recipient, Responder, Role, Wrapped};
use crate::turn;
use crate::wait::either;

impl Membrane {
    /// What a message to this local object crosses, if anything.
    #[inline]
    pub fn of(target: &Cap) -> Option<Membrane> {
        let gates = Some(target.gates()).filter(|gates| gates.has_membrane())?.membranes().clone();
        Some(Membrane { peer: target.local_peer()?, gates })
    }

    /// Takes in a message that has been cleared. Returns its responder, which lets the result out.
    pub fn admit(self, payload: &mut Payload, responder: Responder) -> Responder {
        self.guard_all(payload);
        if responder.wants_reply() && Rule::GateResults.holds() {
            return Responder(Recipient::Outside(Box::new((self, responder))));
        }
        responder
    }

    pub fn guard_all(&self, payload: &mut Payload) {
        if Rule::GuardArguments.holds() {
            payload.caps.iter_mut().for_each(|cap| *cap = self.guard(cap));
        }
    }

    /// `cap` as it is after coming in.
    pub fn guard(&self, cap: &Cap) -> Cap {
        let (cap, earlier) = match &cap.without_mark().0 {
            kind if self.gates.is_empty() || matches!(kind, Kind::Broken(_)) => {
                return cap.without_mark().clone();
            }
            Kind::Wrapped(wrapped) if let Role::Guard { membrane, .. } = &wrapped.role => {
                match membrane.gates.union(&self.gates) {
                    Ok(gates) if gates == membrane.gates => return cap.without_mark().clone(),
                    _ => (&wrapped.cap, &membrane.gates),
                }
            }
            _ => (cap.without_mark(), Gates::NONE),
        };
        earlier.union(&self.gates).map_or_else(Cap::broken, |gates| {
            let membrane = Membrane { peer: self.peer.clone(), gates };
            cap.wrap(Role::Guard { membrane, earlier: earlier.clone() })
        })
    }

    /// `cap` as it is after going out.
    pub fn let_out(&self, cap: &Cap) -> Cap {
        if cap.outright_in().is_some() {
            return cap.clone();
        }
        let crossing = cap.unwrap().and_then(|(end, guard)| {
            // It must not carry this peer's messages after its guard has closed, forwarded ones included.
            let gates = guard.map_or(Ok(self.gates.clone()), |guard| guard.gates.union(&self.gates))?;
            match &end.0 {
                Kind::Broken(_) => Ok(end.clone()),
                Kind::Promise(promise) => Ok(Membrane { gates, ..self.clone() }.let_out_later(end, promise)),
                _ if self.hosts(end) => end.through_all(&gates),
                _ if Rule::Forward.holds() => self.peer.forwarder(end, &gates),
                _ => Ok(end.clone()),
            }
        });
        crossing.unwrap_or_else(Cap::broken)
    }

    /// An object that has no host yet gets this one.
    pub fn hosts(&self, cap: &Cap) -> bool {
        cap.object().is_some_and(|object| Arc::ptr_eq(object.adopt(&self.peer), &self.peer))
    }

    /// The promise claims nothing, since it may come to stand for a forwarder.
    fn let_out_later(self, inside: &Cap, end: &Promise) -> Cap {
        if !Rule::GateResolutions.holds() {
            return inside.clone();
        }
        mark("a promise went out through a membrane");
        let ((outside, resolver), inside) = (Promise::open(None), inside.clone());
        resolver.promise().hops.store(end.hops.load(SeqCst).saturating_add(1), SeqCst);
        let peer = self.peer.clone();
        let follow = async move {
            let settled = async {
                self.let_out(&inside.follow(|hops| resolver.promise().lengthen(hops), None::<fn(Cap)>).await)
            };
            let closed = async { Cap::broken(self.peer.when_closed(self.gates.clone()).await) };
            let outcome = either(settled, closed).await;
            resolver.resolve(outcome);
        };
        peer.spawn(follow).detach();
        outside
    }

    /// Why a reference behind this guard carries no messages.
    #[inline]
    pub fn refusal(&self, now: Time) -> Option<Error> {
        self.gates.failure(now).or_else(|| self.peer.is_removed().then(absent)).map(as_revocation)
    }

    /// Sends a message on `target`, which leads through this guard to `end`.
    #[inline]
    pub fn send(&self, target: &Cap, end: &Cap, message: Message) -> Result<()> {
        let now = self.peer.vat.now();
        if self.must_stall(now) && self.refusal(now).is_none() {
            return self.peer.stall(target, message);
        }
        self.send_now(end, message, now)
    }

    /// Whether a message may go now.
    pub fn is_clear(&self) -> bool {
        let now = self.peer.vat.now();
        !self.must_stall(now) && self.refusal(now).is_none()
    }

    #[inline]
    fn must_stall(&self, now: Time) -> bool {
        self.gates.needs_lease()
            && (self.gates.awaits_lease(now) || self.peer.is_stalled())
            && Rule::GuardAwaitsLease.holds()
    }

    #[inline]
    pub fn send_now(&self, end: &Cap, message: Message, now: Time) -> Result<()> {
        match self.refusal(now) {
            Some(error) => message.responder.refuse(error),
            None => end.dispatch(self.carry_out(message)),
        }
    }

    /// A message on a guarded reference: its references go out, and its result will come in.
    #[inline]
    pub fn carry_out(&self, mut message: Message) -> Message {
        if Rule::GateNotices.holds() {
            message.payload.caps.iter_mut().for_each(|cap| *cap = self.let_out(cap));
        }
        // A message that could not be piped comes by again.
        match &mut message.responder.0 {
            Recipient::Nobody => {}
            Recipient::Inside(inside) if let Ok(both) = inside.0.and(self) => inside.0 = both,
            _ => {
                message.responder = Responder(Recipient::Inside(Box::new((self.clone(), message.responder))))
            }
        }
        message
    }

    pub fn and(&self, other: &Membrane) -> Result<Membrane> {
        Ok(Membrane { peer: self.peer.clone(), gates: self.gates.union(&other.gates)? })
    }
}

impl Responder {
    /// The membranes that its result will go out through, at forwarders on this node or facets of the callee's peer.
    #[inline]
    pub(crate) fn forwarded_through(&self) -> Result<Gates> {
        let (mut responder, mut gates) = (self, Gates::default());
        let mut is_own = true;
        loop {
            responder = match &responder.0 {
                Recipient::Peer(peer) => {
                    is_own = false;
                    &peer.1
                }
                Recipient::Serving(serving) if is_own => return gates.union(&serving.0.clone()?),
                Recipient::Inside(inside) => &inside.1,
                Recipient::Outside(outside) => {
                    gates = gates.union(&outside.0.gates)?;
                    &outside.1
                }
                _ => return Ok(gates),
            };
        }
    }
}

impl Cap {
    fn wrap(&self, role: Role) -> Cap {
        Cap(Kind::Wrapped(Arc::new(Wrapped { cap: self.clone(), role })))
    }

    /// [`Cap::end`], and all the guards on the way there as one. A promise can resolve at any moment, so whoever
    /// acts on the end must get both from one walk.
    #[inline]
    pub(crate) fn unwrap(&self) -> Result<(&Cap, Option<Cow<'_, Membrane>>)> {
        let (mut cap, mut guard) = (self.shortest(), None::<Cow<'_, Membrane>>);
        while let Kind::Wrapped(wrapped) = &cap.0 {
            if let Role::Guard { membrane, .. } = &wrapped.role {
                guard = Some(match guard {
                    Some(outer) => Cow::Owned(outer.and(membrane)?),
                    None => Cow::Borrowed(membrane),
                });
            }
            cap = wrapped.cap.shortest();
        }
        Ok((cap, guard))
    }

    /// What `change` makes of this reference's end, behind the same guards.
    pub(crate) fn map_end(&self, change: impl FnOnce(&Cap) -> Result<Cap>) -> Result<Cap> {
        let (end, guard) = self.unwrap()?;
        let changed = change(end)?;
        let Some(guard) = guard else { return Ok(changed) };
        // In two steps, so that `outright` can still tell the last guard from the others.
        let earlier = match &self.without_mark().shortest().0 {
            Kind::Wrapped(wrapped) if let Role::Guard { earlier, .. } = &wrapped.role => {
                wrapped.cap.unwrap()?.1.map_or(Ok(earlier.clone()), |inner| earlier.union(&inner.gates))?
            }
            _ => Gates::default(),
        };
        Ok(guard.guard(&Membrane { peer: guard.peer.clone(), gates: earlier }.guard(&changed)))
    }

    /// Makes `payload` what it would be if this local object had returned it to a call on this reference.
    pub fn as_if_returned(&self, payload: &mut Payload) {
        if let Some(membrane) = Membrane::of(self) {
            payload.caps.iter_mut().for_each(|cap| *cap = membrane.let_out(cap));
        }
        match self.unwrap() {
            Ok((_, guard)) => guard.into_iter().for_each(|guard| guard.guard_all(payload)),
            Err(error) => payload.caps.fill(Cap::broken(error)),
        }
    }

    /// The gates that its holder checks before sending on it.
    pub(crate) fn guard_gates(&self) -> Gates {
        self.unwrap().ok().and_then(|(_, guard)| guard).map(|guard| guard.gates.clone()).unwrap_or_default()
    }

    /// The call in which this was marked as given outright.
    #[inline]
    pub(crate) fn outright_in(&self) -> Option<u64> {
        match &self.0 {
            Kind::Wrapped(wrapped) if let Role::Outright(call) = wrapped.role => Some(call),
            _ => None,
        }
    }

    #[inline]
    pub(crate) fn without_mark(&self) -> &Cap {
        match &self.0 {
            Kind::Wrapped(wrapped) if self.outright_in().is_some() => &wrapped.cap,
            _ => self,
        }
    }

    /// `other`, with this reference's mark if it has one.
    pub(crate) fn mark_like(&self, other: Cap) -> Cap {
        self.outright_in().map_or(other.clone(), |call| other.wrap(Role::Outright(call)))
    }

    #[inline]
    pub(crate) fn unmark(&mut self) {
        if self.outright_in().is_some() {
            *self = self.without_mark().clone();
        }
    }

    /// This reference without the guard that the running call put on it, and marked so that it gains no gate
    /// when that call returns or sends it. It keeps every gate that it had before.
    pub fn outright(&self) -> Cap {
        let (cap, added) = (self.without_mark(), turn::gates().membranes().clone());
        let kept = match &cap.0 {
            Kind::Wrapped(wrapped)
                if let Role::Guard { membrane, earlier } = &wrapped.role
                    && earlier.union(&added).is_ok_and(|gates| gates == membrane.gates) =>
            {
                Membrane { peer: membrane.peer.clone(), gates: earlier.clone() }.guard(&wrapped.cap)
            }
            _ => cap.clone(),
        };
        kept.wrap(Role::Outright(turn::call_number()))
    }
}
