//! Messages that wait only for their own sender's [hold](super::Hold), and go on one at a time when that ends.
//!
//! Each may take a hold of its own, as at a facet that changes target. If all were put back and set aside again each
//! time, a backlog would cost its length squared.
//!
//! Sidings are used only while nothing else is held up, so their messages follow no other sender's, and are older than
//! any that are set aside. On any doubt they are put back with those, and `queue` judges them afresh.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use grano_wire::ObjectId;

use crate::mailbox::{Delivery, Mailbox, Sender, Source};
use crate::owed::count_down;

/// A sender and an object. All senders on this node count as one.
type Lane = (Sender, ObjectId);

/// See `sidings`.
#[derive(Default)]
pub(crate) struct Sidings {
    lanes: BTreeMap<Lane, Siding>,
    /// The lanes whose hold has ended. They take turns with each other, and with the peer's other messages.
    released: VecDeque<Lane>,
    had_last_turn: bool,
    pub len: usize,
}

/// It is never empty.
#[derive(Default)]
struct Siding {
    messages: VecDeque<Delivery>,
    /// How many each object on this node has sent.
    senders: BTreeMap<ObjectId, usize>,
    is_released: bool,
}

impl Sidings {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn has_work(&self) -> bool {
        !self.released.is_empty()
    }

    pub fn has(&self, lane: Lane) -> bool {
        self.lanes.contains_key(&lane)
    }

    pub fn has_any_from(&self, sender: ObjectId, object: ObjectId) -> bool {
        self.lanes.get(&(Sender::Here, object)).is_some_and(|it| it.senders.contains_key(&sender))
    }

    pub fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.lanes.keys().map(|&(_, object)| object)
    }

    pub fn messages(&self) -> impl Iterator<Item = &Delivery> {
        self.lanes.values().flat_map(|it| &it.messages)
    }

    pub fn messages_mut(&mut self) -> impl Iterator<Item = &mut Delivery> {
        self.lanes.values_mut().flat_map(|it| &mut it.messages)
    }

    pub fn messages_of(&self, lane: Lane) -> impl Iterator<Item = &Delivery> {
        self.lanes.get(&lane).into_iter().flat_map(|it| &it.messages)
    }

    /// `push` says at which end.
    pub fn add(&mut self, delivery: Delivery, push: fn(&mut VecDeque<Delivery>, Delivery)) {
        let siding = self.lanes.entry(delivery.held_lane()).or_default();
        if let Source::Local { from, .. } = delivery.source {
            *siding.senders.entry(from).or_default() += 1;
        }
        push(&mut siding.messages, delivery);
        self.len += 1;
    }

    fn take(&mut self, lane: Lane, pop: fn(&mut VecDeque<Delivery>) -> Option<Delivery>) -> Option<Delivery> {
        let Entry::Occupied(mut siding) = self.lanes.entry(lane) else { return None };
        let delivery = pop(&mut siding.get_mut().messages)?;
        if let Source::Local { from, .. } = delivery.source {
            count_down(&mut siding.get_mut().senders, from);
        }
        if siding.get().messages.is_empty() {
            siding.remove();
        }
        self.len -= 1;
        Some(delivery)
    }

    /// The newest of some lane, for when all are being taken out.
    pub fn take_newest(&mut self) -> Option<Delivery> {
        self.released.clear();
        self.take(*self.lanes.last_key_value()?.0, VecDeque::pop_back)
    }

    pub fn release(&mut self, lane: Lane) {
        if self.lanes.get_mut(&lane).is_some_and(|it| !std::mem::replace(&mut it.is_released, true)) {
            self.released.push_back(lane);
        }
    }
}

impl Mailbox {
    /// Whether nothing is held up but by its own sender's hold.
    pub fn may_use_sidings(&self) -> bool {
        self.aside.is_empty() && self.aside_lanes.is_empty() && !self.is_putting_back
    }

    /// The next message of a lane whose hold has ended, if it is their turn and its object is free.
    #[cold]
    pub(super) fn next_in_sidings(&mut self, is_draining: bool) -> Option<Delivery> {
        if is_draining || self.sidings.has_work() && !self.may_use_sidings() {
            self.put_back();
            return None;
        }
        let has_other_work = !self.queue.is_empty() || self.backlogs.has_work();
        if std::mem::take(&mut self.sidings.had_last_turn) && has_other_work {
            return None;
        }
        let lane = self.sidings.released.pop_front()?;
        let is_parked = self.is_parked(lane);
        let siding = self.sidings.lanes.get_mut(&lane).expect("it has been released");
        siding.is_released = false;
        if is_parked {
            return None;
        } else if !siding.messages[0].can_start() {
            self.put_back();
            return None;
        }
        let next = self.sidings.take(lane, VecDeque::pop_front);
        self.sidings.release(lane);
        self.sidings.had_last_turn = true;
        next
    }
}
