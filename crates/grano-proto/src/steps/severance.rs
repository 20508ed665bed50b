//! Ending sessions and links.
//!
//! Delivery stops at once. Holders hear of it only when the other side has stopped too: it says so, or its
//! lease has run out. That is the fence.

use grano_wire::{Error, ErrorKind, Frame, Malformed, Time, clip};

use crate::accounts::Resource;
use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::{LinkId, PeerId, SessionId};
use crate::link::lanes::Waiter;
use crate::link::log::Urgency;
use crate::link::state::Ending;
use crate::rules::{Rule, mark};
use crate::session::{Parties, State};

/// Sessions.
impl<H: Host> Endpoint<H> {
    /// Breaks every reference to the peer's objects, and every one that it holds.
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.unlist_peer(peer);
        if self.accounts.used(peer, Resource::Sessions) == 0 {
            return;
        }
        let of_peer = self.sessions.iter().filter(|(_, session)| session.peer == peer && session.is_live());
        let mut sessions: Vec<_> = of_peer.map(|(s, _)| s).collect();
        sessions.sort_by_key(|&s| self.sessions[s].link);
        let links: Vec<_> =
            sessions.chunk_by(|&a, &b| self.sessions[a].link == self.sessions[b].link).collect();
        for sessions in links {
            self.break_sessions(self.sessions[sessions[0]].link, sessions, "the peer was removed");
        }
        self.settle();
    }

    /// Breaks one session, and leaves its link alone.
    pub fn break_session(&mut self, session: SessionId, why: &str) {
        if let Some(s) = self.live_session(session) {
            self.break_sessions(self.sessions[s].link, &[s], why);
            self.settle();
        }
    }

    pub(crate) fn break_sessions(&mut self, l: u32, sessions: &[u32], why: &str) {
        mark("a session was broken");
        for &s in sessions {
            let parties = self.sessions[s].parties;
            self.end_session(s, Error::not_delivered(why));
            self.totals.sessions_broken += 1;
            self.links[l].unconfirmed.entry(parties).or_default().push_back(s);
            self.write_break(l, parties, |session| Frame::Break { session, reason: clip(why) });
        }
        self.purge(l);
        if !Rule::ConfirmSessionBreak.holds() {
            self.report(l, sessions);
        }
    }

    fn end_session(&mut self, s: u32, error: Error) {
        let session = &mut self.sessions[s];
        session.state = State::Breaking(error);
        let link = &mut self.links[session.link];
        link.sessions.remove(&session.parties);
        link.ended.push(s);
    }

    fn write_break<'a>(
        &mut self,
        l: u32,
        parties: Parties,
        frame: impl FnOnce(grano_wire::Pair) -> Frame<'a>,
    ) {
        let batch = self.write_about(l, parties, Some(Urgency::Normal), frame).batch();
        let link = &mut self.links[l];
        link.wants_prompt = true;
        if link.recent_breaks.insert(parties, batch).is_none() {
            link.names.hold(parties);
        }
    }

    pub(crate) fn on_break(&mut self, l: u32, parties: Parties, reason: &str) {
        if let Some(&s) = self.links[l].sessions.get(&parties) {
            self.end_session(s, Error::not_delivered(reason));
            self.totals.sessions_broken += 1;
            self.purge(l);
            self.report(l, &[s]);
        }
        self.write_break(l, parties, |session| Frame::Broken { session });
    }

    pub(crate) fn on_broken(&mut self, l: u32, parties: Parties) -> Result<(), Malformed> {
        let unconfirmed = &mut self.links[l].unconfirmed;
        let sessions =
            unconfirmed.get_mut(&parties).ok_or(Malformed("confirmed a break that was not made"))?;
        let s = sessions.pop_front().expect("no list is empty");
        if sessions.is_empty() {
            unconfirmed.remove(&parties);
        }
        self.report(l, &[s]);
        Ok(())
    }

    /// Drops whatever the link's ended sessions have yet to deliver or send.
    fn purge(&mut self, l: u32) {
        let (link, sessions) = (&mut self.links[l], &self.sessions);
        let has_ended = |s: u32| !sessions[s].is_live();
        link.rotations.retain(|&s, _| !has_ended(s));
        link.backlogs.retain(|lane, _| !has_ended(lane.session));
        let parked: Vec<_> = link.parked.extract_if(|line, _| has_ended(line.session())).collect();
        let queues: Vec<_> = link.queues.extract_if(|lane, _| has_ended(lane.session)).collect();
        let begun = link.uploads.begun(|upload| has_ended(upload.lane.session));
        let uploads = link.uploads.extract(|upload| has_ended(upload.lane.session));
        let answers = link.answers.iter().filter(|(_, answer)| has_ended(answer.session));
        let answers: Vec<_> = answers.map(|(&question, _)| question).collect();

        let gone = Error::not_delivered("the caller's session has broken");
        answers.into_iter().for_each(|question| _ = self.close_answer(l, question, Some(&gone)));
        for (line, queue) in parked {
            queue.into_iter().for_each(|parked| self.abandon_parked(line, parked));
        }
        for upload in begun {
            // The other side would otherwise keep the part that it has.
            self.write(l, &Frame::Chunk { upload, first: true, bytes: Default::default() }, true, None);
        }
        uploads.into_iter().for_each(|upload| self.end_upload(upload));
        for (lane, queue) in queues {
            for waiter in queue.waiters {
                match waiter {
                    Waiter::Message { message, .. } => self.end_wait(lane.session, &message.payload),
                    Waiter::Pass { link, promise } => self.write_resolve(link, promise),
                    Waiter::HandOver(hand_over) => _ = self.finish_hand_over(*hand_over),
                }
            }
            self.let_go(lane.session);
        }
        self.resume_choked(l);
    }

    /// Tells the holders of ended sessions. The other side can deliver nothing more in them.
    fn report(&mut self, l: u32, sessions: &[u32]) {
        let linger_until = if Rule::Linger.holds() { self.latest_expiry(l) } else { Time(0) };
        let mut has_waiters = false;
        for &s in sessions {
            let Some(State::Breaking(error)) = self.sessions.get(s).map(|session| &session.state) else {
                continue;
            };
            let (error, session) = (error.clone(), &mut self.sessions[s]);
            self.host.session_broke(&session.shared, &error);
            session.state = State::Broken { error, linger_until };
            has_waiters |= session.rows > session.exports;
        }
        if !has_waiters {
            return;
        }
        let link = &self.links[l];
        let failed = link
            .questions
            .iter()
            .filter(|(_, question)| self.sessions[question.session].reported().is_some());
        let (mut failed, sealed): (Vec<_>, _) =
            (failed.map(|(&number, _)| number).collect(), link.log.sealed);
        failed.sort_unstable();
        for number in failed {
            let question = self.remove_question(l, number).expect("just found");
            let error = self.sessions[question.session].reported().expect("just found");
            let error = match question.batch {
                batch if (1..=sealed).contains(&batch) => {
                    Error::new(ErrorKind::OutcomeUnknown, error.message())
                }
                _ => error.clone(),
            };
            question.pipe.iter().for_each(|pipe| self.end_redemption(pipe, false));
            self.host.complete(question.caller, Err(error), None);
        }
        self.end_promises(l, |endpoint, promise| endpoint.sessions[promise.session].reported().cloned());
        self.end_watches(l);
    }
}

/// Links.
impl<H: Host> Endpoint<H> {
    /// A lapse is final.
    #[inline]
    pub(crate) fn check_lease(&mut self, l: u32, now: Time) {
        let link = &self.links[l];
        if now >= link.lease.deliver_until && link.is_open() {
            mark("a lease lapsed");
            let why = match link.terms {
                Some(_) => format!("node {:?} was silent for a whole lease", link.remote),
                None => format!("node {:?} did not answer within a lease", link.remote),
            };
            self.abandon(self.link_id(l), &why);
        }
    }

    /// Ends a link, as when the transport has given up on it.
    #[cold]
    pub fn abandon(&mut self, link: LinkId, why: &str) {
        if let Some(l) = self.links.find(link.0) {
            self.sever(l, why);
            self.settle();
        }
    }

    pub(crate) fn sever(&mut self, l: u32, why: &str) {
        let link = &mut self.links[l];
        if !link.is_open() {
            return;
        }
        tracing::info!(node = ?link.remote, why, "a link has ended");
        let fence =
            link.terms.filter(|_| Rule::Fence.holds()).map_or(Time(0), |it| link.lease.fence(it.lease));
        let error = Error::not_delivered(why);
        link.ending = Some(Ending { error: error.clone(), fence, reported: None });
        link.log.discard();
        link.unconfirmed.clear();
        link.watched.clear();
        self.current.remove(&link.remote);
        self.totals.links_broken += 1;
        let mut sessions: Vec<_> = link.sessions.values().copied().collect();
        sessions.sort_unstable();
        sessions.into_iter().for_each(|s| self.end_session(s, error.clone()));
        self.purge(l);
        self.sever_gates(l);
        self.links[l].urgency = Some(Urgency::Urgent);
        self.announce(l);
        if fence <= self.host.now() {
            self.report_link(l);
        }
    }

    pub(crate) fn on_goodbye(&mut self, l: u32, reason: &str) {
        mark("a goodbye ended a link");
        self.sever(l, &format!("the other node ended the link: {reason}"));
        self.links[l].gates.loans.rows.clear();
        self.report_link(l);
    }

    pub(crate) fn report_link(&mut self, l: u32) {
        let link = &mut self.links[l];
        if let Some(Ending { reported: reported @ None, .. }) = &mut link.ending {
            *reported = Some(self.host.now());
            let ended = self.links[l].ended.clone();
            self.report(l, &ended);
            self.end_holds(l, Time::NEVER);
            let loans = &mut self.links[l].gates.loans;
            if self.host.now() >= loans.first_term_ends {
                loans.rows.clear();
            }
            self.announce(l);
        }
    }

    /// Frees a link that has been reported, with whatever its sessions still have.
    pub(crate) fn remove_link(&mut self, l: u32) {
        self.end_sponsorship(l);
        let link = self.links.remove(l);
        self.by_nonce.remove(&link.nonce);
        self.accounts.close(link.account);
        for s in link.ended {
            let session = self.sessions.remove(s);
            self.accounts.sub(session.peer, Resource::Exports, session.exports as usize);
            self.accounts.sub(session.peer, Resource::Imports, session.imports as usize);
            self.accounts.sub(session.peer, Resource::Promises, session.promises as usize);
            self.accounts.sub(session.peer, Resource::Sessions, 1);
        }
    }

    /// Says goodbye on every link. The transport goes on until [`Self::is_fenced`].
    pub fn close(&mut self) {
        self.is_closing = true;
        self.links.slots().into_iter().for_each(|l| self.sever(l, "the node shut down"));
        self.settle();
    }

    /// Whether no message that this node sent can still be delivered.
    pub fn is_fenced(&self) -> bool {
        self.links.iter().all(|(_, link)| link.is_fenced())
    }

    /// Fails whatever still waits, fenced or not, and frees every link.
    pub fn halt(&mut self) {
        self.close();
        let links = self.links.slots();
        links.iter().for_each(|&l| self.report_link(l));
        self.settle();
        links.into_iter().for_each(|l| self.remove_link(l));
        self.redemptions.clear();
    }
}
