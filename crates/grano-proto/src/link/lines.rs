//! Their messages that wait for a predecessor, and the barriers that wait among them.

use std::ops::RangeInclusive;

use grano_wire::{After, ObjectId, Payload, Time};

use crate::effort::{Sorted, SortedSet};
use crate::gatekeeper::Arrival;
use crate::host::{Hand, Host};
use crate::ids::{Lane, SessionId, SessionSlot};
use crate::link::arrivals::Arrivals;
use crate::receipt::Receipt;
use crate::session::gifts::OnItsWay;
use crate::slab::{Hasher, Map};

/// What arriving messages line up for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Line {
    Answer { session: SessionSlot, question: u64 },
    Object(Lane),
}

impl Line {
    pub fn session(self) -> SessionSlot {
        match self {
            Line::Answer { session, .. } | Line::Object(Lane { session, .. }) => session,
        }
    }
}

/// One of their messages, with its references resolved.
pub struct Arrived<H: Host> {
    /// Absent while it is piped on an answer.
    pub target: Option<H::Cap>,
    pub payload: Payload<H::Cap>,
    pub receipt: Receipt,
    /// Present while a one-way message is parked.
    pub owed: Option<H::Owed>,
}

/// Who is waiting for the giver's earlier messages to an object.
pub enum Recipient<H: Host> {
    /// Its session may be on another link.
    Redemption { session: SessionId, question: u64, on_its_way: Option<OnItsWay> },
    /// The object was passed back to this node.
    Home(H::Caller),
}

impl<H: Host> Recipient<H> {
    pub fn hand(&self) -> Hand {
        match *self {
            Recipient::Redemption { session, .. } => Hand::Session(session),
            Recipient::Home(_) => Hand::ThisNode,
        }
    }
}

/// An object that has been passed on, until its recipient has it.
pub struct Passing<H: Host> {
    pub cap: H::Cap,
    pub arrival: Option<Box<Arrival<H::Gate>>>,
    pub recipient: Recipient<H>,
    /// It fails then, unless a backlog is still arriving, since the giver can put its messages off for ever.
    pub expiry: Time,
}

pub enum Item<H: Host> {
    Message(Arrived<H>),
    Barrier(Passing<H>),
}

/// Where an item is. A barrier goes just before the message with its number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spot {
    pub line: Line,
    pub number: u64,
    pub is_message: bool,
    serial: u64,
}

fn spots(first: Line, last: Line) -> RangeInclusive<Spot> {
    Spot { line: first, number: 0, is_message: false, serial: 0 }..=Spot {
        line: last,
        number: u64::MAX,
        is_message: true,
        serial: u64::MAX,
    }
}

/// What kind of line waits, and whether for one batch or for all through it.
///
/// Those of answers go on first, because their messages may go on to an object.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Blocked {
    is_object: bool,
    is_through: bool,
}

struct Lone<H: Host> {
    spot: Spot,
    after: After,
    item: Item<H>,
}

/// Sorting them all is one step, so they stay few.
const MOST_LONE: usize = 1024;

pub struct Lines<H: Host> {
    /// Each with what it follows.
    items: Sorted<Spot, (After, Item<H>)>,
    /// One more for some lines of answers. Nearly every hand-off has one call piped on it, which is not worth sorting.
    lone: Map<Line, Box<Lone<H>>>,
    serial: u64,
    barriers: SortedSet<(Time, Spot)>,
    /// The lines whose first item waits for batches.
    blocked: SortedSet<(Blocked, u64, Line)>,
    /// Lines that a chore is moving on.
    pub in_chores: SortedSet<Line>,
}

impl<H: Host> Lines<H> {
    pub fn new(hasher: &Hasher) -> Self {
        let (items, barriers, blocked, in_chores) = Default::default();
        Lines { items, lone: Map::with_hasher(hasher.clone()), serial: 0, barriers, blocked, in_chores }
    }

    pub fn len(&self) -> usize {
        self.items.len() + self.lone.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.lone.is_empty()
    }

    /// A line's first item, and what that follows.
    #[inline(always)]
    pub fn first(&self, line: Line) -> Option<(Spot, After)> {
        if self.is_empty() { None } else { self.find_first(line) }
    }

    fn find_first(&self, line: Line) -> Option<(Spot, After)> {
        let lone = if matches!(line, Line::Answer { .. }) { self.lone.get(&line) } else { None };
        let lone = lone.map(|it| (it.spot, it.after));
        if self.items.is_empty() {
            return lone;
        }
        let sorted = self.items.range(spots(line, line)).next().map(|(&spot, &(after, _))| (spot, after));
        sorted.into_iter().chain(lone).min_by_key(|(spot, _)| *spot)
    }

    /// The targets of a lane's messages.
    pub fn targets(&mut self, lane: Lane) -> impl Iterator<Item = &mut H::Cap> {
        let line = Line::Object(lane);
        self.items.range_mut(spots(line, line)).filter_map(|(_, (_, item))| match item {
            Item::Message(message) => message.target.as_mut(),
            Item::Barrier(_) => None,
        })
    }

    /// The last item of one of a session's lines.
    pub fn last_of(&mut self, session: SessionSlot) -> Option<Spot> {
        self.items.extend(self.lone.drain().map(|(_, lone)| (lone.spot, (lone.after, lone.item))));
        let ((first, last), answer) =
            (Lane::of(session).into_inner(), |question| Line::Answer { session, question });
        let all = [spots(answer(0), answer(u64::MAX)), spots(Line::Object(first), Line::Object(last))];
        all.into_iter().find_map(|spots| self.items.range_mut(spots).next_back().map(|(&spot, _)| spot))
    }

    /// Returns whether the item is first in its line.
    pub fn insert(&mut self, line: Line, number: u64, after: After, item: Item<H>) -> bool {
        self.serial += 1;
        let spot = Spot { line, number, is_message: matches!(item, Item::Message(_)), serial: self.serial };
        if let Item::Barrier(passing) = &item {
            self.barriers.insert((passing.expiry, spot));
        }
        let first = self.first(line);
        if first.is_none() && matches!(line, Line::Answer { .. }) && self.lone.len() < MOST_LONE {
            self.lone.insert(line, Box::new(Lone { spot, after, item }));
        } else {
            self.items.insert(spot, (after, item));
        }
        first.is_none_or(|(first, _)| spot < first)
    }

    pub fn remove(&mut self, spot: Spot) -> Item<H> {
        let Some((_, item)) = self.items.remove(&spot) else {
            return self.lone.remove(&spot.line).expect("the item is parked").item;
        };
        if let Item::Barrier(passing) = &item {
            self.barriers.remove(&(passing.expiry, spot));
        }
        item
    }

    pub fn first_barrier(&self) -> Option<Time> {
        self.barriers.first().map(|&(expiry, _)| expiry)
    }

    pub fn expired_barrier(&self, now: Time) -> Option<Spot> {
        self.barriers.first().filter(|(expiry, _)| *expiry <= now).map(|&(_, spot)| spot)
    }

    #[inline]
    pub fn has_blocked(&self) -> bool {
        !self.blocked.is_empty()
    }

    pub fn block(&mut self, line: Line, after: After) {
        let kind = Blocked {
            is_object: matches!(line, Line::Object(_)),
            is_through: matches!(after, After::Through(_)),
        };
        self.blocked.insert((kind, after.batch(), line));
    }

    /// Takes a line that waits for batches which have been taken in, or for the one that has `arrived`.
    pub fn unblock(&mut self, arrivals: &Arrivals, arrived: u64) -> Option<Line> {
        let first = Line::Answer { session: SessionSlot::FIRST, question: 0 };
        let last = Line::Object(Lane { session: SessionSlot::LAST, object: ObjectId(u64::MAX) });
        let (through, has_arrived) = (arrivals.through, arrivals.has_passed(After::Batch(arrived)));
        let find = |is_object, is_through, from, to| {
            let kind = Blocked { is_object, is_through };
            self.blocked.range((kind, from, first)..=(kind, to, last)).next().copied()
        };
        let found = [false, true].into_iter().find_map(|is_object| {
            let passed =
                [false, true].into_iter().find_map(|is_through| find(is_object, is_through, 0, through));
            passed.or_else(|| find(is_object, false, arrived, arrived).filter(|_| has_arrived))
        })?;
        self.blocked.remove(&found);
        Some(found.2)
    }
}
