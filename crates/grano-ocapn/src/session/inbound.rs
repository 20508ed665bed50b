//! Carrying out the other side's operations, and answering them.

use std::{collections::hash_map::Entry, time::Duration};

use futures_util::FutureExt;
use grano_vat::{Cap, ErrorKind, Payload, Responder, Result};
use tokio::time::{Instant, timeout};

use super::{Command, Session, Violation, references::Exported};
use crate::{
    Value,
    handle::Reply,
    objects::after_earlier_messages,
    op::{BOOTSTRAP, Op, Position, Selector, Target},
    payload, portable,
    syrup::Syrup,
    value::{self, invalid},
};

/// Replies share the stream with calls, and the object may be waiting for one. So reading stops only briefly
/// for a full inbox, and not again for a while if that did not help.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_HOLIDAY: Duration = Duration::from_secs(10);

impl Session {
    pub(super) fn receive(&mut self, op: Op, size: usize) -> Result<(), Violation> {
        match op {
            Op::Deliver { to, args, answer, resolver } => self.deliver(to, args, answer, resolver, size),
            Op::Listen { to, resolver } => {
                let promise = self.target(to)?;
                let reply = self.expect(None, Some(resolver), 0)?;
                self.answered(reply, Ok(Payload::of_cap(promise)))
            }
            Op::Select { from, selector, answer } => self.select(from, selector, answer, size),
            Op::GcExports(releases) => {
                releases.into_iter().try_for_each(|(at, delta)| self.released(at, delta))
            }
            Op::GcAnswers(positions) => {
                positions.iter().try_for_each(|at| self.answers.remove(at).map(drop).ok_or("no such answer"))
            }
            Op::Hello(_) | Op::Abort(_) => Err("the session has already started"),
        }
    }

    pub(super) fn target(&self, target: Target) -> Result<Cap, Violation> {
        Ok(match target {
            Target::Answer(position) => self.answers.get(&position).ok_or("no such answer")?.0.clone(),
            Target::Export(BOOTSTRAP) => Cap::broken(invalid("the bootstrap object cannot be passed on")),
            Target::Export(position) => match self.exported(position)? {
                Exported::Object(cap) | Exported::Promise(cap) => cap.clone(),
                Exported::Resolver { resolver, .. } => {
                    self.endpoint.peer.host(resolver.clone().into_servant())
                }
            },
        })
    }

    fn expect(
        &mut self,
        answer: Option<Position>,
        resolver: Option<Position>,
        size: usize,
    ) -> Result<Reply, Violation> {
        resolver.into_iter().for_each(|resolver| self.hold(resolver));
        let budget = &self.handle.budget;
        let answer = match answer.map(|position| self.answers.entry(position)) {
            None => None,
            Some(Entry::Occupied(_)) => return Err("that answer position is in use"),
            Some(Entry::Vacant(entry)) => {
                let (promise, resolver) = Cap::promise();
                entry.insert((promise, budget.charge(0)));
                Some(resolver)
            }
        };
        Ok(Reply { answer, resolver, is_flushed: false, charge: budget.charge(size) })
    }

    pub(super) fn responder(&self, mut reply: Reply) -> Responder {
        let session = self.handle.clone();
        Responder::callback(move |outcome| {
            if let Ok(value) = &outcome {
                reply.charge = session.budget.charge_for(value);
            }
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
        let reply = self.expect(answer, resolver, size)?;
        let may_pause = Instant::now() >= self.no_pause_until;
        match args.and_then(payload::from_args) {
            // Pausing bounds these, and the core sheds no message that has nobody to hear of it.
            Ok(call) if reply.is_unwanted() && may_pause && !target.is_pending() => {
                self.answered(reply, target.send(call).map(|()| Payload::default()))?;
            }
            Ok(call) => target.deliver(call, self.responder(reply)),
            Err(error) => return self.answered(reply, Err(error)),
        }
        if may_pause && target.ready().now_or_never().is_none() {
            self.pause = async move { timeout(LONGEST_PAUSE, target.ready()).await.is_ok() }.boxed().fuse();
        }
        Ok(())
    }

    pub(super) fn resume(&mut self, has_room: bool) {
        if !has_room {
            self.no_pause_until = Instant::now() + PAUSE_HOLIDAY;
        }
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

    pub(super) fn answered(&mut self, mut reply: Reply, outcome: Result<Payload>) -> Result<(), Violation> {
        if reply.is_unwanted() {
            // There is nobody to tell, and delivering later messages would hide the gap.
            let was_shed = outcome.is_err_and(|error| error.kind() == ErrorKind::Overloaded);
            return if was_shed { Err("a one-way message found its object overloaded") } else { Ok(()) };
        }
        let objects = &self.endpoint.objects;
        if let Some(cap) = outcome.as_ref().ok().and_then(Payload::as_cap)
            && objects.as_object(cap).is_none()
        {
            self.waits.push(objects.clone().settle(cap.clone()).map(|outcome| (reply, outcome)).boxed());
            return Ok(());
        }
        // Pipelined messages go on before the sender can learn the object and address it directly.
        if let Some(answer) = reply.answer.take() {
            let keep =
                |value: &Payload| objects.promised(value.clone(), Some(self.handle.budget.charge_for(value)));
            answer.resolve(outcome.as_ref().map_or_else(|error| Cap::broken(error.clone()), keep));
        }
        if let Some(resolver) = reply.resolver {
            // So do those that we forward to an object of the sender's own.
            if let Some(theirs) = outcome.as_ref().ok().and_then(Payload::as_cap).cloned()
                && !reply.is_flushed
                && objects.is_from(&theirs, &self.handle)
            {
                reply.is_flushed = true;
                let session = self.handle.clone();
                // As a command, since that is the queue in which they now are.
                self.endpoint.spawn(async move {
                    let outcome = after_earlier_messages(&theirs).await.and(outcome);
                    session.command(Command::Answered(reply, outcome));
                });
                return Ok(());
            }
            let value = outcome.and_then(payload::to_value);
            let args = match value.and_then(|value| portable::check(&value).map(|()| value)) {
                Ok(value) => [Value::symbol("fulfill"), value],
                Err(error) => [Value::symbol("break"), value::reason(&error)],
            };
            let args = self.marshal_all(args.into());
            self.send(Op::Deliver { to: Target::Export(resolver), args, answer: None, resolver: None });
            self.let_go(resolver);
        }
        Ok(())
    }
}
