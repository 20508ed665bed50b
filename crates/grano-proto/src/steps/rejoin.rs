//! A peer that comes back to a node takes over the sessions in which its earlier self is still delivering.
//!
//! Two peers have one session on a link, and to wait for its end could be to wait for oneself: a method that the old
//! messages are behind may need the peer. The session does not break then, so what a break would have ended is ended
//! row by row. The other node's references into the earlier self end at once, and its own once its messages have started.

use grano_wire::{ExportId, Frame};

use crate::accounts::Resource;
use crate::endpoint::{Chore, Endpoint};
use crate::errors::{absent, moved};
use crate::host::{Host, Origin};
use crate::ids::{PeerId, SessionId};
use crate::link::log::Urgency;
use crate::session::answers::Progress;

/// How many of the link's exports one step looks at.
const STEP: u32 = 16;

impl<H: Host> Endpoint<H> {
    /// For when a peer has been added.
    pub(crate) fn plan_rejoining(&mut self) {
        let mut flushes = std::mem::take(&mut self.flushes);
        flushes.retain(|&(_, session)| {
            let s = self.sessions.find(session.0).filter(|&s| self.sessions[s].reported().is_none());
            s.inspect(|&s| self.rejoin_if_back(s)).is_some()
        });
        self.flushes = flushes;
    }

    pub(crate) fn rejoin_if_back(&mut self, s: u32) {
        if self.later_self(s).is_some() {
            self.add_chore(Chore::Rejoin(self.session_id(s)));
        }
    }

    fn later_self(&self, s: u32) -> Option<PeerId> {
        let session = &self.sessions[s];
        let is_open = session.is_live() && session.is_flushing && self.links[session.link].is_open();
        is_open.then(|| self.peer(self.links[session.link].names.key(session.parties.local)))?
    }

    pub(crate) fn rejoin(&mut self, id: SessionId) {
        let Some((s, peer)) = self.live_session(id).and_then(|s| Some((s, self.later_self(s)?))) else {
            return;
        };
        let (l, parties) = (self.sessions[s].link, self.sessions[s].parties);
        let (link_id, link) = (self.link_id(l), &self.links[l]);
        let origin =
            Origin { peer, link: link_id, node: &link.remote, remote: *link.names.key(parties.remote) };
        let Some(shared) = self.host.open_session(id, origin) else { return };
        self.fail_answers(s);
        self.move_charges(s, peer);
        let (session, link) = (&mut self.sessions[s], &mut self.links[l]);
        let old = std::mem::replace(&mut session.shared, shared);
        self.host.supersede(&old);
        let earlier = session.earlier.get_or_insert_with(Default::default);
        (earlier.below, earlier.is_asked_after) = (link.take_number(), false);
        earlier.shared.push(old);
        (session.peer, session.is_flushing) = (peer, false);
        self.sessions_of[peer.0 as usize].push(&mut self.sessions, s);
        self.flushes.retain(|&(_, other)| other != id);
        self.add_chore(Chore::TellOfLeft(id, 0));
    }

    fn fail_answers(&mut self, s: u32) {
        let (l, parties) = (self.sessions[s].link, self.sessions[s].parties);
        for question in self.links[l].answers.numbers(s, &mut self.sessions) {
            // Those have been answered.
            let progress = self.links[l].answers.get(question).map(|answer| &answer.progress);
            if !matches!(progress, Some(Progress::Adopted(..) | Progress::GivenUp)) {
                self.close_answer(l, question, Some(&moved()));
                self.write_failure(l, parties, question, &moved().for_started(), Urgency::Normal);
            }
        }
    }

    fn move_charges(&mut self, s: u32, to: PeerId) {
        let session = &self.sessions[s];
        let link = &self.links[session.link];
        let certificates = link.holds.iter().filter(|(_, row)| link.imports.session(*row) == s).count();
        for (resource, count) in [
            (Resource::Sessions, 1),
            (Resource::Exports, session.exports as usize),
            (Resource::Imports, session.imports as usize),
            (Resource::Answers, session.answers as usize),
            (Resource::Promises, session.promises as usize),
            (Resource::Crossings, session.crossings as usize),
            (Resource::Questions, session.questions as usize),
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
        let Some(s) = self.live_session(id).filter(|&s| self.sessions[s].exports > 0) else { return };
        let l = self.sessions[s].link;
        let (rows, next) = self.links[l].exports.scan(from, STEP);
        for export in rows.filter(|(_, row)| row.session() == s).map(|(id, _)| id).collect::<Vec<_>>() {
            self.tell_if_left(l, export);
        }
        next.into_iter().for_each(|next| self.add_chore(Chore::TellOfLeft(id, next)));
    }

    /// Says that an export is gone, if its peer has left the session to a later self.
    pub(crate) fn tell_if_left(&mut self, l: u32, export: ExportId) {
        let Some((lane, target)) = self.links[l].exported_object(export) else { return };
        let (session, object, why) = (&self.sessions[lane.session], lane.object, absent());
        if session.is_live() && H::has_left(&target, &session.shared) {
            let gone = |session| Frame::Gone { session, export, object, fault: (&why).into() };
            self.write_about(l, session.parties, Some(Urgency::Normal), gone);
        }
    }

    /// All that the earlier selves had sent has started, so their references may be seen to break.
    pub(crate) fn end_earlier(&mut self, s: u32) {
        let Some(earlier) = self.sessions[s].earlier.take() else { return };
        let (l, why) = (self.sessions[s].link, moved());
        earlier.shared.iter().for_each(|shared| self.host.session_broke(shared, &why));
        let numbers = self.links[l].questions.numbers(s, &mut self.sessions);
        for number in numbers.into_iter().filter(|&number| number < earlier.below) {
            let question = self.remove_question(l, number).expect("it is listed");
            self.tell(l, &Frame::Cancel { question: number });
            question.pipe.iter().for_each(|pipe| self.end_redemption(pipe, false));
            self.host.complete(question.caller, Err(why.for_started()), None);
        }
        for export in self.links[l].watching.keys(self.sessions[s].lists.watches) {
            self.tell_watchers_below(l, export, earlier.below, &why);
        }
    }
}
