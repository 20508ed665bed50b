//! Learning that a session's messages have started, which neither an acknowledgement nor credit says.
//!
//! An empty session stays until then. So does each session of a peer that has moved to another node, unless
//! that comes back (`rejoin`).

use std::time::Duration;

use grano_wire::Frame;

use crate::errors::moved;
use crate::host::Host;
use crate::ids::{SessionId, SessionSlot};
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::rules::mark;
use crate::session::Parties;
use crate::shared::peers::Flush;
use crate::steps::shutting::Opening;

/// How long such a session waits for a host that does not start its messages.
pub const LONGEST_FLUSH: Duration = Duration::from_secs(600);

/// The sender.
impl<H: Host> Link<H> {
    pub(crate) fn begin_flush(&mut self, s: SessionSlot) {
        let session = &mut self.sessions[s];
        let peer = session.peer;
        // A Flush that is under way says nothing of the calls that were written behind it.
        (session.is_flushing, session.has_sent_one_way) = (true, true);
        self.node.peers.begin_flush(Flush {
            until: self.host.now() + LONGEST_FLUSH,
            session: self.sessions.id(s),
            peer,
        });
        self.untie_from_peer(s);
        self.note_cut(s);
        self.open_sender(s, Opening::All);
        self.ask_for_flush(s, Some(Urgency::Normal));
        if self.node.peers.is_suspended(peer) {
            self.say_suspend(self.sessions.id(s), true);
        }
        self.rejoin_if_back(self.sessions.id(s));
    }

    /// Whether the other side may still deliver in a session.
    pub(crate) fn is_unreported(&self, session: SessionId) -> bool {
        self.sessions.find(session).is_some_and(|s| self.sessions[s].reported().is_none())
    }

    /// The question is a row of the session until it is answered.
    pub(crate) fn ask_for_flush(&mut self, s: SessionSlot, urgency: Option<Urgency>) {
        let session = &mut self.sessions[s];
        if !std::mem::replace(&mut session.awaits_flushed, true) {
            // The answer says nothing of what is written later.
            let covers_all = !session.has_unwritten();
            session.has_sent_one_way = !covers_all;
            session.unconfirmed.1 = if covers_all { session.unconfirmed.0 } else { 0 };
            session.earlier.iter_mut().for_each(|earlier| earlier.is_asked_after = covers_all);
            let parties = session.parties;
            self.sessions.hold(s);
            self.write_about(parties, urgency, |session| Frame::Flush { session });
        }
    }

    /// Returns whether it was waiting.
    pub(crate) fn stop_awaiting_flushed(&mut self, s: SessionSlot) -> bool {
        let was_waiting = std::mem::take(&mut self.sessions[s].awaits_flushed);
        if was_waiting {
            self.sessions.let_go(s);
        }
        was_waiting
    }

    pub(crate) fn on_flushed(&mut self, parties: Parties) {
        let Some(s) = self.named_session(parties) else { return };
        if !self.stop_awaiting_flushed(s) {
            return;
        }
        let (is_unsettled, session) = (self.is_unsettled(s), &mut self.sessions[s]);
        session.forwarded += if is_unsettled { session.unconfirmed.1 } else { 0 };
        session.unconfirmed = (session.unconfirmed.0 - session.unconfirmed.1, 0);
        if !is_unsettled {
            self.go_on_flushing(s);
        }
    }

    /// What the last Flush asked after has started, and so have its one-way forwards.
    pub(crate) fn go_on_flushing(&mut self, s: SessionSlot) {
        let session = &self.sessions[s];
        match &session.earlier {
            _ if session.is_flushing && !session.has_sent_one_way => {
                mark("a session was flushed");
                self.break_one(s, moved().message());
            }
            _ if session.is_flushing => self.ask_for_flush(s, None),
            Some(earlier) if earlier.is_asked_after => self.end_earlier(s),
            Some(_) => self.ask_for_flush(s, None),
            None => {}
        }
    }
}

/// The node that hosts its messages' objects.
impl<H: Host> Link<H> {
    pub(crate) fn on_flush(&mut self, parties: Parties) {
        match self.named_session(parties) {
            // Later messages are not waited for, since a busy object may always have some.
            Some(s) if self.sessions[s].unstarted > 0 => {
                let session = &mut self.sessions[s];
                (session.asked_after, session.flush) = (session.unstarted, session.flush.wrapping_add(1));
            }
            // The answer could be taken for that of the next session.
            None if self.breaks.is_stale(parties) => {}
            _ => self.say_flushed(parties),
        }
    }

    /// A message has started, or never will. It arrived after this many of the session's Flushes.
    #[inline(always)]
    pub(crate) fn count_started(&mut self, s: SessionSlot, flush: u32) {
        let session = &mut self.sessions[s];
        session.unstarted -= 1;
        if flush == session.flush {
            return;
        }
        session.asked_after = session.asked_after.saturating_sub(1);
        if session.asked_after == 0 && session.is_live() {
            let parties = session.parties;
            self.say_flushed(parties);
        }
    }

    fn say_flushed(&mut self, parties: Parties) {
        self.sessions.between(parties).into_iter().for_each(|s| self.flush_mandates_of(s));
        self.write_about(parties, Some(Urgency::Normal), |session| Frame::Flushed { session });
    }
}
