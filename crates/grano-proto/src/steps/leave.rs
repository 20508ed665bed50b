//! An orderly shutdown, which first gets what has been accepted to where it was going.

use std::time::Duration;

use grano_wire::{Frame, Time};

use crate::Stake;
use crate::host::{Host, Receipt};
use crate::ids::{SessionId, SessionSlot};
use crate::link::log::Urgency;
use crate::link::state::{Leaving, Link};
use crate::rules::mark;

/// How long a leaving node waits for a silent link: briefly, or through an outage if messages are at stake.
const BRIEF_SILENCE: Duration = Duration::from_secs(1);
const OUTAGE: Duration = Duration::from_secs(5);
/// How long the other side waits for one more of the leaver's calls to start. It waits on for a one-way message,
/// and for a call that may stand for one.
const STALL: Duration = Duration::from_secs(5);
/// The longest that a node goes on delivering after it has begun to stop.
pub const LONGEST_LEAVE: Duration = Duration::from_secs(60);

/// See [`Endpoint::start`](crate::Endpoint::start).
#[derive(Clone, Copy)]
pub struct Start {
    pub(crate) session: SessionId,
    flush: u32,
}

impl Start {
    #[inline]
    pub(crate) fn of(receipt: &Receipt) -> Start {
        Start { session: receipt.session, flush: receipt.flush }
    }
}

/// The node that leaves.
impl<H: Host> Link<H> {
    /// Ends the link once the other side has started all that was sent to it.
    pub(crate) fn leave(&mut self) {
        if self.node.closing.spares_node(&self.remote) {
            return;
        }
        if !self.sessions.has_named() && self.last_message <= self.log.acknowledged && !self.host.has_unsent()
        {
            self.sever("the node shut down");
        } else {
            self.leaving.get_or_insert(Leaving { since: self.host.now(), announced: None });
            self.go_on_leaving();
        }
    }

    /// Whether anything that was accepted has yet to be written, or might be declined and written again.
    fn has_unwritten(&self) -> bool {
        !self.uploads.is_empty() || self.waiters > 0 || self.uncertified > 0 || self.host.has_unsent()
    }

    /// For a session that is ending.
    pub(crate) fn count_unconfirmed(&mut self, s: SessionSlot) {
        let mut counts = self.node.closing.unconfirmed.lock();
        let Some(counts) = counts.as_mut().filter(|_| !self.is_drained) else { return };
        // The method that made such a call may have ended, and dropped its reply.
        let (numbers, session) = (self.questions.numbers(s, &mut self.sessions), &self.sessions[s]);
        let calls = numbers.into_iter().filter_map(|it| self.questions.get(it));
        let count = session.unconfirmed.0 + calls.filter(|call| call.stake == Stake::PassedOn).count();
        if count > 0 {
            *counts.entry(*self.names.key(session.parties.local)).or_default() += count;
        }
    }

    /// Returns whether it had any.
    pub(crate) fn drop_exports(&mut self) -> bool {
        let exports: Vec<_> = self.exports.scan(0, u32::MAX).0.map(|(export, _)| export).collect();
        exports.iter().for_each(|&export| self.remove_export(export));
        !exports.is_empty()
    }

    #[inline]
    pub(crate) fn go_on_leaving(&mut self) {
        if self.leaving.as_ref().is_some_and(|leaving| leaving.announced.is_none()) && !self.has_unwritten() {
            let batch = self.write(&Frame::Leaving, false, Some(Urgency::Plenty)).batch();
            self.leaving.as_mut().expect("just seen").announced = Some(batch);
        }
    }

    pub(crate) fn on_drained(&mut self) {
        if self.leaving.is_some() {
            mark("a node left in good order");
            self.is_drained = true;
            self.sever("the node shut down");
        }
    }

    pub(crate) fn tick_leaving(&mut self, now: Time) {
        if self.undelivered_sends == 0 && self.draining.is_some_and(|last| now - last > STALL) {
            self.draining = None;
            self.tell(&Frame::Drained);
        }
        let Some(Leaving { since, announced }) = self.leaving else { return };
        // A node that has heard us and not said Drained still has messages to start.
        let is_draining = announced.is_some_and(|batch| batch <= self.log.acknowledged);
        let is_at_stake = is_draining
            || self.has_sent_one_way
            || self.last_message > self.log.acknowledged
            || self.has_unwritten();
        let patience = if is_at_stake { OUTAGE } else { BRIEF_SILENCE };
        if now - since.max(self.lease.last_heard) > patience || now - since > LONGEST_LEAVE {
            return self.sever("the node shut down");
        }
        self.wants_prompt = true;
        self.want_flush(Urgency::Normal);
        self.go_on_leaving();
    }
}

/// The node that stays.
impl<H: Host> Link<H> {
    #[inline]
    pub(crate) fn begin_start(&mut self, receipt: &Receipt) {
        if let Some(s) = self.sessions.find(receipt.session) {
            self.sessions.hold(s);
            self.count_unstarted(s, receipt.flush);
            self.undelivered += 1;
        }
    }

    #[inline]
    pub(crate) fn end_start(&mut self, Start { session, flush }: Start) {
        let Some(s) = self.sessions.find(session) else { return };
        self.undelivered -= 1;
        self.count_started(s, flush);
        self.sessions.let_go(s);
        if self.draining.is_some() {
            self.note_drained();
        }
    }

    /// One of the leaver's messages has started, or it has just said that it is leaving.
    pub(crate) fn note_drained(&mut self) {
        self.draining = (self.undelivered > 0).then(|| self.host.now());
        if self.draining.is_none() {
            self.tell(&Frame::Drained);
        }
    }
}
