//! What a busy host owes the calls that a method makes.
//!
//! A method that serves a one-way message may be passing that on, and then nobody would hear of a refusal. So such a
//! call is treated as the message would be: it is queued whatever is full, or else its session breaks. Until it is
//! answered it takes the message's room in its own peer's inbox, so that a flood is stopped where it comes in.
//! A much longer call that finds no such room is an ordinary one, whose refusal breaks the message's session.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use grano_proto::Resource;
use grano_wire::{Error, ErrorKind, ExportId};

use crate::flat::Section;
use crate::model::{
    Cap, Claim, Command, Footing, InboxRoom, Kind, Message, Peer, Recipient, Responder, Upstream, Waiter,
};
use crate::party::Slip;
use crate::turn;

/// How many of a method's calls may be the one that passes its message on. A flood of its own can still be refused.
const PLACES: u8 = 16;
/// A call may be this much longer than twice its method's message, and still count as that message.
const WRAPPING: usize = 1024;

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
        // Small messages that have all been admitted could otherwise make any number of large calls.
        let cost = self.payload.cost();
        let footing = if cost > 2 * turn::cost() + WRAPPING
            && turn::peer().is_some_and(|peer| !peer.has_inbox_room(cost))
        {
            self.claim = Claim::NotShed;
            Footing::Ordinary
        } else {
            let is_elsewhere =
                |peer: &Arc<Peer>| target.hosted().is_none_or(|(_, host)| !Arc::ptr_eq(host, peer));
            Footing::Placed {
                _room: turn::peer().filter(is_elsewhere).map(|peer| InboxRoom::take(peer, cost)),
            }
        };
        let passed = (footing, std::mem::take(&mut self.responder), turn::upstream());
        self.responder = Responder(Recipient::PassedOn(Box::new(passed)));
    }
}

impl Upstream {
    /// A call that may have been passing its message on has failed.
    pub fn cut_off_if_refused(&self, why: &Error) {
        match self {
            _ if why.kind() != ErrorKind::Overloaded => {}
            Upstream::Remote(session) => {
                let why = format!("a call for a one-way message was refused: {}", why.message());
                session.vat.lock().break_session(session.id, &why);
            }
            // It could not be told, and counts on its other messages.
            Upstream::Party(party, _) if party.has_left() => {}
            Upstream::Party(party, number) => party.leave_gap(*number, why),
        }
    }
}

impl Peer {
    fn has_inbox_room(&self, bytes: usize) -> bool {
        let mut state = self.vat.lock();
        // The last calls' room may not have been counted yet.
        state.obey(&self.vat);
        state.accounts.admit_many(self.id, Resource::InboxBytes, bytes, 0).is_ok()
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

impl Message {
    /// For one that has been held for a save, and is leaving. The change stays, whatever becomes of it.
    pub fn note_dropped_reply(&mut self) {
        if self.responder.forget_dropped_reply() && self.claim == Claim::None {
            self.claim = Claim::NotShed;
        }
    }
}

impl Responder {
    fn forget_dropped_reply(&mut self) -> bool {
        match &mut self.0 {
            Recipient::Serving(serving) => return serving.1.forget_dropped_reply(),
            Recipient::PassedOn(passed) => return passed.1.forget_dropped_reply(),
            _ => {}
        }
        let is_dropped = self.is_dropped(1);
        if is_dropped {
            *self = Responder(Recipient::Gone);
        }
        is_dropped
    }

    /// Whether nothing waits for the result. The call itself has that many copies of its promise.
    fn is_dropped(&self, copies: usize) -> bool {
        match &self.0 {
            Recipient::Future(slot) => {
                Arc::strong_count(slot) == 1 && !matches!(slot.lock().waiter, Some(Waiter::Callback(_)))
            }
            Recipient::Promise(resolver) => {
                Arc::strong_count(resolver.promise()) == copies && !self.has_parked()
            }
            Recipient::Controlled(control)
                if control.deadline.is_none() && Arc::strong_count(control) == 1 =>
            {
                let _section = Section::locked();
                control.state.lock().responder.as_ref().is_some_and(|it| it.is_dropped(2))
            }
            _ => false,
        }
    }

    /// Whether nobody would hear that a stop or a move had dropped its message.
    #[inline]
    pub(crate) fn is_unheard(&self) -> bool {
        match &self.0 {
            Recipient::Nobody | Recipient::Gone => true,
            Recipient::PassedOn(passed) => passed.1.is_unheard(),
            Recipient::Peer(peer) => peer.1.is_unheard(),
            Recipient::Inside(inside) => inside.1.is_unheard(),
            Recipient::Serving(serving) => serving.1.is_unheard(),
            _ => false,
        }
    }

    /// For a message from this node, which has `slip` if it is a party's.
    #[inline]
    pub(crate) fn upstream(&self, slip: Option<&Slip>) -> Option<Upstream> {
        match &self.0 {
            Recipient::Nobody => {
                slip.map(Slip::party_and_number).map(|(party, number)| Upstream::Party(party, number))
            }
            Recipient::PassedOn(passed) => passed.2.clone(),
            Recipient::Peer(peer) => peer.1.upstream(None),
            Recipient::Inside(inside) => inside.1.upstream(None),
            _ => None,
        }
    }

    /// Whether its call has [`Claim::Place`].
    #[inline]
    pub(crate) fn is_passed_on(&self) -> bool {
        match &self.0 {
            Recipient::PassedOn(passed) => matches!(passed.0, Footing::Placed { .. }),
            Recipient::Peer(peer) => peer.1.is_passed_on(),
            Recipient::Inside(inside) => inside.1.is_passed_on(),
            _ => false,
        }
    }
}
