//! A peer's undelivered messages, and the choice of the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use grano_proto::effort::touch;
use grano_proto::rules::{Rule, mark};
use grano_proto::{Duty, JAM_DEPTH, PeerId, Reason, Resource, Start, Verdict, WINDOW, absent};
use grano_wire::{CallOptions, Error, ObjectId, Result, Time};

use crate::drain::Intake;
use crate::gate::{Entered, OnItsWay};
use crate::model::{
    Backlog, Delivery, Effect, Mailbox, Object, Payload, Recipient, Responder, Sender, Source, State, Tables,
    Upstream,
};
use crate::object::{BACKLOGGED, BUSY, FORWARDS, PAUSED, READ};
use crate::owed::count_down;
use crate::party::Slip;
use crate::relay::Screen;
use crate::turn::{Origin, Tally, Turn};
use crate::wait::notify_all;

const SPARE_QUEUES: usize = 64;
/// How many messages one hold of the lock moves or refuses.
const SLICE: usize = 256;

/// A message that has been cleared to start. Its object is [`BUSY`].
pub(crate) struct Cleared {
    pub turn: Turn,
    pub payload: Payload,
    pub responder: Responder,
    pub _entered: (Entered, OnItsWay),
    /// Present if it came from another node.
    pub start: Option<Start>,
}

impl Source {
    #[inline]
    fn duty(&self) -> Duty {
        match self {
            Source::Remote(_, receipt) => Duty::accepted(receipt.stake),
            Source::Local { duty, .. } => *duty,
        }
    }

    #[inline]
    fn is_for_share(&self) -> bool {
        match self {
            Source::Remote(_, receipt) => receipt.options.as_ref().is_some_and(|it| it.is_for_share),
            Source::Local { is_for_share, .. } => *is_for_share,
        }
    }
}

impl Delivery {
    #[inline]
    pub(crate) fn object(&self) -> &Arc<Object> {
        self.target.object().expect("only local objects have messages queued")
    }

    #[inline]
    pub(crate) fn has_object_of(&self, other: &Delivery) -> bool {
        Arc::ptr_eq(self.object(), other.object())
    }

    fn lane(&self) -> (Sender, ObjectId) {
        let sender = match &self.source {
            Source::Remote(session, _) => Sender::Remote(session.id),
            Source::Local { slip: Some(slip), .. } => Sender::Party(slip.party_address()),
            Source::Local { sender, .. } => Sender::Local(*sender),
        };
        (sender, self.object().id())
    }

    fn may_be_shed(&self) -> bool {
        self.source.duty().may_refuse(Reason::Jam)
            && !matches!(&self.source, Source::Remote(_, receipt) if receipt.was_parked)
    }

    /// Whether its object is free for it.
    #[inline]
    fn can_start(&self) -> bool {
        let object = self.object();
        // Only a `&self` method may join those that are running.
        let is_shared = || {
            let (servant, name) = (object.servant.try_read()?, self.payload.split_call());
            let method = servant.as_ref().zip(name).and_then(|(servant, (name, _))| servant.method(name));
            Some(method.is_none_or(|method| !method.exclusive))
        };
        !object.has(BUSY | PAUSED | READ) || !object.has(BUSY | PAUSED) && is_shared() == Some(true)
    }
}

/// Whether a queue had been stuck for long when a call arrived. So a burst is never refused, however long it takes.
///
/// Nobody would hear that a one-way message was shed, so those are held back at the sender.
#[inline]
fn is_jammed(queue: &VecDeque<Delivery>, newcomer: &Delivery, limit: Duration) -> bool {
    is_slow(queue, newcomer.arrived, limit) && newcomer.may_be_shed()
}

#[inline]
pub(crate) fn is_slow(queue: &VecDeque<Delivery>, now: Duration, limit: Duration) -> bool {
    queue.get(JAM_DEPTH).is_some_and(|old| now.saturating_sub(old.arrived) > limit)
}

fn jammed() -> Error {
    mark("a jammed queue refused a call");
    Error::overloaded("the host is too far behind with its messages")
}

impl Mailbox {
    #[inline]
    pub fn has_work(&self) -> bool {
        !self.queue.is_empty() || !self.resumed.is_empty() || self.is_putting_back || self.is_sweep_due
    }

    pub fn len(&self) -> usize {
        self.queue.len()
            + self.aside.len()
            + self.backlogs.values().map(|it| it.messages.len()).sum::<usize>()
    }

    /// Its messages, without the many from other nodes that a stopping node has set aside.
    pub fn startable(&self) -> impl Iterator<Item = &Delivery> {
        let aside = (self.awaits_lease || self.is_putting_back).then_some(&self.aside).into_iter().flatten();
        self.queue.iter().chain(self.backlogs.values().flat_map(|it| &it.messages)).chain(aside)
    }

    /// Whether a message to this object would not join a long queue.
    pub fn has_room(&self, object: ObjectId) -> bool {
        self.queue_bytes < WINDOW && self.backlog_bytes(object) < WINDOW && !self.parks_this_node(object)
    }

    pub fn backlog_bytes(&self, object: ObjectId) -> usize {
        self.backlogs.get(&object).map_or(0, |backlog| backlog.bytes)
    }

    /// Whether a call to this object is at risk of being shed.
    pub fn is_slow(&self, object: ObjectId, now: Duration, limit: Duration) -> bool {
        let backlog = self.backlogs.get(&object).filter(|backlog| !backlog.was_paused);
        backlog.map(|it| &it.messages).into_iter().chain([&self.queue]).any(|it| is_slow(it, now, limit / 2))
    }

    /// Clears a flag that held the object's messages back.
    #[inline]
    pub fn release(&mut self, object: &Object, flag: u64) {
        let is_last = match flag {
            READ => count_down(&mut self.readers, object.id()),
            PAUSED => count_down(&mut self.pauses, object.id()),
            _ => true,
        };
        if is_last {
            object.set(flag, false);
            if object.has(BACKLOGGED) {
                self.list(object.id());
            }
        }
    }

    pub fn list(&mut self, object: ObjectId) {
        if self
            .backlogs
            .get_mut(&object)
            .is_some_and(|backlog| !std::mem::replace(&mut backlog.is_listed, true))
        {
            self.resumed.push_back(object);
        }
    }

    /// Where a message goes whose object is not free. The caller puts it in.
    pub fn backlog_for(&mut self, delivery: &Delivery) -> &mut Backlog {
        let object = delivery.object();
        object.set(BACKLOGGED, true);
        let backlog = self.backlogs.entry(object.id()).or_default();
        backlog.was_paused |= object.has(PAUSED);
        backlog.bytes += delivery.payload.cost();
        backlog
    }

    #[inline]
    fn pop_queue(&mut self) -> Option<Delivery> {
        let delivery = self.queue.pop_front()?;
        self.queue_bytes -= delivery.payload.cost();
        self.urgent -= usize::from(delivery.is_urgent);
        self.changes -= usize::from(self.queue.front().is_some_and(|next| !next.has_object_of(&delivery)));
        Some(delivery)
    }

    /// The first message of a backlog that may go on, and how many are behind it through the host's slowness.
    fn pop_backlog(&mut self) -> Option<(Delivery, usize)> {
        let id = self.resumed.pop_front()?;
        let backlog = self.backlogs.get_mut(&id).expect("a listed backlog exists");
        backlog.is_listed = false;
        let Some(delivery) = backlog.messages.pop_front_if(|first| first.can_start()) else {
            backlog.was_paused |= backlog.messages[0].object().has(PAUSED);
            return None;
        };
        backlog.bytes -= delivery.payload.cost();
        let behind = if backlog.was_paused { 0 } else { backlog.messages.len() };
        if backlog.messages.is_empty() {
            self.backlogs.remove(&id);
            delivery.object().set(BACKLOGGED, false);
        }
        Some((delivery, behind))
    }

    /// Gives the messages that were set aside another chance. They are older than any others for their objects.
    ///
    /// It moves one slice. Until all have been moved, each look at the mailbox moves another instead.
    pub fn put_back(&mut self) {
        (self.awaits_lease, self.has_yielded) = (false, false);
        for _ in 0..SLICE.min(self.aside_lanes.len()) {
            self.aside_lanes.pop_first();
            // Each of these has a lane.
            self.first_held.pop_first();
        }
        for _ in 0..SLICE.min(self.aside.len()) {
            touch(1);
            let delivery = self.aside.pop_back().expect("just counted");
            let object = delivery.object().id();
            self.backlog_for(&delivery).messages.push_front(delivery);
            self.list(object);
        }
        self.is_putting_back = !self.aside.is_empty() || !self.aside_lanes.is_empty();
        if !self.is_putting_back {
            self.hold_parked_lanes();
        }
    }

    /// Any message, for a peer that will start no more.
    fn take_any(&mut self) -> Option<Delivery> {
        touch(1);
        self.aside.pop_front().or_else(|| self.take_backlogged()).or_else(|| self.pop_queue())
    }

    fn take_backlogged(&mut self) -> Option<Delivery> {
        self.resumed.clear();
        let mut first = self.backlogs.first_entry()?;
        let delivery = first.get_mut().messages.pop_front().expect("no backlog is empty");
        if first.get().messages.is_empty() {
            first.remove();
            delivery.object().set(BACKLOGGED, false);
        }
        Some(delivery)
    }
}

impl Tables {
    /// Why a message that has just come may not join its peer's queue. The caller refuses it in this hold of the lock.
    #[inline]
    pub(crate) fn sheds(&mut self, peer: PeerId, delivery: &Delivery) -> Option<Error> {
        let limit = self.queue_delay;
        is_jammed(&self.tenant(peer).mailbox.queue, delivery, limit).then(jammed)
    }

    /// Queues a message that has been charged to its peer.
    #[inline]
    pub(crate) fn post(&mut self, peer: PeerId, delivery: Delivery) {
        let number = self.number(peer, &delivery);
        if self.tenant(peer).mailbox.queue.capacity() == 0 {
            self.tenant(peer).mailbox.queue = self.spare_queues.pop().unwrap_or_default();
        }
        let mailbox = &mut self.tenant(peer).mailbox;
        mailbox.queue_bytes += delivery.payload.cost();
        mailbox.urgent += usize::from(delivery.is_urgent);
        mailbox.changes +=
            usize::from(mailbox.queue.back().is_some_and(|last| !last.has_object_of(&delivery)));
        mailbox.queue.push_back(Delivery { handed: mailbox.handed.count, number, ..delivery });
        self.list(peer);
    }

    #[inline]
    fn keep_spare(&mut self, mut queue: VecDeque<Delivery>) {
        if self.spare_queues.len() < SPARE_QUEUES {
            // Rewinds the ring.
            queue.clear();
            queue.shrink_to(1024);
            self.spare_queues.push(queue);
        }
    }

    /// For a party's message that must wait until the party has heard of a refusal.
    fn await_party(
        &mut self,
        peer: PeerId,
        delivery: &Delivery,
        slip: &Slip,
        follows_aside: bool,
        now: Time,
    ) -> Result<()> {
        self.sleepers.insert(peer);
        let mailbox = &mut self.tenant(peer).mailbox;
        mailbox.awaits_lease = true;
        if slip.precedes_promise() {
            slip.hold_others(now)?;
            mailbox.aside_lanes.insert((Sender::Anyone, delivery.object().id()));
        } else if !follows_aside && mailbox.hold_followers(delivery.lane(), delivery.handed) {
            slip.hold_others(now)?;
        }
        Ok(())
    }

    pub(crate) fn offer_room(&mut self, peer: PeerId) {
        let tenant = self.tenant(peer);
        tenant.mailbox.wants_room = false;
        if let Some(peer) = tenant.peer.upgrade() {
            self.push(Effect::Chore(Box::new(move || notify_all(&peer.room))));
        }
    }
}

/// The steps that need the protocol's tables as well as the mailbox.
pub(crate) trait Deliver {
    /// Looks at a peer's next message. The moment of delivery is here: all that could forbid a turn is checked.
    fn clear_next(&mut self, peer: PeerId, now: Time) -> Option<Cleared>;
    /// Takes a message off its peer's account, and returns whom to answer.
    fn open(
        &mut self,
        peer: PeerId,
        source: Source,
        cost: usize,
    ) -> (Responder, Origin, Option<Box<CallOptions>>);
    fn refuse(&mut self, peer: PeerId, delivery: Delivery, error: Option<Error>);
    /// Refuses a slice of the messages of a peer that is ending. Returns whether that was all of them.
    fn empty_mailbox(&mut self, peer: PeerId) -> bool;
}

impl Deliver for State {
    #[inline]
    fn clear_next(&mut self, peer: PeerId, now: Time) -> Option<Cleared> {
        let (limit, awake) = (self.host.queue_delay, self.host.awake);
        let (mut delivery, behind) = next_free(self, peer)?;
        let object = delivery.object().clone();
        let mailbox = &mut self.host.tenant(peer).mailbox;
        mailbox.late = if awake.saturating_sub(delivery.arrived) > limit / 2 { mailbox.late + 1 } else { 0 };
        let is_behind = mailbox.late > JAM_DEPTH && behind > JAM_DEPTH;
        if mailbox.wants_room && mailbox.has_room(object.id()) {
            self.host.offer_room(peer);
        }

        let entered = Entered::new(delivery.target.gates());
        let is_behind_held = self.host.tenant(peer).mailbox.is_owed_behind_held(&delivery)
            && self.host.intake(&delivery.target) != Intake::Cut;
        match if is_behind_held { Ok(true) } else { judge(self, peer, &delivery, now) } {
            Ok(true) if self.host.tenant(peer).mailbox.must_follow(&delivery) => {
                if let Source::Remote(_, receipt) = &mut delivery.source {
                    self.set_aside(receipt);
                }
                self.host.tenant(peer).mailbox.follow_stopped(delivery);
            }
            Ok(true) => {
                if let Source::Remote(_, receipt) = &delivery.source {
                    self.host.note_arguments(&delivery);
                    if is_behind {
                        self.warn_behind(receipt);
                    }
                }
                object.set(BUSY, true);
                let Delivery { target, payload, mut source, token, handed, number, .. } = delivery;
                let mut tally = Tally::new(source.is_for_share(), source.duty().stake, handed, number);
                // Another node's call may be a long poll, and is owed only its start.
                tally.token = token.filter(|_| !matches!(&source, Source::Remote(_, it) if it.is_call));
                let (start, on_its_way) = match &mut source {
                    Source::Remote(_, receipt) => (Some(self.begin_start(receipt)), OnItsWay::default()),
                    Source::Local { on_its_way, responder, slip, duty, from, via, .. } => {
                        if duty.stake.is_for_one_way() || object.has(FORWARDS) {
                            tally.upstream = responder.passing().and_then(|it| it.upstream.clone());
                            tally.came_by = Upstream::of_local(responder, slip.as_deref(), via.as_ref());
                        }
                        tally.from = *from;
                        (None, std::mem::take(on_its_way))
                    }
                };
                let (responder, origin, options) = self.open(peer, source, payload.cost());
                return Some(Cleared {
                    turn: Turn { target, origin, options, tally },
                    payload,
                    responder,
                    _entered: (entered, on_its_way),
                    start,
                });
            }
            Ok(false) => {
                // Such a wait is no sign that the host is behind, and must not use up the session's credit.
                if let Source::Remote(_, receipt) = &mut delivery.source {
                    self.set_aside(receipt);
                }
                let mailbox = &mut self.host.tenant(peer).mailbox;
                let arrived = if mailbox.has_yielded { delivery.arrived } else { Duration::MAX };
                mailbox.aside.push_back(Delivery { arrived, ..delivery });
            }
            Err(error) => self.refuse(peer, delivery, error),
        }
        if object.has(BACKLOGGED) {
            self.host.tenant(peer).mailbox.list(object.id());
        }
        crate::flat::run(move || drop(entered));
        None
    }

    #[inline]
    fn open(
        &mut self,
        peer: PeerId,
        source: Source,
        cost: usize,
    ) -> (Responder, Origin, Option<Box<CallOptions>>) {
        match source {
            Source::Remote(session, mut receipt) => {
                let question = receipt.is_call.then_some(receipt.number);
                let options = receipt.options.take();
                self.consume(receipt);
                let recipient = question.map(|question| Recipient::Remote(session.clone(), question));
                (
                    Responder(recipient.unwrap_or_default()),
                    Origin::Remote(session, question, Default::default()),
                    options,
                )
            }
            Source::Local { responder, relay, trace, .. } => {
                self.accounts.sub(peer, Resource::InboxBytes, cost);
                let caller = match &responder.0 {
                    Recipient::Peer(caller) => Some(caller.0.clone()),
                    _ => None,
                };
                let origin = Origin::Local(caller, responder.control().cloned(), relay);
                (
                    responder,
                    origin,
                    trace.map(|it| Box::new(CallOptions { trace: Some(*it), ..CallOptions::default() })),
                )
            }
        }
    }

    fn refuse(&mut self, peer: PeerId, delivery: Delivery, error: Option<Error>) {
        delivery.note_refused();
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
            let Some(delivery) = self.host.tenant(peer).mailbox.take_any() else {
                self.host.offer_room(peer);
                return true;
            };
            self.refuse(peer, delivery, Some(absent()));
        }
        false
    }
}

/// The next message if its object is free, and how many are behind it. If not, it joins the object's backlog.
#[inline]
fn next_free(state: &mut State, peer: PeerId) -> Option<(Delivery, usize)> {
    let mailbox = &mut state.host.tenant(peer).mailbox;
    if mailbox.is_putting_back {
        mailbox.put_back();
        return None;
    }
    mailbox.backlog_next = !mailbox.backlog_next;
    if !mailbox.resumed.is_empty() && (mailbox.backlog_next || mailbox.queue.is_empty()) {
        return mailbox.pop_backlog();
    }
    // Joining a backlog is far quicker than a method.
    for _ in 0..JAM_DEPTH {
        if let Some(free) = next_in_queue(state, peer) {
            return Some(free);
        }
        state.host.tenant(peer).mailbox.queue.front().filter(|next| next.object().has(BACKLOGGED))?;
    }
    None
}

#[inline]
fn next_in_queue(state: &mut State, peer: PeerId) -> Option<(Delivery, usize)> {
    let limit = state.host.queue_delay;
    let mailbox = &mut state.host.tenant(peer).mailbox;
    let mut delivery = mailbox.pop_queue()?;
    if mailbox.queue.is_empty() {
        let queue = std::mem::take(&mut mailbox.queue);
        state.host.keep_spare(queue);
    }
    let mailbox = &mut state.host.tenant(peer).mailbox;
    let is_free = !delivery.object().has(BACKLOGGED) && delivery.can_start();
    // On one thread no object is ever found busy, so a burst for one would keep all others waiting.
    let is_burst = mailbox.changes > 0
        && [0, JAM_DEPTH]
            .iter()
            .all(|&place| mailbox.queue.get(place).is_some_and(|it| it.has_object_of(&delivery)));
    if is_free && !is_burst {
        return Some((delivery, mailbox.queue.len()));
    }
    let backlog = mailbox.backlogs.get(&delivery.object().id()).filter(|backlog| !backlog.was_paused);
    if backlog.is_some_and(|backlog| is_jammed(&backlog.messages, &delivery, limit)) {
        state.refuse(peer, delivery, Some(jammed()));
        return None;
    }
    if mailbox.wants_room && mailbox.queue.is_empty() {
        state.host.offer_room(peer);
    }
    if let Source::Remote(_, receipt) = &mut delivery.source {
        state.set_aside(receipt);
    }
    let (mailbox, object) = (&mut state.host.tenant(peer).mailbox, delivery.object().id());
    mailbox.backlog_for(&delivery).messages.push_back(delivery);
    if is_free {
        mailbox.list(object);
    }
    None
}

/// Whether a message may start now, or must be set aside. An error says that it never may, and what its caller
/// has yet to be told.
#[inline]
fn judge(state: &mut State, peer: PeerId, delivery: &Delivery, now: Time) -> Result<bool, Option<Error>> {
    let mailbox = &state.host.tenant(peer).mailbox;
    let is_held = |(sender, object)| {
        let kin = if matches!(sender, Sender::Remote(_)) { sender } else { Sender::Here };
        [sender, kin, Sender::Anyone].iter().any(|&it| mailbox.aside_lanes.contains(&(it, object)))
    };
    let follows_aside = !(mailbox.aside.is_empty() && mailbox.parked.is_empty())
        && is_held(delivery.lane())
        && !mailbox.is_call_back(delivery);
    // The end of the parking has it looked at again.
    let is_parked = follows_aside && mailbox.has_parked(delivery.object().id());
    let idles = mailbox.idles;
    let intake = state.host.intake(&delivery.target);
    let is_remote_call = matches!(delivery.source, Source::Remote(..)) && delivery.token.is_none();
    let is_shed = intake == Intake::Refused || intake == Intake::Shed && delivery.is_followed;
    if is_shed && is_remote_call && delivery.may_be_shed() {
        return Err(Some(state.host.why_refused(&delivery.target)));
    }
    let is_stopped = match &delivery.source {
        Source::Remote(session, _) if is_remote_call && !delivery.is_followed && !is_shed => {
            !session.vat.takes_remote(intake, delivery)
        }
        _ => intake == Intake::Cut,
    };
    let may_start = match &delivery.source {
        Source::Remote(..) if is_stopped => false,
        Source::Remote(_, receipt) if is_parked => state.fate(receipt, now).map_or(Ok(false), Err)?,
        Source::Remote(_, receipt) => match state.clear(receipt, now, idles) {
            Verdict::Drop => return Err(None),
            Verdict::Yield => {
                state.host.tenant(peer).mailbox.has_yielded = true;
                false
            }
            Verdict::Hold => {
                // The first that waits holds the followers of them all.
                if !follows_aside {
                    state.host.tenant(peer).mailbox.hold_followers(delivery.lane(), delivery.handed);
                }
                false
            }
            verdict => verdict == Verdict::Run,
        },
        Source::Local { slip, via, .. } => {
            via.as_ref().and_then(|via| via.gap()).map_or(Ok(()), Err)?;
            slip.as_ref().map_or(Ok(()), |slip| slip.admit())?;
            // A relay's own messages to its proxies count on passing no party's.
            let is_relayed = || delivery.target.keepsake::<Screen>().is_some();
            match slip.as_ref().filter(|slip| slip.follows_refusal() && !is_relayed()) {
                Some(slip) => {
                    state.host.await_party(peer, delivery, slip, follows_aside, now).map(|()| false)?
                }
                None => {
                    // Nobody else waits for a party to read its replies, nor does a stop or a move.
                    let is_choked = slip.as_ref().is_some_and(|it| it.is_choked() && !it.precedes_promise())
                        && intake == Intake::Open
                        && !follows_aside
                        && !is_relayed()
                        && !state.host.tenant(peer).mailbox.has_followers(delivery.lane(), delivery.handed);
                    !is_stopped && !is_choked
                }
            }
        }
    };
    let gates = delivery.target.gates();
    if gates.awaits_lease(now) || delivery.object().owner().is_some_and(|host| host.has_outstayed(now)) {
        mark("a message waited for a ledger's lease");
        let mailbox = &mut state.host.tenant(peer).mailbox;
        mailbox.awaits_lease = true;
        // Its sender may have passed on an equal reference that needs no lease, to anybody.
        if Rule::LeaseHoldsObject.holds() {
            mailbox.aside_lanes.insert((Sender::Anyone, delivery.object().id()));
        }
        mailbox.aside_lanes.insert(delivery.lane());
        state.host.sleepers.insert(peer);
        return Ok(false);
    } else if follows_aside || !may_start {
        let mailbox = &mut state.host.tenant(peer).mailbox;
        mailbox.aside_lanes.insert(delivery.lane());
        if is_stopped && intake == Intake::Cut {
            mailbox.aside_lanes.insert((Sender::Anyone, delivery.object().id()));
        } else if is_stopped {
            mailbox.hold_for_stop(delivery);
        }
        // A drain must know that one from this node is waiting. Others' are too many to look at every tick.
        if matches!(delivery.source, Source::Local { .. }) && !is_stopped && !is_parked {
            mailbox.awaits_lease = true;
            state.host.sleepers.insert(peer);
        }
        return Ok(false);
    }
    match gates.failure(now).filter(|_| Rule::GateAtDelivery.holds()) {
        Some(error) => Err(Some(error)),
        None => delivery.screen_deadline().map(|()| true).map_err(Some),
    }
}
