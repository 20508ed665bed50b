//! Nothing passes a call that could not be queued until its sender has heard of that.
//!
//! Otherwise a break could take the refusal, and leave a gap that the sender cannot see. The pong that shows it was
//! heard comes behind the later operations, so those are read, and kept here.

use std::collections::VecDeque;

use super::{Command, Session, Violation};
use crate::{budget::Charge, op::Op};

#[derive(Default)]
pub(super) struct Refusals {
    /// The ping behind the refusal, or the highest number until that has been written.
    ping: Option<u64>,
    later: VecDeque<(Op, usize, Charge)>,
}

impl Refusals {
    pub fn is_holding(&self) -> bool {
        self.ping.is_some()
    }

    pub fn hold(&mut self, op: Op, size: usize, charge: Charge) {
        self.later.push_back((op, size, charge));
    }
}

impl Session {
    /// The refusal is in the queue of commands, or has been written.
    pub(super) fn refused(&mut self) {
        if self.has_pings {
            self.refusals.ping = Some(u64::MAX);
            self.handle.command(Command::ConfirmRefusal);
        }
    }

    pub(super) fn confirm_refusal(&mut self) {
        self.refusals.ping = Some(self.releases.note_sent());
        self.flush_releases();
    }

    /// Carries out what was held, up to the next refusal, if the last has been heard.
    pub(super) fn resume(&mut self) -> Result<(), Violation> {
        self.refusals.ping.take_if(|ping| self.releases.is_answered(*ping));
        while !self.refusals.is_holding()
            && let Some((op, size, _charge)) = self.refusals.later.pop_front()
        {
            self.receive(op, size)?;
        }
        Ok(())
    }

    /// A peer that has said goodbye listens no more, and counts on its one-way messages.
    pub(super) fn take_last_words(&mut self) -> Result<(), Violation> {
        std::mem::take(&mut self.refusals.later)
            .into_iter()
            .try_for_each(|(op, size, _)| self.receive(op, size))
    }
}
