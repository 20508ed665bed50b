//! A peer that comes back to a node takes over the sessions in which its earlier self is still delivering.
//!
//! Two peers have one session on a link, and to wait for its end could be to wait for oneself: a method that the old
//! messages are behind may need the peer. The session does not break then, so what a break would have ended is ended
//! row by row. The other node's references into the earlier self end at once, and its own once its messages have started.

use std::sync::atomic::Ordering::SeqCst;

use grano_wire::{Error, ExportId, Frame};

use crate::accounts::Resource;
use crate::errors::{absent, moved};
use crate::host::Host;
use crate::ids::{PeerId, SessionId, SessionSlot};
use crate::link::chores::Chore;
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::session::answers::Progress;

/// How many of the link's exports one step looks at.
const STEP: u32 = 16;

impl<H: Host> Link<H> {
    pub(crate) fn rejoin_if_back(&mut self, session: SessionId) {
        if self.sessions.find(session).is_some_and(|s| self.later_self(s).is_some()) {
            self.add_chore(Chore::Rejoin(session));
        }
    }

    fn later_self(&self, s: SessionSlot) -> Option<PeerId> {
        let session = &self.sessions[s];
        let is_open = session.is_live() && session.is_flushing && self.is_open();
        is_open.then(|| self.node.peers.find(self.names.key(session.parties.local)))?
    }

    pub(crate) fn rejoin(&mut self, id: SessionId) {
        let Some(s) = self.sessions.live(id).filter(|&s| self.later_self(s).is_some()) else { return };
        let parties = self.sessions[s].parties;
        let Some(peer) = self.node.peers.join(self.names.key(parties.local), self.id.key) else { return };
        let Some(shared) = self.open_shared(id, peer, parties) else { return self.leave_unless_tied(peer) };
        if self.node.peers.is_suspended(self.sessions[s].peer) {
            self.say_suspend(id, false);
        }
        self.fail_answers(s);
        self.move_charges(s, peer);
        let (below, session) = (self.take_number(), &mut self.sessions[s]);
        H::whereabouts(&shared).note(session);
        let old = std::mem::replace(&mut session.shared, shared);
        self.host.supersede(&old);
        self.host.set_shut(&old, false);
        H::shuts_gifts(&old).store(false, SeqCst);
        self.host.set_shut(&session.shared, self.shutters.shut.contains_key(&s));
        let earlier = session.earlier.get_or_insert_with(Default::default);
        (earlier.below, earlier.is_asked_after) = (below, false);
        earlier.shared.push(old);
        (session.peer, session.is_flushing) = (peer, false);
        self.sessions.tie_to_peer(s);
        self.node.peers.end_flushes(|other| other == id);
        self.add_chore(Chore::TellOfLeft(id, 0));
    }

    fn fail_answers(&mut self, s: SessionSlot) {
        self.withdraw_clearance();
        let parties = self.sessions[s].parties;
        // The session goes on, so nothing keeps their forwards from starting.
        let has_forwards = self.mandates.of(self.sessions.id(s)).next().is_some();
        let error = if has_forwards { Error::lost_forward(moved()) } else { moved().for_started() };
        for question in self.answers.numbers(s, &mut self.sessions) {
            // Those have been answered.
            let progress = self.answers.get(question).map(|answer| &answer.progress);
            if !matches!(progress, Some(Progress::Adopted(..) | Progress::GivenUp)) {
                self.close_answer(question, Some(&moved()));
                self.write_failure(parties, question, &error, Urgency::Normal);
            }
        }
    }

    fn move_charges(&mut self, s: SessionSlot, to: PeerId) {
        let session = &self.sessions[s];
        let certificates =
            self.certificates.pins.rows().filter(|row| self.imports.session(*row) == s).count();
        for (resource, count) in [
            (Resource::Sessions, 1),
            (Resource::Exports, session.exports as usize),
            (Resource::Imports, session.imports as usize),
            (Resource::Answers, session.answers as usize),
            (Resource::Promises, session.promises as usize),
            (Resource::Crossings, session.crossings as usize),
            (Resource::Questions, session.questions as usize),
            (Resource::GrantedBytes, session.reserved),
            (Resource::WaitingBytes, session.waiting),
            (Resource::ReplyBytes, session.unsent_replies),
            (Resource::Certificates, certificates),
        ] {
            self.accounts.sub(session.peer, resource, count);
            self.accounts.add(to, resource, count);
        }
    }

    /// Goes on telling the other node of the earlier self's objects.
    pub(crate) fn tell_of_left(&mut self, id: SessionId, from: u32) {
        let Some(s) = self.sessions.live(id).filter(|&s| self.sessions[s].exports > 0) else { return };
        let (rows, next) = self.exports.scan(from, STEP);
        for export in rows.filter(|(_, row)| row.session() == s).map(|(id, _)| id).collect::<Vec<_>>() {
            self.tell_if_left(export);
        }
        next.into_iter().for_each(|next| self.add_chore(Chore::TellOfLeft(id, next)));
    }

    /// Says that an export is gone, if its peer has left the session to a later self.
    pub(crate) fn tell_if_left(&mut self, export: ExportId) {
        let Some((lane, target)) = self.exported_object(export) else { return };
        let session = &self.sessions[lane.session];
        if session.is_live() && H::has_left(&target, &session.shared) {
            self.say_gone(lane, export, &absent());
        }
    }

    /// All that the earlier selves had sent has started, so their references may be seen to break.
    pub(crate) fn end_earlier(&mut self, s: SessionSlot) {
        let Some(earlier) = self.sessions[s].earlier.take() else { return };
        let why = moved();
        earlier.shared.iter().for_each(|shared| self.host.session_broke(shared, &why));
        let numbers = self.questions.numbers(s, &mut self.sessions);
        for number in numbers.into_iter().filter(|&number| number < earlier.below) {
            let question = self.remove_question(number).expect("it is listed");
            self.tell(&Frame::Cancel { question: number });
            question.pipe.iter().for_each(|pipe| self.end_redemption(pipe, false));
            self.host.complete(question.caller, Err(why.for_started()), None);
        }
        for export in self.watching.keys(self.sessions[s].lists.watches) {
            self.tell_watchers_below(export, earlier.below, &why);
        }
    }
}
