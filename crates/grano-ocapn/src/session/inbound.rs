//! Carrying out the other side's operations, and answering them.

use futures_util::FutureExt;
use futures_util::future::join_all;
use grano_vat::{Cap, Error, Payload, Responder, Result};

use super::references::Exported;
use super::refusals::refusal;
use super::{Command, Session, Violation, streams};
use crate::handle::{Asked, Reply};
use crate::op::{self, BOOTSTRAP, IMPORT_OBJECT, Op, Position, Selector, Target};
use crate::proxy::after_earlier_messages;
use crate::syrup::Syrup;
use crate::value::{self, invalid};
use crate::{Value, payload};

/// A reply of this size takes little more than its call did.
const SMALL_REPLY: usize = 1024;

/// A method that has returned a promise has run, whatever becomes of that. Messages on its answer have not.
fn returned(mut reply: Reply, outcome: Result<Payload>) -> (Reply, Result<Payload>) {
    match outcome {
        Err(why) if matches!(reply.asked, Asked::Call(_)) => {
            reply.answer.take().into_iter().for_each(|(_, answer)| answer.resolve(value::broken(&why)));
            (reply, Err(why.for_started()))
        }
        outcome => (reply, outcome),
    }
}

impl Session {
    pub(super) fn receive(&mut self, op: Op, size: usize) -> Result<(), Violation> {
        match op {
            Op::Deliver { to, args, answer, resolver } => self.deliver(to, args, answer, resolver, size),
            Op::Listen { to, resolver } => {
                let promise = self.target(to)?;
                if let Target::Export(position) = to
                    && let Ok(Exported::Promise(_, listen)) = self.exported(position)
                {
                    listen.0.cancel();
                }
                let reply = self.expect(None, Some(resolver), 0)?;
                self.answered(reply, Ok(Payload::of_cap(promise)))
            }
            Op::Unheeded { resolver, to, call } => {
                self.hold(resolver);
                self.let_go(resolver);
                match call {
                    Some((args, answer)) => self.deliver(to, args, answer, None, size),
                    None => self.target(to).map(drop),
                }
            }
            Op::Select { from, selector, answer } => self.select(from, selector, answer, size),
            Op::GcExports(releases) => {
                releases.into_iter().try_for_each(|(at, delta)| self.released(at, delta))
            }
            Op::GcAnswers(positions) => positions.into_iter().try_for_each(|at| self.answers.release(at)),
            Op::Hello(_) | Op::Abort(_) => Err("the session has already started"),
        }
    }

    pub(super) fn target(&self, target: Target) -> Result<Cap, Violation> {
        Ok(match target {
            Target::Answer(position) => self.answers.get(position)?.clone(),
            Target::Export(BOOTSTRAP) => Cap::broken(invalid("the bootstrap object cannot be passed on")),
            Target::Export(position) => match self.exported(position)? {
                Exported::Object(cap) | Exported::Promise(cap, _) => cap.clone(),
                Exported::Resolver { resolver, .. } => {
                    self.endpoint.peer.host(resolver.clone().into_servant())
                }
            },
        })
    }

    pub(super) fn expect(
        &mut self,
        answer: Option<Position>,
        resolver: Option<Position>,
        size: usize,
    ) -> Result<Reply, Violation> {
        resolver.into_iter().for_each(|resolver| self.hold(resolver));
        let budget = &self.handle.budget;
        let answer = answer
            .zip(answer.map(|at| self.answers.open(at, resolver.is_some(), budget.charge(0))).transpose()?);
        answer.iter().for_each(|(_, answer)| answer.belong_to(&self.endpoint.peer));
        Ok(Reply {
            answer,
            resolver,
            asked: Asked::Other,
            stream: None,
            is_flushed: false,
            charge: budget.charge(size),
            unsent: None,
        })
    }

    pub(super) fn responder(&self, mut reply: Reply) -> Responder {
        let (session, party) = (self.handle.clone(), self.calls.party.clone());
        let vat = self.endpoint.peer.vat().clone();
        Responder::callback(move |mut outcome| {
            // Here, since the object's next message may start before the session hears of this.
            if let Some(number) = refusal(&reply, &outcome) {
                party.refuse(number);
            }
            let mut large = outcome.as_ref().ok().map(Payload::cost).filter(|&bytes| bytes > SMALL_REPLY);
            // Calls to another node have all left before their replies pile up, so waiting is not enough.
            if large.take_if(|bytes| party.is_behind() && !session.budget.has_room_for(*bytes)).is_some() {
                let why = "the method ran, but too many results wait to be read: ask for fewer at once";
                outcome = Err(Error::failed(why));
            }
            reply.unsent = large.map(|bytes| party.count_unsent(bytes, session.budget.spare() / 2, &vat));
            reply.charge = match &outcome {
                Ok(value) => session.budget.charge_for(value),
                Err(error) => session.budget.charge(error.message().len()),
            };
            session.command(Command::Answered(reply, outcome));
        })
    }

    fn deliver(
        &mut self,
        to: Target,
        args: Vec<Syrup>,
        answer: Option<Position>,
        resolver: Option<Position>,
        size: usize,
    ) -> Result<(), Violation> {
        self.losses.read += u64::from(answer.is_none() && resolver.is_none());
        if to == Target::Export(BOOTSTRAP) {
            let reply = self.expect(answer, resolver, size)?;
            return self.bootstrap(args, reply);
        }
        let args = self.unmarshal_all(args)?;
        if let Target::Export(position) = to
            && let Exported::Resolver { resolver: ours, has_answer } = self.exported(position)?
        {
            let ours = ours.clone();
            if has_answer.take() {
                self.releases.answer(position);
            }
            // Whatever is wrong with the message, our caller must not be left waiting.
            let outcome = args.and_then(|args| ours.receive(args)).inspect_err(|error| {
                ours.finish(Err(grano::Error::failed(format!("unusable reply: {}", error.message()))));
            });
            let reply = self.expect(answer, resolver, 0)?;
            return self.answered(reply, outcome.and_then(payload::from_value));
        }
        let target = self.target(to)?;
        let mut reply = self.expect(answer, resolver, size)?;
        let (call, number) = (args.and_then(payload::from_args), self.calls.party.next_number());
        let (is_one_way, budget) = (reply.is_unwanted(), &self.handle.budget);
        if let Ok(call) = &call {
            let listeners = self.endpoint.objects.hosted_by(call, &self.handle);
            self.watches.passed((!is_one_way).then_some(number), &target, listeners, budget);
        }
        let (queued, charge) = match call {
            // The core sheds no message that has nobody to hear of it.
            call if is_one_way => {
                let send = |call| self.calls.party.send(&target, call, self.losses.queued.responder());
                let queued = call.and_then(send);
                self.losses.refused += u64::from(queued.is_err());
                (queued, Some(reply.charge))
            }
            Ok(call) => {
                reply.asked = Asked::Call(number);
                reply.stream = streams::is_read(&call).then(|| target.clone());
                let call = if reply.stream.is_some() { self.streams.count_in(&target, call) } else { call };
                let responder = self.responder(reply);
                (self.calls.deliver(&target, call, responder), None)
            }
            Err(error) => (self.answered(reply, Err(error.clone())).map(|()| Err(error))?, None),
        };
        // A foreign object that has gone cannot be fetched from here again.
        let is_ours = || target.identity().is_some() && !self.endpoint.objects.is_stand_in(target.shortest());
        let is_unheard = is_one_way && !target.is_pending() && is_ours();
        if let Target::Export(position) = to
            && is_unheard
        {
            self.watches.sent_to(position, &target, &self.handle.budget);
        }
        let is_told = match to {
            Target::Answer(position) if is_one_way => self.answers.note_send(position),
            _ => None,
        };
        let is_untold = is_told == Some(false);
        if is_untold || is_told.is_some() && target.is_pending() {
            self.piped_sends.watch(target.clone(), !is_untold, &self.handle.budget);
        }
        match queued {
            Ok(()) => self.pressure.delivered(target, charge, &self.handle.budget),
            Err(why) if (is_unheard || is_untold) && why.is_broken() => {
                self.calls.party.leave_gap_at(&target, number, &why)
            }
            // On a reference that has failed, no later message could hide the gap.
            Err(_) if target.failure().is_some() => {}
            Err(why) if is_one_way => self.calls.party.leave_gap_at(&target, number, &why),
            Err(_) => self.refused(None),
        }
        Ok(())
    }

    fn select(
        &mut self,
        from: Target,
        selector: Selector,
        answer: Position,
        size: usize,
    ) -> Result<(), Violation> {
        let whole = self.endpoint.objects.clone().settle(self.target(from)?);
        let reply = self.expect(Some(answer), None, size)?;
        let part = move |whole| payload::from_value(value::select(payload::to_value(whole)?, &selector)?);
        self.waits.push(async move { (reply, whole.await.and_then(part)) }.boxed());
        Ok(())
    }

    pub(super) fn answered(
        &mut self,
        mut reply: Reply,
        mut outcome: Result<Payload>,
    ) -> Result<(), Violation> {
        if let Some(number) = refusal(&reply, &outcome) {
            self.refused(Some(number));
        }
        if let Asked::Call(number) = reply.asked {
            self.calls.finish(number);
            self.watches.answered(number, outcome.is_ok(), &self.handle.budget);
        }
        if reply.is_unwanted() {
            return Ok(());
        }
        let (objects, budget) = (&self.endpoint.objects, &self.handle.budget);
        if let Some(cap) = outcome.as_ref().ok().and_then(Payload::as_cap)
            && objects.as_object(cap).is_none()
        {
            self.waits
                .push(objects.clone().settle(cap.clone()).map(|outcome| returned(reply, outcome)).boxed());
            return Ok(());
        }
        if matches!(reply.asked, Asked::Fetch | Asked::Withdrawal) && outcome.is_ok() {
            self.handle.admit(true);
        }
        // Pipelined messages go on before the sender can learn the object and address it directly.
        if let Some((position, answer)) = reply.answer.take() {
            let keep = |value: &Payload| objects.promised(value.clone(), Some(budget.charge_for(value)));
            let kept = outcome.as_ref().map_or_else(value::broken, keep);
            answer.resolve(kept.clone());
            if let Ok(value) = &outcome
                && value.caps.is_empty()
                && reply.resolver.is_some()
            {
                self.answers.tell(position, &kept, value.bytes.len(), budget.spare());
            }
        }
        if reply.resolver.is_some() {
            // So do those that we forward to objects of the sender's own.
            let mut theirs = Vec::new();
            if let Some(value) = outcome.as_mut().ok().filter(|_| !reply.is_flushed) {
                let found = objects.going_home(value, &self.handle);
                theirs.extend(found.into_iter().map(|(index, _)| value.caps[index].clone()));
            }
            if !theirs.is_empty() {
                reply.is_flushed = true;
                let session = self.handle.clone();
                // As a command, since that is the queue in which they now are.
                self.endpoint.spawn(self.endpoint.unsent.track_future(async move {
                    // A proxy that has broken has nothing left to send.
                    join_all(theirs.iter().map(after_earlier_messages)).await;
                    session.command(Command::Answered(reply, outcome));
                }));
                return Ok(());
            }
            let sendable = self.streams.sendable(reply, outcome, budget);
            return sendable.map_or(Ok(()), |it| self.resolve(it));
        }
        Ok(())
    }

    pub(super) fn resolve(&mut self, (reply, value): streams::Sendable) -> Result<(), Violation> {
        let resolver = reply.resolver.expect("only a reply with a resolver is sent");
        let args = match value {
            Ok(value) => [Value::symbol("fulfill"), value],
            Err(error) => [Value::symbol("break"), value::reason(&error)],
        };
        let args = self.marshal_all(args.into(), false);
        if reply.asked == Asked::Fetch
            && let Some(position) = op::position(&args[1], IMPORT_OBJECT)
            && let Some(object) = self.exported(position)?.cap().cloned()
            && !self.endpoint.objects.is_stand_in(&object)
        {
            self.watches.fetched(position, &object, &self.handle.budget);
        }
        let resolution = Op::Deliver { to: Target::Export(resolver), args, answer: None, resolver: None };
        self.writer.write(self.encode(resolution), reply.unsent);
        self.let_go(resolver);
        // A peer that goes on calling must not put the end off.
        if self.closing.is_none() {
            self.releases.note_sent();
        }
        Ok(())
    }
}
