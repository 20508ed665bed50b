//! An orderly shutdown, which first gets what has been accepted to where it was going.

use std::collections::BTreeMap;
use std::time::Duration;

use grano_wire::{Frame, PublicKey, Time};

use crate::Stake;
use crate::endpoint::Endpoint;
use crate::host::{Host, Receipt};
use crate::ids::{PeerId, SessionId};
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

/// See [`Endpoint::begin_start`].
#[derive(Clone, Copy)]
pub struct Start {
    session: SessionId,
    flush: u32,
}

/// Whether anything that was accepted has yet to be written, or might be declined and written again.
fn has_unwritten<H: Host>(host: &H, link: &Link<H>) -> bool {
    !link.uploads.is_empty() || link.waiters > 0 || host.has_unsent()
}

/// The node that leaves.
impl<H: Host> Endpoint<H> {
    /// Takes no new messages, and ends each link once the other side has started all those sent to it.
    pub fn leave(&mut self) {
        self.spared = None;
        self.leave_links();
    }

    /// The same, but `peer` can still call `nodes`, whose links stay until [`Self::leave`].
    pub fn leave_all_but(&mut self, peer: PeerId, nodes: Vec<PublicKey>) {
        self.spared = Some((peer, nodes));
        self.leave_links();
    }

    pub(crate) fn spares_node(&self, node: &PublicKey) -> bool {
        self.spared.as_ref().is_some_and(|(_, nodes)| nodes.contains(node))
    }

    pub(crate) fn spares_peer(&self, peer: PeerId) -> bool {
        self.spared.as_ref().is_some_and(|(spared, _)| *spared == peer)
    }

    fn leave_links(&mut self) {
        self.is_closing = true;
        let since = self.host.now();
        for l in self.links.slots() {
            if self.spares_node(&self.links[l].remote) {
                continue;
            }
            let link = &mut self.links[l];
            if link.sessions.is_empty()
                && link.last_message <= link.log.acknowledged
                && !self.host.has_unsent()
            {
                self.sever(l, "the node shut down");
            } else {
                link.leaving.get_or_insert(Leaving { since, announced: None });
                self.go_on_leaving(l);
            }
        }
        self.settle();
    }

    /// For a stop. It asks after all that has been sent, so that the count has little that is old.
    pub fn begin_counting_unconfirmed(&mut self) {
        self.unconfirmed.get_or_insert_default();
        let mut sends = self.sends_of(|_| true, false);
        self.have_started(&mut sends);
    }

    /// For a session that is ending.
    pub(crate) fn count_unconfirmed(&mut self, s: u32) {
        let link = &mut self.links[self.sessions[s].link];
        let Some(counts) = self.unconfirmed.as_mut().filter(|_| !link.is_drained) else { return };
        // The method that made such a call may have ended, and dropped its reply.
        let (numbers, session) = (link.questions.numbers(s, &mut self.sessions), &self.sessions[s]);
        let calls = numbers.into_iter().filter_map(|it| link.questions.get(it));
        let count = session.unconfirmed.0 + calls.filter(|call| call.stake == Stake::PassedOn).count();
        if count > 0 {
            *counts.entry(*link.names.key(session.parties.local)).or_default() += count;
        }
    }

    /// How many of each peer's one-way messages may not have started at other nodes, once the node has halted.
    pub fn take_unconfirmed(&mut self) -> BTreeMap<PublicKey, usize> {
        self.unconfirmed.take().unwrap_or_default()
    }

    /// Whether every link has ended.
    pub fn has_left(&self) -> bool {
        self.current.is_empty()
    }

    /// A node that is leaving still does, if an accepted message waits for a hand-off or for a ticket to be opened.
    pub fn may_dial(&self) -> bool {
        !self.is_closing || !self.is_closed && self.host.has_unsent()
    }

    /// Frees the exports of a node that has closed, where no certificate can be redeemed. Returns whether it had any.
    pub fn drop_exports(&mut self) -> bool {
        let mut has_dropped = false;
        for l in self.links.slots() {
            let exports: Vec<_> =
                self.links[l].exports.scan(0, u32::MAX).0.map(|(export, _)| export).collect();
            has_dropped |= !exports.is_empty();
            exports.into_iter().for_each(|export| self.remove_export(l, export));
        }
        has_dropped
    }

    #[inline]
    pub(crate) fn go_on_leaving(&mut self, l: u32) {
        let link = &self.links[l];
        if link.leaving.as_ref().is_some_and(|leaving| leaving.announced.is_none())
            && !has_unwritten(&self.host, link)
        {
            let batch = self.write(l, &Frame::Leaving, false, Some(Urgency::Plenty)).batch();
            self.links[l].leaving.as_mut().expect("just seen").announced = Some(batch);
        }
    }

    pub(crate) fn on_drained(&mut self, l: u32) {
        if self.links[l].leaving.is_some() {
            mark("a node left in good order");
            self.links[l].is_drained = true;
            self.sever(l, "the node shut down");
        }
    }

    pub(crate) fn tick_leaving(&mut self, l: u32, now: Time) {
        let link = &mut self.links[l];
        if link.undelivered_sends == 0 && link.draining.is_some_and(|last| now - last > STALL) {
            link.draining = None;
            self.tell(l, &Frame::Drained);
        }
        let link = &mut self.links[l];
        let Some(Leaving { since, announced }) = link.leaving else { return };
        // A node that has heard us and not said Drained still has messages to start.
        let is_draining = announced.is_some_and(|batch| batch <= link.log.acknowledged);
        let is_at_stake = is_draining
            || link.has_sent_one_way
            || link.last_message > link.log.acknowledged
            || has_unwritten(&self.host, link);
        let patience = if is_at_stake { OUTAGE } else { BRIEF_SILENCE };
        if now - since.max(link.lease.last_heard) > patience || now - since > LONGEST_LEAVE {
            return self.sever(l, "the node shut down");
        }
        link.wants_prompt = true;
        self.want_flush(l, Urgency::Normal);
        self.go_on_leaving(l);
    }
}

/// The node that stays.
impl<H: Host> Endpoint<H> {
    /// A message has been cleared. A leaver waits for it until [`Self::end_start`], so as not to report a break
    /// before the method's first line.
    #[inline]
    pub fn begin_start(&mut self, receipt: &Receipt) -> Start {
        if let Some(s) = self.sessions.find(receipt.session.0) {
            self.hold(s);
            self.count_unstarted(s, receipt.flush);
            self.links[self.sessions[s].link].undelivered += 1;
        }
        Start { session: receipt.session, flush: receipt.flush }
    }

    /// The method has returned, or has come to its first wait.
    #[inline]
    pub fn end_start(&mut self, Start { session, flush }: Start) {
        let Some(s) = self.sessions.find(session.0) else { return };
        let l = self.sessions[s].link;
        self.links[l].undelivered -= 1;
        self.count_started(s, flush);
        self.let_go(s);
        if self.links[l].draining.is_some() {
            self.note_drained(l);
        }
    }

    /// One of the leaver's messages has started, or it has just said that it is leaving.
    pub(crate) fn note_drained(&mut self, l: u32) {
        let link = &mut self.links[l];
        link.draining = (link.undelivered > 0).then(|| self.host.now());
        if link.draining.is_none() {
            self.tell(l, &Frame::Drained);
        }
    }
}
