//! Holding one sender's messages to an object, while what its method has passed on for her waits for room.
//!
//! Her messages are set aside, where they use up her credit and nobody else's. So are those of whoever has got the
//! object from her since. Senders on this node pass references on unseen, so they count as one.

use std::cmp::max_by_key;
use std::collections::BTreeSet;
use std::sync::Arc;

use grano_proto::rules::mark;
use grano_wire::ObjectId;

use crate::cap::Cap;
use crate::mailbox::{Delivery, Mailbox, Sender, Source};
use crate::peer::Peer;
use crate::turn::{self, Origin, Turn};
use crate::vat::Vat;

/// Keeps one sender's messages to an object from starting, until this is dropped. See `parking`.
pub(crate) struct Hold(pub Arc<Peer>, pub HoldKey);

/// The object, the sender, and a number that no other hold has.
pub(crate) type HoldKey = (ObjectId, Sender, u64);

/// What a mailbox knows of a [`Hold`].
pub(crate) struct Parked {
    /// [`Delivery::handed`] of the message whose method took it, and the object on this node that sent that.
    pub handed: u32,
    pub from: ObjectId,
    /// The object that it waits for, as a [giver](crate::cap::Object::giver), if that is on this node.
    pub target: Option<ObjectId>,
}

impl Turn {
    /// Its message's sender and object.
    pub fn lane(&self) -> (Sender, ObjectId) {
        let object = self.target.object().expect("only local objects have turns").id();
        match &self.origin {
            Origin::Remote(session, ..) => (Sender::Remote(session.id), object),
            Origin::Local(..) => (Sender::Here, object),
        }
    }
}

impl Hold {
    /// For the sender of the message whose method is running, which waits for `target`. A method that has returned
    /// holds nobody.
    pub fn take(target: &Cap) -> Option<Hold> {
        turn::with_turn(|turn| {
            mark("a method held its sender's later messages");
            let ((_, peer), (sender, object)) = (turn.target.hosted()?, turn.lane());
            let awaited = target.object().filter(|_| sender == Sender::Here).map(|it| it.id());
            let (handed, from, target) =
                (turn.tally.came.handed, turn.tally.came.from, target.object().map(|it| it.giver()));
            let mut state = peer.vat.claim(object);
            // Whoever has been handed the object since must be held too.
            state.host.open_mail();
            let number = state.host.number_in_drain().unwrap_or(state.host.posted + 1);
            state.host.posted = number;
            let key = (object, sender, number);
            peer.vat.held_here.lock().extend(awaited.map(|awaited| (key, awaited)));
            let mailbox = &mut state.host.tenant(peer.id).mailbox;
            mailbox.parked.insert(key, Parked { handed, from, target });
            mailbox.hold_lane((sender, object), handed);
            Some(Hold(peer.clone(), key))
        })
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let (peer, key) = (self.0.clone(), self.1);
        self.0.vat.chore(move || {
            let tables = &mut peer.vat.lock_at(key.0).host;
            tables.tenant(peer.id).mailbox.parked.remove(&key);
            peer.vat.held_here.lock().remove(&key);
            tables.wake_tenant(peer.id);
            tables.offer_room(peer.id);
            tables.common.claims.release(key.0);
        });
    }
}

impl Vat {
    /// Whether `object` is `facet`, or takes nothing from this node until `facet` has room, directly or through others.
    pub(crate) fn waits_for(&self, object: ObjectId, facet: ObjectId) -> bool {
        let (mut next, mut seen) = (vec![object], BTreeSet::new());
        let held_here = self.held_here.lock();
        while let Some(object) = next.pop() {
            if object == facet {
                return true;
            } else if seen.insert(object) {
                let holds = held_here.range((object, Sender::Here, 0)..=(object, Sender::Here, u64::MAX));
                next.extend(holds.map(|(_, &awaited)| awaited));
            }
        }
        false
    }
}

impl Mailbox {
    fn hold_lane(&mut self, lane: (Sender, ObjectId), since: u32) {
        // An older message of a follower's may have been put back. It will wait too, and so must its own followers.
        let oldest = self
            .backlogs
            .objects
            .get(&lane.1)
            .and_then(|it| it.messages.front())
            .map_or(since, |it| it.handed);
        self.aside_lanes.insert(lane);
        self.hold_followers(lane, max_by_key(since, oldest, |&it| self.handed.count.wrapping_sub(it)));
    }

    /// For when all that was set aside has been put back.
    pub fn hold_parked_lanes(&mut self) {
        let parked = std::mem::take(&mut self.parked);
        parked.iter().for_each(|(&(object, sender, _), it)| self.hold_lane((sender, object), it.handed));
        self.parked = parked;
    }

    fn parked_at(&self, object: ObjectId, last: Sender) -> impl Iterator<Item = &Parked> {
        self.parked.range((object, Sender::Here, 0)..=(object, last, u64::MAX)).map(|(_, parked)| parked)
    }

    /// Whether any sender's messages to the object are being held.
    pub fn has_parked(&self, object: ObjectId) -> bool {
        self.parked_at(object, Sender::Anyone).next().is_some()
    }

    /// Whether the object's messages from this node are being held.
    #[inline]
    pub fn parks_this_node(&self, object: ObjectId) -> bool {
        !self.parked.is_empty() && self.parked_at(object, Sender::Here).next().is_some()
    }

    /// Whether a message is from an object that a hold waits for, and follows none of its own. If it waited too, each
    /// could be waiting for the other.
    pub fn is_call_back(&self, delivery: &Delivery) -> bool {
        let Source::Local { from, .. } = delivery.source else { return false };
        let parked = || self.parked_at(delivery.object().id(), Sender::Anyone);
        let is_its_own = |earlier: &Delivery| {
            earlier.has_object_of(delivery)
                && matches!(earlier.source, Source::Local { from: it, .. } if it == from)
        };
        parked().any(|it| it.target == Some(from))
            && parked().all(|it| it.from != from)
            && !self.aside.iter().any(is_its_own)
    }
}
