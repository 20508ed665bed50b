//! Learning that a session's sender has stopped accepting one-way messages, and that all it had accepted have come.
//!
//! Both frames are ordered, so whatever the sender wrote before its answer is here. It need only count the rest. A
//! running total would not do, since each side drops an empty session without telling the other.

use std::task::Poll;
use std::time::Duration;

use grano_wire::{Frame, PublicKey, Time};

use crate::config::TICK;
use crate::errors::moved;
use crate::host::Host;
use crate::ids::{Lane, PeerId, SessionId, SessionSlot};
use crate::link::chores::Chore;
use crate::link::log::Urgency;
use crate::link::shutters::{Asking, Shut, Wish};
use crate::link::state::Link;
use crate::session::Parties;
use crate::slice::Unfinished;

/// How many of the link's exports one step looks at.
const STEP: u32 = 64;
/// A link is still carrying a backlog if a full batch has come this recently.
const BUSY: Duration = Duration::from_secs(1);

/// A session from which accepted one-way messages may yet come.
#[derive(Clone, Copy)]
pub struct AwaitedSender {
    pub(crate) session: SessionId,
    /// The local peer that they would be for.
    pub host: PeerId,
    pub node: PublicKey,
    /// How many, if it has said so.
    pub unsent: Option<u32>,
}

/// Which of a peer's shut sessions are opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Opening {
    /// Those that have nothing left to send.
    Done,
    All,
}

/// The host.
impl<H: Host> Link<H> {
    /// Sends Shut in those sessions of the peer's that hold anything and have had none. Returns all that are awaited.
    pub(crate) fn ask_senders(&mut self, peer: PeerId, wish: Wish) -> Vec<AwaitedSender> {
        let sessions: Vec<_> = self.sessions.of_peer(peer).collect();
        for &s in &sessions {
            let is_new = self.shutters.wish(s).is_none_or(|last| (last, wish) == (Wish::Open, Wish::Shut));
            if is_new && self.sessions[s].exports > 0 {
                self.say_shut(s, wish);
            }
        }
        sessions.into_iter().filter_map(|s| self.awaited_sender(self.sessions.id(s))).collect()
    }

    pub(crate) fn awaited_sender(&self, session: SessionId) -> Option<AwaitedSender> {
        let s = self.sessions.live(session).filter(|&s| self.is_open() && self.sessions[s].exports > 0)?;
        let &Asking { wish, unsent, .. } = self.shutters.asking.get(&s)?;
        let awaited = AwaitedSender { session, host: self.sessions[s].peer, node: self.remote, unsent };
        (wish != Wish::Shut || unsent != Some(0)).then_some(awaited)
    }

    fn say_shut(&mut self, s: SessionSlot, wish: Wish) {
        let (number, is_shut) = (self.take_number(), wish == Wish::Shut);
        let (waited, is_untold) =
            self.shutters.asking.get(&s).map(|it| (it.waited, it.is_untold)).unwrap_or_default();
        let asking = Asking {
            number,
            wish,
            unsent: None,
            awaits_facets: false,
            is_outdated: false,
            is_untold,
            waited,
        };
        if self.shutters.asking.insert(s, asking).is_none() {
            self.sessions.hold(s);
        }
        let shut = |session| Frame::Shut { session, number, is_shut };
        self.write_about(self.sessions[s].parties, Some(Urgency::Normal), shut);
    }

    /// A reply in `s` has declined one-way messages, which their sender will now send to its neighbour `host`.
    pub(crate) fn expect_declined(&mut self, s: SessionSlot, host: PeerId) {
        if !self.shutters.asking.is_empty()
            && let Ok(next) = self.session_with(host, *self.names.key(self.sessions[s].parties.remote))
            && let Some(asking) = self.shutters.asking.get_mut(&next).filter(|it| it.wish == Wish::Shut)
        {
            // One question at a time, or an honest sender might never be seen to answer the last.
            asking.is_outdated = true;
            if asking.unsent.is_some() {
                self.say_shut(next, Wish::Shut);
            }
        }
    }

    pub(crate) fn on_sent(
        &mut self,
        parties: Parties,
        number: u64,
        unsent: Option<u32>,
        awaits_facets: bool,
    ) {
        let Some(s) = self.named_session(parties) else { return };
        let Some(asking) = self.shutters.asking.get_mut(&s).filter(|it| it.number == number) else { return };
        match (asking.wish, unsent) {
            (Wish::Open, _) => self.stop_asking(s),
            (_, Some(unsent)) => {
                (asking.unsent, asking.awaits_facets) = (Some(unsent), awaits_facets);
                if unsent == 0 {
                    asking.waited = Duration::ZERO;
                }
                if asking.is_outdated && asking.wish == Wish::Shut {
                    self.say_shut(s, Wish::Shut);
                }
            }
            // It had let go of everything, and may have been given more since.
            (Wish::Shut, None) if self.sessions[s].exports > 0 => self.say_shut(s, Wish::Shut),
            (_, None) => self.stop_asking(s),
        }
    }

    pub(crate) fn stop_asking(&mut self, s: SessionSlot) {
        if self.shutters.asking.remove(&s).is_some() {
            self.sessions.let_go(s);
        }
    }

    pub(crate) fn open_senders(&mut self, peer: PeerId, opening: Opening) {
        for s in self.sessions.of_peer(peer).collect::<Vec<_>>() {
            self.open_sender(s, opening);
        }
    }

    pub(crate) fn open_sender(&mut self, s: SessionSlot, opening: Opening) {
        match self.shutters.asking.get_mut(&s).filter(|it| opening == Opening::All || it.unsent == Some(0)) {
            None | Some(Asking { wish: Wish::Open, .. }) => {}
            Some(asking) if asking.is_untold => asking.wish = Wish::OpenOnceTold,
            Some(_) => self.say_open(s),
        }
    }

    fn say_open(&mut self, s: SessionSlot) {
        // Otherwise it is about to break, or to begin flushing.
        if self.sessions[s].is_flushing || self.node.peers.key(self.sessions[s].peer).is_some() {
            self.say_shut(s, Wish::Open);
        }
    }

    pub(crate) fn note_cut(&mut self, s: SessionSlot) {
        if let Some(asking) = self.shutters.asking.get_mut(&s) {
            (asking.is_untold, self.shutters.untold_from) = (true, Some(0));
            self.go_on_telling();
        }
    }

    fn go_on_telling(&mut self) {
        if self.shutters.untold_from.is_some() && !std::mem::replace(&mut self.shutters.is_telling, true) {
            self.add_chore(Chore::TellOfCut);
        }
    }

    /// A sender that was opened any sooner would accept a message for a dead reference. A tick resumes this if it must wait.
    pub(crate) fn tell_of_cut(&mut self) -> Result<(), Unfinished> {
        self.shutters.is_telling = false;
        let Some(from) = self.shutters.untold_from.filter(|_| self.is_open() && !self.is_congested()) else {
            return Ok(());
        };
        let (rows, next) = self.exports.scan(from, STEP);
        let untold =
            rows.filter(|(_, row)| self.shutters.asking.get(&row.session()).is_some_and(|it| it.is_untold));
        for export in untold.map(|(export, _)| export).collect::<Vec<_>>() {
            let Some((Lane { session: s, object }, target)) = self.exported_object(export) else { continue };
            let Poll::Ready(failure) = H::gate_failure(&target, self.host.now()) else { return Ok(()) };
            let session = &self.sessions[s];
            let has_left = session.is_flushing || H::has_left(&target, &session.shared);
            if let Some(why) = failure.or_else(|| has_left.then(moved)) {
                let gone = |session| Frame::Gone { session, export, object, fault: (&why).into() };
                self.write_about(session.parties, Some(Urgency::Normal), gone);
            }
        }
        self.shutters.untold_from = next;
        if next.is_some() {
            self.shutters.is_telling = true;
            return Err(Unfinished);
        }
        self.shutters.asking.iter_mut().for_each(|(_, it)| it.is_untold = false);
        let told = self.shutters.asking.iter().filter(|(_, it)| it.wish == Wish::OpenOnceTold);
        told.map(|(&s, _)| s).collect::<Vec<_>>().into_iter().for_each(|s| self.say_open(s));
        Ok(())
    }

    /// Breaks the sessions that have kept a stop or a move waiting for a lease, with no answer or with a false one.
    fn break_overdue_senders(&mut self, now: Time) {
        if now < self.lease.last_bulk + BUSY {
            return;
        }
        let mut overdue = Vec::new();
        for (&s, asking) in self.shutters.asking.iter_mut() {
            // Its messages may be waiting at a facet, for credit, or on an answer.
            let is_kept_waiting =
                asking.awaits_facets || self.sessions[s].undelivered > 0 || self.sessions[s].answers > 0;
            // A backlog that is on its way may take longer.
            if std::mem::take(&mut self.sessions[s].has_had_send) && asking.unsent.is_some() {
                asking.waited = Duration::ZERO;
            } else if asking.unsent.is_none_or(|unsent| unsent > 0 && !is_kept_waiting) {
                asking.waited += TICK;
                overdue.extend((asking.waited > self.node.config.lease).then_some(s));
            }
        }
        for s in overdue {
            tracing::warn!(node = ?self.remote, "breaking a session that has held up a stop or a move for a lease");
            self.break_one(s, "a stop or a move waited a whole lease for this peer's one-way messages");
        }
    }
}

/// The sender.
impl<H: Host> Link<H> {
    pub(crate) fn on_shut(&mut self, parties: Parties, number: u64, is_shut: bool) {
        match self.named_session(parties) {
            // A stranger must not be able to keep a session here.
            Some(s) if is_shut && self.sessions[s].imports + self.sessions[s].promises > 0 => {
                if self.shutters.shut.insert(s, Shut { number, said: None }).is_none() {
                    self.sessions.hold(s);
                    self.host.set_shut(&self.sessions[s].shared, true);
                }
                self.say_unsent(s);
            }
            // The answer could be taken for that of the next session.
            None if self.breaks.is_stale(parties) => {}
            session => {
                session.into_iter().for_each(|s| self.end_shut(s));
                let sent = |session| Frame::Sent { session, number, unsent: None, awaits_facets: false };
                self.write_about(parties, Some(Urgency::Normal), sent);
            }
        }
    }

    pub(crate) fn end_shut(&mut self, s: SessionSlot) {
        if self.shutters.shut.remove(&s).is_some() {
            self.host.set_shut(&self.sessions[s].shared, false);
            self.host.has_room(&self.sessions[s].shared);
            self.sessions.let_go(s);
        }
    }

    /// Whether a stop or a move, at either end, wants no new one-way message in the lane.
    #[inline]
    pub(crate) fn refuses_sends(&self, lane: Lane) -> bool {
        self.warnings.refuses(lane)
            || !self.shutters.shut.is_empty() && self.shutters.shut.contains_key(&lane.session)
            || !self.shutters.shut_lanes.is_empty()
                && self.shutters.shut_lanes.contains_key(&(self.sessions.id(lane.session), lane.object))
    }

    /// Tells the host of a shut session how many accepted messages have yet to be written, if that has changed.
    pub(crate) fn say_unsent(&mut self, s: SessionSlot) {
        let session = &self.sessions[s];
        let Some(shut) = self.shutters.shut.get_mut(&s).filter(|_| session.is_live()) else { return };
        let (number, awaits_facets) = (shut.number, H::awaits_facets(&session.shared));
        let unsent = session.unwritten_sends + H::unsent(&session.shared) + u32::from(awaits_facets);
        if shut.said.replace((unsent, awaits_facets)) != Some((unsent, awaits_facets)) {
            self.write_about(session.parties, Some(Urgency::Normal), |session| Frame::Sent {
                session,
                number,
                unsent: Some(unsent),
                awaits_facets,
            });
        }
    }

    #[inline]
    pub(crate) fn count_written_send(&mut self, s: SessionSlot) {
        self.sessions[s].unwritten_sends -= 1;
        if !self.shutters.shut.is_empty() && self.sessions[s].unwritten_sends == 0 {
            self.say_unsent(s);
        }
    }
}

/// Both.
impl<H: Host> Link<H> {
    pub(crate) fn tick_shutters(&mut self, now: Time) {
        self.break_overdue_senders(now);
        self.review_shut_lanes();
        self.go_on_telling();
        for s in self.shutters.shut.keys().copied().collect::<Vec<_>>() {
            self.say_unsent(s);
        }
    }
}
