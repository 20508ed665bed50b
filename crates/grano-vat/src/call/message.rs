//! What is sent.

use std::sync::Arc;

use grano_proto::Duty;
use grano_wire::{ObjectId, PartyId, TraceContext};

use crate::call::Responder;
use crate::cap::Cap;
use crate::gate::Gates;
use crate::owed::Cause;
use crate::peer::Peer;
use crate::relay::party::Slip;
use crate::turn::Strand;

/// MessagePack bytes, and the references that they name by index.
pub type Payload = grano_wire::Payload<Cap>;

/// A payload on its way to an object.
pub(crate) struct Message {
    pub payload: Payload,
    pub responder: Responder,
    /// The peer whose method or task sent it, if that may matter.
    pub sender: Option<Arc<Peer>>,
    /// The object whose call sent it, as a [giver](Object::giver).
    pub from: Option<ObjectId>,
    pub trace: Option<Box<TraceContext>>,
    pub share: grano_wire::ForShare,
    /// The plain task or thread that sent it. Nobody knows for whom that works.
    pub strand: Option<Strand>,
    /// The gates of the guards that it has passed. See `recall`.
    pub guard: Gates,
    pub duty: Duty,
    /// Present if owed work has sent it. See `drain`.
    pub cause: Option<Cause>,
    /// Present if it is a [party's](crate::Party).
    pub slip: Option<Box<Slip>>,
    /// What other nodes call that party. It outlasts the slip, for a message that has left and been declined.
    pub party: Option<PartyId>,
}

impl Message {
    #[inline]
    pub fn note_guard(&mut self, gates: &Gates) {
        self.guard = self.guard.union(gates).unwrap_or_else(|_| gates.clone());
    }
}
