//! The messages of a peer that is behind, by object, and the order in which their senders take turns.
//!
//! An object takes its messages in the order of their arrival, so no recipient overtakes his giver. Each object stands
//! in the line of whoever sent its first message, and senders take one message each in turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use grano_wire::{Behalf, ObjectId};

use crate::cap::object::{BACKLOGGED, PAUSED};
use crate::mailbox::{Delivery, Metered, Sender, Source};
use crate::overload::meter::Meter;

/// One object's part of [`Backlogs`]. It is never empty.
#[derive(Default)]
pub(crate) struct Backlog {
    pub messages: VecDeque<Delivery>,
    pub bytes: usize,
    /// How many are steps of hand-offs, and whether it is in [`Backlogs::head_starts`].
    pub urgent: u32,
    pub has_head_start: bool,
    /// The number with which it stands in a [`Line`]. Its other places there are void.
    pub listed: Option<u64>,
    /// Its object has been found busy, so it is [swept](super::sweep).
    pub is_stuck: bool,
    /// How many have come since it was last found so. The others count as waiting there.
    pub unmoved: usize,
    pub was_paused: bool,
    /// How far the last sweep got among its messages.
    pub swept: usize,
}

/// One sender's part of [`Backlogs`].
#[derive(Default)]
pub(crate) struct Line {
    /// The objects whose first message is hers, by its number.
    pub objects: BinaryHeap<Reverse<(u64, ObjectId)>>,
    /// The last of those to have had a turn, and how many in a row.
    pub train: (ObjectId, u32),
    /// [`Backlogs::turns`] at her last.
    pub last_turn: u64,
    /// How many of her messages go ahead of their turn.
    pub head_starts: u32,
    /// For those that wait for their turn, and for those at each busy object, by her name for it.
    pub meter: Meter,
    pub at_objects: BTreeMap<ObjectId, (ObjectId, Meter)>,
}

/// Its order depends only on what was done to it, so a simulation repeats. No stranger chooses a key.
type Rows<K, V> = indexmap::IndexMap<K, V, foldhash::fast::FixedState>;

/// The messages that could not start at once. See `backlogs`.
#[derive(Default)]
pub(crate) struct Backlogs {
    pub objects: Rows<ObjectId, Backlog>,
    pub lines: Rows<Sender, Line>,
    /// The senders with objects in line, and how many turns they have had.
    pub rotation: VecDeque<Sender>,
    pub turns: u64,
    /// The objects that have steps of hand-offs waiting, and those that are stuck.
    pub head_starts: VecDeque<ObjectId>,
    pub stuck: BTreeSet<ObjectId>,
    pub len: usize,
    /// The cost of this node's own messages that wait for their turn.
    pub local_bytes: usize,
    pub spare_rings: Vec<VecDeque<Delivery>>,
}

/// How many messages one hold of the lock moves or refuses.
pub(crate) const SLICE: usize = 256;
/// A sender's oldest message goes first. But after this many in a row for one object, another of hers has a turn.
const TRAIN: u32 = 16;
/// This many of one sender's steps of hand-offs go ahead of their turn at a time, so a flood of them starves nobody.
const HEAD_STARTS: u32 = 16;
const SPARE_RINGS: usize = 16;

impl Delivery {
    /// Whose turn it takes.
    fn payer(&self) -> Sender {
        match &self.source {
            Source::Remote(session, _) => Sender::Remote(session.id),
            Source::Local { sender, .. } => Sender::Local(*sender),
        }
    }

    fn is_forward(&self) -> bool {
        match &self.source {
            Source::Remote(_, receipt) => receipt
                .options
                .as_ref()
                .is_some_and(|it| matches!(it.behalf.unnamed(), Behalf::Forwarded | Behalf::OneWay)),
            Source::Local { duty, .. } => duty.stake.is_forward(),
        }
    }
}

impl Line {
    fn meter(&mut self, delivery: &Delivery) -> &mut Meter {
        if delivery.metered == Metered::AtPeer {
            return &mut self.meter;
        }
        let object = delivery.object().id();
        let name = if let Source::Remote(_, receipt) = &delivery.source { receipt.object } else { object };
        &mut self.at_objects.entry(name).or_insert_with(|| (object, Meter::default())).1
    }

    fn pop(&mut self) -> Option<(u64, ObjectId)> {
        let mut first = self.objects.pop()?;
        if self.train == (first.0.1, TRAIN)
            && let Some(mut second) = self.objects.peek_mut()
        {
            std::mem::swap(&mut first, &mut *second);
        }
        let Reverse((number, object)) = first;
        self.train = (object, if self.train.0 == object { TRAIN.min(self.train.1 + 1) } else { 1 });
        Some((number, object))
    }
}

/// The meters.
impl Backlogs {
    /// Counts a message as `metered` from `now` on. It has started, or been refused, if that is [`Metered::No`].
    pub fn count(&mut self, delivery: &mut Delivery, metered: Metered, now: Duration) {
        let (payer, cost) = (delivery.payer(), delivery.payload.cost());
        let forwards = u32::from(delivery.is_forward());
        let line =
            self.lines.entry(payer).or_insert_with(|| Line { last_turn: self.turns, ..Line::default() });
        let local_cost =
            |it| if it == Metered::AtPeer && matches!(payer, Sender::Local(_)) { cost } else { 0 };
        self.local_bytes = self.local_bytes + local_cost(metered) - local_cost(delivery.metered);
        if delivery.metered == Metered::No {
            delivery.is_urgent &= line.head_starts < HEAD_STARTS;
            line.head_starts += u32::from(delivery.is_urgent);
        } else {
            let meter = line.meter(delivery);
            meter.leave(cost, now, metered == Metered::No || delivery.metered == Metered::AtPeer);
            meter.held -= u32::from(delivery.metered == Metered::Held);
            meter.forwards -= forwards;
        }
        delivery.metered = metered;
        if metered == Metered::No {
            line.head_starts -= u32::from(delivery.is_urgent);
        } else {
            let meter = line.meter(delivery);
            meter.enter(cost, now);
            meter.held += u32::from(metered == Metered::Held);
            meter.forwards += forwards;
        }
    }
}

/// The queues.
impl Backlogs {
    #[inline]
    pub fn has_work(&self) -> bool {
        !self.rotation.is_empty()
    }

    pub fn bytes_at(&self, object: ObjectId) -> usize {
        self.objects.get(&object).map_or(0, |backlog| backlog.bytes)
    }

    pub fn messages(&self) -> impl Iterator<Item = &Delivery> {
        self.objects.values().flat_map(|backlog| &backlog.messages)
    }

    pub fn messages_mut(&mut self) -> impl Iterator<Item = &mut Delivery> {
        self.objects.values_mut().flat_map(|backlog| &mut backlog.messages)
    }

    /// For a message that has not waited here before.
    pub fn push_back(&mut self, mut delivery: Delivery) {
        let arrived = delivery.arrived;
        self.count(&mut delivery, Metered::AtPeer, arrived);
        let place = self.make_room(&delivery);
        let backlog = &mut self.objects[place];
        backlog.messages.push_back(delivery);
        backlog.unmoved += 1;
        self.list_at(place);
    }

    /// For one that has been set aside.
    pub fn push_front(&mut self, delivery: Delivery) {
        let place = self.make_room(&delivery);
        self.objects[place].messages.push_front(delivery);
        self.list_at(place);
    }

    fn make_room(&mut self, delivery: &Delivery) -> usize {
        let object = delivery.object();
        let entry = self.objects.entry(object.id());
        let place = entry.index();
        let backlog = entry.or_insert_with(|| {
            object.set(BACKLOGGED, true);
            Backlog { messages: self.spare_rings.pop().unwrap_or_default(), ..Backlog::default() }
        });
        // A long ring that doubled would take more than its messages are charged.
        if backlog.messages.len() == backlog.messages.capacity() {
            backlog
                .messages
                .reserve_exact(backlog.messages.len().clamp(4, 256).max(backlog.messages.len() / 4));
        }
        backlog.was_paused |= object.has(PAUSED);
        backlog.bytes += delivery.payload.cost();
        backlog.urgent += u32::from(delivery.is_urgent);
        self.len += 1;
        place
    }

    /// Puts an object in line if it has messages, whether or not it is free.
    pub fn list(&mut self, object: ObjectId) {
        self.objects.get_index_of(&object).into_iter().for_each(|place| self.list_at(place));
    }

    pub fn list_at(&mut self, place: usize) {
        let (&object, backlog) = self.objects.get_index_mut(place).expect("it was just found");
        if backlog.urgent > 0 && !std::mem::replace(&mut backlog.has_head_start, true) {
            self.head_starts.push_back(object);
        }
        let Some(first) = backlog.messages.front().filter(|_| backlog.listed.is_none()) else { return };
        backlog.listed = Some(first.number);
        let (sender, line) = (first.payer(), &mut self.lines[&first.payer()]);
        line.objects.push(Reverse((first.number, object)));
        if line.objects.len() > 1 {
            return;
        }
        // One who has spent a round behind others at the object does not wait for another.
        if self.turns - line.last_turn > self.rotation.len() as u64 {
            self.rotation.push_front(sender);
        } else {
            self.rotation.push_back(sender);
        }
    }

    /// The place of the next object with a step of a hand-off if `is_urgent`, or else of the next sender's.
    pub fn next(&mut self, is_urgent: bool) -> Option<usize> {
        let Some(object) = self.head_starts.pop_front_if(|_| is_urgent) else { return self.next_in_turn() };
        let (place, _, backlog) = self.objects.get_full_mut(&object)?;
        backlog.has_head_start = false;
        (backlog.urgent > 0).then_some(place)
    }

    /// Whether the object at `place` is free for its first message. If not, it is stuck from now on.
    pub fn is_free(&mut self, place: usize) -> bool {
        let (&object, backlog) = self.objects.get_index_mut(place).expect("it was just found");
        let is_free = backlog.messages[0].can_start();
        if !is_free && !std::mem::replace(&mut backlog.is_stuck, true) {
            self.stuck.insert(object);
        }
        is_free
    }

    fn next_in_turn(&mut self) -> Option<usize> {
        let sender = self.rotation.pop_front()?;
        let line = &mut self.lines[&sender];
        self.turns += 1;
        line.last_turn = self.turns;
        let (number, object) = line.pop().expect("a sender in the rotation has objects in line");
        if !line.objects.is_empty() {
            self.rotation.push_back(sender);
        }
        let (place, _, backlog) = self.objects.get_full_mut(&object)?;
        backlog.listed.take_if(|listed| *listed == number).map(|_| place)
    }

    /// Takes a message out of the backlog at `place`. It stays on its meter.
    pub fn remove(&mut self, place: usize, index: usize) -> Delivery {
        let backlog = &mut self.objects[place];
        let delivery = backlog.messages.remove(index).expect("it was just seen");
        backlog.bytes -= delivery.payload.cost();
        backlog.urgent -= u32::from(delivery.is_urgent);
        backlog.unmoved = backlog.unmoved.min(backlog.messages.len());
        backlog.listed.take_if(|_| index == 0);
        self.len -= 1;
        if !backlog.messages.is_empty() {
            self.list_at(place);
            return delivery;
        }
        let (object, backlog) = self.objects.swap_remove_index(place).expect("it was just seen");
        delivery.object().set(BACKLOGGED, false);
        if backlog.is_stuck {
            self.stuck.remove(&object);
        }
        if self.spare_rings.len() < SPARE_RINGS && backlog.messages.capacity() <= SPARE_RINGS {
            self.spare_rings.push(backlog.messages);
        }
        delivery
    }

    /// Any message, for a peer that will start no more.
    pub fn take_any(&mut self) -> Option<Delivery> {
        self.objects.len().checked_sub(1).map(|last| self.remove(last, 0))
    }
}
