//! Each object's waiting messages, and the order in which a peer's objects take turns.
//!
//! An object has a queue only while it has messages, a method that runs, or a pause. A peer's objects take one
//! message each in turn, so a backlog at one holds up no other.

use std::mem::MaybeUninit;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use grano_proto::effort::touch;
use grano_proto::{JAM_DEPTH, PeerId, WINDOW};
use grano_wire::Time;

use crate::model::{
    ALL, Delivery, Line, Mailbox, Object, Queue, QueueId, Queues, Sender, Tables, Tenant, URGENT,
};

/// How many messages one hold of the lock moves or refuses.
pub(crate) const SLICE: usize = 256;
/// The most that one object's messages count towards a long queue at their peer.
const SHARE: usize = WINDOW / 4;
/// The room that is kept once a burst is over: in a queue, for queues, and for messages.
const SPARE_MESSAGES: usize = 64;
const SPARE_QUEUES: usize = 4096;
const SPARE_BOXES: usize = 2048;

impl Index<QueueId> for Queues {
    type Output = Queue;
    #[inline]
    fn index(&self, QueueId(slot): QueueId) -> &Queue {
        &self.rows[slot as usize]
    }
}

impl IndexMut<QueueId> for Queues {
    #[inline]
    fn index_mut(&mut self, QueueId(slot): QueueId) -> &mut Queue {
        &mut self.rows[slot as usize]
    }
}

impl Queues {
    /// The object's queue, which is made if it has none.
    #[inline]
    pub fn open(&mut self, object: &Object, peer: PeerId) -> QueueId {
        object.queue().unwrap_or_else(|| {
            let id = self.free.pop().unwrap_or_else(|| self.grow());
            self[id].peer = Some(peer);
            object.set_queue(Some(id));
            id
        })
    }

    #[inline(always)]
    pub fn pack(&mut self, delivery: Delivery) -> Box<Delivery> {
        Box::write(self.spare_boxes.pop().unwrap_or_else(Box::new_uninit), delivery)
    }

    /// Keeps the box, since the allocator's own cache is smaller than a batch of messages.
    #[inline(always)]
    pub fn unpack(&mut self, delivery: Box<Delivery>) -> Delivery {
        // SAFETY: `MaybeUninit` has the layout of its content, which is read once and never dropped in the box.
        let (delivery, spare) = unsafe {
            let spare = Box::from_raw(Box::into_raw(delivery).cast::<MaybeUninit<Delivery>>());
            (spare.assume_init_read(), spare)
        };
        if self.spare_boxes.len() < SPARE_BOXES {
            self.spare_boxes.push(spare);
        }
        delivery
    }

    #[cold]
    fn grow(&mut self) -> QueueId {
        self.rows.push(Queue::default());
        QueueId(self.rows.len() as u32 - 1)
    }

    #[inline]
    fn free_if_unused(&mut self, id: QueueId) {
        if self[id].peer.is_none() && self[id].is_listed == [false; 2] {
            self.free.push(id);
        }
    }

    /// Whether no object has a queue. If so, it gives back what a burst took.
    pub fn tidy(&mut self) -> bool {
        let is_empty = self.free.len() == self.rows.len();
        if is_empty && self.rows.len() > SPARE_QUEUES {
            *self = Queues::default();
        }
        is_empty
    }
}

impl Delivery {
    #[inline]
    pub fn object(&self) -> &Arc<Object> {
        self.target.object().expect("only local objects have messages queued")
    }
}

impl Queue {
    /// Whether the object is free for this message.
    #[inline]
    pub fn can_start(&self, delivery: &Delivery) -> bool {
        // Only a `&self` method may join those that are running.
        let is_shared = || {
            let (servant, name) = (delivery.object().servant.try_read()?, delivery.payload.split_call());
            let method = servant.as_ref().zip(name).and_then(|(servant, (name, _))| servant.method(name));
            Some(method.is_none_or(|method| !method.exclusive))
        };
        !self.is_busy && self.pauses == 0 && (self.readers == 0 || is_shared() == Some(true))
    }
}

impl Mailbox {
    #[inline]
    pub fn has_work(&self) -> bool {
        self.lines[ALL].len > 0 || self.has_urgent_work() || self.is_putting_back
    }

    #[inline]
    pub fn has_urgent_work(&self) -> bool {
        self.lines[URGENT].len > 0
    }

    /// Gives the messages that were set aside another chance.
    pub fn put_back(&mut self) {
        (self.awaits_lease, self.has_yielded) = (false, false);
        self.is_putting_back = !self.aside.is_empty();
    }
}

/// A peer's mailbox, with the queues that it names.
pub(crate) struct Mail<'a> {
    pub mailbox: &'a mut Mailbox,
    pub queues: &'a mut Queues,
    /// [`Tables::awake`].
    pub awake: Time,
}

#[inline]
pub(crate) fn tenant_in(tenants: &mut [Option<Box<Tenant>>], peer: PeerId) -> &mut Tenant {
    tenants[peer.0 as usize].as_mut().expect("a peer's work keeps it")
}

impl Tables {
    #[inline]
    pub(crate) fn mail(&mut self, peer: PeerId) -> Mail<'_> {
        let tenant = tenant_in(&mut self.tenants, peer);
        Mail { mailbox: &mut tenant.mailbox, queues: &mut self.queues, awake: self.awake }
    }
}

impl Mail<'_> {
    /// Whether a message to this object would not join a long queue.
    pub fn has_room(&self, object: &Object) -> bool {
        self.mailbox.shares < WINDOW && object.queue().is_none_or(|id| self.queues[id].bytes < WINDOW)
    }

    /// Whether a message that arrives now finds many that have waited for `limit` nanoseconds ahead of it. So a
    /// burst is never refused, however long it takes.
    #[inline(always)]
    pub fn is_jammed(&self, object: &Object, limit: u64) -> bool {
        self.mailbox.len > JAM_DEPTH && self.has_old_ahead(object, limit)
    }

    fn has_old_ahead(&self, object: &Object, limit: u64) -> bool {
        let (is_old, line) =
            (|since: Time| self.awake.0.saturating_sub(since.0) > limit, &self.mailbox.lines[ALL]);
        let at_object = |queue: &Queue| {
            // Each of its messages waits for a turn of every other object.
            let depth = || JAM_DEPTH / if queue.is_stuck { 1 } else { line.len.max(1) };
            let is_old_at = |place| queue.messages.get(place).is_some_and(|it| is_old(it.arrived));
            is_old_at(0) && !queue.was_paused && is_old_at(depth())
        };
        let at_peer = || {
            let queues = std::iter::successors(Some(line.first), |&id| Some(self.queues[id].next[ALL]));
            line.len > JAM_DEPTH && queues.take(JAM_DEPTH + 1).all(|id| is_old(self.queues[id].listed_at))
        };
        object.queue().is_some_and(|id| at_object(&self.queues[id])) || at_peer()
    }

    #[inline]
    pub fn push(&mut self, id: QueueId, delivery: Box<Delivery>) {
        self.count(id, &delivery);
        let queue = &mut self.queues[id];
        queue.fresh += 1;
        queue.messages.push_back(delivery);
        self.list(id);
    }

    /// Takes a queue's first message. [`Self::close_if_idle`] must follow.
    #[inline(always)]
    pub fn pop(&mut self, id: QueueId) -> Option<Box<Delivery>> {
        if self.queues[id].is_stuck {
            self.set_stuck(id, false);
        }
        let delivery = self.queues[id].messages.pop_front()?;
        self.uncount(id, &delivery);
        self.list(id);
        Some(delivery)
    }

    #[inline]
    fn count(&mut self, id: QueueId, delivery: &Delivery) {
        let queue = &mut self.queues[id];
        queue.bytes += delivery.payload.cost();
        queue.urgent += usize::from(delivery.is_urgent);
        self.mailbox.len += 1;
        self.count_share(id);
    }

    /// For one that has been taken out of a queue's messages.
    #[inline]
    pub fn uncount(&mut self, id: QueueId, delivery: &Delivery) {
        let queue = &mut self.queues[id];
        queue.bytes -= delivery.payload.cost();
        queue.urgent -= usize::from(delivery.is_urgent);
        self.mailbox.len -= 1;
        self.count_share(id);
    }

    #[inline]
    fn count_share(&mut self, id: QueueId) {
        let queue = &mut self.queues[id];
        let share = if queue.is_stuck { 0 } else { queue.bytes.min(SHARE) };
        self.mailbox.shares = self.mailbox.shares + share - std::mem::replace(&mut queue.share, share);
    }

    pub fn set_stuck(&mut self, id: QueueId, is_stuck: bool) {
        if std::mem::replace(&mut self.queues[id].is_stuck, is_stuck) != is_stuck {
            let _ = if is_stuck { self.mailbox.stuck.insert(id) } else { self.mailbox.stuck.remove(&id) };
            self.count_share(id);
        }
    }

    /// Puts a queue in line if it has messages, whether or not its object is free.
    #[inline]
    pub fn list(&mut self, id: QueueId) {
        let queue = &mut self.queues[id];
        let which = if queue.urgent > 0 { URGENT } else { ALL };
        if queue.messages.is_empty() || std::mem::replace(&mut queue.is_listed[which], true) {
            return;
        }
        queue.listed_at = self.awake;
        let Line { first, last, len } = &mut self.mailbox.lines[which];
        *if *len == 0 { first } else { &mut self.queues[*last].next[which] } = id;
        (*last, *len) = (id, *len + 1);
    }

    /// Takes the first queue out of this line, or else out of the other. It may have no messages any more.
    #[inline]
    pub fn next(&mut self, preferred: usize) -> Option<QueueId> {
        let which = if self.mailbox.lines[preferred].len > 0 { preferred } else { URGENT + ALL - preferred };
        let line = &mut self.mailbox.lines[which];
        line.len = line.len.checked_sub(1)?;
        let id = line.first;
        let queue = &mut self.queues[id];
        (line.first, queue.is_listed[which]) = (queue.next[which], false);
        self.queues.free_if_unused(id);
        Some(id)
    }

    /// Lets the object do without its queue, if nothing needs that.
    #[inline]
    pub fn close_if_idle(&mut self, id: QueueId, object: &Object) {
        let queue = &self.queues[id];
        if !queue.messages.is_empty() {
            return;
        } else if queue.is_stuck {
            self.set_stuck(id, false);
        }
        let queue = &mut self.queues[id];
        (queue.fresh, queue.late, queue.was_paused) = (0, 0, false);
        if !queue.is_busy && queue.readers == 0 && queue.pauses == 0 && queue.aside.is_none() {
            if queue.messages.capacity() > SPARE_MESSAGES {
                queue.messages = Default::default();
            }
            queue.peer = None;
            object.set_queue(None);
            self.queues.free_if_unused(id);
        }
    }

    /// Ends something that held an object's messages back.
    #[inline(always)]
    pub fn release(&mut self, object: &Object, end: impl FnOnce(&mut Queue)) {
        let id = object.queue().expect("whatever holds an object keeps its queue");
        end(&mut self.queues[id]);
        self.list(id);
        self.close_if_idle(id, object);
    }

    /// Keeps a message that was taken from this queue until it is put back. Those of `senders` will follow it.
    pub fn set_aside(&mut self, id: QueueId, delivery: Box<Delivery>, senders: &[Sender]) {
        let aside = self.queues[id].aside.get_or_insert_default();
        aside.senders.extend(senders);
        aside.messages.push_back(delivery);
        self.mailbox.aside.insert(id);
        self.mailbox.aside_len += 1;
    }

    /// Takes the last message that was set aside at an object.
    fn pop_aside(&mut self, id: QueueId) -> Option<Box<Delivery>> {
        let delivery = self.queues[id].aside.as_mut()?.messages.pop_back();
        self.mailbox.aside_len -= 1;
        self.forget_empty_aside(id);
        delivery
    }

    pub fn forget_empty_aside(&mut self, id: QueueId) {
        if self.queues[id].aside.take_if(|aside| aside.messages.is_empty()).is_some() {
            self.mailbox.aside.remove(&id);
        }
    }

    /// Moves a slice of the messages that were set aside ahead of the others for their objects, which are newer.
    pub fn put_back_slice(&mut self) {
        for _ in 0..SLICE {
            touch(1);
            let Some(&id) = self.mailbox.aside.first() else { break };
            let delivery = self.pop_aside(id).expect("none is empty");
            self.count(id, &delivery);
            self.queues[id].messages.push_front(delivery);
            self.list(id);
        }
        self.mailbox.is_putting_back = !self.mailbox.aside.is_empty();
    }

    /// For a peer that will start no more: a message of any queue, if that had one. `None` once no queue is left.
    pub fn take_any(&mut self) -> Option<Option<Box<Delivery>>> {
        touch(1);
        let id =
            self.next(ALL).or_else(|| self.mailbox.stuck.first().or(self.mailbox.aside.first()).copied())?;
        let delivery = self.pop(id).or_else(|| self.pop_aside(id));
        Some(delivery.inspect(|delivery| self.close_if_idle(id, delivery.object())))
    }
}
