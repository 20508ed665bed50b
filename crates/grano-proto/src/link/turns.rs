//! All of a link's waiting lanes, and whose turn it is.

use grano_wire::ObjectId;

use crate::config::WINDOW;
use crate::effort::{Deque, Sorted};
use crate::host::Host;
use crate::ids::{Lane, SessionSlot};
use crate::link::lanes::{Queue, Waiter, can_start};
use crate::link::rounds::{Rounds, lane_turn};
use crate::link::rows::Rows;
use crate::list::List;
use crate::slab::Hasher;

pub struct Lanes<H: Host> {
    queues: Rows<Lane, Queue<H>>,
    /// Each session's among those, by its slot.
    lists: Vec<List>,
    /// How many messages and passed references wait in those.
    waiters: usize,
    /// For each session with waiting messages, the lanes that take turns at its credit.
    rotations: Sorted<SessionSlot, Deque<ObjectId>>,
    /// A lane may start a large message while less than this waits at its object.
    upload_window: usize,
}

/// What [`Lanes::review`] has found.
#[derive(PartialEq)]
pub enum Review {
    Waiting,
    Flowing,
    /// It flows, and its queue has been dropped.
    Dropped,
}

impl<H: Host> Lanes<H> {
    pub fn new(hasher: &Hasher) -> Self {
        Lanes {
            queues: Rows::new(hasher),
            lists: Vec::new(),
            waiters: 0,
            rotations: Sorted::default(),
            upload_window: WINDOW,
        }
    }

    /// How much the host lets one sender have waiting there.
    #[inline]
    pub fn upload_window(&self) -> usize {
        self.upload_window
    }

    pub fn set_upload_window(&mut self, mebibytes: usize) {
        self.upload_window = WINDOW.max(mebibytes << 20);
    }

    pub fn len(&self) -> usize {
        self.queues.len()
    }

    pub fn waiters(&self) -> usize {
        self.waiters
    }

    #[inline]
    pub fn get(&self, lane: Lane) -> Option<&Queue<H>> {
        if self.queues.len() == 0 { None } else { self.queues.get(lane) }
    }

    /// [`Self::review`] must follow.
    pub fn get_or_make(&mut self, lane: Lane, if_new: impl FnOnce()) -> &mut Queue<H> {
        let lists = &mut self.lists;
        self.queues.get_or_insert_with(lane, || {
            if_new();
            let slot = lane.session.0 as usize;
            lists.resize(lists.len().max(slot + 1), List::default());
            (&mut lists[slot], Queue::default())
        })
    }

    pub fn first_of(&self, s: SessionSlot) -> Option<Lane> {
        self.queues.first(*self.lists.get(s.0 as usize)?)
    }

    pub fn remove(&mut self, lane: Lane) {
        self.queues.remove(lane, |_| &mut self.lists[lane.session.0 as usize]);
    }

    /// Gives back the room that a backlog took.
    pub fn trim(&mut self) {
        self.queues.trim();
        if self.queues.len() == 0 {
            self.lists = Vec::new();
        }
    }

    pub fn push(&mut self, lane: Lane, number: u64, waiter: Waiter<H>, if_new: impl FnOnce()) {
        self.waiters += 1;
        self.get_or_make(lane, if_new).waiters.push_back((number, waiter));
    }

    pub fn pop(&mut self, lane: Lane) -> Option<Waiter<H>> {
        self.queues.get_mut(lane)?.pop().inspect(|_| self.waiters -= 1)
    }

    /// For one that has just been popped.
    pub fn put_back(&mut self, lane: Lane, number: u64, waiter: Waiter<H>) {
        self.waiters += 1;
        self.queues.get_mut(lane).expect("it has kept its queue").waiters.push_front((number, waiter));
    }

    /// The first waiter, if that can start. [`Self::review`] must follow.
    pub fn pop_if_able(&mut self, lane: Lane) -> Option<Waiter<H>> {
        can_start(self.queues.get(lane)?, self.upload_window).then(|| self.pop(lane))?
    }

    pub fn withdraw(&mut self, lane: Lane, number: u64) -> Option<Waiter<H>> {
        self.queues.get_mut(lane)?.withdraw(number).inspect(|_| self.waiters -= 1)
    }

    /// Gives a lane a turn if it could use one, or drops its queue if that is empty.
    pub fn review(&mut self, lane: Lane) -> Review {
        let Some(queue) = self.queues.get_mut(lane).filter(|queue| !queue.has_turn) else {
            return Review::Waiting;
        };
        if can_start(queue, self.upload_window) {
            queue.has_turn = true;
            self.rotations.entry(lane.session).or_default().push_back(lane.object);
            Review::Waiting
        } else if queue.is_waiting() {
            Review::Waiting
        } else if queue.backlog > 0 || !queue.started.is_empty() {
            Review::Flowing
        } else {
            self.remove(lane);
            Review::Dropped
        }
    }

    /// How many sessions have lanes that wait for a turn.
    pub fn sessions(&self) -> usize {
        self.rotations.len()
    }

    /// How many of a session's lanes wait for a turn.
    pub fn in_rotation(&self, s: SessionSlot) -> usize {
        self.rotations.get(&s).map_or(0, |rotation| rotation.len())
    }

    /// The one that has so many ahead of it.
    pub fn nth_in_rotation(&self, session: SessionSlot, ahead: usize) -> Option<&Queue<H>> {
        self.get(Lane { session, object: *self.rotations.get(&session)?.get(ahead)? })
    }

    /// The first session from this one on, going round, that has a lane waiting for a turn.
    pub fn next_session(&self, from: SessionSlot) -> Option<SessionSlot> {
        self.rotations.range(from..).chain(self.rotations.iter()).next().map(|(&s, _)| s)
    }

    /// The lane whose turn it is, and its first waiter if that can start. [`Self::review`] must follow.
    pub fn take_turn(&mut self, session: SessionSlot) -> Option<(Lane, Option<Waiter<H>>)> {
        let rotation = self.rotations.get_mut(&session)?;
        let lane = Lane { session, object: rotation.pop_front().expect("no rotation is empty") };
        if rotation.is_empty() {
            self.rotations.remove(&session);
        }
        let queue = self.queues.get_mut(lane).expect("a lane with a turn has its queue");
        queue.has_turn = false;
        let waiter = if can_start(queue, self.upload_window) { queue.pop() } else { None };
        self.waiters -= usize::from(waiter.is_some());
        Some((lane, waiter))
    }

    /// A message of this many `bytes` has left its lane.
    pub fn go_on_with_turn(&mut self, lane: Lane, bytes: usize, rounds: &mut Rounds) {
        let turn = lane_turn(self.in_rotation(lane.session));
        let queue =
            self.queues.get_mut(lane).filter(|queue| !queue.has_turn && can_start(queue, self.upload_window));
        let keeps_turn = rounds.count(lane.session, bytes, if queue.is_some() { turn } else { 0 });
        if let Some(queue) = queue.filter(|_| keeps_turn) {
            queue.has_turn = true;
            self.rotations.entry(lane.session).or_default().push_front(lane.object);
        }
    }

    pub fn end_turns(&mut self, s: SessionSlot) {
        self.rotations.remove(&s);
    }
}

/// One round of a link's sessions, by slot. It begins where the last one stopped, so that none is always last.
#[derive(Default)]
pub struct Lap {
    pub next: SessionSlot,
    /// How many slots it has yet to pass. Zero once it is over.
    pub left: u64,
    /// The session whose turn a full link cut short, and the bytes that are left of that.
    interrupted: Option<(SessionSlot, usize)>,
}

impl Lap {
    /// Every slot, and one more, so that `left` is zero only when [`Self::go_to`] has said so.
    pub const WHOLE: u64 = (1 << u32::BITS) + 1;

    /// The bytes that are left of a session's turn, if that was cut short.
    pub fn rest_of_turn(&mut self, slot: SessionSlot) -> Option<usize> {
        self.interrupted.take().filter(|it| it.0 == slot).map(|it| it.1)
    }

    /// A session goes on when the link has room, or the `rest` of its turn would wait for another whole round.
    pub fn interrupt(&mut self, slot: SessionSlot, rest: usize) {
        if rest > 0 {
            (self.next, self.interrupted) = (slot, Some((slot, rest)));
        }
    }

    /// Moves past a slot, unless that would complete the round. `None` ends it too.
    pub fn go_to(&mut self, slot: Option<SessionSlot>) -> Option<SessionSlot> {
        let left = slot.and_then(|slot| self.left.checked_sub(slot.0.wrapping_sub(self.next.0).into()));
        let slot = slot.filter(|_| left > Some(1));
        self.left = slot.and(left).map_or(0, |left| left - 1);
        self.next = slot.map_or(self.next, SessionSlot::next);
        slot
    }
}
