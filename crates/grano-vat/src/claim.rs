//! What a busy host owes the calls that a method makes.
//!
//! A method that serves a one-way message may be passing that on, and then nobody would hear of a refusal. So such a
//! call is treated as the message would be: it is queued whatever is full, or else its session breaks. Until it is
//! answered it takes the message's room in its own peer's inbox, so that a flood is stopped where it comes in.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::Resource;
use grano_wire::ExportId;

use crate::model::{Cap, Claim, Command, InboxRoom, Kind, Message, Peer, Recipient, Responder};
use crate::turn;

/// How many of a method's calls may be the one that passes its message on. A flood of its own can still be refused.
const PLACES: u8 = 16;

impl Claim {
    /// For the next call of a method whose message had this claim, and which has taken that many places.
    #[inline]
    pub fn for_call(self, places: &AtomicU8) -> Claim {
        let take = |taken| (taken < PLACES).then_some(taken + 1);
        match self {
            Claim::Place if places.fetch_update(Relaxed, Relaxed, take).is_err() => Claim::NotShed,
            claim => claim,
        }
    }
}

impl Message {
    /// Whether nobody would hear that it was refused.
    #[inline]
    pub fn must_go(&self) -> bool {
        self.claim == Claim::Place || self.accepted && !self.responder.wants_reply()
    }

    /// For a new message, if it claims a place.
    #[inline]
    pub fn take_place(&mut self, target: &Cap) {
        if self.claim != Claim::Place {
            return;
        }
        // Opening a ticket passes nothing on.
        if matches!(&target.end().0, Kind::Remote(remote) if remote.export == ExportId::ROOT) {
            return self.claim = Claim::NotShed;
        }
        let is_elsewhere =
            |peer: &Arc<Peer>| target.hosted().is_none_or(|(_, host)| !Arc::ptr_eq(host, peer));
        let room = turn::peer().filter(is_elsewhere).map(|peer| InboxRoom::take(peer, self.payload.cost()));
        self.responder =
            Responder(Recipient::PassedOn(Box::new((room, std::mem::take(&mut self.responder)))));
    }
}

impl InboxRoom {
    fn take(peer: Arc<Peer>, bytes: usize) -> InboxRoom {
        peer.vat.command(Command::Charge(peer.clone(), Resource::InboxBytes, bytes));
        InboxRoom(peer, bytes)
    }
}

impl Drop for InboxRoom {
    fn drop(&mut self) {
        self.0.vat.command(Command::Refund(self.0.clone(), Resource::InboxBytes, self.1));
    }
}

impl Responder {
    /// Whether its call has [`Claim::Place`].
    #[inline]
    pub(crate) fn is_passed_on(&self) -> bool {
        match &self.0 {
            Recipient::PassedOn(_) => true,
            Recipient::Peer(peer) => peer.1.is_passed_on(),
            Recipient::Own(own) => own.1.is_passed_on(),
            Recipient::Inside(inside) => inside.1.is_passed_on(),
            _ => false,
        }
    }
}
