//! Nothing passes a refused call until its sender has heard of that.
//!
//! Otherwise a break could take the refusal, and leave a gap that the sender cannot see. The pong that shows it was
//! heard comes behind the later operations, so those are read, and kept here. The messages that were queued already
//! wait at their objects, on any node.

use std::collections::VecDeque;

use grano_vat::{Error, Payload, Result};

use super::{Command, Session, Violation, references::Exported};
use crate::{
    budget::Charge,
    handle::{Asked, Reply},
    op::{BOOTSTRAP, Op, Position, Target},
    syrup::Syrup,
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
    later: VecDeque<(Held, Charge)>,
}

enum Held {
    /// With its size on the wire.
    Whole(Op, usize),
    /// A call that is to be refused, for want of room. Its arguments, which had no reference, are gone.
    Stripped { answer: Option<Position>, resolver: Position },
}

impl Refusals {
    pub fn is_holding(&self) -> bool {
        self.ping.is_some()
    }

    pub fn holds_sends(&self) -> bool {
        let is_send =
            |held: &Held| matches!(held, Held::Whole(Op::Deliver { answer: None, resolver: None, .. }, _));
        self.later.iter().any(|(held, _)| is_send(held))
    }

    /// One that is to be refused need not wait, so a run of those needs only one ping.
    fn next_to_go(&mut self) -> Option<Held> {
        let is_holding = self.is_holding();
        let next = self.later.pop_front_if(|(held, _)| !is_holding || matches!(held, Held::Stripped { .. }));
        next.map(|(held, _charge)| held)
    }
}

impl Session {
    /// Keeps an operation that takes `bytes` here. Reading cannot pause, since the pong is behind all of them.
    pub(super) fn hold_back(&mut self, op: Op, size: usize, bytes: usize) {
        let budget = &self.handle.budget;
        self.refusals.later.push_back(match op {
            Op::Deliver { to, args, answer, resolver: Some(resolver) }
                if !budget.has_room_for(bytes)
                    && self.is_for_an_object(to)
                    && args.iter().all(Syrup::is_plain) =>
            {
                (Held::Stripped { answer, resolver }, budget.charge(0))
            }
            op => (Held::Whole(op, size), budget.charge(bytes)),
        });
    }

    /// And not for the bootstrap object or a resolver, for which others may be waiting.
    fn is_for_an_object(&self, to: Target) -> bool {
        match to {
            Target::Export(position) => {
                position != BOOTSTRAP && !matches!(self.exported(position), Ok(Exported::Resolver { .. }))
            }
            Target::Answer(_) => true,
        }
    }

    fn carry_out(&mut self, held: Held) -> Result<(), Violation> {
        match held {
            Held::Whole(op, size) => self.receive(op, size),
            Held::Stripped { answer, resolver } => {
                let why = "too much was sent behind a call that was refused: send this again";
                let reply = self.expect(answer, Some(resolver), 0)?;
                self.refused(None);
                self.answered(reply, Err(Error::overloaded(why)))
            }
        }
    }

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
        while let Some(held) = self.refusals.next_to_go() {
            self.carry_out(held)?;
        }
        Ok(())
    }

    /// A peer that has said goodbye listens no more, and counts on its one-way messages.
    pub(super) fn take_last_words(&mut self) -> Result<(), Violation> {
        std::mem::take(&mut self.refusals.later).into_iter().try_for_each(|(held, _)| self.carry_out(held))
    }
}
