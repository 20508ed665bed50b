//! Calls that we make, and the replies that come back for them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::flow::not_keeping_up;
use super::{Effect, Effects, Import, Locked, Session, Urgency};
use crate::cap::Kind;
use crate::promise::Route;
use crate::reply::{Message, Recipient};
use crate::rules::mark;
use crate::wire::{Asked, Body, Frame, Id, Target};
use crate::{Cap, Error, ErrorKind, Payload, Responder, Result, Time, prefetch};

const NOT_SENT: u64 = u64::MAX;

/// A call of ours that awaits its reply.
pub(super) struct Question {
    pub session: Arc<Session>,
    responder: Responder,
    /// The batch that carries it.
    batch: u64,
    urgent: bool,
    /// When it was asked, if it redeems a certificate.
    pub redeeming_since: Option<Time>,
    /// Messages sent on its answer, kept in case the host declines them.
    piped: Vec<(Payload, Option<Id>)>,
}

impl Question {
    fn close(self) -> (Responder, Vec<(Payload, Option<Id>)>) {
        self.session.local.usage.questions.sub(1);
        (self.responder, self.piped)
    }

    #[inline]
    fn count_redemption(&self, granted: bool) {
        let Some(since) = self.redeeming_since else { return };
        let core = &self.session.link.core;
        if granted {
            core.totals.share_waits.record(core.now() - since)
        } else {
            core.totals.shares_failed.add(1)
        }
    }

    /// Its responder and error after a break, given the last batch that can have left.
    pub fn broken(self, last_sealed: u64, why: &Error) -> (Responder, Error) {
        self.count_redemption(false);
        let kind =
            if self.batch <= last_sealed { ErrorKind::OutcomeUnknown } else { ErrorKind::NotDelivered };
        (self.close().0, Error::new(kind, why.message()))
    }
}

/// A payload that is being encoded.
pub(super) struct Outgoing<'a> {
    pub session: &'a Arc<Session>,
    pub payload: &'a Payload,
    pub body: Body<'a>,
}

impl<'a> Outgoing<'a> {
    pub fn inline(session: &'a Arc<Session>, payload: &'a Payload) -> Outgoing<'a> {
        Outgoing { session, payload, body: Body::Inline { bytes: &payload.bytes } }
    }
}

impl Import {
    #[inline]
    pub fn send(self: &Arc<Self>, message: Message) -> Result<()> {
        let session = &self.session;
        prefetch::shared(&**session);
        match session.admit_call(&message) {
            Ok(()) => session.link.with(|link| link.call(self, message)),
            Err(error) => message.responder.refuse(error),
        }
    }
}

impl Session {
    /// Quotas are checked before a call is accepted, because barriers count on every accepted call going out.
    #[inline]
    fn admit_call(&self, message: &Message) -> Result<()> {
        if let Some(error) = self.failure() {
            return Err(error);
        }
        if message.must_go() {
            message
                .payload
                .caps
                .iter()
                .filter_map(Cap::object)
                .for_each(|object| _ = object.adopt(&self.local));
            return Ok(());
        } else if message.responder.wants_reply() {
            self.local.usage.questions.check(self.link.core.config.quotas.questions, "open questions")?;
        }
        self.admit_references(&message.payload)
    }

    /// Sends `message` to the answer of `question`, or gives it back if it has to wait for that answer.
    pub fn pipe(self: &Arc<Self>, question: Id, message: Message, effects: &mut Effects) -> Option<Message> {
        if self.admit_call(&message).is_err() {
            return Some(message);
        }
        self.link.with_effects(effects, |link| {
            let possible = self.is_live() && self.credit.allows_piping(&message.payload);
            let Some((parent, _)) = link.state.questions.get(question).filter(|_| possible) else {
                return Some(message);
            };
            let urgent = parent.urgent;
            let asked = link.ask(self, message.responder, urgent);
            link.write_call(Outgoing::inline(self, &message.payload), Target::Answer { id: question }, asked);
            let (parent, _) = link.state.questions.get(question).expect("found under this lock");
            parent.piped.push((message.payload, asked.map(|asked| asked.question)));
            None
        })
    }
}

impl Locked<'_> {
    #[inline]
    fn call(&mut self, import: &Arc<Import>, message: Message) -> Result<()> {
        let (session, must_go, Message { payload, responder, .. }) =
            (&import.session, message.must_go(), message);
        let live = session.is_live();
        let waits = (live && !session.credit.allows(&payload)).then(|| self.link.core.now());
        let full = || match waits {
            _ if must_go => None,
            _ if !responder.wants_reply() && self.state.flow.is_behind(session) => Some(not_keeping_up()),
            waits => self.check_room(session, waits?).err(),
        };
        if let Some(error) = session.failure().or_else(full) {
            self.effects.fail(responder, error.clone());
            return Err(error);
        }
        let asked = self.ask(session, responder, false);
        import.sent.store(import.sent.load(Relaxed).wrapping_add(1), Relaxed);
        if let Some(now) = waits {
            self.wait(import, payload, asked, now);
        } else if live {
            self.link.unsent.insert(import.export);
            self.write_call(Outgoing::inline(session, &payload), Target::Export { id: import.export }, asked);
        } else {
            // Failing it now would report the break while earlier messages might still be delivered.
            mark("a call waited for a fence");
        }
        Ok(())
    }

    #[inline]
    pub(super) fn ask(
        &mut self,
        session: &Arc<Session>,
        responder: Responder,
        urgent: bool,
    ) -> Option<Asked> {
        responder.wants_reply().then(|| {
            session.local.usage.questions.add(1);
            let pipelined = matches!(responder.0, Recipient::Promise(_));
            let question = Question {
                session: session.clone(),
                responder,
                batch: NOT_SENT,
                urgent,
                redeeming_since: None,
                piped: Vec::new(),
            };
            Asked { question: self.state.questions.insert(question), pipelined, urgent }
        })
    }

    #[inline]
    pub(super) fn write_call(&mut self, call: Outgoing<'_>, target: Target, asked: Option<Asked>) {
        let Outgoing { session, payload, body } = call;
        let references = self.describe(session, &payload.caps, true);
        if target != Target::Redeem {
            session.credit.spend(payload.cost());
        }
        if let Some(Asked { question: id, .. }) = asked
            && let Some((question, _)) = self.state.questions.get(id)
        {
            question.batch = self.state.stream.next_number();
            if let Recipient::Promise(resolver) = &question.responder.0 {
                self.effects.push(Effect::SetRoute(
                    resolver.promise().clone(),
                    Route { session: session.clone(), id },
                ));
            }
        }
        let urgency =
            if asked.is_some_and(|asked| asked.urgent) { Urgency::Urgent } else { references.urgency };
        self.write(
            Frame::Call { session: session.pair, target, asked, references: &references.encoded, body },
            urgency,
        );
    }

    /// The live session of an open question.
    #[inline]
    pub(super) fn asker(&mut self, question: Id) -> Option<Arc<Session>> {
        let (question, _) = self.state.questions.get(question)?;
        (question.session.is_live() && question.batch != NOT_SENT).then(|| question.session.clone())
    }

    #[inline]
    pub(super) fn on_result(&mut self, question: Id, adopted: bool, result: Result<Payload>) {
        let Some(question) = self.state.questions.remove(question) else { return };
        question.count_redemption(result.is_ok());
        let reply = if question.urgent { Effect::UrgentReply } else { Effect::Reply };
        let (responder, piped) = question.close();
        if adopted {
            if let Some(Kind::Import(import)) =
                result.as_ref().ok().and_then(Payload::as_cap).map(|cap| &cap.0)
            {
                import.sent.store(piped.len() as u32, Relaxed);
            }
        } else if !piped.is_empty() {
            self.take_back(&responder, piped);
        }
        self.effects.push(reply(responder, result));
    }

    /// Returns declined messages to their promise, and likewise all that was piped behind them.
    fn take_back(&mut self, responder: &Responder, piped: Vec<(Payload, Option<Id>)>) {
        mark("piped messages were declined");
        let promise_of = |responder: &Responder| match &responder.0 {
            Recipient::Promise(resolver) => Some(resolver.promise().clone()),
            _ => None,
        };
        let mut declined: Vec<_> =
            promise_of(responder).map(|promise| (promise, piped)).into_iter().collect();
        while let Some((promise, piped)) = declined.pop() {
            let mut messages = Vec::with_capacity(piped.len());
            for (payload, question) in piped {
                let question = question.and_then(|id| self.state.questions.remove(id));
                let (responder, piped) = question.map(Question::close).unwrap_or_default();
                declined.extend(promise_of(&responder).map(|promise| (promise, piped)));
                messages.push(Message { payload, responder, accepted: true });
            }
            self.effects.push(Effect::TakeBack(promise, messages));
        }
    }
}
