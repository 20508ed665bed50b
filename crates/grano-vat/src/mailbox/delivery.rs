//! A message that has reached its mailbox, and who sent it.

use std::sync::Arc;
use std::time::Duration;

use grano_proto::{Duty, PeerId, Receipt, SessionId};
use grano_wire::{ObjectId, Time, TraceContext};

use crate::call::{Payload, Responder};
use crate::cap::{Cap, Session};
use crate::drain::{ThroughGates, Unforwarded};
use crate::gate::OnItsWay;
use crate::membrane::recall::Notice;
use crate::owed::Token;
use crate::peer::Peer;
use crate::relay::party::Slip;

/// A message in a mailbox.
pub(crate) struct Delivery {
    /// A local object, with its gates and any neighbour who holds it.
    pub target: Cap,
    pub payload: Payload,
    pub source: Source,
    pub is_urgent: bool,
    /// Present if it is owed work. See `drain`.
    pub token: Option<Token>,
    pub unforwarded: Option<Unforwarded>,
    pub through_gates: Option<ThroughGates>,
    /// A message that a stop or a move lets start is behind it, so it starts too. See `drain::order`.
    pub is_followed: bool,
    /// [`Tables::posted`](crate::vat::Tables::posted) when it was queued.
    pub number: u64,
    /// On [`Tables::awake`](crate::vat::Tables::awake).
    pub arrived: Duration,
    /// [`Handed::count`](super::Handed::count) when it was queued.
    pub handed: u32,
    pub metered: Metered,
}

/// What a message counts as waiting for. See `meter`.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Metered {
    No,
    /// Its sender's turn.
    AtPeer,
    /// Its object, which has been found busy.
    AtObject,
    /// The same, while it is set aside for something other than the host's work.
    Held,
}

pub(crate) enum Source {
    Remote(Arc<Session>, Receipt),
    Local {
        responder: Responder,
        sender: Option<PeerId>,
        /// The sender, if it relays the message for a party on another wire.
        relay: Option<Arc<Peer>>,
        trace: Option<Box<TraceContext>>,
        share: grano_wire::ForShare,
        duty: Duty,
        /// [`Message::from`](crate::call::Message::from), or the root's, which saves every message a word.
        from: ObjectId,
        on_its_way: OnItsWay,
        notice: Option<Notice>,
        slip: Option<Box<Slip>>,
    },
}

/// Whose messages keep their order among themselves.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Sender {
    /// Every sender on this node. It sorts first, and `Anyone` last.
    Here,
    Remote(SessionId),
    Local(Option<PeerId>),
    /// By its address. See `party`.
    Party(usize),
    /// A sender on this node passes references on with no barrier, so nobody may pass its messages.
    Anyone,
}

impl Delivery {
    /// Whether it must wait for a ledger's lease. One that brings a reference in also waits until notices may be sent
    /// on that, or its reply would pass them.
    #[inline(always)]
    pub(super) fn awaits_ledger(&self, now: Time) -> bool {
        let gates = self.target.gates();
        if self.payload.caps.is_empty() || !gates.has_membrane() {
            gates.awaits_lease(now)
        } else {
            gates.awaits_ledger(now)
        }
    }
}
