//! From a message's arrival to the moment at which it may start.
//!
//! Order belongs to a lane. A message whose predecessor is missing is parked, and so is whatever follows it in
//! its lane. Everything else goes straight to the host.

use std::ops::ControlFlow;

use grano_wire::{
    After, Asked, Barrier, Body, CallOptions, Content, Crossing, Descriptor, Error, ErrorKind, ExportId,
    Frame, Malformed, ObjectId, Pair, Record, Result, Target, Time, cost,
};

use crate::accounts::Resource;
use crate::duty::Stake;
use crate::errors::{cancelled, too_late};
use crate::host::{Hand, Host, Incoming, Receipt};
use crate::ids::{Lane, SessionId, SessionSlot};
use crate::link::chores::{Chore, Later};
use crate::link::lines::{Arrived, Item, Line, Passing, Spot};
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::link::uploads::Download;
use crate::rules::{Rule, mark};
use crate::session::Parties;
use crate::session::answers::{Answer, Progress};
use crate::session::running::Activity;
use crate::slice::{Slice, Unfinished};
use crate::steps::crossing::MAX_REDEMPTION_BYTES;
use crate::steps::references::Context;

/// Whether a queued message may start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Run,
    /// Its session has too many replies unsent, or a refusal that its sender has yet to hear of. Ask again after
    /// [`Host::resume`].
    Wait,
    /// The same, but others have been let in behind it, and must wait too. See [`Host::handed`].
    Hold,
    /// Several calls of its session are unanswered. Ask again then, or once its peer is idle.
    Yield,
    /// It must never run. Its caller, if it is still there, has been answered.
    Drop,
}

/// The fields of a [`Frame::Call`], besides its content.
pub(crate) struct Call {
    pub session: Pair,
    pub number: u64,
    pub after: After,
    pub target: Target,
    pub asked: Option<Asked>,
    pub options: CallOptions,
}

fn barrier_failed() -> Error {
    mark("a barrier failed");
    Error::not_delivered("the giver's earlier messages on this reference never arrived")
}

/// Whether reading these references could make this node dial another, now or when a promise resolves.
pub(crate) fn may_lead_elsewhere(references: &[u8]) -> bool {
    Descriptor::each(references).any(|it| {
        !matches!(
            it,
            Ok(Descriptor::SenderHosted { .. }
                | Descriptor::Broken(_)
                | Descriptor::ReceiverHosted { crossing: Crossing::None, .. })
        )
    })
}

impl Receipt {
    #[inline]
    fn is_late(&self, now: Time) -> bool {
        self.options.as_ref().and_then(|options| options.deadline).is_some_and(|end| now >= end.at)
    }
}

/// Arrival.
impl<H: Host> Link<H> {
    /// A break means that the call, and the rest of its batch, must come again behind every earlier batch.
    #[inline]
    pub(crate) fn on_call(
        &mut self,
        context: &Context<'_>,
        mut call: Call,
        content: Content<'_>,
    ) -> Result<ControlFlow<()>, Malformed> {
        if let Some(deadline) = call.options.deadline.as_mut().filter(|it| !it.is_on_hosts_clock) {
            // When our clock showed the echo, theirs had yet to show the stamp.
            (deadline.at, deadline.is_on_hosts_clock) = (context.echo + (deadline.at - context.stamp), true);
        }
        let body = self.take_body(content.body)?;
        let parties = self.names.parties(call.session)?;
        if !self.names.is_vouched(parties.remote) {
            return Err(Malformed("a call from a peer that has not vouched"));
        } else if call.after.batch() >= context.batch {
            return Err(Malformed("a predecessor in a later batch"));
        } else if self.is_stale(parties) {
            mark("a frame of a broken session was dropped");
            return self.discard(content.references).map(ControlFlow::Continue);
        }
        let is_large = matches!(content.body, Body::Uploaded(_));
        let (s, target) = match self.admit_call(parties, &call, &content, &body) {
            Ok(admitted) => admitted,
            // A refusal leaves nothing in the lane, so the next message would pass the missing one.
            Err(_) if !self.arrivals.has_passed(call.after) => {
                mark("a refusal waited for its predecessor");
                return Ok(ControlFlow::Break(()));
            }
            Err(error) => {
                return self.turn_away(parties, &call, &content, body.len, &error).map(ControlFlow::Continue);
            }
        };
        if call.target == Target::Redeem {
            let is_plain = content.references.is_empty() && !is_large && body.len <= MAX_REDEMPTION_BYTES;
            let asked = call.asked.filter(|_| is_plain).ok_or(Malformed("a redemption of the wrong form"))?;
            self.open_answer(s, &call, asked, true, None)?;
            self.accounts.add(self.account, Resource::LinkBytes, body.len);
            self.later.push(Later::Redemption(call.number, body.bytes));
            return Ok(ControlFlow::Continue(()));
        }

        if let Target::Answer(question) = call.target
            && self.sessions[s].exports == 0
            && may_lead_elsewhere(content.references)
            && let Some(flow) = self.decline_unread(s, question, context.batch, &content, body.len)?
        {
            return Ok(flow);
        }
        let payload =
            self.read(&Context { recipient: Hand::Argument, ..*context }, s, content, body.bytes)?;
        let object = target.as_ref().map_or(ObjectId::ROOT, |(_, object)| *object);
        let is_urgent = match call.target {
            Target::Answer(question) => self.answers.get(question).is_some_and(|it| it.is_urgent),
            _ => false,
        };
        if let Some(asked) = call.asked {
            self.open_answer(s, &call, asked, is_urgent, Some(object))?;
        }
        let receipt = Receipt { is_urgent, ..self.receipt(s, &call, object, payload.cost(), is_large) };
        let line = match call.target {
            Target::Answer(question) => Line::Answer { session: s, question },
            _ => Line::Object(Lane { session: s, object }),
        };
        let target = target.map(|(cap, _)| cap);
        if let (Target::Export(export), None, Some(target)) = (call.target, call.asked, &target) {
            self.tell_if_dead(export, target);
            self.tell_if_gated(Lane { session: s, object }, target);
        }
        self.line_up(line, call.after, Arrived { target, payload, receipt });
        Ok(ControlFlow::Continue(()))
    }

    /// The session, and the object unless the target is an answer or the host itself.
    #[inline(always)]
    #[expect(clippy::type_complexity)]
    fn admit_call(
        &mut self,
        parties: Parties,
        call: &Call,
        content: &Content<'_>,
        body: &Download,
    ) -> Result<(SessionSlot, Option<(H::Cap, ObjectId)>)> {
        let export = match call.target {
            Target::Export(id) => self.exported_object(id),
            _ => None,
        };
        let s = match &export {
            Some((Lane { session: s, .. }, _))
                if self.sessions[*s].parties == parties && self.sessions[*s].is_live() =>
            {
                *s
            }
            _ => self.session_of(parties)?,
        };
        let session = &self.sessions[s];
        let target = match (call.target, export) {
            (Target::Answer(_), _) if matches!(content.body, Body::Uploaded(_)) => {
                return Err(Error::refused("a large message cannot be piped"));
            }
            (Target::Answer(_) | Target::Redeem, _) => None,
            // Anyone may call a root, and no root has a use for them.
            (Target::Export(ExportId::ROOT), _) if !content.references.is_empty() => {
                return Err(Error::refused("a call to a root carries no references"));
            }
            (Target::Export(ExportId::ROOT), _) => Some((self.host.root(&session.shared)?, ObjectId::ROOT)),
            (_, Some((Lane { session: owner, object }, cap)))
                if owner == s || !Rule::IdsBelongToSession.holds() =>
            {
                Some((cap, object))
            }
            _ => {
                mark("an unknown export was refused");
                return Err(Error::refused("no such export in this session"));
            }
        };
        self.accounts.admit_many(session.peer, Resource::InboxBytes, body.len, session.undelivered)?;
        if call.asked.is_some() {
            self.accounts.admit(
                session.peer,
                Resource::Answers,
                Resource::Answers.bytes(session.answers as usize),
            )?;
        }
        if call.target == Target::Redeem {
            self.accounts.admit(self.account, Resource::LinkBytes, 0)?;
        }
        self.admit_content(s, content, body.bytes.len() == body.len)?;
        Ok((s, target))
    }

    /// Anyone may pipe on a call to a root, so a peer that holds nothing here must first get its answer. It
    /// then sends the message again. `None` if it has that answer already.
    #[cold]
    fn decline_unread(
        &mut self,
        s: SessionSlot,
        question: u64,
        batch: u64,
        content: &Content<'_>,
        bytes: usize,
    ) -> Result<Option<ControlFlow<()>>, Malformed> {
        match self.answers.get_mut(question).filter(|answer| answer.session == s) {
            Some(Answer { progress: Progress::Adopted(..), .. }) => return Ok(None),
            Some(answer) => answer.declines = true,
            None if self.arrivals.has_passed(After::Through(batch - 1)) => {}
            // The question may be in any batch that is missing.
            None => return Ok(Some(ControlFlow::Break(()))),
        }
        mark("a stranger's piped references went unread");
        self.discard(content.references)?;
        self.owe(s, cost(bytes, Descriptor::each(content.references).count()) as u32);
        self.sessions.list_if_idle(s);
        Ok(Some(ControlFlow::Continue(())))
    }

    /// Fails a message on arrival, and gives its credit back.
    #[cold]
    fn turn_away(
        &mut self,
        parties: Parties,
        call: &Call,
        content: &Content<'_>,
        bytes: usize,
        error: &Error,
    ) -> Result<(), Malformed> {
        self.discard(content.references)?;
        let session = self.sessions.between(parties);
        match (call.asked, session) {
            // What is piped on a call to an absent peer is declined with that call.
            (Some(_), None) if matches!(call.target, Target::Answer(_)) => {}
            (Some(_), _) => {
                self.write_failure(parties, call.number, error, Urgency::Normal);
                self.note_failure(call.options.behalf, call.number, error);
            }
            // Nobody would hear of the gap.
            (None, Some(s)) if error.kind() == ErrorKind::Overloaded => {
                self.break_one(s, &format!("a one-way message was turned away: {}", error.message()));
                return Ok(());
            }
            (None, _) => {}
        }
        let (cost, urgency) =
            (cost(bytes, Descriptor::each(content.references).count()), Some(Urgency::Normal));
        match (call.target, content.body) {
            (Target::Export(id), Body::Uploaded(_)) => {
                let object = self.exported_object(id).map(|(lane, _)| lane.object);
                let (object, change) = (object.unwrap_or(ObjectId::ROOT), -(cost as i64));
                self.write_about(parties, urgency, |session| Frame::Backlog { session, object, change });
            }
            (Target::Redeem, _) => {}
            _ => {
                _ = self
                    .write_about(parties, urgency, |session| Frame::Credit { session, amount: cost as u32 })
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn open_answer(
        &mut self,
        s: SessionSlot,
        call: &Call,
        asked: Asked,
        is_urgent: bool,
        object: Option<ObjectId>,
    ) -> Result<(), Malformed> {
        let (number, behalf) = (call.number, call.options.behalf);
        let answer = Answer {
            session: s,
            asked,
            behalf,
            is_urgent,
            object,
            progress: Progress::Queued,
            declines: false,
            is_orphan: false,
        };
        let answers = &mut self.answers;
        if answers.get(number).is_none() {
            answers.insert(number, answer, &mut self.sessions);
            self.add_row(s, Resource::Answers);
        } else if Rule::DropDuplicateBatches.holds() {
            return Err(Malformed("a question asked twice"));
        }
        Ok(())
    }

    /// Charges a message until it is consumed.
    #[inline(always)]
    fn receipt(
        &mut self,
        s: SessionSlot,
        call: &Call,
        object: ObjectId,
        cost: usize,
        is_large: bool,
    ) -> Receipt {
        let session = &mut self.sessions[s];
        let peer = session.peer;
        (session.undelivered, session.rows) = (session.undelivered + cost, session.rows + 1);
        session.unstarted += 1;
        self.undelivered += 1;
        if let Some(party) = call.options.behalf.party() {
            self.relayed.count(party, cost as isize);
        }
        let stake = Stake::of_arrival(call.asked.is_some(), call.options.behalf);
        self.undelivered_sends += usize::from(stake != Stake::Call);
        self.accounts.add(peer, Resource::InboxBytes, cost);
        let options = (call.options != CallOptions::default()).then(|| {
            let deadline = call.options.deadline.filter(|_| call.asked.is_some());
            Box::new(CallOptions { deadline, ..call.options })
        });
        if is_large {
            self.change_backlog(Lane { session: s, object }, cost as isize, cost);
        }
        Receipt {
            session: self.sessions.id(s),
            number: call.number,
            is_call: call.asked.is_some(),
            stake,
            is_urgent: false,
            options,
            peer,
            object,
            cost: cost as u32,
            flush: self.sessions[s].flush,
            in_backlog: is_large,
        }
    }
}

/// Order.
///
/// An object's line may go on later than it could, so a long one does so in slices. An answer's line may not,
/// since a Finish or a message to the result may be next. A sender pipes at most half a window.
impl<H: Host> Link<H> {
    #[inline(always)]
    pub(crate) fn line_up(&mut self, line: Line, after: After, mut message: Arrived<H>) {
        if let Line::Object(lane) = line {
            if self.parked.first(line).is_none() && self.arrivals.has_passed(after) {
                return self.deliver(lane.session, message);
            }
            mark("a message was parked");
            self.set_aside(&mut message.receipt);
        }
        self.park(line, message.receipt.number, after, Item::Message(message));
    }

    #[inline(always)]
    fn deliver(&mut self, s: SessionSlot, Arrived { target, payload, receipt }: Arrived<H>) {
        self.last_queued = self.last_queued.max(receipt.number);
        let target = target.expect("a message in an object's line has its target");
        let queued = self.host.deliver(&self.sessions[s].shared, Incoming { target, payload, receipt });
        if let Err((receipt, error)) = queued {
            let question = receipt.is_call.then_some(receipt.number);
            self.consume(&receipt);
            if let Some(question) = question.filter(|_| self.sessions[s].is_live()) {
                self.reply(question, Err(error));
            }
        }
    }

    fn park(&mut self, line: Line, number: u64, after: After, item: Item<H>) {
        if self.parked.insert(line, number, after, item) {
            self.lines.push_back(line);
        }
    }

    /// Whether all the messages under a barrier have been queued. It is an error if they never will be.
    pub(crate) fn pass_barrier(&mut self, lane: Lane, barrier: Barrier, to: Hand) -> Result<bool> {
        let session = &self.sessions[lane.session];
        let first = self.parked.first(Line::Object(lane));
        if self.arrivals.has_passed(barrier.after) && first.is_none_or(|(it, _)| it.number >= barrier.number)
        {
            self.let_in(lane, barrier.number, to);
            Ok(true)
        } else if session.is_live() && self.is_open() {
            Ok(false)
        } else {
            Err(barrier_failed())
        }
    }

    /// The recipient is behind the lane's messages up to that number.
    fn let_in(&mut self, lane: Lane, below: u64, recipient: Hand) {
        let (giver, session) = (Hand::Session(self.sessions.id(lane.session)), &self.sessions[lane.session]);
        self.host.handed(session.peer, lane.object, [giver, recipient], session.undelivered > 0);
        self.exempt(lane, below);
    }

    pub(crate) fn await_barrier(&mut self, lane: Lane, barrier: Barrier, passing: Passing<H>) {
        mark("a recipient waited at a barrier");
        self.add_row(lane.session, Resource::Promises);
        self.park(Line::Object(lane), barrier.number, barrier.after, Item::Barrier(passing));
    }

    /// Moves on every line that may be able to. It works from a list, since one line can set off a long chain.
    #[inline(always)]
    pub(crate) fn settle(&mut self) {
        if !self.lines.is_empty() {
            self.advance_lines();
        }
    }

    fn advance_lines(&mut self) {
        let slice = &mut Slice::new();
        while let Some(line) = self.lines.pop_front() {
            self.advance_or_put_off(line, slice);
        }
    }

    fn advance_or_put_off(&mut self, line: Line, slice: &mut Slice) {
        if !self.parked.in_chores.contains(&line) && self.advance_line(line, slice).is_err() {
            self.parked.in_chores.insert(line);
            self.add_chore(Chore::Advance(line));
        }
    }

    pub(crate) fn go_on_advancing(&mut self, line: Line, slice: &mut Slice) -> Result<(), Unfinished> {
        self.advance_line(line, slice)?;
        self.parked.in_chores.remove(&line);
        Ok(())
    }

    fn advance_line(&mut self, line: Line, slice: &mut Slice) -> Result<(), Unfinished> {
        loop {
            if matches!(line, Line::Object(_)) {
                slice.row()?;
            }
            if self.advance(line).is_none() {
                return Ok(());
            }
        }
    }

    /// Moves on the lines that wait for batches which have been taken in, or for the one that has `arrived`.
    #[inline]
    pub(crate) fn unblock(&mut self, arrived: u64) {
        if self.parked.has_blocked() {
            if self.unblock_lines(arrived, &mut Slice::new()).is_err() {
                self.add_chore(Chore::Unblock(arrived));
            }
            self.settle();
        }
    }

    pub(crate) fn unblock_lines(&mut self, arrived: u64, slice: &mut Slice) -> Result<(), Unfinished> {
        loop {
            let Some(line) = self.parked.unblock(&self.arrivals, arrived) else { return Ok(()) };
            self.advance_or_put_off(line, slice);
            if matches!(line, Line::Object(_)) {
                slice.row()?;
            }
        }
    }

    /// Takes the first item out of a line, unless it must go on waiting.
    fn advance(&mut self, line: Line) -> Option<()> {
        let s = line.session();
        let (spot, after) = self.parked.first(line).filter(|_| self.sessions[s].is_live())?;
        if !self.arrivals.has_passed(after) {
            self.parked.block(line, after);
            return None;
        }
        let mut adopted = None;
        if let Line::Answer { question, .. } = line {
            adopted = match self.answers.get(question).filter(|answer| answer.session == s) {
                Some(Answer { progress: Progress::Adopted(cap, object), .. }) => Some((cap.clone(), *object)),
                None | Some(Answer { progress: Progress::GivenUp, .. }) => None,
                Some(_) => return None,
            };
        }
        match (line, self.parked.remove(spot), adopted) {
            (Line::Object(_), Item::Message(message), _) => self.deliver(s, message),
            (_, Item::Message(mut message), Some((cap, object))) => {
                (message.target, message.receipt.object) = (Some(cap), object);
                self.line_up(Line::Object(Lane { session: s, object }), After::Nothing, message);
            }
            // Its sender kept it, and will send it to the real target.
            (_, Item::Message(Arrived { receipt, .. }), None) => {
                if receipt.is_call {
                    self.close_answer(receipt.number, None);
                }
                self.consume(&receipt);
            }
            (_, Item::Barrier(Passing { cap, arrival, recipient, .. }), _) => {
                let object = H::object_id(&cap).expect("a barrier is for an object");
                self.let_in(Lane { session: s, object }, spot.number, recipient.hand());
                self.remove_row(s, Resource::Promises);
                let result = self.cross(cap, arrival);
                self.give(recipient, result);
            }
        }
        Some(())
    }

    /// Fails the barriers that have waited too long.
    pub(crate) fn expire_barriers(&mut self, now: Time, slice: &mut Slice) -> Result<(), Unfinished> {
        while let Some(spot) = self.parked.expired_barrier(now) {
            slice.waiter()?;
            self.abandon_parked(spot);
            self.lines.push_back(spot.line);
        }
        Ok(())
    }

    pub(crate) fn abandon_parked(&mut self, spot: Spot) {
        match self.parked.remove(spot) {
            Item::Message(message) => self.consume(&message.receipt),
            Item::Barrier(passing) => {
                self.remove_row(spot.line.session(), Resource::Promises);
                self.give(passing.recipient, Err(barrier_failed()));
            }
        }
    }
}

/// The moment of delivery.
impl<H: Host> Link<H> {
    #[inline]
    pub(crate) fn clear(&mut self, receipt: &Receipt, now: Time, peer: Activity) -> Verdict {
        let Some(s) = self.sessions.find(receipt.session) else { return Verdict::Drop };
        if Rule::LeaseAtDelivery.holds() {
            self.check_lease(now);
        }
        if !self.sessions[s].is_live() || !self.is_open() {
            mark("a queued message of a broken session was dropped");
            return if Rule::PurgeQueues.holds() { Verdict::Drop } else { Verdict::Run };
        }
        let lane = Lane { session: s, object: receipt.object };
        if self.refusals.precede(self.sessions[s].parties, receipt.number) {
            mark("a message waited for its sender to hear of a refusal");
            self.choked.insert(receipt.peer);
            return if self.is_exempt(lane, receipt.number) { Verdict::Hold } else { Verdict::Wait };
        } else if !self.relayed.is_empty()
            && let Some(verdict) = self.clear_with_parties(lane, receipt)
        {
            return verdict;
        } else if !receipt.is_call {
            return Verdict::Run;
        }
        let is_choked = self.is_choked(lane) && !self.is_exempt(lane, receipt.number);
        let must_yield = !is_choked
            && !self.sessions[s].running.has_room(now, peer)
            && !self.is_exempt(lane, receipt.number);
        let error = match self.answers.get_mut(receipt.number) {
            _ if !Rule::CheckCancelled.holds() => return Verdict::Run,
            None => return Verdict::Drop,
            Some(Answer { progress: Progress::Cancelled, .. }) => cancelled(),
            Some(_) if receipt.is_late(now) => too_late(),
            Some(_) if is_choked => {
                mark("a call waited for its session's replies to leave");
                self.choked.insert(receipt.peer);
                return Verdict::Wait;
            }
            Some(_) if must_yield => {
                mark("a call let its peer work on those before it");
                self.choked.insert(receipt.peer);
                return Verdict::Yield;
            }
            Some(answer) => {
                if matches!(answer.progress, Progress::Queued) {
                    self.sessions[s].running.start();
                }
                (answer.progress, answer.object) = (Progress::Running(None), Some(receipt.object));
                return Verdict::Run;
            }
        };
        mark("a cancelled or late call was dropped");
        self.answer(receipt.session, receipt.number, Err(error));
        Verdict::Drop
    }

    pub(crate) fn fate(&self, receipt: &Receipt, now: Time) -> Option<Option<Error>> {
        if self.sessions.live(receipt.session).is_none() {
            return Rule::PurgeQueues.holds().then_some(None);
        }
        match self.answers.get(receipt.number) {
            _ if !receipt.is_call || !Rule::CheckCancelled.holds() => None,
            None => Some(None),
            Some(_) => receipt.is_late(now).then(|| Some(too_late())),
        }
    }

    #[inline]
    pub(crate) fn still_delivers(&mut self, session: SessionId, now: Time) -> bool {
        let Some(s) = self.sessions.find(session) else { return false };
        if Rule::LeaseAtDelivery.holds() {
            self.check_lease(now);
        }
        (self.sessions[s].is_live() && self.is_open()) || !Rule::PurgeQueues.holds()
    }

    #[inline]
    pub(crate) fn consume(&mut self, receipt: &Receipt) {
        let Receipt { session, peer, object, cost, flush, stake, in_backlog, .. } = *receipt;
        self.accounts.sub(peer, Resource::InboxBytes, cost as usize);
        let Some(s) = self.sessions.find(session) else { return };
        self.sessions[s].undelivered -= cost as usize;
        self.undelivered -= 1;
        if let Some(party) = receipt.party() {
            self.relayed.count(party, -(cost as isize));
        }
        self.undelivered_sends -= usize::from(stake != Stake::Call);
        self.count_started(s, flush);
        match (self.sessions[s].is_live(), in_backlog) {
            (true, true) => self.change_backlog(Lane { session: s, object }, -(cost as isize), 0),
            (true, false) => self.owe(s, cost),
            (false, _) => {}
        }
        self.sessions.let_go(s);
        if self.draining.is_some() {
            self.note_drained();
        }
    }
}
