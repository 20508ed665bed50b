//! The caller's side of a message: sending, piping, cancelling, and taking the answer.

use std::collections::VecDeque;

use grano_wire::{
    After, Asked, Behalf, Body, Contact, Content, Descriptor, Error, ErrorKind, ExportId, Frame, Malformed,
    ObjectId, Payload, PublicKey, Record, Result, Target,
};

use crate::accounts::Resource;
use crate::duty::{Duty, Reason, Stake};
use crate::endpoint::Endpoint;
use crate::errors::{cancelled, catching_up, moving, shutting_down, timed_out};
use crate::host::{Declined, Described, Host, Message};
use crate::ids::{Import, Lane, PeerId, SessionId};
use crate::link::lanes::Outgoing;
use crate::link::log::Urgency;
use crate::rules::{Rule, mark};
use crate::session::questions::{Pipe, Piped, Question};
use crate::steps::delivery::may_lead_elsewhere;
use crate::steps::references::{Behind, Context};

impl<H: Host> Endpoint<H> {
    /// A handle to the root object of peer `host` on `node`, which is dialled if need be.
    pub fn root_of(&mut self, peer: PeerId, node: &Contact, host: PublicKey) -> Result<H::Cap> {
        let l = self.link_to(node.key, &node.hints.join(" "), None)?;
        let s = self.session_with(l, peer, host)?;
        Ok(self.import(s, ExportId::ROOT, ObjectId::ROOT))
    }

    /// Sends a message to an import, of which `target` is a handle. Returns its number, or gives it back.
    pub fn send(
        &mut self,
        import: Import,
        target: &H::Cap,
        message: Message<H>,
    ) -> Result<u64, (Message<H>, Error)> {
        self.sessions.prefetch(import.session.0.slot);
        let Some(s) = self.sessions.find(import.session.0) else {
            return Err((message, Error::not_delivered("the link to that node has ended")));
        };
        self.break_if_removed(s);
        let (l, lane) = (self.sessions[s].link, Lane { session: s, object: import.object });
        let must_wait = self.must_wait(lane, &message.payload);
        let (payload, is_call, mut duty) = (&message.payload, message.caller.is_some(), message.duty);
        // An accepted message may be waiting for the ticket that this call opens.
        duty.is_accepted |= self.is_closing && import.export == ExportId::ROOT && self.may_dial();
        let admitted = self
            .admit(s, payload, is_call, duty)
            .and_then(|()| self.admit_new(s, import, payload, duty, must_wait.then_some(0)))
            .and_then(|()| duty.check(Reason::Ration, || self.take_ration(lane, payload, false)));
        if let Err(error) = admitted {
            return Err((message, error));
        }
        let message = self.number(s, import, message);
        let number = message.number;
        // In a session that is breaking it goes nowhere, and a call fails at the same moment as the rest.
        if self.sessions[s].is_live() {
            if must_wait {
                self.wait(lane, message, target.clone());
            } else {
                self.write_to_lane(l, lane, &message, None);
            }
        }
        Ok(number)
    }

    /// Whether to accept a message that will be sent later, when `held` bytes of others wait for that too.
    pub fn admit_held(
        &mut self,
        import: Import,
        payload: &Payload<H::Cap>,
        duty: Duty,
        held: usize,
    ) -> Result<()> {
        // One for a broken session fails when it is sent, in its turn.
        let Some(s) = self.live_session(import.session) else { return Ok(()) };
        self.admit(s, payload, !duty.stake.is_unheard(), duty)?;
        self.admit_new(s, import, payload, duty, Some(held))?;
        // One that may still be refused when it is sent takes its ration then. `ready` has promised it only one place.
        if Duty::accepted(duty.stake).may_refuse(Reason::Ration) {
            return Ok(());
        }
        duty.check(Reason::Ration, || {
            self.take_ration(Lane { session: s, object: import.object }, payload, false)
        })
    }

    /// `held` is present if the message must wait.
    #[inline]
    fn admit_new(
        &mut self,
        s: u32,
        to: Import,
        payload: &Payload<H::Cap>,
        duty: Duty,
        held: Option<usize>,
    ) -> Result<()> {
        let lane = Lane { session: s, object: to.object };
        if duty.stake.is_unheard() && !duty.is_accepted {
            self.admit_one_way(s, to)?;
            if self.links[self.sessions[s].link].warnings.refuses(lane) && duty.may_refuse(Reason::Pace) {
                return Err(catching_up());
            }
        } else if duty.stake.is_unheard() {
            self.links[self.sessions[s].link].warnings.note_accepted(s);
        }
        if let Some(held) = held {
            duty.check(Reason::Backlog, || self.admit_waiting(s, payload.cost(), held))?;
            duty.check(Reason::Pace, || self.admit_to_path(lane))?;
        }
        Ok(())
    }

    /// Sends a message to the answer of a question. It is given back if it must wait for that answer instead.
    pub fn pipe(
        &mut self,
        session: SessionId,
        question: u64,
        message: Message<H>,
    ) -> Result<u64, Message<H>> {
        let Some(s) = self.live_session(session) else { return Err(message) };
        let l = self.sessions[s].link;
        let asked = self.links[l].questions.get(question).filter(|asked| asked.batch > 0);
        let Some((last, is_urgent)) =
            asked.and_then(|asked| asked.pipe.as_ref()).map(|p| (p.last, p.is_urgent))
        else {
            return Err(message);
        };
        let Message { payload, caller, duty, .. } = &message;
        let is_admitted = self.may_pipe(s, payload)
            && self.admit(s, payload, caller.is_some(), *duty).is_ok()
            && self.take_ration(Lane { session: s, object: ObjectId::ROOT }, payload, is_urgent).is_ok();
        if !is_admitted || !self.sessions[s].is_live() {
            return Err(message);
        }
        if duty.stake.is_unheard() {
            self.links[l].warnings.note_accepted(s);
        }
        let unknown = Import { session, export: ExportId::ROOT, object: ObjectId::ROOT };
        let (from, stake, message) = (message.from, message.duty.stake, self.number(s, unknown, message));
        let last = self.write_call(s, &message, Target::Answer(question), last, None, is_urgent);
        let Outgoing { number, payload, options, is_call, .. } = message;
        if is_call && let Some(call) = self.links[l].questions.get_mut(number) {
            call.parent = Some(question);
        }
        let asked = self.links[l].questions.get_mut(question);
        let pipe = asked.and_then(|asked| asked.pipe.as_mut()).expect("just found");
        pipe.last = last;
        pipe.messages.push(Piped { payload, options, stake, from, question: is_call.then_some(number) });
        Ok(number)
    }

    #[inline(always)]
    fn admit(&mut self, s: u32, payload: &Payload<H::Cap>, is_call: bool, duty: Duty) -> Result<()> {
        let session = &self.sessions[s];
        if let Some(error) = session.reported() {
            return Err(error.clone());
        } else if self.is_closing && duty.may_refuse(Reason::Stop) && !self.spares_peer(session.peer) {
            return Err(shutting_down());
        } else if session.is_flushing && duty.may_refuse(Reason::Stop) {
            return Err(moving());
        } else if is_call {
            duty.check(Reason::Calls, || self.accounts.admit(session.peer, Resource::Questions, 0))?;
        }
        match duty.check(Reason::References, || self.admit_references(s, payload)) {
            Err(error) if duty.stake == Stake::PassedOn => {
                self.leave_no_gap(s, &error);
                Ok(())
            }
            admitted => admitted,
        }
    }

    /// A call that may have been passing a one-way message on has been refused.
    fn leave_no_gap(&mut self, s: u32, why: &Error) {
        if self.sessions[s].is_live() {
            self.break_one(s, &format!("a call for a one-way message was refused: {}", why.message()));
        }
    }

    #[inline(always)]
    fn number(&mut self, s: u32, to: Import, message: Message<H>) -> Outgoing<H> {
        let Message { payload, caller, pipelined, duty: Duty { stake, .. }, mut options, .. } = message;
        let (number, is_call) = (self.links[self.sessions[s].link].take_number(), caller.is_some());
        if stake.is_unheard() || self.sessions[s].is_flushing {
            self.sessions[s].has_sent_one_way = true;
            self.sessions[s].unconfirmed.0 += 1;
            self.links[self.sessions[s].link].has_sent_one_way = true;
        }
        if let Some(caller) = caller {
            options.behalf = options.behalf.party().map_or(stake.behalf(), Behalf::Party);
            self.ask(s, number, caller, stake, to.object, pipelined.then(|| Pipe::new(false)));
        }
        Outgoing { number, export: to.export, payload, options, is_call, had_promise: false }
    }

    #[inline(always)]
    pub(crate) fn ask(
        &mut self,
        s: u32,
        number: u64,
        caller: H::Caller,
        stake: Stake,
        object: ObjectId,
        pipe: Option<Box<Pipe<H>>>,
    ) {
        let question = Question {
            session: s,
            caller,
            stake,
            batch: 0,
            object,
            is_cancelled: false,
            is_orphan: false,
            parent: None,
            pipe,
        };
        self.links[self.sessions[s].link].questions.insert(number, question, &mut self.sessions);
        self.add_row(s, Resource::Questions);
    }

    #[inline(always)]
    pub(crate) fn remove_question(&mut self, l: u32, number: u64) -> Option<Question<H>> {
        let question = self.links[l].questions.remove(number, &mut self.sessions)?;
        self.remove_row(question.session, Resource::Questions);
        Some(question)
    }

    /// Writes a message behind the last one to its object. With `upload`, its body has gone ahead in chunks.
    #[inline]
    pub(crate) fn write_to_lane(&mut self, l: u32, lane: Lane, message: &Outgoing<H>, upload: Option<u8>) {
        let (target, last) = (Target::Export(message.export), self.links[l].last_in(lane));
        let place = self.write_call(lane.session, message, target, last, upload, false);
        if place != last {
            self.links[l].set_last(lane, place);
        }
    }

    #[inline]
    pub(crate) fn write_call(
        &mut self,
        s: u32,
        message: &Outgoing<H>,
        target: Target,
        last: After,
        upload: Option<u8>,
        is_urgent: bool,
    ) -> After {
        let Outgoing { number, ref payload, mut options, is_call, .. } = *message;
        let l = self.sessions[s].link;
        // The host could not tell how long the call took to arrive, and so would let it start late.
        if let Some(deadline) = &mut options.deadline
            // The call may go on a new link, to a process with another clock.
            && !self.links[l].is_parting
            && let Some(at) = self.links[l].lease.their_time(deadline.at, self.host.now())
        {
            (deadline.at, deadline.is_on_hosts_clock) = (at, true);
        }
        let behind = if message.had_promise { Behind::All } else { Behind::Message(number) };
        let described = self.describe(s, &payload.caps, behind);
        if !payload.caps.is_empty() && (!is_call || options.behalf != Behalf::Own) {
            self.note_needed(s, &described.bytes);
        }
        let (session, follows_break) = self.pair(s);
        if upload.is_none() && target != Target::Redeem {
            self.sessions[s].outstanding += payload.cost() as u32;
        }
        let needs_no_frame = upload.is_none() && !follows_break && self.sessions[s].pair.is_some();
        let early = self.early_batch(s, payload, last).filter(|_| needs_no_frame);
        let link = &mut self.links[l];
        let batch = early.unwrap_or(link.log.open_number());
        let (after, follows_ordered) = link.log.follow(last, batch);
        let after = if Rule::AwaitPredecessor.holds() { after } else { After::Nothing };
        let is_ordered = follows_break || follows_ordered || described.is_ordered || upload.is_some();
        link.last_message = link.log.open_number();

        let (mut asked, mut is_cancelled, mut is_orphan) = (None, false, false);
        if is_call && let Some(question) = link.questions.get_mut(number) {
            (question.batch, is_cancelled, is_orphan) = (batch, question.is_cancelled, question.is_orphan);
            asked = Some(Asked { pipelined: question.pipe.is_some() });
            if let Some(pipe) = &mut question.pipe {
                pipe.last = if is_ordered { After::Through(batch) } else { After::Batch(batch) };
            }
        }
        let body = upload.map_or(Body::Inline(payload.bytes[..].into()), Body::Uploaded);
        let content = Content { references: described.bytes[..].into(), body };
        let urgency = if is_urgent || described.is_hand_off() { Urgency::Urgent } else { Urgency::Normal };
        let call = Frame::Call { session, number, after, target, asked, options, content };
        let place = self.write_in(l, early, &call, is_ordered, Some(urgency));
        if is_cancelled {
            self.tell(l, &Frame::Cancel { question: number });
        } else if is_orphan {
            self.tell(l, &Frame::Orphan { question: number });
        }
        place
    }

    /// Has a call's method told that its caller has gone. A cancellation would keep it from starting, and leave a gap.
    pub fn orphan(&mut self, session: SessionId, number: u64) {
        let Some(s) = self.live_session(session) else { return };
        let l = self.sessions[s].link;
        let Some(question) = self.links[l].questions.get_mut(number) else { return };
        if !std::mem::replace(&mut question.is_orphan, true) && question.batch > 0 {
            self.tell(l, &Frame::Orphan { question: number });
        }
        self.settle();
    }

    /// Asks that a call not run. Its answer says whether that was in time.
    pub fn cancel(&mut self, session: SessionId, number: u64) {
        let Some(s) = self.live_session(session) else { return };
        let l = self.sessions[s].link;
        let Some(question) = self.links[l].questions.get_mut(number) else { return };
        let (lane, is_written) = (Lane { session: s, object: question.object }, question.batch > 0);
        if std::mem::replace(&mut question.is_cancelled, true) {
            return;
        }
        if is_written {
            self.tell(l, &Frame::Cancel { question: number });
        } else if self.withdraw(lane, number) {
            mark("a call was cancelled before it left");
            let caller = self.remove_question(l, number).expect("just found").caller;
            self.host.complete(caller, Err(cancelled()), Some(Vec::new()));
        }
        self.settle();
    }

    /// Forgets a call that has been cancelled and whose caller has stopped waiting, since its host may never answer.
    ///
    /// Only the host can say whether the calls piped on it ran, so it stays for as long as one of those waits.
    pub fn give_up(&mut self, session: SessionId, number: u64) {
        let Some(l) = self.live_session(session).map(|s| self.sessions[s].link) else { return };
        let Some(question) = self.links[l].questions.get_mut(number) else { return };
        if let Some(pipe) = question.pipe.as_mut().filter(|pipe| !pipe.messages.is_empty()) {
            pipe.is_given_up = true;
            self.tell(l, &Frame::Finish { question: number });
        }
        let mut next = Some(number);
        while let Some(number) = next.filter(|&number| !self.has_piped_calls(l, number)) {
            let Some(Question { caller, parent, .. }) = self.answered(l, number) else { return };
            self.host.complete(caller, Err(timed_out()), None);
            let questions = &self.links[l].questions;
            let is_given_up = |&it: &u64| {
                questions.get(it).and_then(|it| it.pipe.as_ref()).is_some_and(|it| it.is_given_up)
            };
            next = parent.filter(is_given_up);
        }
    }

    /// Whether a call that was piped on this one, which has been given up, has yet to be answered.
    fn has_piped_calls(&mut self, l: u32, number: u64) -> bool {
        let questions = &mut self.links[l].questions;
        while let Some(last) = questions.get(number).and_then(|it| it.pipe.as_ref()?.messages.last()) {
            if last.question.is_some_and(|call| questions.get(call).is_some()) {
                return true;
            }
            questions.get_mut(number).and_then(|it| it.pipe.as_mut()).expect("just found").messages.pop();
        }
        false
    }

    /// The question that an answer is for, unless its session has broken or it was taken back.
    #[inline(always)]
    pub(crate) fn answered(&mut self, l: u32, number: u64) -> Option<Question<H>> {
        let question = self.links[l].questions.get(number)?;
        (question.batch > 0 && self.sessions[question.session].is_live()).then_some(())?;
        self.remove_question(l, number)
    }

    pub(crate) fn on_fail(&mut self, context: &Context<'_>, number: u64, error: &Error) {
        if !self.doubt_failure(context.link, context.batch, number, error) {
            self.take_failure(context.link, number, error);
        }
    }

    pub(crate) fn take_failure(&mut self, l: u32, number: u64, error: &Error) {
        if let Some(question) = self.answered(l, number) {
            let s = question.session;
            let is_gap = error.kind() == ErrorKind::Overloaded && question.stake.is_for_one_way();
            self.complete(l, number, question, Err(error.clone()), false);
            // The host starts nothing later until it knows that this has been heard.
            if is_gap {
                self.leave_no_gap(s, error);
            }
        } else if error.is_refusal() {
            // It may have been a party's, and taken back from a pipe since.
            self.say_heard(self.link_id(l), number);
        }
    }

    pub(crate) fn on_return(
        &mut self,
        context: &Context<'_>,
        number: u64,
        adopted: bool,
        content: Content<'_>,
    ) -> Result<(), Malformed> {
        let l = context.link;
        let body = self.take_body(l, content.body)?;
        self.end_doubt(l, number);
        let question = self.links[l].questions.get(number).filter(|question| question.batch > 0);
        let Some(s) = question.map(|question| question.session).filter(|&s| self.sessions[s].is_live())
        else {
            if adopted {
                self.write(l, &Frame::Finish { question: number }, false, None);
            }
            return self.discard(l, content.references);
        };
        let is_redemption = question.and_then(|it| it.pipe.as_ref()).is_some_and(|pipe| pipe.gift.is_some());
        if is_redemption && may_lead_elsewhere(content.references) {
            return Err(Malformed("a redemption that was not answered with an object"));
        }
        // What was piped on an adopted answer is being delivered, so its promise must not fail. Its one
        // import takes less than the question did.
        let is_one_export = adopted
            && Descriptor::each(content.references).count() == 1
            && matches!(content.body, Body::Inline(_));
        let admitted = if is_one_export {
            Ok(())
        } else {
            self.admit_content(s, &content, body.bytes.len() == body.len)
        };
        let result = match admitted {
            Ok(()) => Ok(self.read(context, s, content, body.bytes)?),
            Err(error) => {
                self.discard(l, content.references)?;
                Err(Error::failed(format_args!("the reply was dropped: {}", error.message())))
            }
        };
        if let Some(question) = self.answered(l, number) {
            self.complete(l, number, question, result, adopted);
        }
        Ok(())
    }

    #[inline(always)]
    fn complete(
        &mut self,
        l: u32,
        number: u64,
        question: Question<H>,
        result: Result<Payload<H::Cap>>,
        adopted: bool,
    ) {
        let Question { session: s, caller, pipe, .. } = question;
        let mut declined = None;
        if let Some(pipe) = pipe {
            self.end_redemption(&pipe, result.is_ok());
            if adopted {
                self.write(l, &Frame::Finish { question: number }, false, None);
                let may_trail =
                    !pipe.messages.is_empty() && pipe.last.batch() > self.links[l].log.acknowledged;
                let result = result.as_ref().ok().and_then(Payload::as_cap);
                if let Some(cap) = result.filter(|_| may_trail && Rule::FollowPiped.holds())
                    && let Described::Import(Import { object, .. }, ..) =
                        self.host.describe(cap, &self.sessions[s].shared)
                {
                    mark("piped messages trailed their answer");
                    let (link, lane) = (&mut self.links[l], Lane { session: s, object });
                    link.set_last(lane, After::Through(pipe.last.batch().max(link.last_in(lane).batch())));
                }
            } else {
                declined = Some(self.take_back(l, pipe.messages));
            }
        }
        self.host.complete(caller, result, declined);
    }

    /// Messages that were piped on a call whose result was no export of its session, and all piped behind them.
    pub(crate) fn take_back(&mut self, l: u32, messages: Vec<Piped<H>>) -> Vec<Declined<H>> {
        let (mut declined, mut pipes) = (Vec::new(), VecDeque::from([(None, messages)]));
        while let Some((parent, messages)) = pipes.pop_front() {
            for Piped { payload, options, stake, from, question } in messages {
                mark("a piped message was declined");
                let (caller, pipe) = match question.map(|number| self.remove_question(l, number)) {
                    None => (None, None),
                    Some(Some(question)) => (Some(question.caller), question.pipe),
                    // The host refused it on arrival.
                    Some(None) => continue,
                };
                let message = Message {
                    payload,
                    caller,
                    pipelined: pipe.is_some(),
                    duty: Duty::accepted(stake),
                    options,
                    from,
                };
                pipes.extend(pipe.map(|pipe| (Some(declined.len()), pipe.messages)));
                declined.push(Declined { message, parent });
            }
        }
        declined
    }
}

/// A message of the endpoint's own.
pub(crate) fn plain<H: Host>(number: u64, bytes: Vec<u8>) -> Outgoing<H> {
    let (payload, options) = (Payload::of_bytes(bytes), Default::default());
    Outgoing { number, export: ExportId::ROOT, payload, options, is_call: true, had_promise: false }
}
