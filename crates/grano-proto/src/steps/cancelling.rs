//! A caller that no longer wants its answer, or has gone.

use grano_wire::{Error, Frame, Payload, Time};

use crate::errors::{cancelled, timed_out, too_late, withdrawn};
use crate::host::Host;
use crate::ids::{Lane, SessionId};
use crate::link::lines::Line;
use crate::link::state::Link;
use crate::receipt::Receipt;
use crate::rules::{Rule, mark};
use crate::session::answers::{Answer, Progress};
use crate::session::questions::Question;

pub fn caller_cut_off() -> Error {
    Error::not_delivered("the caller's session has broken")
}

/// The caller's side.
impl<H: Host> Link<H> {
    pub(crate) fn orphan(&mut self, session: SessionId, number: u64) {
        let Some(question) = self.sessions.live(session).and(self.questions.get_mut(number)) else { return };
        if !std::mem::replace(&mut question.is_orphan, true) && question.batch > 0 {
            self.tell(&Frame::Orphan { question: number });
        }
    }

    pub(crate) fn cancel(&mut self, session: SessionId, number: u64) {
        let Some(s) = self.sessions.live(session) else { return };
        let Some(question) = self.questions.get_mut(number) else { return };
        let (lane, is_written) = (Lane { session: s, object: question.object }, question.batch > 0);
        if std::mem::replace(&mut question.is_cancelled, true) {
            return;
        }
        if is_written {
            self.tell(&Frame::Cancel { question: number });
        } else if self.withdraw(lane, number) {
            mark("a call was cancelled before it left");
            let caller = self.remove_question(number).expect("just found").caller;
            self.host.complete(caller, Err(cancelled()), Some(Vec::new()));
        }
    }

    pub(crate) fn give_up(&mut self, session: SessionId, number: u64) {
        if self.sessions.live(session).is_none() {
            return;
        }
        let Some(question) = self.questions.get_mut(number) else { return };
        if let Some(pipe) = question.pipe.as_mut().filter(|pipe| !pipe.messages.is_empty()) {
            pipe.is_given_up = true;
            self.tell(&Frame::Finish { question: number });
        }
        let mut next = Some(number);
        while let Some(number) = next.filter(|&number| !self.has_piped_calls(number)) {
            let Some(Question { caller, parent, .. }) = self.answered(number) else { return };
            self.host.complete(caller, Err(timed_out()), None);
            let questions = &self.questions;
            let is_given_up = |&it: &u64| {
                questions.get(it).and_then(|it| it.pipe.as_ref()).is_some_and(|it| it.is_given_up)
            };
            next = parent.filter(is_given_up);
        }
    }

    /// Whether a call that was piped on this one, which has been given up, has yet to be answered.
    fn has_piped_calls(&mut self, number: u64) -> bool {
        while let Some(last) = self.questions.get(number).and_then(|it| it.pipe.as_ref()?.messages.last()) {
            if self.questions.get(last.number).is_some() {
                return true;
            }
            // Nothing will say whether a one-way message was declined.
            self.remove_sent(last.number);
            self.questions
                .get_mut(number)
                .and_then(|it| it.pipe.as_mut())
                .expect("just found")
                .messages
                .pop();
        }
        false
    }
}

/// The host's side.
impl<H: Host> Link<H> {
    pub(crate) fn watch_caller(&mut self, session: SessionId, question: u64, watcher: H::Caller) {
        let answers = self.sessions.live(session).map(|_| &mut self.answers);
        let (watcher, result) = match answers.map(|answers| answers.get_mut(question)) {
            Some(Some(Answer { progress: Progress::Cancelled | Progress::GivenUp, .. })) => {
                (Some(watcher), Err(withdrawn()))
            }
            None | Some(Some(Answer { progress: Progress::Running(_), is_orphan: true, .. })) => {
                (Some(watcher), Err(caller_cut_off()))
            }
            Some(Some(Answer { progress: Progress::Running(slot), .. })) => {
                (slot.replace(watcher), Ok(Payload::default()))
            }
            Some(_) => (Some(watcher), Ok(Payload::default())),
        };
        if let Some(watcher) = watcher {
            self.host.complete(watcher, result, None);
        }
    }

    pub(crate) fn on_cancel(&mut self, question: u64) {
        // One that counts as running may have been set aside since it was cleared.
        if self
            .answers
            .get(question)
            .is_some_and(|it| matches!(it.progress, Progress::Queued | Progress::Running(_)))
        {
            self.withdraw_clearance();
        }
        let Some(answer) = self.answers.get_mut(question).filter(|it| it.object.is_some()) else {
            return;
        };
        match &mut answer.progress {
            Progress::Queued => self.reply(question, Err(cancelled())),
            Progress::Running(watcher) => {
                mark("a running call was cancelled");
                let watcher = watcher.take();
                answer.progress = Progress::Cancelled;
                watcher.into_iter().for_each(|watcher| self.host.complete(watcher, Err(withdrawn()), None));
            }
            Progress::Cancelled | Progress::GivenUp | Progress::Adopted(..) => {}
        }
    }

    pub(crate) fn on_orphan(&mut self, question: u64) {
        let Some(answer) = self.answers.get_mut(question) else { return };
        answer.is_orphan = true;
        if let Progress::Running(watcher) = &mut answer.progress
            && let Some(watcher) = watcher.take()
        {
            self.host.complete(watcher, Err(caller_cut_off()), None);
        }
    }

    pub(crate) fn on_finish(&mut self, question: u64) {
        let Some(answer) = self.answers.get_mut(question) else { return };
        match answer.progress {
            Progress::Adopted(..) => _ = self.close_answer(question, None),
            // The calls that were piped on it need not wait for a result that nobody wants.
            Progress::Cancelled => {
                mark("a call that was given up declined what was piped on it");
                answer.progress = Progress::GivenUp;
                let line = Line::Answer { session: answer.session, question };
                self.lines.push_back(line);
                self.tell(&Frame::Fail { question, fault: (&timed_out()).into() });
            }
            Progress::Queued | Progress::Running(_) | Progress::GivenUp => {}
        }
    }

    pub(crate) fn fate(&self, receipt: &Receipt, now: Time) -> Option<Option<Error>> {
        if self.sessions.live(receipt.session).is_none() {
            return Rule::PurgeQueues.holds().then_some(None);
        }
        match self.answers.get(receipt.number) {
            _ if let Some(why) = self.recall_of(receipt) => Some(Some(why.error())),
            _ if !receipt.is_call || !Rule::CheckCancelled.holds() => None,
            None => Some(None),
            Some(_) => receipt.is_late(now).then(|| Some(too_late())),
        }
    }
}
