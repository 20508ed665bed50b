//! Deciding what a new message is owed. [`Duty`] says what follows from that.
//!
//! A method that serves a one-way message may be passing that on, and then nobody would hear of a refusal. So such a
//! call is treated as the message would be: it is queued whatever is full. Until it is answered it takes the
//! message's room in its own peer's inbox, so that a flood is stopped where it comes in.
//!
//! A much longer call that finds no such room can be refused, and so can any call by another node. Then the reference
//! on which the message came is broken. A peer's own references to its objects never break, so there the call is
//! queued all the same, and the peer's later messages wait until it is answered.

use std::sync::{Arc, Weak};

use grano_proto::{Duty, Resource, Stake};
use grano_wire::{Error, ExportId, Result};

use crate::call::{Message, Recipient, Responder};
use crate::cap::{Cap, Gated, Kind, Session};
use crate::flat::Section;
use crate::forward::{InboxRoom, Trail};
use crate::mailbox::{Hold, Purpose};
use crate::peer::Peer;
use crate::relay::party::{Party, Slip};
use crate::run::Command;
use crate::turn;

/// What such a call keeps until it is answered. See `duty`.
#[derive(Default)]
pub(crate) struct Passing {
    pub upstream: Option<Upstream>,
    /// Present if it is a forward, and there is a trail of its caller's.
    pub trail: Option<Arc<Trail>>,
    /// It takes its message's room, unless it is for an object of its own peer.
    pub _room: Option<InboxRoom>,
    /// Present if it found no room, and its sender could not have been told of a refusal.
    pub _hold: Option<Hold>,
}

/// The reference on which a one-way message came to its peer, as far as it can be broken.
#[derive(Clone)]
pub(crate) enum Upstream {
    Remote(Arc<Session>),
    /// With the message's number.
    Party(Arc<dyn Party>, u64),
    Neighbour(Weak<Gated>),
    /// A facet on this node has forwarded it. With its trail at the first of those.
    Facet(Arc<Trail>),
}

/// A call may be this much longer than twice its method's message, and still count as that message.
const WRAPPING: usize = 1024;

impl Message {
    /// For one that the running code is sending to `target`. It has a `slip` if it is a party's.
    #[inline]
    pub fn take_duty(&mut self, target: &Cap, slip: Option<Box<Slip>>) {
        self.duty.stake = match (self.responder.wants_reply(), &slip) {
            (true, None) => turn::stake_of_call(),
            (true, Some(_)) => Stake::Relayed,
            (false, None) => Stake::Send,
            (false, Some(_)) => Stake::RelayedSend,
        };
        self.party = slip.as_ref().and_then(|slip| slip.party.id());
        self.slip = slip;
        if self.duty.stake == Stake::PassedOn {
            self.take_place(target);
        }
    }

    fn take_place(&mut self, target: &Cap) {
        // Opening a ticket passes nothing on.
        if matches!(&target.end().0, Kind::Remote(remote) if remote.export == ExportId::ROOT) {
            return self.duty.stake = Stake::Relayed;
        }
        let (peer, cost, upstream) =
            (turn::peer().expect("a method runs"), self.payload.cost(), turn::upstream());
        // Small messages that have all been admitted could otherwise make any number of large calls.
        let has_room = cost <= 2 * turn::cost() + WRAPPING || peer.has_inbox_room(cost);
        if !has_room && upstream.is_some() {
            self.duty.stake = Stake::Relayed;
            return self.pass_on(Passing { upstream, ..Passing::default() });
        }
        let is_elsewhere = target.hosted().is_none_or(|(_, host)| !Arc::ptr_eq(host, &peer));
        let _room = is_elsewhere.then(|| InboxRoom::take(peer, cost));
        let _hold = (!has_room).then(|| Hold::take(target, Purpose::Call)).flatten();
        self.pass_on(Passing { upstream, trail: None, _room, _hold });
    }

    pub fn pass_on(&mut self, passing: Passing) {
        self.responder =
            Responder(Recipient::PassedOn(Box::new((passing, std::mem::take(&mut self.responder)))));
    }

    /// Its sender has been told that it is queued.
    #[inline]
    pub fn accept(mut self) -> Message {
        self.responder.accept();
        Message { duty: Duty::accepted(self.duty.stake), ..self }
    }
}

impl Upstream {
    /// For a message that a facet on this node has forwarded, or a party has sent.
    #[inline]
    pub fn of_local(responder: &Responder, slip: Option<&Slip>) -> Option<Upstream> {
        let of_facet = responder.passing().and_then(|it| it.trail.clone()).map(Upstream::Facet);
        of_facet.or_else(|| slip.map(|slip| Upstream::Party(slip.party.clone(), slip.number)))
    }

    /// A call that may have been passing its message on has been refused.
    pub fn cut_off(&self, why: &Error) {
        match self {
            Upstream::Remote(session) => {
                let why = format!("a call for a one-way message was refused: {}", why.message());
                session.vat.lock().break_session(session.id, &why);
            }
            // It could not be told, and counts on its other messages.
            Upstream::Party(party, number) => party.lose(*number, why),
            Upstream::Neighbour(reference) => reference.upgrade().into_iter().for_each(Gated::leave_gap),
            Upstream::Facet(trail) => trail.lose(why),
        }
    }
}

impl Peer {
    fn has_inbox_room(&self, bytes: usize) -> bool {
        let mut state = self.vat.lock();
        // The last calls' room may not have been counted yet.
        state.obey();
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
    pub fn note_dropped_reply(&mut self, target: &Cap) {
        if self.responder.forget_dropped_reply(target) {
            self.duty.stake = Stake::Send;
        }
    }
}

impl Responder {
    /// For a message to a broken reference. Nothing later runs there, so it leaves no gap, even if the reference is
    /// the result of a call that was refused as overloaded.
    pub(crate) fn refuse_for_good(mut self, error: Error) -> Result<()> {
        self.forget_upstream();
        self.refuse(error)
    }

    fn forget_upstream(&mut self) {
        match &mut self.0 {
            Recipient::PassedOn(passed) => passed.0.upstream = None,
            Recipient::Peer(peer) => peer.1.forget_upstream(),
            Recipient::Inside(inside) => inside.1.forget_upstream(),
            _ => {}
        }
    }

    fn forget_dropped_reply(&mut self, target: &Cap) -> bool {
        match &mut self.0 {
            Recipient::Serving(serving) => return serving.1.forget_dropped_reply(target),
            Recipient::PassedOn(passed) => return passed.1.forget_dropped_reply(target),
            _ => {}
        }
        let is_dropped = self.is_dropped(1);
        if is_dropped {
            *self = Responder(Recipient::Gone(target.count_send()));
        }
        is_dropped
    }

    /// Whether nothing waits for the result. The call itself has that many copies of its promise.
    fn is_dropped(&self, copies: usize) -> bool {
        match &self.0 {
            Recipient::Future(giver) => giver.is_unwanted(),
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

    #[inline]
    pub(crate) fn passing(&self) -> Option<&Passing> {
        match &self.0 {
            Recipient::PassedOn(passed) => Some(&passed.0),
            Recipient::Peer(peer) => peer.1.passing(),
            Recipient::Inside(inside) => inside.1.passing(),
            _ => None,
        }
    }
}
