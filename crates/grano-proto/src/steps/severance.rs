//! Ending sessions and links.
//!
//! Delivery stops at once. Holders hear of it only when the other side has stopped too: it says so, or its
//! lease has run out. That is the fence. Their rows are dropped in slices meanwhile.

use grano_wire::{Error, ErrorKind, Frame, Malformed, Time, clip};

use crate::accounts::Resource;
use crate::endpoint::{Chore, Endpoint};
use crate::host::Host;
use crate::ids::{Lane, LinkId, PeerId, SessionId};
use crate::link::lanes::Waiter;
use crate::link::log::Urgency;
use crate::link::state::{Ending, Farewell};
use crate::list::Listed;
use crate::rules::{Rule, mark};
use crate::session::{Parties, Session, State};
use crate::steps::chores::{Slice, Unfinished};
use crate::table::Table;

/// A sweep looks at all of a link's exports, so sessions that end within this many nanoseconds share one.
const SWEEP_STEP: u64 = 250_000_000;
pub(crate) const REMOVED: &str = "the peer was removed";

/// Sessions.
impl<H: Host> Endpoint<H> {
    /// Breaks every reference to the peer's objects, and every one that it holds.
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.unlist_peer(peer);
        if self.break_sessions_of(peer, &mut Slice::new()).is_err() && !self.removing.contains(&peer) {
            self.removing.push(peer);
            self.add_chore(Chore::RemovePeer(peer));
        }
    }

    pub(crate) fn break_sessions_of(&mut self, peer: PeerId, slice: &mut Slice) -> Result<(), Unfinished> {
        // Its number may have gone to a new peer, once its last session had.
        while let Some(s) =
            self.sessions_of[peer.0 as usize].first().filter(|_| !self.peer_keys.contains_key(&peer))
        {
            slice.row()?;
            self.end_for_removal(s);
        }
        self.removing.retain(|other| *other != peer);
        Ok(())
    }

    fn end_for_removal(&mut self, s: u32) {
        let session = &self.sessions[s];
        let has_sent = session.has_sent_one_way || session.awaits_flushed || session.questions > 0;
        if has_sent && self.moved.contains(&session.peer) {
            self.begin_flush(s);
        } else {
            self.break_one(s, REMOVED);
        }
    }

    /// Ends a session that is about to be used, if its turn for that has yet to come. Returns whether it broke.
    #[inline(always)]
    pub(crate) fn break_if_removed(&mut self, s: u32) -> bool {
        let is_removed = !self.removing.is_empty() && self.sessions[s].is_live() && {
            let Session { peer, is_flushing, .. } = self.sessions[s];
            !is_flushing && self.removing.contains(&peer) && !self.peer_keys.contains_key(&peer)
        };
        if is_removed {
            self.end_for_removal(s);
        }
        is_removed && !self.sessions[s].is_flushing
    }

    /// Breaks one session, and leaves its link alone.
    pub fn break_session(&mut self, session: SessionId, why: &str) {
        if let Some(s) = self.live_session(session) {
            self.break_one(s, why);
        }
    }

    pub(crate) fn break_one(&mut self, s: u32, why: &str) {
        mark("a session was broken"); if why != REMOVED { eprintln!("XBREAK pid {} {why}", std::process::id()); }
        let (l, parties) = (self.sessions[s].link, self.sessions[s].parties);
        self.end_session(s, Error::not_delivered(why));
        self.totals.sessions_broken += 1;
        self.links[l].unconfirmed.entry(parties).or_default().push_back(s);
        self.write_break(l, parties, |session| Frame::Break { session, reason: clip(why) });
        if !Rule::ConfirmSessionBreak.holds() {
            self.report(s);
        }
    }

    /// Takes a session out of the tables of those that are live.
    pub(crate) fn unlist_session(&mut self, s: u32) {
        let session = &mut self.sessions[s];
        self.links[session.link].sessions.remove(&session.parties);
        let (peer, place) = (session.peer, *session.place());
        if !session.is_flushing {
            self.sessions_of[peer.0 as usize].remove(&mut self.sessions, s, place);
        }
    }

    fn end_session(&mut self, s: u32, error: Error) {
        self.count_unconfirmed(s);
        self.unlist_session(s);
        self.stop_awaiting_flushed(s);
        self.sessions[s].state = State::Breaking(error);
        self.links[self.sessions[s].link].ended.insert(s);
        self.begin_winding_down(s);
    }

    fn begin_winding_down(&mut self, s: u32) {
        let session = &mut self.sessions[s];
        if session.rows > session.exports + session.imports
            && !std::mem::replace(&mut session.is_winding_down, true)
        {
            self.links[session.link].winding_down += 1;
            self.hold(s);
            self.add_chore(Chore::WindDown(self.session_id(s)));
        }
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
        let before = link.recent_breaks.insert(parties, batch);
        if before != Some(batch) {
            link.break_order.push_back((batch, parties));
        }
        if before.is_none() {
            link.names.hold(parties);
        }
    }

    pub(crate) fn on_break(&mut self, l: u32, parties: Parties, reason: &str) {
        if let Some(&s) = self.links[l].sessions.get(&parties) {
            self.end_session(s, Error::not_delivered(reason));
            self.totals.sessions_broken += 1;
            self.report(s);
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
        self.report(s);
        Ok(())
    }

    /// Tells the holders of an ended session. The other side can deliver nothing more in it.
    pub(crate) fn report(&mut self, s: u32) {
        let Some(session) = self.sessions.get(s) else { return };
        let (State::Breaking(error), l) = (&session.state, session.link) else { return };
        if self.awaits_flight(l) {
            return self.links[l]
                .meeting
                .flight
                .as_mut()
                .expect("just seen")
                .unreported
                .push(self.sessions.id(s));
        }
        let linger_until = if Rule::Linger.holds() { self.latest_expiry(l) } else { Time(0) };
        let (error, session) = (error.clone(), &mut self.sessions[s]);
        let earlier = session.earlier.take().map(|earlier| earlier.shared).unwrap_or_default();
        earlier.iter().chain([&session.shared]).for_each(|shared| self.host.session_broke(shared, &error));
        session.state = State::Broken { error, linger_until };
        if session.exports > 0 {
            self.links[l].lingering.insert(Time(linger_until.0.next_multiple_of(SWEEP_STEP)));
        }
        self.list_if_idle(s);
        self.begin_winding_down(s);
    }

    /// Drops what an ended session has yet to deliver or send. Once it is reported, fails whoever waits on it too.
    pub(crate) fn wind_down(&mut self, session: SessionId, slice: &mut Slice) -> Result<(), Unfinished> {
        let Some(s) = self.sessions.find(session.0) else { return Ok(()) };
        let l = self.sessions[s].link;
        self.drop_incoming(l, s, slice)?;
        self.drop_outgoing(l, s, slice)?;
        if let Some(error) = self.sessions[s].reported().cloned() {
            self.fail_waiters(l, s, &error, slice)?;
        }
        if self.links[l].choked.remove(&self.sessions[s].peer) {
            self.host.resume(self.sessions[s].peer);
        }
        self.sessions[s].is_winding_down = false;
        self.links[l].winding_down -= 1;
        self.let_go(s);
        Ok(())
    }

    fn drop_incoming(&mut self, l: u32, s: u32, slice: &mut Slice) -> Result<(), Unfinished> {
        let gone = Error::not_delivered("the caller's session has broken");
        while let Some(question) = self.links[l].answers.first(s, &mut self.sessions) {
            slice.waiter()?;
            self.close_answer(l, question, Some(&gone));
        }
        // From the back, so that no barrier comes to the front without the messages before it.
        while let Some(spot) = self.links[l].parked.last_of(s) {
            slice.row()?;
            self.abandon_parked(l, spot);
        }
        while let Some((&lane, _)) = self.links[l].backlogs.range_mut(Lane::of(s)).next() {
            slice.row()?;
            self.links[l].backlogs.remove(&lane);
        }
        Ok(())
    }

    fn drop_outgoing(&mut self, l: u32, s: u32, slice: &mut Slice) -> Result<(), Unfinished> {
        while self.sessions[s].uploads > 0 {
            slice.waiter()?;
            self.drop_upload(l, s);
        }
        self.links[l].rotations.remove(&s);
        self.links[l].log.pace.rounds.set_waiting(s, false);
        while let Some((&lane, queue)) = self.links[l].queues.range_mut(Lane::of(s)).next() {
            slice.row()?;
            let Some(waiter) = queue.pop() else {
                self.links[l].queues.remove(&lane);
                self.let_go(s);
                continue;
            };
            self.links[l].waiters -= 1;
            match waiter {
                Waiter::Message { message, .. } => self.end_wait(s, &message.payload),
                Waiter::Pass { link, promise } => self.write_resolve(link, promise),
                Waiter::HandOver(hand_over) => _ = self.finish_hand_over(*hand_over),
                Waiter::Withdrawn => unreachable!("it is never first"),
            }
        }
        Ok(())
    }

    fn fail_waiters(&mut self, l: u32, s: u32, error: &Error, slice: &mut Slice) -> Result<(), Unfinished> {
        let unknown = Error::new(ErrorKind::OutcomeUnknown, error.message());
        while let Some(number) = self.links[l].questions.first(s, &mut self.sessions) {
            slice.waiter()?;
            let question = self.remove_question(l, number).expect("just found");
            let was_sent = (1..=self.links[l].log.sealed).contains(&question.batch);
            question.pipe.iter().for_each(|pipe| self.end_redemption(pipe, false));
            self.host.complete(question.caller, Err(if was_sent { &unknown } else { error }.clone()), None);
        }
        while let Some(promise) = self.links[l].promises.first(self.sessions[s].lists.promises) {
            slice.waiter()?;
            self.end_promise(l, promise, error.clone());
        }
        while let Some(export) = self.links[l].watching.first(self.sessions[s].lists.watches) {
            self.tell_watchers(l, export, error, slice)?;
        }
        Ok(())
    }
}

/// Links.
impl<H: Host> Endpoint<H> {
    /// A lapse is final.
    #[inline(always)]
    pub(crate) fn check_lease(&mut self, l: u32, now: Time) {
        if now >= self.links[l].lease.deliver_until {
            self.lapse(l);
        }
    }

    #[cold]
    fn lapse(&mut self, l: u32) {
        let link = &self.links[l];
        if link.is_open() {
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
        if let Some(l) = self.served(link) {
            self.sever(l, why);
            self.settle();
        }
    }

    pub(crate) fn sever(&mut self, l: u32, why: &str) {
        let link = &mut self.links[l];
        if !link.is_open() {
            return;
        }
        if !link.is_idle() && !why.contains("shut down") { let n = self.host.now(); eprintln!("XSEVER pid {} t {:?} {why} heard {:?} latest {:?} ago; stamp {:?} ago; backlog {} tick {:?}", std::process::id(), std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() % 1000000, n - link.lease.last_heard, n - link.lease.latest.at, n - link.lease.last_stamp, link.log.backlog, n - self.last_tick); }
        match link.is_idle() {
            true => tracing::debug!(node = ?link.remote, why, "an idle link has ended"),
            false => tracing::info!(node = ?link.remote, why, "a link has ended"),
        }
        let fence =
            link.terms.filter(|_| Rule::Fence.holds()).map_or(Time(0), |it| link.lease.fence(it.lease));
        let sessions = std::mem::replace(&mut link.sessions, Table::new(&self.hasher));
        let (error, unmarked) = (Error::not_delivered(why), Box::new(sessions.into_rows()));
        link.ending = Some(Ending {
            error,
            farewell: Farewell::Reason,
            fence,
            reported: None,
            unmarked,
            unreported: None,
        });
        link.log.discard();
        self.current.remove(&link.remote);
        self.totals.links_broken += 1;
        self.sever_gates(l);
        self.tidy(l);
        self.links[l].urgency = Some(Urgency::Urgent);
        self.announce(l);
        if fence <= self.host.now() {
            self.report_link(l);
        }
    }

    pub(crate) fn on_goodbye(&mut self, l: u32, reason: &str) {
        if self.carry_over(l) {
            return;
        } else if reason.is_empty() && self.links[l].is_parting {
            return self.part(l, Farewell::Nothing);
        }
        mark("a goodbye ended a link");
        self.sever(l, &format!("the other node ended the link: {reason}"));
        self.links[l].gates.loans.all_end = Time(0);
        self.report_link(l);
        self.tidy(l);
    }

    pub(crate) fn report_link(&mut self, l: u32) {
        if self.awaits_flight(l) {
            return;
        }
        let link = &mut self.links[l];
        if let Some(Ending { reported: reported @ None, unreported, .. }) = &mut link.ending {
            (*reported, *unreported) = (Some(self.host.now()), Some(0));
            if self.host.now() >= link.gates.loans.first_term_ends {
                link.gates.loans.all_end = Time(0);
            }
            self.tidy(l);
            self.announce(l);
        }
    }

    /// Marks the sessions of a link that has ended, and reports them once it has been.
    pub(crate) fn end_sessions(&mut self, l: u32, slice: &mut Slice) -> Result<(), Unfinished> {
        loop {
            let link = &mut self.links[l];
            let ending = link.ending.as_mut().expect("the link has ended");
            if ending.unmarked.len() > 0 {
                slice.row()?;
                let (error, (_, s)) = (ending.error.clone(), ending.unmarked.next().expect("just counted"));
                if self.sessions[s].is_live() {
                    self.end_session(s, error);
                }
            } else if let Some(from) = ending.unreported {
                slice.row()?;
                let next = link.ended.range(from..).next().copied();
                ending.unreported = next.map(|s| s + 1);
                next.into_iter().for_each(|s| self.report(s));
            } else {
                return Ok(());
            }
        }
    }

    /// Frees a link that has been reported and wound down, with whatever its sessions still have.
    pub(crate) fn remove_link(&mut self, l: u32, slice: &mut Slice) -> Result<(), Unfinished> {
        self.by_nonce.remove(&self.links[l].nonce);
        while let Some(&s) = self.links[l].ended.first() {
            slice.row()?;
            self.links[l].ended.remove(&s);
            let session = self.sessions.remove(s);
            self.accounts.sub(session.peer, Resource::Exports, session.exports as usize);
            self.accounts.sub(session.peer, Resource::Imports, session.imports as usize);
            self.accounts.sub(session.peer, Resource::Promises, session.promises as usize);
            self.accounts.sub(session.peer, Resource::Crossings, session.crossings as usize);
            self.accounts.sub(session.peer, Resource::Sessions, 1);
        }
        self.end_sponsorship(l);
        self.accounts.close(self.links.remove(l).account);
        Ok(())
    }

    /// Says goodbye on every link. The transport goes on until [`Self::is_fenced`].
    pub fn close(&mut self) {
        (self.is_closing, self.is_closed) = (true, true);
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
        for l in self.links.slots() {
            self.links[l].meeting.flight = None;
            self.report_link(l);
        }
        while self.has_chores() {
            self.do_chores();
        }
        for l in self.links.slots() {
            while self.remove_link(l, &mut Slice::new()).is_err() {}
        }
        self.redemptions.clear();
    }
}
