//! Calls that arrive, and the replies that we send for them.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;

use super::flow::is_large;
use super::outgoing::Outgoing;
use super::{Effect, Locked, Session, Urgency};
use crate::inbox::Delivery;
use crate::reply::{Message, Recipient};
use crate::rules::{Rule, mark};
use crate::wire::{Asked, Frame, Id, Malformed, Target};
use crate::{Cap, Error, ErrorKind, Payload, Responder, Result, Time};

const MAX_ANSWERS: usize = 1 << 22;

/// A call that has arrived in a live session.
pub(super) struct Arrival {
    pub session: Arc<Session>,
    pub payload: Payload,
    pub asked: Option<Asked>,
    pub cost: usize,
    pub at: Time,
}

/// Where messages piped to one of the other side's questions go.
enum Answer {
    Open(Vec<Arrival>),
    /// The result was one of this peer's own objects.
    Adopted(Id),
    /// It was anything else, so the sender takes its messages back.
    Declined,
}

#[derive(Default)]
pub(super) struct Answers {
    table: HashMap<Id, Answer>,
    /// Settled answers, with the batch whose acknowledgement proves that nothing more will be piped to them.
    retiring: VecDeque<(u64, Id)>,
    /// A run of calls for one peer, which enter its inbox under one lock.
    arrived: Vec<Delivery>,
}

impl Answers {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn retire(&mut self, acknowledged: u64) {
        while let Some((_, id)) = self.retiring.pop_front_if(|(batch, _)| *batch <= acknowledged) {
            self.table.remove(&id);
        }
    }
}

fn responder(session: &Arc<Session>, asked: Option<Asked>) -> Responder {
    Responder(asked.map_or(Recipient::Nobody, |asked| Recipient::Remote(session.clone(), asked)))
}

fn urgency(asked: Asked) -> Urgency {
    if asked.urgent { Urgency::Urgent } else { Urgency::Normal }
}

impl Session {
    #[inline]
    pub fn answer(self: &Arc<Self>, asked: Asked, result: Result<Payload>) {
        let admit = |payload: Payload| {
            // The method has run, which no other kind of error would say.
            let admitted = payload.check_size().and_then(|()| self.admit_references(&payload));
            admitted
                .map(|()| payload)
                .map_err(|error| Error::failed(format_args!("the result was not sent: {error}")))
        };
        let result = result.and_then(admit);
        self.link.with(|link| match result {
            _ if !self.is_live() => link.settle(asked, Answer::Declined),
            Ok(payload) if is_large(&payload) => link.return_in_chunks(self, asked, payload),
            Ok(payload) => link.write_return(Outgoing::inline(self, &payload), asked),
            Err(error) => link.write_failure(asked, error),
        });
    }
}

impl Locked<'_> {
    #[inline]
    pub(super) fn on_call(&mut self, target: Target, call: Arrival) -> Result<(), Malformed> {
        if let Some(asked) = call.asked.filter(|asked| asked.pipelined) {
            let table = &mut self.state.answers.table;
            if table.len() >= MAX_ANSWERS || table.insert(asked.question, Answer::Open(Vec::new())).is_some()
            {
                return Err(Malformed("a repeated question, or too many"));
            }
        }
        match target {
            Target::Export { id } => self.deliver(id, call),
            Target::Answer { id } => match self.state.answers.table.get_mut(&id) {
                Some(Answer::Open(parked)) if call.asked.is_none_or(|asked| asked.question != id) => {
                    parked.push(call)
                }
                Some(&mut Answer::Adopted(export)) => {
                    mark("a piped message crossed its answer");
                    self.deliver(export, call);
                }
                Some(Answer::Declined) => self.decline(vec![call]),
                _ => self.refuse(call, Error::refused("no such answer in this session")),
            },
            Target::Redeem => {
                let responder = responder(&call.session, call.asked);
                self.effects.push(Effect::Honour(call.session, call.payload.bytes, responder));
            }
        }
        Ok(())
    }

    /// The object behind an identifier, counting one more message on it.
    #[inline]
    fn target(&mut self, id: Id, session: &Arc<Session>) -> Result<Cap> {
        match self.state.exports.get(id) {
            Some((export, arrived))
                if Arc::ptr_eq(&export.session, session)
                    || !Rule::IdsBelongToSession.holds()
                        && Arc::ptr_eq(&export.session.local, &session.local) =>
            {
                *arrived = arrived.wrapping_add(1);
                Ok(export.target())
            }
            _ if id == Id::ROOT => session.local.root(),
            _ => {
                mark("an identifier was refused");
                Err(Error::refused("no such export in this session"))
            }
        }
    }

    #[inline]
    fn deliver(&mut self, export: Id, call: Arrival) {
        let target = match self.target(export, &call.session) {
            Ok(target) => target,
            Err(error) => return self.refuse(call, error),
        };
        let Arrival { session, payload, asked, cost, at } = call;
        let bound_for = self.state.answers.arrived.last().and_then(|last| last.origin.as_ref());
        if bound_for.is_some_and(|last| !Arc::ptr_eq(&last.local, &session.local)) {
            self.post_arrivals();
        }
        let message = Message::new(payload, responder(&session, asked));
        self.state.answers.arrived.push(Delivery {
            target,
            message,
            origin: Some(session),
            cost,
            credit: cost,
            arrived: at,
        });
        self.open_barriers(export);
    }

    /// Must run before the link's lock is released, so that a barrier that counts a call opens behind it.
    pub(super) fn post_arrivals(&mut self) {
        let arrived = &mut self.state.answers.arrived;
        let Some(session) = arrived.last().and_then(|last| last.origin.clone()) else { return };
        let mut refused = Vec::new();
        session.local.post(arrived.drain(..), &mut refused);
        for (Delivery { message, origin, cost, .. }, error) in refused {
            let session = origin.expect("it came in on this link");
            self.consumed(&session, cost);
            if !message.responder.wants_reply() && error.kind() == ErrorKind::Overloaded {
                // The sender would never hear of the gap.
                self.break_session(&session, "a one-way message found the host's inbox full");
            }
            self.effects.fail(message.responder, error);
        }
    }

    fn refuse(&mut self, call: Arrival, error: Error) {
        self.consumed(&call.session, call.cost);
        // Later, because its own piped messages may be refused in turn.
        self.effects.fail(responder(&call.session, call.asked), error);
    }

    #[inline]
    pub(super) fn write_return(&mut self, result: Outgoing<'_>, asked: Asked) {
        let Outgoing { session, payload, body } = result;
        let references = self.describe(session, &payload.caps, false);
        let adopted = references.own_export.filter(|_| asked.pipelined && payload.as_cap().is_some());
        let frame = Frame::Return {
            question: asked.question,
            adopted: adopted.is_some(),
            references: &references.encoded,
            body,
        };
        self.write(frame, urgency(asked).max(references.urgency));
        self.settle(asked, adopted.map_or(Answer::Declined, Answer::Adopted));
    }

    fn write_failure(&mut self, asked: Asked, error: Error) {
        self.write(Frame::Fail { question: asked.question, error }, urgency(asked));
        self.settle(asked, Answer::Declined);
    }

    /// Fails a call that found no session.
    pub(super) fn turn_away(&mut self, target: Target, asked: Option<Asked>, error: Error) {
        match (target, asked) {
            // Its parent was turned away too, which declined it.
            (Target::Answer { .. }, _) | (_, None) => {}
            (_, Some(asked)) => self.write(Frame::Fail { question: asked.question, error }, urgency(asked)),
        }
        if let Some(asked) = asked.filter(|asked| asked.pipelined && self.state.answers.len() < MAX_ANSWERS) {
            self.replace_answer(asked.question, Answer::Declined);
        }
    }

    #[inline]
    fn settle(&mut self, asked: Asked, answer: Answer) {
        if !asked.pipelined || self.link.is_closed() {
            return;
        }
        let export = if let Answer::Adopted(export) = answer { Some(export) } else { None };
        let parked = self.replace_answer(asked.question, answer);
        match export {
            Some(export) => {
                if !parked.is_empty() {
                    // Waiting for an answer is no sign that the host is behind.
                    let at = self.link.core.now();
                    parked.into_iter().for_each(|call| self.deliver(export, Arrival { at, ..call }));
                }
                self.post_arrivals();
            }
            None => self.decline(parked),
        }
    }

    fn replace_answer(&mut self, question: Id, answer: Answer) -> Vec<Arrival> {
        self.state.answers.retiring.push_back((self.state.stream.next_number(), question));
        match self.state.answers.table.insert(question, answer) {
            Some(Answer::Open(parked)) => parked,
            _ => Vec::new(),
        }
    }

    /// Drops calls without a reply, and all that was piped behind them. Their sender sends them afresh.
    fn decline(&mut self, mut calls: Vec<Arrival>) {
        while let Some(call) = calls.pop() {
            self.consumed(&call.session, call.cost);
            if let Some(asked) = call.asked.filter(|asked| asked.pipelined) {
                calls.extend(self.replace_answer(asked.question, Answer::Declined));
            }
        }
    }
}
