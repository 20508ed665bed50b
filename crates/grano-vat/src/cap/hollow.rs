//! References that have an object's gates, and do not keep the object.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use grano_proto::Stake;
use grano_wire::{Error, ObjectId, Time};
use grano_proto::dep::RwLock;

use crate::call::reply::Reply;
use crate::call::{Payload, Responder};
use crate::cap::cycles::PLAIN;
use crate::cap::object::{FLAGS, HOLLOW};
use crate::cap::once_arc::OnceArc;
use crate::cap::{Cap, Gated, Kind, Object};
use crate::gate::{Gate, GateSpec, Gates};
use crate::membrane::Past;
use crate::peer::Peer;

/// Every object answers this call. See [`Cap::ask_for_witness`].
pub(crate) const WITNESS: &str = "$witness";

impl Object {
    fn hollow(id: ObjectId, host: &Arc<Peer>) -> Arc<Object> {
        let object = Arc::new(Object {
            owner: OnceArc::default(),
            word: AtomicU64::new(id.0 & !FLAGS | HOLLOW),
            standing: PLAIN.into(),
            export_slot: 0.into(),
            servant: RwLock::new(None),
        });
        object.adopt(host);
        object
    }
}

impl Gated {
    /// What may take its place, if it was found dead `grace` ago. Until then it may be on its way back to be restored.
    ///
    /// That has the object's identifier, by which mailboxes go, so no message to it may be queued.
    pub(crate) fn tombstone(&self, now: Time, grace: Duration) -> Option<Cap> {
        let is_due = now - self.gates.found_dead(now)? >= grace;
        let host = self.object.owner().filter(|_| is_due)?;
        Some(Cap::behind(&Object::hollow(self.object.id(), host), Past::Unknown, self.gates.clone()))
    }
}

impl Cap {
    /// What a table of exports may keep instead, if this leads to a local object and was found dead long enough ago.
    pub fn tombstone(&self) -> Option<Cap> {
        let Kind::Gated(gated) = &self.shortest().0 else { return None };
        let vat = &gated.object.owner()?.vat;
        let is_new = !gated.object.has(HOLLOW);
        is_new.then(|| gated.tombstone(vat.now(), vat.config.lease + vat.config.cert_ttl))?
    }

    /// A tombstone for this hosted object, which lives on for others.
    pub(crate) fn dead_copy(&self, why: Error) -> Cap {
        let ((object, host), gate) = (self.hosted().expect("it is hosted"), Gate::new(GateSpec::default()));
        gate.close(why);
        let gates = Gates::NONE.with(&gate).expect("one gate is not too many");
        Cap::behind(&Object::hollow(object.id(), host), Past::Unknown, gates)
    }

    /// The result is a reference that breaks when this one's gates close, and leads to nothing. It has none if there
    /// are no gates. A watch on this one would see no gate of another node's close once it has been dropped.
    pub fn ask_for_witness(&self) -> Reply {
        self.call(Payload::call(WITNESS))
    }

    /// The same call, for a sender who only wants to learn that her earlier messages have started. They may be using
    /// up her room, so it needs none.
    pub fn flush(&self) -> Reply {
        let (responder, reply) = Responder::pair();
        let _ = self.post_as(Payload::call(WITNESS), responder, |message| message.duty.stake = Stake::Fence);
        reply
    }

    /// That result, for a hosted object.
    pub(crate) fn witness(&self) -> Payload {
        let Some((_, host)) = self.hosted().filter(|_| !self.gates().is_empty()) else {
            return Payload::default();
        };
        let object = Object::hollow(ObjectId(host.vat.env.random()), host);
        Payload::of_cap(Cap::behind(&object, Past::Unknown, self.gates().clone()))
    }

    /// Why it is dead, if it is hollow too.
    #[inline]
    pub(crate) fn epitaph(&self) -> Option<Error> {
        let (_, host) = self.hosted().filter(|(object, _)| object.has(HOLLOW))?;
        host.failure_through(self.gates())
    }
}
