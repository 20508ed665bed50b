//! Parts of an answer that go ahead of it, against its caller's credit. So a stream's item costs no call.

use grano_wire::{Frame, Malformed, PART_COST};

use crate::host::Host;
use crate::ids::SessionId;
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::session::answers::Progress;

/// A longer one is worth a call, and must take its turn with other replies.
const LONGEST_PART: usize = 4 << 10;

/// The caller's side.
impl<H: Host> Link<H> {
    /// A call that has yet to be written gets no parts.
    pub(crate) fn listen(&mut self, session: SessionId, question: u64, credit: u16) {
        let row = self.sessions.live(session).and(self.questions.get(question));
        if row.is_some_and(|it| it.batch > 0 && H::may_listen(&it.caller)) {
            self.tell(&Frame::Listen { question, credit });
        }
    }

    pub(crate) fn on_part(&mut self, question: u64, bytes: &[u8]) -> Result<(), Malformed> {
        let question = self.questions.get(question).filter(|it| self.sessions[it.session].is_live());
        match question.is_none_or(|it| self.host.take_part(&it.caller, bytes)) {
            true => Ok(()),
            false => Err(Malformed("a part beyond its credit")),
        }
    }
}

/// The host's side.
impl<H: Host> Link<H> {
    pub(crate) fn on_listen(&mut self, question: u64, credit: u16) {
        self.answers.get_mut(question).into_iter().for_each(|answer| answer.credit = credit);
    }

    /// Returns whether it has been written.
    pub(crate) fn push(&mut self, session: SessionId, question: u64, bytes: &[u8]) -> bool {
        let has_room = bytes.len() <= LONGEST_PART && !self.log.has_full() && !self.is_congested();
        let Some(s) = self.sessions.live(session).filter(|_| has_room && self.is_open()) else {
            return false;
        };
        let answer = self.answers.get_mut(question);
        let Some(answer) = answer.filter(|it| it.session == s && matches!(it.progress, Progress::Running(_)))
        else {
            return false;
        };
        let Some(credit) = answer.credit.checked_sub((bytes.len() + PART_COST) as u16) else { return false };
        (answer.credit, answer.has_parts) = (credit, true);
        self.leaving.note_message(self.log.open_number());
        self.sessions[s].last_reply = self.log.open_number();
        let urgency = if self.is_patient { Urgency::Aside } else { Urgency::Normal };
        self.write(&Frame::Part { question, bytes: bytes.into() }, true, Some(urgency));
        true
    }
}
