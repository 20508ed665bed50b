//! Learning that the one-way messages have started which may be waiting behind a gate that this node has lent.
//!
//! Their host would refuse them once that gate had closed. A sender cannot tell which of its imports are behind one,
//! so this covers every session with a node that holds any.

use std::collections::BTreeSet;
use std::time::Duration;

use grano_wire::Frame;

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::{LinkId, PeerId, SessionId};
use crate::link::log::Urgency;
use crate::session::Parties;

/// How long a host's word that it is behind stands.
const BEHIND: Duration = Duration::from_millis(200);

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

    /// Refuses the session's new one-way messages for a moment, as if its host had said that it was behind. Returns
    /// whether it is live.
    pub fn hold_back(&mut self, session: SessionId) -> bool {
        let Some(s) = self.live_session(session) else { return false };
        self.on_behind(self.sessions[s].link, self.sessions[s].parties);
        true
    }

    /// The local peer of a live session.
    pub fn owner_of(&self, session: SessionId) -> Option<PeerId> {
        self.live_session(session).map(|s| self.sessions[s].peer)
    }

    /// Tells every sender to this peer to refuse new one-way messages. It must be repeated each tick.
    pub fn warn_off_all(&mut self, peer: PeerId) {
        let sessions = self.sessions_of[peer.0 as usize].slots(|s| self.sessions[s].place);
        for s in sessions.collect::<Vec<_>>() {
            let (l, parties) = (self.sessions[s].link, self.sessions[s].parties);
            if self.links[l].warned.insert(s) {
                self.write_about(l, parties, Some(Urgency::Normal), |session| Frame::Behind { session });
            }
        }
    }

    pub(crate) fn on_behind(&mut self, l: u32, parties: Parties) {
        if let Some(s) = self.named_session(l, parties) {
            self.links[l].behind.insert(s, self.host.now() + BEHIND);
        }
    }

    #[inline]
    pub(crate) fn is_warned_off(&self, s: u32) -> bool {
        let behind = &self.links[self.sessions[s].link].behind;
        !behind.is_empty() && behind.contains_key(&s)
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
