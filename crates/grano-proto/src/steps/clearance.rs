//! Clearing messages in advance, so that a worker which has their object need not come to another's link.
//!
//! While nothing on a link could hold a plain message back, its [tray](crate::link::tray) says so in a [`Clearance`]. A
//! worker starts a message under that by leaving a note there. Whatever could forbid a start first withdraws the
//! clearance and takes the notes. So each start is either known to the link by then, or is judged under its lock.

use grano_wire::ObjectId;

use crate::host::Host;
use crate::link::state::Link;
use crate::link::tray::{Clearance, Note};
use crate::receipt::Receipt;
use crate::rules::{Rule, mark};
use crate::session::answers::{Answer, Progress};

impl Receipt {
    /// Whether only what concerns its whole link or session could hold it back, apart from a deadline.
    #[inline]
    pub(crate) fn is_plain(&self) -> bool {
        self.guard().is_none() && self.party().is_none() && self.object != ObjectId::ROOT
    }
}

impl<H: Host> Link<H> {
    /// Call it at the end of a batch. A new clearance covers only later arrivals, since any message that is here already
    /// may be the one that the last was withdrawn for.
    #[inline(never)]
    pub(crate) fn review_clearance(&mut self) {
        let is_calm = self.is_open()
            && self.suspensions.is_empty()
            && self.refusals.is_empty()
            && self.relayed.is_empty()
            && self.has_room_for_replies();
        match self.lease.assured_until().zip(self.clearing.highest.checked_add(1)).filter(|_| is_calm) {
            Some((until, first)) => {
                self.clearing.is_given = true;
                self.tray.give(Clearance { link: self.id.key, first, until });
            }
            None => self.withdraw_clearance(),
        }
    }

    /// Whether no call [is choked](Self::is_choked).
    fn has_room_for_replies(&self) -> bool {
        !(self.is_congested() || self.log.pace.is_full_of_replies || self.accounts.is_short_of_reply_room())
            && self.replies.are_few()
    }

    /// Call it after a reply.
    #[inline]
    pub(crate) fn withdraw_clearance_if_choked(&mut self) {
        if self.clearing.is_given && !self.has_room_for_replies() {
            self.withdraw_clearance();
        }
    }

    /// Call it before anything that could keep a queued message from starting, or that asks whether one has.
    #[inline]
    pub(crate) fn withdraw_clearance(&mut self) {
        if std::mem::take(&mut self.clearing.is_given) && Rule::WithdrawClearance.holds() {
            for note in self.tray.withdraw() {
                mark("a start was noted as its clearance was withdrawn");
                self.take_note(note);
            }
        }
    }

    /// A session may stop delivering before its lease's end. Call it before anybody can be told so.
    pub(crate) fn disturb(&mut self) {
        // In this order, no permit that was given under the clearance outlives it.
        self.withdraw_clearance();
        self.node.disturbances.add();
    }

    /// It writes no frame, so it can come in the middle of any step.
    pub(crate) fn take_note(&mut self, note: Note) {
        match note {
            Note::Send(session) => self.begin_deciding(session),
            Note::Call(number, object) => {
                if let Some(answer @ Answer { progress: Progress::Queued, .. }) = self.answers.get_mut(number)
                {
                    (answer.progress, answer.object) = (Progress::Running(None), Some(object));
                    self.sessions[answer.session].running.start();
                }
            }
        }
    }
}
