//! Queueing a message for a peer, and the moment of delivery.

use grano_proto::rules::{Rule, mark};
use grano_proto::{JAM_DEPTH, LinkId, PeerId, Resource, Verdict, WINDOW, absent};
use grano_wire::{Error, Time, TraceContext};

use crate::gate::Gates;
use crate::model::{
    Cap, Delivery, Effect, Mailbox, Payload, QueueId, Recipient, Responder, Sender, Source, State, Tables,
};
use crate::queue::SLICE;
use crate::turn::Origin;
use crate::wait::notify_all;

/// A message that has been cleared to start. Its object is busy, and it has entered its gates.
pub(crate) struct Cleared {
    pub target: Cap,
    pub payload: Payload,
    pub responder: Responder,
    pub origin: Origin,
    pub trace: Option<Box<TraceContext>>,
    pub is_for_share: bool,
    /// Async `&self` methods are running on its object.
    pub joins_readers: bool,
    /// The link that it came on.
    pub link: Option<LinkId>,
}

impl Source {
    #[inline]
    fn is_for_share(&self) -> bool {
        match self {
            Source::Remote(_, receipt) => {
                receipt.options.as_ref().is_some_and(|options| options.is_for_share)
            }
            Source::Local { is_for_share, .. } => *is_for_share,
        }
    }
}

impl Delivery {
    fn sender(&self) -> Sender {
        match &self.source {
            Source::Remote(session, _) => Sender::Remote(session.id),
            Source::Local { sender, .. } => Sender::Local(*sender),
        }
    }

    /// Nobody would hear that a one-way message was shed, so those are held back at the sender.
    fn may_be_shed(&self) -> bool {
        match &self.source {
            Source::Remote(_, receipt) => receipt.is_call && !receipt.was_parked,
            Source::Local { responder, .. } => responder.wants_reply(),
        }
    }
}

impl Tables {
    /// Queues a message that has been charged to its peer.
    #[inline(always)]
    pub(crate) fn post(&mut self, peer: PeerId, delivery: Delivery) {
        let (delivery, limit) = (self.queues.pack(delivery), self.queue_delay);
        let (mut mail, object) = (self.mail(peer), delivery.object());
        if mail.is_jammed(object, limit) && delivery.may_be_shed() {
            mark("a jammed queue refused a call");
            return self.turn_away(
                peer,
                *delivery,
                Error::overloaded("the host is too far behind with its messages"),
            );
        }
        let id = mail.queues.open(object, peer);
        mail.push(id, delivery);
        self.list(peer);
    }

    /// Refuses a message once the endpoint has finished its step.
    #[cold]
    pub(crate) fn turn_away(&mut self, peer: PeerId, delivery: Delivery, error: Error) {
        self.refused.push_back((peer, delivery, error));
        self.env.wake();
    }

    /// Lets whoever waits for room at this peer look again.
    #[cold]
    pub(crate) fn offer_room(&mut self, peer: PeerId) {
        let tenant = self.tenant(peer);
        if std::mem::take(&mut tenant.mailbox.wants_room)
            && let Some(peer) = tenant.peer.upgrade()
        {
            self.push(Effect::Chore(Box::new(move || notify_all(&peer.room))));
        }
    }
}

/// The steps that need the protocol's tables as well as the mailbox.
pub(crate) trait Deliver {
    /// Looks at a peer's next message. The moment of delivery is here: all that could forbid a turn is checked.
    fn clear_next(&mut self, peer: PeerId, line: usize, now: Time) -> Option<Cleared>;
    /// Takes a message off its peer's account, and returns whom to answer.
    fn open(
        &mut self,
        peer: PeerId,
        source: Source,
        cost: usize,
    ) -> (Responder, Origin, Option<Box<TraceContext>>);
    fn refuse(&mut self, peer: PeerId, delivery: Delivery, error: Option<Error>);
    /// Refuses a slice of the messages of a peer that is ending. Returns whether that was all of them.
    fn empty_mailbox(&mut self, peer: PeerId) -> bool;
}

impl Deliver for State {
    #[inline(always)]
    fn clear_next(&mut self, peer: PeerId, line: usize, now: Time) -> Option<Cleared> {
        let (id, delivery, is_behind) = next_free(self, peer, line)?;
        let gates = delivery.target.gates();
        gates.enter();
        if let Err(hindrance) = judge(self, peer, id, &delivery, gates, now) {
            hold_back(self, peer, id, delivery, hindrance);
            return None;
        }
        let queue = &mut self.host.queues[id];
        queue.is_busy = true;
        let joins_readers = queue.readers > 0;
        let Delivery { target, payload, source, .. } = self.host.queues.unpack(delivery);
        let link = match &source {
            Source::Remote(session, receipt) => {
                if is_behind {
                    self.warn_behind(receipt);
                }
                self.begin_start(session.id)
            }
            Source::Local { .. } => None,
        };
        let is_for_share = source.is_for_share();
        let (responder, origin, trace) = self.open(peer, source, payload.cost());
        Some(Cleared { target, payload, responder, origin, trace, is_for_share, joins_readers, link })
    }

    #[inline(always)]
    fn open(
        &mut self,
        peer: PeerId,
        source: Source,
        cost: usize,
    ) -> (Responder, Origin, Option<Box<TraceContext>>) {
        match source {
            Source::Remote(session, receipt) => {
                let question = receipt.is_call.then_some(receipt.number);
                let trace = receipt.options.as_ref().and_then(|options| options.trace).map(Box::new);
                self.consume(receipt);
                let recipient = question.map(|question| Recipient::Remote(session.clone(), question));
                (
                    Responder(recipient.unwrap_or_default()),
                    Origin::Remote(session, question, Default::default()),
                    trace,
                )
            }
            Source::Local { responder, trace, .. } => {
                self.accounts.sub(peer, Resource::InboxBytes, cost);
                let caller = match &responder.0 {
                    Recipient::Peer(caller) => Some(caller.0.clone()),
                    _ => None,
                };
                let origin = Origin::Local(caller, responder.control().cloned());
                (responder, origin, trace)
            }
        }
    }

    fn refuse(&mut self, peer: PeerId, delivery: Delivery, error: Option<Error>) {
        let (mut responder, ..) = self.open(peer, delivery.source, delivery.payload.cost());
        match (std::mem::take(&mut responder.0), error) {
            (Recipient::Nobody, _) | (_, None) => {}
            (Recipient::Remote(session, question), Some(error)) => {
                self.answer(session.id, question, Err(error))
            }
            (local, Some(error)) => self.host.push(Effect::Complete(Responder(local), Err(error), None)),
        }
    }

    fn empty_mailbox(&mut self, peer: PeerId) -> bool {
        for _ in 0..SLICE {
            let Some(delivery) = self.host.mail(peer).take_any() else {
                self.host.offer_room(peer);
                return true;
            };
            if let Some(delivery) = delivery {
                self.refuse(peer, *delivery, Some(absent()));
            }
        }
        false
    }
}

/// The first message of the queue whose turn it is, if its object is free, and whether the host is behind.
#[inline(always)]
fn next_free(state: &mut State, peer: PeerId, line: usize) -> Option<(QueueId, Box<Delivery>, bool)> {
    let patience = state.host.queue_delay / 2;
    let mut mail = state.host.mail(peer);
    if mail.mailbox.is_putting_back {
        mail.put_back_slice();
        state.host.list(peer);
        return None;
    }
    let id = mail.next(line)?;
    let queue = &mail.queues[id];
    if !queue.can_start(queue.messages.front()?) {
        wait_at_object(state, peer, id);
        return None;
    }
    let delivery = mail.pop(id)?;
    let (mailbox, queue) = (mail.mailbox, &mut mail.queues[id]);
    let is_late = mail.awake.0.saturating_sub(delivery.arrived.0) > patience && !queue.was_paused;
    (mailbox.late, queue.late) = if is_late { (mailbox.late + 1, queue.late + 1) } else { (0, 0) };
    let is_behind = is_late && mailbox.late.max(queue.late) > JAM_DEPTH && mailbox.len > JAM_DEPTH;
    if mailbox.wants_room && mailbox.shares < WINDOW && queue.bytes < WINDOW {
        state.host.offer_room(peer);
    }
    Some((id, delivery, is_behind))
}

/// Leaves a queue out of line until its object is free, once its messages have stopped using their sessions' credit.
#[cold]
fn wait_at_object(state: &mut State, peer: PeerId, id: QueueId) {
    let queue = &mut state.host.queues[id];
    queue.was_paused |= queue.pauses > 0;
    let (fresh, mut messages) = (queue.fresh.min(queue.messages.len()), std::mem::take(&mut queue.messages));
    queue.fresh = fresh.saturating_sub(SLICE);
    for delivery in messages.range_mut(messages.len() - fresh..).take(SLICE) {
        if let Source::Remote(_, receipt) = &mut delivery.source {
            state.set_aside(receipt);
        }
    }
    let mut mail = state.host.mail(peer);
    mail.queues[id].messages = messages;
    mail.set_stuck(id, true);
    if fresh > SLICE {
        mail.list(id);
    }
    state.host.offer_room(peer);
}

/// Why a message whose object is free does not start.
enum Hindrance {
    /// It must be set aside, and its sender's later messages too.
    Wait,
    /// The same, until its peer has nothing else to do.
    Yield,
    Lease,
    /// It never may. With what its caller has yet to be told.
    Refused(Option<Error>),
}

#[inline(always)]
fn judge(
    state: &mut State,
    peer: PeerId,
    id: QueueId,
    delivery: &Delivery,
    gates: &Gates,
    now: Time,
) -> Result<(), Hindrance> {
    if gates.awaits_lease(now) {
        return Err(Hindrance::Lease);
    } else if let Some(aside) = &state.host.queues[id].aside
        && [delivery.sender(), Sender::Anyone].iter().any(|sender| aside.senders.contains(sender))
    {
        return Err(Hindrance::Wait);
    } else if let Source::Remote(_, receipt) = &delivery.source {
        let Mailbox { idles, holds_remote, .. } = state.host.tenant(peer).mailbox;
        match state.clear(receipt, now, idles) {
            Verdict::Run if !holds_remote => {}
            Verdict::Run | Verdict::Wait => return Err(Hindrance::Wait),
            Verdict::Yield => return Err(Hindrance::Yield),
            Verdict::Drop => return Err(Hindrance::Refused(None)),
        }
    }
    match gates.failure(now).filter(|_| Rule::GateAtDelivery.holds()) {
        Some(error) => Err(Hindrance::Refused(Some(error))),
        None => Ok(()),
    }
}

#[cold]
fn hold_back(
    state: &mut State,
    peer: PeerId,
    id: QueueId,
    mut delivery: Box<Delivery>,
    hindrance: Hindrance,
) {
    let (gates, mut senders) = (delivery.target.gates().clone(), vec![delivery.sender()]);
    crate::flat::run(move || gates.leave());
    let mailbox = &mut state.host.tenant(peer).mailbox;
    match hindrance {
        Hindrance::Wait => {}
        Hindrance::Yield => mailbox.has_yielded = true,
        Hindrance::Lease => {
            mark("a message waited for a ledger's lease");
            mailbox.awaits_lease = true;
            state.host.sleepers.insert(peer);
            // Its sender may have passed on an equal reference that needs no lease, to anybody.
            senders.extend(Rule::LeaseHoldsObject.holds().then_some(Sender::Anyone));
        }
        Hindrance::Refused(error) => {
            state.host.mail(peer).close_if_idle(id, delivery.object());
            return state.refuse(peer, *delivery, error);
        }
    }
    // Such a wait is no sign that the host is behind, and must not use up the session's credit.
    if let Source::Remote(_, receipt) = &mut delivery.source {
        state.set_aside(receipt);
    }
    let mut mail = state.host.mail(peer);
    if !mail.mailbox.has_yielded {
        delivery.arrived = Time::NEVER;
    }
    mail.set_aside(id, delivery, &senders);
}
