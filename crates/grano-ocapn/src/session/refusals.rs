//! Nothing passes a refused call until its sender has heard of that.
//!
//! Otherwise a break could take the refusal, and leave a gap that the sender cannot see. The pong that shows it was
//! heard comes behind the later operations, so those are read, and kept here. The messages that were queued already
//! wait at their objects, on any node.

use std::collections::VecDeque;

use grano_vat::{Payload, Result};

use super::{Command, Session, Violation};
use crate::{
    budget::Charge,
    handle::{Asked, Reply},
    op::Op,
};

/// The call's number, if it did not run though its reference works.
pub(super) fn refusal(reply: &Reply, outcome: &Result<Payload>) -> Option<u64> {
    match (&reply.asked, outcome) {
        (Asked::Call(number), Err(error)) if error.is_refusal() => Some(*number),
        _ => None,
    }
}

#[derive(Default)]
pub(super) struct Refusals {
    /// The ping behind the refusal, or the highest number until that has been written.
    ping: Option<u64>,
    /// The numbers of the calls whose refusals are ahead of that ping.
    told: Vec<u64>,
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
    /// A refusal is in the queue of commands, or that of the call `number` is being written.
    pub(super) fn refused(&mut self, number: Option<u64>) {
        if self.has_pings {
            self.refusals.told.extend(number);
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
        if self.refusals.ping.take_if(|ping| self.releases.is_answered(*ping)).is_some() {
            self.calls.party.heard(&std::mem::take(&mut self.refusals.told), self.endpoint.peer.vat());
        }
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
