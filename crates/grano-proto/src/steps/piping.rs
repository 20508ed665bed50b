//! Messages on an answer that has yet to come.

use std::collections::VecDeque;

use grano_wire::{ExportId, ObjectId, PublicKey, Result, Target};

use crate::duty::Duty;
use crate::host::{Declined, Host, Message};
use crate::ids::{Import, Lane, SessionId};
use crate::link::lanes::Outgoing;
use crate::link::references::Reference;
use crate::link::state::Link;
use crate::rules::mark;
use crate::session::questions::{Pipe, Piped};
use crate::steps::send::Aim;

/// References that other links must certify for this recipient, before their message can be piped.
pub(crate) type Uncertified<H> = (Vec<Reference<H>>, PublicKey);

impl<H: Host> Link<H> {
    /// Takes a message, and sends it to the answer of a question. One that it leaves must wait for that answer instead,
    /// unless it is to come again with its references `certified`.
    #[inline(always)]
    pub(crate) fn pipe(
        &mut self,
        session: SessionId,
        question: u64,
        message: &mut Option<Message<H>>,
        certified: Option<Vec<Reference<H>>>,
    ) -> Result<u64, Option<Uncertified<H>>> {
        let Message { payload, caller, duty, .. } = message.as_ref().ok_or(None)?;
        let asked = self.questions.get(question).filter(|asked| asked.batch > 0);
        let (Some(s), Some(&Pipe { last, is_urgent, .. })) =
            (self.sessions.live(session), asked.and_then(|asked| asked.pipe.as_deref()))
        else {
            return Err(None);
        };
        let was_admitted = certified.is_some();
        let references = certified.unwrap_or_else(|| self.describe(s, &payload.caps));
        let is_admitted = self.may_pipe(s, payload)
            && (was_admitted
                || self.admit(s, &references, caller.is_some(), *duty).is_ok()
                    && self
                        .take_ration(Lane { session: s, object: ObjectId::ROOT }, payload, is_urgent)
                        .is_ok());
        if !is_admitted || !self.sessions[s].is_live() {
            return Err(None);
        } else if self.lacks_certificates(&references) {
            let recipient = *self.names.key(self.sessions[s].parties.remote);
            return Err(Some((references, recipient)));
        }
        if duty.stake.is_unheard() {
            self.warnings.note_accepted(s);
        }
        let unknown = Import { session, export: ExportId::ROOT, object: ObjectId::ROOT };
        let message = message.take().ok_or(None)?;
        let (from, stake, message) = (message.from, message.duty.stake, self.number(s, unknown, message));
        self.space.take(message.payload.cost());
        let last = self.write_call(
            s,
            &message,
            references,
            Aim { target: Target::Answer(question), last, is_urgent },
            None,
        );
        let Outgoing { number, payload, options, is_call, .. } = message;
        if is_call && let Some(call) = self.questions.get_mut(number) {
            call.parent = Some(question);
        }
        let asked = self.questions.get_mut(question);
        let pipe = asked.and_then(|asked| asked.pipe.as_mut()).expect("just found");
        pipe.last = last;
        pipe.messages.push(Piped { payload, options, stake, from, number, is_call });
        Ok(number)
    }

    pub(crate) fn is_heard_from(&self, question: u64) -> bool {
        self.questions
            .get(question)
            .and_then(|asked| asked.pipe.as_deref())
            .is_none_or(|pipe| pipe.has_worked)
    }

    pub(crate) fn note_piped_return(&mut self, parent: u64) {
        if let Some(pipe) = self.questions.get_mut(parent).and_then(|asked| asked.pipe.as_mut()) {
            pipe.has_worked = true;
        }
    }

    /// Messages that were piped on a call whose result was no export of its session, and all piped behind them.
    pub(crate) fn take_back(&mut self, messages: Vec<Piped<H>>) -> Vec<Declined<H>> {
        let (mut declined, mut pipes) = (Vec::new(), VecDeque::from([(None, messages)]));
        while let Some((parent, messages)) = pipes.pop_front() {
            for Piped { payload, options, stake, from, number, is_call } in messages {
                mark("a piped message was declined");
                let row = match is_call {
                    true => self.remove_question(number).map(|it| (Some(it.caller), it.pipe, None)),
                    false => self.remove_sent(number).map(|it| (None, None, it.counted)),
                };
                // The host refused it on arrival.
                let Some((caller, pipe, counted)) = row else { continue };
                let message = Message {
                    payload,
                    caller,
                    counted,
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
