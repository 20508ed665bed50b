//! Guards that a reference had at an earlier holder.
//!
//! When a guarded import goes out, its host is asked to put the guard's gates on. But that host may be the one that is
//! revoked. So each later holder *inherits* the guard: its node holds those gates too, checks them before it sends,
//! and names them when it passes the reference on. Nothing crosses an inherited guard, so it changes no other reference.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};

use grano_proto::rules::{Rule, mark};
use grano_proto::{Charge, Named, Tab};
use grano_wire::{Error, Result, Time};

use crate::call::{Message, Payload, Responder};
use crate::cap::{Cap, Kind, Remote};
use crate::gate::holding::is_answered;
use crate::gate::{Entered, Gate, Gates};
use crate::membrane::Membrane;
use crate::peer::Peer;

/// What a handle to an import checks before it sends. The vat keeps these by address, so other handles pay nothing.
pub(crate) struct Inherited {
    pub guard: Membrane,
    /// Another handle, which checks nothing.
    pub bare: Cap,
    /// That behind an ordinary guard, which knows when and how it has ended.
    pub guarded: Cap,
    /// `None` if it is the holder's own doing.
    pub _charge: Option<grano_proto::Charge>,
}

/// About what an inherited guard takes, or the wait for its makers.
const INHERITED_BYTES: usize = 1536;

impl Inherited {
    pub fn send(&self, target: &Cap, message: Message) -> Result<()> {
        let now = self.guard.peer.vat.now();
        if self.guard.must_stall(now) && self.guard.refusal(now).is_none() {
            return self.guard.peer.stall(target, message);
        }
        self.send_now(message, now)
    }

    fn send_now(&self, mut message: Message, now: Time) -> Result<()> {
        message.note_guard(&self.guard.gates);
        // Whoever ends the guard waits until this message is in its queue.
        let _entered = Entered::new(&self.guard.gates);
        match self.guard.refusal(now) {
            Some(why) => self.guarded.behind_ended(&self.guard, why).dispatch(message),
            None => self.bare.dispatch(message),
        }
    }
}

impl Remote {
    fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    #[inline]
    pub fn inherited(&self) -> Option<Arc<Inherited>> {
        let find = || self.session.vat.inherited.lock().get(&self.address()).cloned();
        self.session.has_inherited.load(Acquire).then(find)?
    }

    /// For a handle that is being dropped.
    #[inline]
    pub fn forget_inherited(&self) {
        if self.session.has_inherited.load(Acquire) {
            // It has a handle of its own, so it must outlast the lock.
            let _inherited = self.session.vat.inherited.lock().remove(&self.address());
        }
    }
}

/// Each of these is for the [end](Cap::end) of a reference.
impl Cap {
    #[inline]
    pub(crate) fn inherited(&self) -> Option<Arc<Inherited>> {
        if let Kind::Remote(remote) = &self.0 { remote.inherited() } else { None }
    }

    pub(crate) fn inherited_gates(&self) -> Gates {
        self.inherited().map(|it| it.guard.gates.clone()).unwrap_or_default()
    }

    /// Sends a message that has no ledger's lease to wait for, or has waited already.
    #[inline]
    pub(crate) fn dispatch_leased(&self, message: Message, now: Time) -> Result<()> {
        match self.inherited() {
            Some(inherited) => inherited.send_now(message, now),
            None => self.dispatch(message),
        }
    }
}

impl Peer {
    /// Returns what takes a redemption's result in place of `resolver`, and puts it behind `guards` once their makers
    /// have answered.
    pub(crate) fn inherit(
        self: &Arc<Self>,
        guards: Named<Arc<Gate>>,
        tab: &Tab,
        resolver: Responder,
    ) -> Responder {
        mark("a guard was inherited");
        let meter = Gates::meter(tab);
        let gates = guards.iter().try_fold(Gates::default(), |set, (_, gate)| set.with(gate));
        gates.iter().for_each(meter);
        let (peer, charge) = (self.clone(), tab.charge(INHERITED_BYTES));
        let give = |result: Result<Cap>| resolver.complete(result.map(Payload::of_cap), None);
        Responder::callback(move |result| match result.and_then(|it| Ok((it.into_cap()?, gates?))) {
            Err(error) => give(Err(error)),
            Ok((import, gates)) if is_answered(&gates) => give(peer.put_behind(import, gates, Some(charge))),
            Ok((import, gates)) => {
                let waiter = peer.clone();
                let wait = async move {
                    let answered = waiter.await_makers(&gates).await;
                    give(answered.and_then(|()| waiter.put_behind(import, gates, Some(charge))));
                };
                peer.spawn(wait).detach();
            }
        })
    }

    /// Has a settled reference inherit gates that this node holds already, as one that was [kept](Cap::to_keep) did.
    pub fn inherit_again(self: &Arc<Self>, reference: &Cap, gates: &Gates) -> Result<Cap> {
        reference.map_end(|end| match end.inherited() {
            Some(it) => self.put_behind(it.bare.clone(), it.guard.gates.union(gates)?, None),
            None if end.object().is_some() => end.through_all(&gates.claimed()),
            None => self.put_behind(end.clone(), gates.clone(), None),
        })
    }

    fn put_behind(self: &Arc<Self>, bare: Cap, gates: Gates, charge: Option<Charge>) -> Result<Cap> {
        let remote = match &bare.0 {
            Kind::Remote(remote) if Rule::InheritGuards.holds() => remote,
            Kind::Remote(_) | Kind::Broken(_) => return Ok(bare),
            _ => return Err(Error::refused("the host answered a hand-off with no object of its own")),
        };
        // Its successor would check no guard.
        if remote.following().is_some_and(|it| !it.bar()) {
            return Err(grano_proto::moved());
        }
        // One that was revoked still settles, as it does if only its host checks.
        gates.failure(self.vat.now()).filter(Error::is_broken).map_or(Ok(()), Err)?;
        let handle = self.vat.lock().another_handle(remote.import());
        let Some(Cap(Kind::Remote(handle))) = handle else {
            return Err(Error::not_delivered("the link to that node has ended"));
        };
        let guard = Membrane::new(self, gates);
        let inherited = Inherited { guarded: guard.guard(&bare), guard, bare, _charge: charge };
        self.vat.inherited.lock().insert(handle.address(), Arc::new(inherited));
        handle.session.has_inherited.store(true, Release);
        Ok(Cap(Kind::Remote(handle)))
    }
}
