//! What the vat asks about a sender on another wire, as it asks the endpoint about one on a link.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use grano_wire::{Error, ObjectId, PartyId, Result, Time};

use super::screen::Screen;
use crate::call::{Awaits, Payload, Promise, Resolver, Responder};
use crate::cap::Cap;
use crate::flat;
use crate::mailbox::{Delivery, Mailbox, Sender};
use crate::vat::{Links, Vat};

/// A sender on another wire, who numbers its messages. Each method may be called under a worker's lock.
///
/// Its relay slows it down and pays for what waits, so none of its calls is refused for its ration.
pub trait Party: Send + Sync + 'static {
    /// What other nodes call it, if it has been [added](Vat::add_party). Only then do they wait for it to hear of a refusal.
    fn id(&self) -> Option<PartyId>;
    /// A message has joined the queue of a local object.
    fn enter_queue(&self, number: u64, object: ObjectId);
    /// Whether it may start now, or must wait for [`Vat::resume_parties`] or a tick. An error says that it never may.
    fn clear(&self, number: u64, lineup: &mut Lineup<'_>) -> Result<bool>;
    /// Whether it may leave for another node.
    fn admit_out(&self, number: u64) -> Result<()>;
    /// It waits on this node no longer. Returns promises that are to resolve now, each after what it stands for.
    fn end_wait(&self, number: u64, object: Option<ObjectId>) -> Vec<(Cap, Resolver)>;
    /// Another node has failed that call, and holds later ones until it is told.
    fn note_far_failure(&self, number: u64, tell: FarHost, error: &Error);
    /// That one-way message has been refused. Later ones must not hide that.
    fn leave_gap(&self, number: u64, why: &Error);
    /// What a method has passed on for that one-way message has been lost.
    fn lose(&self, number: u64, why: &Error);
    /// Another node has waited too long for it to hear of a refusal. Returns false if it has said goodbye.
    fn cut_off_as_deaf(&self) -> bool;
    /// Whether any one-way message of its may still start.
    fn may_have_sends(&self) -> bool;
}

/// Tells the node that has failed a party's call what has come of that.
pub type FarHost = Box<dyn FnOnce(Hearing) + Send>;

pub enum Hearing {
    Heard,
    Never(PartyId),
}

impl dyn Party {
    pub(crate) fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }
}

/// A party's message that is next at its object.
pub struct Lineup<'a> {
    pub(crate) mailbox: &'a mut Mailbox,
    pub(crate) delivery: &'a Delivery,
    pub now: Time,
    /// It must wait in any case, behind one that has been set aside.
    pub follows_aside: bool,
    /// A stop or a move waits for it.
    pub is_draining: bool,
}

impl Lineup<'_> {
    /// The object that the message is for.
    pub fn object(&self) -> ObjectId {
        self.delivery.object().id()
    }

    /// Whether the object stands for one on another wire.
    pub fn is_for_relay(&self) -> bool {
        self.delivery.target.keepsake::<Screen>().is_some()
    }

    /// Whether anybody has got the object from its sender since it was sent.
    pub fn has_followers(&self) -> bool {
        self.mailbox.has_followers(self.delivery.lane(), self.delivery.handed)
    }

    /// Has those wait behind it. Returns whether there are any.
    pub fn hold_followers(&mut self) -> bool {
        self.mailbox.hold_followers(self.delivery.lane(), self.delivery.handed)
    }

    /// Has every sender wait behind it.
    pub fn hold_everybody(&mut self) {
        self.mailbox.aside_lanes.insert((Sender::Anyone, self.delivery.object().id()));
    }
}

/// A message's number among its party's, until it starts or leaves this node.
pub(crate) struct Slip {
    pub party: Arc<dyn Party>,
    pub number: u64,
    /// Present once it is in a mailbox.
    object: Option<ObjectId>,
}

impl Slip {
    pub fn enter_queue(&mut self, object: ObjectId) {
        self.object = Some(object);
        self.party.enter_queue(self.number, object);
    }
}

impl Drop for Slip {
    fn drop(&mut self) {
        for (cap, resolver) in self.party.end_wait(self.number, self.object) {
            flat::run(move || resolver.resolve(cap));
        }
    }
}

/// A node's parties, as other nodes name them.
#[derive(Default)]
pub(crate) struct Parties {
    last: u32,
    all: BTreeMap<PartyId, Weak<dyn Party>>,
}

impl Parties {
    pub fn has(&self, id: PartyId) -> bool {
        self.all.get(&id).is_some_and(|party| party.strong_count() > 0)
    }

    /// Returns false if it has gone, or said goodbye.
    pub fn cut_off(&self, id: PartyId) -> bool {
        let Some(party) = self.all.get(&id).and_then(Weak::upgrade) else { return false };
        let is_cut = party.cut_off_as_deaf();
        flat::run(move || drop(party));
        is_cut
    }
}

impl Vat {
    /// Makes a party that other nodes can name.
    pub fn add_party<P: Party>(&self, make: impl FnOnce(PartyId) -> P) -> Arc<P> {
        let Parties { last, all } = &mut *self.common.parties.lock();
        if last.is_multiple_of(256) {
            all.retain(|_, party| party.strong_count() > 0);
        }
        *last = last.wrapping_add(1);
        let party = Arc::new(make((*last).into()));
        all.insert((*last).into(), Arc::<P>::downgrade(&party));
        party
    }

    /// Has the messages that wait for a party looked at again.
    pub fn resume_parties(&self) {
        self.workers.iter().for_each(|worker| Links::of(worker).host.wake_sleepers(true));
    }

    /// The same, from where a worker's lock may be held.
    pub fn resume_parties_soon(self: Arc<Self>) {
        self.clone().chore(move || self.resume_parties());
    }
}

impl Cap {
    /// Sends a party's message of that number. An error, which also goes to `responder`, means that it was not queued.
    pub fn relay(
        &self,
        party: Arc<dyn Party>,
        number: u64,
        payload: Payload,
        responder: Responder,
    ) -> Result<()> {
        self.post(payload, responder, Some(Box::new(Slip { party, number, object: None })))
    }

    /// A party is passing this on behind messages that wait. Whoever gets it may not overtake those.
    pub fn note_passed_by(&self, party: &dyn Party) {
        self.note_handed_here(Sender::Party(party.address()));
    }

    /// What [`Party::enter_queue`] calls its object, if that is on this node.
    pub fn local_id(&self) -> Option<ObjectId> {
        self.object().map(|object| object.id())
    }

    /// A promise that counts as a hand-off, so that a caller who is given it does not wait for it.
    pub fn promised_gift() -> (Cap, Resolver) {
        Promise::open(Awaits::Gift(None))
    }
}
