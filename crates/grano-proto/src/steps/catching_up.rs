//! A node that is finishing its work for a stop or a move asks after what it has sent, and has senders hold off.

use grano_wire::Frame;

use crate::host::Host;
use crate::ids::{PeerId, SessionId, SessionSlot};
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::session::Parties;

impl<H: Host> Link<H> {
    pub(crate) fn sends_of(&mut self, is_meant: impl Fn(PeerId) -> bool, calls: bool) -> Vec<SessionId> {
        let sessions = self.sessions.iter().filter(|(_, it)| it.is_live() && is_meant(it.peer));
        let sessions: Vec<_> = sessions.map(|(s, _)| s).collect();
        for &s in &sessions {
            let session = &mut self.sessions[s];
            session.has_sent_one_way |= calls && session.questions > 0;
        }
        sessions.into_iter().map(|s| self.sessions.id(s)).collect()
    }

    pub(crate) fn hold_back(&mut self, session: SessionId) -> bool {
        let now = self.host.now();
        self.sessions.live(session).map(|s| self.warnings.warn(s, now, false)).is_some()
    }

    pub(crate) fn owner_of(&self, session: SessionId) -> Option<PeerId> {
        self.sessions.live(session).map(|s| self.sessions[s].peer)
    }

    pub(crate) fn warn_off_all(&mut self, peer: PeerId, is_fed: bool, may_spare: bool) {
        self.sessions
            .of_peer(peer)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|s| self.say_behind(s, is_fed, may_spare && self.spares_followers(s)));
    }

    fn say_behind(&mut self, s: SessionSlot, is_fed: bool, spares_followers: bool) {
        let parties = self.sessions[s].parties;
        if self.warnings.given.insert(s) {
            self.write_about(parties, Some(Urgency::Normal), |session| Frame::Behind {
                session,
                is_fed,
                spares_followers,
            });
        }
    }

    pub(crate) fn on_behind(&mut self, parties: Parties, is_fed: bool, spares_followers: bool) {
        let Some(s) = self.named_session(parties) else { return };
        let warning = self.warnings.warn(s, self.host.now(), spares_followers);
        warning.is_fed = is_fed;
        self.host.refuse_promised_sends(&self.sessions[s].shared, warning.until, warning.is_leaking());
    }

    /// Asks after a session's messages, and returns whether any may have yet to start. `is_covered` says that the last
    /// Flush was behind them all.
    pub(crate) fn ask_after(&mut self, session: SessionId, is_covered: &mut bool) -> bool {
        let Some(s) = self.sessions.live(session) else { return false };
        let session = &self.sessions[s];
        if session.awaits_flushed {
            return true;
        } else if *is_covered || !session.has_sent_one_way {
            return false;
        }
        *is_covered = !session.has_unwritten();
        self.ask_for_flush(s, Some(Urgency::Normal));
        true
    }
}
