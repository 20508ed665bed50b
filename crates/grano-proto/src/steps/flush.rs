//! Learning that a session's messages have started, which neither an acknowledgement nor credit says.
//!
//! An empty session stays until then. So does each session of a peer that has moved to another node, unless
//! that comes back (`rejoin`).

use std::time::Duration;

use grano_wire::{Frame, Time};

use crate::endpoint::Endpoint;
use crate::errors::moved;
use crate::host::Host;
use crate::ids::PeerId;
use crate::link::log::Urgency;
use crate::list::Listed;
use crate::rules::mark;
use crate::session::Parties;
use crate::steps::chores::Slice;
use crate::steps::severance::REMOVED;

/// How long such a session waits for a host that does not start its messages.
pub const LONGEST_FLUSH: Duration = Duration::from_secs(600);

/// The sender.
impl<H: Host> Endpoint<H> {
    /// Says that the peer's removal is a move, which drops none of the messages that it has sent.
    pub fn mark_moved(&mut self, peer: PeerId) {
        self.moved.insert(peer);
    }

    /// A peer that had moved away has been removed for good, so nothing more that it sent may start.
    pub fn end_flushes_of(&mut self, peer: PeerId) {
        self.moved.remove(&peer);
        for s in self.flushes_of(peer).collect::<Vec<_>>() {
            if self.sessions[s].is_live() {
                self.break_one(s, REMOVED);
            }
        }
    }

    /// Whether another node may still start what the peer sent before it moved away.
    pub fn has_flushes(&self, peer: PeerId) -> bool {
        self.removing.contains(&peer) || self.flushes_of(peer).any(|s| self.sessions[s].reported().is_none())
    }

    fn flushes_of(&self, peer: PeerId) -> impl Iterator<Item = u32> {
        let sessions = self.flushes.iter().filter_map(|(_, session)| self.sessions.find(session.0));
        sessions.filter(move |&s| self.sessions[s].peer == peer)
    }

    pub(crate) fn begin_flush(&mut self, s: u32) {
        let session = &mut self.sessions[s];
        let (peer, place) = (session.peer, *session.place());
        // A Flush that is under way says nothing of the calls that were written behind it.
        (session.is_flushing, session.has_sent_one_way) = (true, true);
        self.sessions_of[peer.0 as usize].remove(&mut self.sessions, s, place);
        self.flushes.push_back((self.host.now() + LONGEST_FLUSH, self.session_id(s)));
        self.ask_for_flush(s, Some(Urgency::Normal));
        self.rejoin_if_back(s);
    }

    /// The question is a row of the session until it is answered.
    pub(crate) fn ask_for_flush(&mut self, s: u32, urgency: Option<Urgency>) {
        let session = &mut self.sessions[s];
        if !std::mem::replace(&mut session.awaits_flushed, true) {
            // The answer says nothing of what is written later.
            session.has_sent_one_way = session.waiting > 0;
            session.unconfirmed.1 = if session.waiting == 0 { session.unconfirmed.0 } else { 0 };
            session.earlier.iter_mut().for_each(|earlier| earlier.is_asked_after = session.waiting == 0);
            let (l, parties) = (session.link, session.parties);
            self.hold(s);
            self.write_about(l, parties, urgency, |session| Frame::Flush { session });
        }
    }

    /// Returns whether it was waiting.
    pub(crate) fn stop_awaiting_flushed(&mut self, s: u32) -> bool {
        let was_waiting = std::mem::take(&mut self.sessions[s].awaits_flushed);
        if was_waiting {
            self.let_go(s);
        }
        was_waiting
    }

    pub(crate) fn on_flushed(&mut self, l: u32, parties: Parties) {
        let Some(s) = self.named_session(l, parties) else { return };
        if !self.stop_awaiting_flushed(s) {
            return;
        }
        let session = &mut self.sessions[s];
        session.unconfirmed = (session.unconfirmed.0 - session.unconfirmed.1, 0);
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

    pub(crate) fn expire_flushes(&mut self, now: Time) {
        let slice = &mut Slice::new();
        while slice.waiter().is_ok()
            && let Some((_, session)) = self.flushes.pop_front_if(|(end, _)| now >= *end)
        {
            self.break_session(session, moved().message());
        }
    }
}

/// The node that hosts its messages' objects.
impl<H: Host> Endpoint<H> {
    pub(crate) fn on_flush(&mut self, l: u32, parties: Parties) {
        match self.named_session(l, parties) {
            // Later messages are not waited for, since a busy object may always have some.
            Some(s) if self.sessions[s].unstarted > 0 => {
                let session = &mut self.sessions[s];
                (session.asked_after, session.flush) = (session.unstarted, session.flush.wrapping_add(1));
            }
            // The answer could be taken for that of the next session.
            None if self.links[l].is_stale(parties) => {}
            _ => self.say_flushed(l, parties),
        }
    }

    /// Counts a message that arrived after this many of the session's Flushes.
    #[inline]
    pub(crate) fn count_unstarted(&mut self, s: u32, flush: u32) {
        let session = &mut self.sessions[s];
        session.unstarted += 1;
        session.asked_after += u32::from(flush != session.flush);
    }

    /// It has started, or never will.
    #[inline]
    pub(crate) fn count_started(&mut self, s: u32, flush: u32) {
        let session = &mut self.sessions[s];
        session.unstarted -= 1;
        if flush == session.flush {
            return;
        }
        session.asked_after = session.asked_after.saturating_sub(1);
        if session.asked_after == 0 && session.is_live() {
            let (l, parties) = (session.link, session.parties);
            self.say_flushed(l, parties);
        }
    }

    fn say_flushed(&mut self, l: u32, parties: Parties) {
        self.write_about(l, parties, Some(Urgency::Normal), |session| Frame::Flushed { session });
    }
}
