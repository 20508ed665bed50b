//! Learning that the one-way messages have started which may be waiting behind a gate that this node has lent.
//!
//! Their host would refuse them once that gate had closed. A sender cannot tell which of its imports are behind one,
//! so this covers every session with a node that holds any. While that node keeps it waiting, it names those that get more.

use grano_wire::{Frame, ObjectId};

use crate::host::Host;
use crate::ids::{Lane, PeerId, SessionId, SessionSlot};
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::session::Parties;

impl<H: Host> Link<H> {
    /// The sessions that may have such messages.
    pub(crate) fn gated_sends(&self) -> impl Iterator<Item = SessionId> {
        let sessions =
            (!self.gates.loans.rows.is_empty()).then(|| self.sessions.iter()).into_iter().flatten();
        sessions
            .filter(|(_, it)| it.is_live() && (it.has_sent_one_way || it.awaits_flushed))
            .map(|(s, _)| self.sessions.id(s))
    }

    pub(crate) fn sends_of(&mut self, is_meant: impl Fn(PeerId) -> bool, calls: bool) -> Vec<SessionId> {
        let sessions = self.sessions.iter().filter(|(_, it)| it.is_live() && is_meant(it.peer));
        let sessions: Vec<_> = sessions.map(|(s, _)| s).collect();
        for &s in &sessions {
            let session = &mut self.sessions[s];
            session.has_sent_one_way |= calls && session.questions > 0;
        }
        sessions.into_iter().map(|s| self.sessions.id(s)).collect()
    }

    pub(crate) fn hold_back(&mut self, session: SessionId, is_leaving: bool) -> bool {
        let Some(s) = self.sessions.live(session) else { return false };
        let (now, warnings) = (self.host.now(), &mut self.warnings);
        warnings.warn_gated(s, now);
        if is_leaving || self.sessions[s].waiting > 0 {
            warnings.warn(s, now, false);
        }
        true
    }

    /// For a one-way message that has arrived.
    #[inline]
    pub(crate) fn tell_if_gated(&mut self, lane: Lane, target: &H::Cap) {
        let session = &self.sessions[lane.session];
        if session.asked_after > 0 && H::is_behind_gate_of(target, &session.shared) {
            self.say_behind(lane.session, Some(lane.object), false, false);
        }
    }

    pub(crate) fn owner_of(&self, session: SessionId) -> Option<PeerId> {
        self.sessions.live(session).map(|s| self.sessions[s].peer)
    }

    pub(crate) fn warn_off_all(&mut self, peer: PeerId, is_fed: bool, may_spare: bool) {
        self.sessions
            .of_peer(peer)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|s| self.say_behind(s, None, is_fed, may_spare && self.spares_followers(s)));
    }

    fn say_behind(&mut self, s: SessionSlot, object: Option<ObjectId>, is_fed: bool, spares_followers: bool) {
        let parties = self.sessions[s].parties;
        if self.warnings.given.insert((s, object)) {
            self.write_about(parties, Some(Urgency::Normal), |session| Frame::Behind {
                session,
                object,
                is_fed,
                spares_followers,
            });
        }
    }

    pub(crate) fn on_behind(
        &mut self,
        parties: Parties,
        object: Option<ObjectId>,
        is_fed: bool,
        spares_followers: bool,
    ) {
        let Some(s) = self.named_session(parties) else { return };
        let (now, warnings) = (self.host.now(), &mut self.warnings);
        match object {
            Some(object) => warnings.note_gated(Lane { session: s, object }, now),
            None => {
                let warning = warnings.warn(s, now, spares_followers);
                warning.is_fed = is_fed;
                self.host.refuse_promised_sends(
                    &self.sessions[s].shared,
                    warning.until,
                    warning.is_leaking(),
                );
            }
        }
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
