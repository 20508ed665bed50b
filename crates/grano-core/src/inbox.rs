//! A peer's undelivered messages, and the choice of the next.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use event_listener::Event;
use parking_lot::MutexGuard;

use crate::config::JAM_DEPTH;
use crate::gate::Entered;
use crate::lanes::{SHARED, hurry};
use crate::link::{Session, WINDOW};
use crate::object::{BACKLOGGED, CLAIMED, Object};
use crate::peer::absent;
use crate::reply::Message;
use crate::rules::{Rule, mark};
use crate::scheduler::Job;
use crate::turn;
use crate::{Cap, Error, ErrorKind, Peer, Responder, Result, Time};

/// How long one peer keeps a thread before others get theirs.
const VISIT: Duration = Duration::from_micros(100);

/// Turns that take longer than this are worth the cache misses of running on several threads.
const HEAVY_TURN: Duration = Duration::from_micros(10);

pub(crate) struct Delivery {
    /// A local object, with its gates.
    pub target: Cap,
    pub message: Message,
    /// The session that it came in on, unless the sender is on this node.
    pub origin: Option<Arc<Session>>,
    pub cost: usize,
    /// The credit that its session has yet to get back.
    pub credit: usize,
    pub arrived: Time,
}

impl Delivery {
    fn object(&self) -> &Arc<Object> {
        local(&self.target)
    }

    fn refuse(self, error: Error) {
        if let Some(session) = &self.origin {
            session.consumed(self.credit);
        }
        self.message.responder.reply(Err(error));
    }
}

pub(crate) fn local(target: &Cap) -> &Arc<Object> {
    target.object().expect("only local objects have messages queued")
}

/// Backlogs are found by the object's address. Their messages keep it alive.
fn address(object: &Arc<Object>) -> usize {
    Arc::as_ptr(object).addr()
}

#[derive(Default)]
struct Backlog {
    messages: VecDeque<Delivery>,
    /// The first message was put back: it waits for a pause, or for `&self` methods, to end.
    is_held: bool,
    /// A pause is there to slow the senders down, so the delay is no reason to refuse them.
    was_paused: bool,
}

/// What waits for a peer's last turns to start.
type Ending = Vec<Box<dyn FnOnce() + Send>>;

#[derive(Default)]
pub(crate) struct Inbox {
    queue: VecDeque<Delivery>,
    /// Messages for objects that were claimed when their turn came.
    backlogs: BTreeMap<usize, Backlog>,
    /// Claimed objects whose backlog may go on.
    resumed: VecDeque<usize>,
    /// Messages that wait for a ledger's lease.
    stalled: VecDeque<Delivery>,
    /// Alternates, so that neither backlogs nor the queue starve.
    backlog_next: bool,
    pub bytes: usize,
    pub delivered: u64,
    /// The least time between deliveries, and when the next is due.
    throttle: Option<(Duration, Time)>,
    scheduled: bool,
    /// Its latest long visit was made of heavy turns.
    heavy: bool,
    /// How many messages in a row have waited long.
    late: usize,
    sleeping: bool,
    /// Turns that were cleared and have not yet run their synchronous part.
    starting: usize,
    /// Set when no more turns are cleared.
    ending: Option<Ending>,
    room: Option<Event>,
}

/// The outcome of asking for the next message.
enum Next {
    /// Its object is claimed.
    Cleared(Delivery, Entered),
    Refused(Delivery, Error),
}

fn is_jammed(queue: &VecDeque<Delivery>, newcomer: &Delivery, now: Time, limit: Duration) -> bool {
    // Nobody would hear that a one-way message was shed. Credit holds those back at the sender.
    let heard = newcomer.message.responder.wants_reply();
    heard && queue.get(JAM_DEPTH).is_some_and(|old| now - old.arrived > limit)
}

fn jammed() -> Error {
    mark("a jammed inbox refused a call");
    Error::overloaded("the host is too far behind with its messages")
}

impl Inbox {
    fn backlog(&mut self, object: &Arc<Object>) -> &mut Backlog {
        object.set(BACKLOGGED, true);
        self.backlogs.entry(address(object)).or_default()
    }

    fn release(&mut self, object: &Arc<Object>) {
        if object.has(BACKLOGGED) {
            self.resumed.push_back(address(object));
        } else {
            object.set(CLAIMED, false);
        }
    }

    /// The next message whose object is free, and which now holds the claim on it, or else an error for it.
    fn claim(&mut self, now: Time, jam: Duration) -> Option<(Delivery, Result<()>)> {
        self.backlog_next = !self.backlog_next;
        loop {
            if (self.backlog_next || self.queue.is_empty())
                && let Some(object) = self.resumed.pop_front()
            {
                let backlog = self.backlogs.get_mut(&object)?;
                let delivery = backlog.messages.pop_front()?;
                if backlog.messages.is_empty() {
                    self.backlogs.remove(&object);
                    delivery.object().set(BACKLOGGED, false);
                }
                return Some((delivery, Ok(())));
            }
            let delivery = self.queue.pop_front()?;
            if self.queue.is_empty() {
                // Rewinds the ring, so that the next message goes where the cache is warm.
                self.queue.clear();
            }
            if !delivery.object().has(CLAIMED) {
                delivery.object().set(CLAIMED, true);
                return Some((delivery, Ok(())));
            }
            let backlog = self.backlog(delivery.object());
            if !backlog.was_paused && is_jammed(&backlog.messages, &delivery, now, jam) {
                return Some((delivery, Err(jammed())));
            }
            backlog.messages.push_back(delivery);
        }
    }

    /// The moment of delivery: everything that could forbid a turn is checked here.
    fn clear(&mut self, now: Time, jam: Duration) -> Option<Next> {
        loop {
            let delivery = match self.claim(now, jam)? {
                (delivery, Ok(())) => delivery,
                (delivery, Err(error)) => return Some(Next::Refused(delivery, error)),
            };
            let gates = delivery.target.gates();
            let behind_stalled =
                !self.stalled.is_empty() && gates.iter().any(|gate| gate.spec().tenure.is_some());
            let mut failure = delivery.origin.as_ref().and_then(|session| session.forbids_delivery(now));
            if failure.is_none() && (behind_stalled || gates.iter().any(|gate| gate.awaits_lease(now))) {
                mark("a message waited for a ledger's lease");
                self.release(delivery.object());
                // Waiting for a lease is no sign that the host is behind, and must not use up the credit
                // that the session's other messages need. The inbox's quota still bounds it.
                if let Some((session, credit @ 1..)) = delivery.origin.clone().map(|s| (s, delivery.credit)) {
                    session.link.core.clone().scheduler.chore(move || session.consumed(credit));
                }
                self.stalled.push_back(Delivery { arrived: now, credit: 0, ..delivery });
                continue;
            }
            let entered = Entered::gates_of(&delivery.target);
            if Rule::GateAtDelivery.holds() {
                failure = failure.or_else(|| gates.iter().find_map(|gate| gate.failure(now)));
            }
            let Some(error) = failure else { return Some(Next::Cleared(delivery, entered)) };
            self.release(delivery.object());
            return Some(Next::Refused(delivery, error));
        }
    }

    fn discount(&mut self, cost: usize) {
        self.bytes -= cost;
        if self.bytes < WINDOW
            && let Some(room) = self.room.take()
        {
            room.notify(usize::MAX);
        }
    }

    fn has_work(&self) -> bool {
        self.ending.is_none() && (!self.queue.is_empty() || !self.resumed.is_empty())
    }

    /// Each backlog holds a message, so they are added up only when there are few.
    fn is_deep(&self) -> bool {
        self.backlogs.len() > JAM_DEPTH || self.len() > JAM_DEPTH
    }

    pub fn len(&self) -> usize {
        self.queue.len()
            + self.stalled.len()
            + self.backlogs.values().map(|b| b.messages.len()).sum::<usize>()
    }
}

impl Peer {
    /// Queues a message from this node for a local object.
    pub(crate) fn post_local(target: &Cap, mut message: Message) -> Result<()> {
        turn::with_peer(|sender| {
            let object = local(target);
            let Some(host) = sender.map(|sender| object.adopt(sender)).or_else(|| object.owner()) else {
                let why =
                    "the object has no host yet: make it with `peer.host`, or pass it in a message first";
                return message.responder.refuse(Error::new(ErrorKind::Invalid, why));
            };
            host.receive_references(&mut message.payload, sender);
            if let Some(sender) =
                sender.filter(|sender| !Arc::ptr_eq(sender, host) && message.responder.wants_reply())
            {
                let (sender, responder) = (sender.clone(), message.responder);
                message.responder = Responder::callback(move |mut result| {
                    result.iter_mut().for_each(|payload| sender.receive_references(payload, None));
                    responder.reply(result);
                });
            }
            if let Some(error) = host.failure_through(target.gates()) {
                return message.responder.refuse(error);
            }
            let (cost, arrived) = (message.payload.cost(), host.core().now());
            let mut refused = Vec::new();
            host.post(
                [Delivery { target: target.clone(), message, origin: None, cost, credit: 0, arrived }],
                &mut refused,
            );
            refused.pop().map_or(Ok(()), |(delivery, error)| delivery.message.responder.refuse(error))
        })
    }

    /// Queues messages, and gives back those that it cannot, with the reason.
    #[inline]
    pub(crate) fn post(
        self: &Arc<Self>,
        deliveries: impl IntoIterator<Item = Delivery>,
        refused: &mut Vec<(Delivery, Error)>,
    ) {
        let quotas = &self.core().config.quotas;
        let mut inbox = self.inbox.lock();
        let mut urgent = false;
        for delivery in deliveries {
            urgent |= delivery.message.is_hand_off();
            let error = if self.is_removed() {
                absent()
            } else if inbox.bytes >= quotas.inbox_bytes && !delivery.message.must_go() {
                Error::overloaded(format_args!("the host has {} bytes of messages waiting", inbox.bytes))
            } else if is_jammed(&inbox.queue, &delivery, delivery.arrived, quotas.queue_delay) {
                jammed()
            } else {
                inbox.bytes += delivery.cost;
                inbox.queue.push_back(delivery);
                continue;
            };
            refused.push((delivery, error));
        }
        hurry(urgent, || self.schedule(inbox));
    }

    /// A peer with work is always in the queue, even during a visit, in case that turn takes long.
    fn schedule(self: &Arc<Self>, mut inbox: MutexGuard<'_, Inbox>) {
        if !inbox.scheduled && inbox.has_work() {
            inbox.scheduled = true;
            let lanes = &self.core().scheduler.lanes;
            let lane = if inbox.heavy { SHARED } else { lanes.own() };
            drop(inbox);
            lanes.push(lane, Job::Visit(self.clone()));
        }
    }

    fn sleep(self: &Arc<Self>, inbox: &mut Inbox, until: Time) {
        self.core().scheduler.sleep(self, std::mem::replace(&mut inbox.sleeping, true), until);
    }

    /// Gives throttled and stalled messages another chance.
    pub(crate) fn wake(self: &Arc<Self>) {
        let mut inbox = self.inbox.lock();
        inbox.sleeping = false;
        while let Some(delivery) = inbox.stalled.pop_back() {
            if delivery.object().has(CLAIMED) {
                inbox.backlog(delivery.object()).messages.push_front(delivery);
            } else {
                inbox.queue.push_front(delivery);
            }
        }
        self.schedule(inbox);
    }

    /// Limits deliveries to this many a second, evenly spaced, or lifts the limit. Senders wait for credit.
    pub fn throttle(self: &Arc<Self>, per_second: Option<f64>) {
        let now = self.core().now();
        let mut inbox = self.inbox.lock();
        inbox.throttle = per_second.map(|rate| match Duration::try_from_secs_f64(rate.recip()) {
            Ok(gap) => (gap, now),
            Err(_) => (Duration::MAX, Time::NEVER),
        });
        self.schedule(inbox);
    }

    pub(crate) async fn ready(&self) {
        loop {
            let room = match &mut *self.inbox.lock() {
                inbox if inbox.bytes < WINDOW => return,
                inbox => inbox.room.get_or_insert_default().listen(),
            };
            room.await;
        }
    }

    /// Clears no more turns, and runs `then` once those already cleared have started. A holder who heard
    /// of a break any sooner could see a method begin after it.
    pub(crate) fn stop_turns(&self, then: impl FnOnce() + Send + 'static) {
        let mut inbox = self.inbox.lock();
        inbox.ending.get_or_insert_default().push(Box::new(then));
        self.end_if_due(inbox);
    }

    #[inline]
    fn end_if_due(&self, mut inbox: MutexGuard<'_, Inbox>) {
        if inbox.starting == 0
            && let Some(ending) = inbox.ending.as_mut().map(std::mem::take)
        {
            drop(inbox);
            ending.into_iter().for_each(|then| then());
        }
    }

    pub(crate) fn empty_inbox(&self) {
        let mut inbox = self.inbox.lock();
        let emptied = Inbox { starting: inbox.starting, ending: inbox.ending.take(), ..Inbox::default() };
        let Inbox { queue, backlogs, stalled, room, .. } = std::mem::replace(&mut *inbox, emptied);
        drop(inbox);
        let backlogged = backlogs.into_values().flat_map(|backlog| backlog.messages);
        stalled.into_iter().chain(backlogged).chain(queue).for_each(|delivery| delivery.refuse(absent()));
        if let Some(room) = room {
            room.notify(usize::MAX);
        }
    }

    /// Delivers up to `budget` messages, and returns how many.
    pub(crate) fn visit(self: &Arc<Self>, budget: usize) -> usize {
        let core = self.core();
        let late = core.config.quotas.queue_delay / 2;
        let (mut count, mut started, mut finished) = (0, None, None::<Cap>);
        let mut was_cleared = false;
        loop {
            let mut inbox = self.inbox.lock();
            match &finished {
                Some(target) => inbox.release(local(target)),
                None if count == 0 => inbox.scheduled = false,
                None => {}
            }
            inbox.starting -= usize::from(was_cleared);
            if !inbox.has_work() {
                self.end_if_due(inbox);
                return count;
            }
            // Read under the lock, so that no lease is judged by a time from before a wait for it.
            let now = core.now();
            let elapsed = now - *started.get_or_insert(now);
            if count == budget || elapsed > VISIT {
                inbox.heavy = elapsed > HEAVY_TURN * count as u32;
                self.schedule(inbox);
                return count;
            }
            if let Some((_, due)) = inbox.throttle.filter(|(_, due)| now < *due) {
                self.sleep(&mut inbox, due);
                return count;
            }
            let next = inbox.clear(now, core.config.quotas.queue_delay);
            if !inbox.stalled.is_empty() {
                self.sleep(&mut inbox, Time::NEVER);
            }
            let Some(next) = next else { return count };
            let (Next::Cleared(delivery, _) | Next::Refused(delivery, _)) = &next;
            inbox.discount(delivery.cost);
            inbox.late = if now - delivery.arrived > late { inbox.late + 1 } else { 0 };
            let behind = inbox.late > JAM_DEPTH && inbox.is_deep();
            was_cleared = matches!(next, Next::Cleared(..));
            if was_cleared {
                inbox.starting += 1;
                inbox.delivered += 1;
                inbox.throttle.iter_mut().for_each(|(gap, due)| *due = now + *gap);
            }
            self.schedule(inbox);
            if let Some(session) = delivery.origin.as_ref().filter(|_| behind) {
                session.warn_behind();
            }
            count += 1;
            finished = match next {
                Next::Cleared(delivery, _entered) => self.start(delivery),
                Next::Refused(delivery, error) => {
                    delivery.refuse(error);
                    None
                }
            };
        }
    }

    /// Ends the claim of a method that held its object while it waited.
    pub(crate) fn release(self: &Arc<Self>, object: &Arc<Object>) {
        let mut inbox = self.inbox.lock();
        inbox.release(object);
        self.schedule(inbox);
    }

    /// Puts a message back until the object's `&self` methods have ended.
    pub(crate) fn await_readers(self: &Arc<Self>, delivery: Delivery) {
        mark("a method waited for readers");
        self.reader_left(&self.put_back(delivery));
    }

    pub(crate) fn await_unpause(self: &Arc<Self>, delivery: Delivery) {
        self.unpause(&self.put_back(delivery));
    }

    /// The message goes on holding the claim on the object that is returned.
    fn put_back(&self, delivery: Delivery) -> Arc<Object> {
        let object = delivery.object().clone();
        let mut inbox = self.inbox.lock();
        if self.is_removed() {
            drop(inbox);
            delivery.refuse(absent());
            return object;
        }
        inbox.bytes += delivery.cost;
        inbox.delivered -= 1;
        let backlog = inbox.backlog(&object);
        backlog.messages.push_front(delivery);
        backlog.is_held = true;
        backlog.was_paused |= object.is_paused();
        object
    }

    /// Must follow the release of any read lock on a servant that was not taken under its claim.
    pub(crate) fn reader_left(self: &Arc<Self>, object: &Arc<Object>) {
        self.retry_if(object, || !object.servant.is_locked());
    }

    pub(crate) fn unpause(self: &Arc<Self>, object: &Arc<Object>) {
        self.retry_if(object, || !object.is_paused());
    }

    fn retry_if(self: &Arc<Self>, object: &Arc<Object>, is_free: impl FnOnce() -> bool) {
        let mut inbox = self.inbox.lock();
        if object.has(BACKLOGGED)
            && is_free()
            && let Some(backlog) = inbox.backlogs.get_mut(&address(object))
            && std::mem::take(&mut backlog.is_held)
        {
            inbox.resumed.push_back(address(object));
            self.schedule(inbox);
        }
    }
}
