//! Learning that the one-way messages have started which may be waiting behind a gate that this node has lent.
//!
//! Their host would refuse them once that gate had closed. A sender cannot tell which of its imports are behind one,
//! so this covers every session with a node that holds any. While that node keeps it waiting, it names those that get more.

use std::collections::BTreeSet;

use grano_wire::{Frame, ObjectId};

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::{Lane, LinkId, PeerId, SessionId};
use crate::link::log::Urgency;
use crate::session::Parties;

/// The sessions that may still have such messages, each with whether its last Flush covered them all.
#[derive(Default)]
pub struct GatedSends(Vec<(SessionId, bool)>);

impl GatedSends {
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.0.iter().map(|&(session, _)| session)
    }
}

impl<H: Host> Endpoint<H> {
    /// Those that have been accepted so far, for these links or else for all that hold any gate.
    pub fn gated_sends(&self, links: Option<&BTreeSet<LinkId>>) -> GatedSends {
        let sessions = self.sessions.iter().filter(|(_, session)| {
            session.is_live()
                && (session.has_sent_one_way || session.awaits_flushed)
                && !self.links[session.link].gates.loans.rows.is_empty()
                && links.is_none_or(|links| links.contains(&self.link_id(session.link)))
        });
        GatedSends(sessions.map(|(s, _)| (self.session_id(s), false)).collect())
    }

    /// Like [`Self::gated_sends`], for all the messages of these peers', behind a gate or not. With `calls`, it also
    /// covers the calls that are unanswered now.
    pub fn sends_of(&mut self, is_meant: impl Fn(PeerId) -> bool, calls: bool) -> GatedSends {
        let sessions = self.sessions.iter().filter(|(_, it)| it.is_live() && is_meant(it.peer));
        let sessions: Vec<_> = sessions.map(|(s, _)| s).collect();
        for &s in &sessions {
            let session = &mut self.sessions[s];
            session.has_sent_one_way |= calls && session.questions > 0;
        }
        GatedSends(sessions.into_iter().map(|s| (self.session_id(s), false)).collect())
    }

    /// For a moment, refuses the session's new one-way messages that would keep a stop or a move waiting. Those are
    /// the ones behind a gate, unless its peer `is_leaving` or they all wait for the path. Returns whether it is live.
    pub fn hold_back(&mut self, session: SessionId, is_leaving: bool) -> bool {
        let Some(s) = self.live_session(session) else { return false };
        let (now, warnings) = (self.host.now(), &mut self.links[self.sessions[s].link].warnings);
        warnings.warn_gated(s, now);
        if is_leaving || self.sessions[s].waiting > 0 {
            warnings.warn(s, now);
        }
        true
    }

    /// For a one-way message that has arrived.
    #[inline]
    pub(crate) fn tell_if_gated(&mut self, lane: Lane, target: &H::Cap) {
        let session = &self.sessions[lane.session];
        if session.asked_after > 0 && H::is_behind_gate_of(target, &session.shared) {
            self.say_behind(lane.session, Some(lane.object));
        }
    }

    /// The local peer of a live session.
    pub fn owner_of(&self, session: SessionId) -> Option<PeerId> {
        self.live_session(session).map(|s| self.sessions[s].peer)
    }

    /// Tells every sender to this peer to refuse new one-way messages. It must be repeated each tick.
    pub fn warn_off_all(&mut self, peer: PeerId) {
        let sessions = self.sessions_of[peer.0 as usize].slots(|s| self.sessions[s].place);
        sessions.collect::<Vec<_>>().into_iter().for_each(|s| self.say_behind(s, None));
    }

    fn say_behind(&mut self, s: u32, object: Option<ObjectId>) {
        let (l, parties) = (self.sessions[s].link, self.sessions[s].parties);
        if self.links[l].warnings.given.insert((s, object)) {
            self.write_about(l, parties, Some(Urgency::Normal), |session| Frame::Behind { session, object });
        }
    }

    pub(crate) fn on_behind(&mut self, l: u32, parties: Parties, object: Option<ObjectId>) {
        let Some(s) = self.named_session(l, parties) else { return };
        let (now, warnings) = (self.host.now(), &mut self.links[l].warnings);
        match object {
            Some(object) => warnings.note_gated(Lane { session: s, object }, now),
            None => warnings.warn(s, now),
        }
        if let Some(until) = warnings.leaks_until(s) {
            self.host.refuse_promised_sends(&self.sessions[s].shared, until);
        }
    }

    /// Asks after them. Returns whether each has started, or never will.
    pub fn have_started(&mut self, sends: &mut GatedSends) -> bool {
        sends.0.retain_mut(|(session, is_covered)| {
            let Some(s) = self.live_session(*session) else { return false };
            let session = &self.sessions[s];
            if session.awaits_flushed {
                return true;
            } else if *is_covered || !session.has_sent_one_way {
                return false;
            }
            *is_covered = session.waiting == 0;
            self.ask_for_flush(s, Some(Urgency::Normal));
            true
        });
        sends.0.is_empty()
    }
}
