//! A forward is still its caller's message, so it does not start once she can have seen her reference break.
//!
//! The facet's node gives each caller a *mandate*, which lasts no longer than her link's lease, and lends that to the
//! targets' nodes (`loans`). So her fence covers her forwards, through any number of facets. A break that is quicker
//! than the fence waits until the mandate has been withdrawn everywhere.

use std::collections::BTreeSet;
use std::sync::Arc;

use grano_wire::{Frame, PartyId, Time};

use crate::host::Host;
use crate::ids::{SessionId, SessionSlot};
use crate::link::departure::STALL;
use crate::link::log::Urgency;
use crate::link::mandates::Row;
use crate::link::state::Link;
use crate::mandate::{Mandate, Phase, Principal};
use crate::rules::{Rule, mark};
use crate::session::Parties;
use crate::steps::flush::LONGEST_FLUSH;

/// The facet's node.
impl<H: Host> Link<H> {
    /// For a message whose method is running. Also returns whether its forward may leave this node at once.
    pub(crate) fn mandate(&mut self, principal: Principal) -> Option<(Arc<Mandate>, bool)> {
        let s = self.sessions.live(principal.0).filter(|_| self.is_open())?;
        let until = self.term_of(principal.1)?;
        if !self.mandates.rows.contains_key(&principal) {
            let mandate = Mandate::new((principal, self.take_number()), Phase::Open);
            self.mandates.rows.insert(principal, Row { mandate, ending_since: None });
            self.sessions.hold(s);
        }
        let mandate = self.mandates.rows[&principal].mandate.clone();
        mandate.state.lock().extend(until.min(self.last_term(principal.0)));
        let batch = self.mandates.announced.get(self.names.key(self.sessions[s].parties.local));
        Some((mandate, batch.is_some_and(|&batch| batch <= self.log.acknowledged)))
    }

    /// Until when a caller's messages may start, unless she has been cut off.
    fn term_of(&self, party: Option<PartyId>) -> Option<Time> {
        let own = party.map_or(Some(Time::NEVER), |party| self.relayed.term(party))?;
        Some(own.min(self.lease.deliver_until))
    }

    /// Whether the caller's node knows that this process's end does not end the forwards of the session's peer.
    pub(crate) fn announce_forwards(&mut self, session: SessionId) -> bool {
        let Some(s) = self.sessions.find(session).filter(|_| self.is_open()) else { return true };
        let peer = *self.names.key(self.sessions[s].parties.local);
        if !self.mandates.announced.contains_key(&peer) {
            let batch = self.write(&Frame::Forwarding { peer }, false, Some(Urgency::Urgent)).batch();
            self.cadence.prompt();
            self.mandates.announced.insert(peer, batch);
        }
        self.mandates.listening.insert(session);
        self.mandates.announced[&peer] <= self.log.acknowledged
    }

    /// Whether the caller has yet to hear that this call was refused, and still can.
    pub(crate) fn awaits_hearing(&mut self, (session, party): Principal, question: u64) -> bool {
        let Some(s) = self.sessions.live(session).filter(|_| self.is_open()) else { return false };
        self.mandates.listening.insert(session);
        self.answers.get(question).is_some()
            || self.refusals.precede(self.sessions[s].parties, question + 1)
            || party.is_some_and(|party| self.relayed.is_unheard(party, question))
    }

    #[cold]
    pub(crate) fn wake_listeners(&mut self) {
        for session in std::mem::take(&mut self.mandates.listening) {
            if let Some(s) = self.sessions.find(session) {
                self.host.has_room(&self.sessions[s].shared);
            }
        }
    }

    /// For a session that is ending, before its Break or Broken is written. A move drops no one-way message.
    pub(crate) fn end_mandates_of(&mut self, s: SessionSlot, has_moved: bool) {
        let (session, now) = (self.sessions.id(s), self.host.now());
        let phase = if has_moved && !self.is_suspended(s) { Phase::Finishing } else { Phase::Withdrawn };
        let mut principals = Vec::new();
        for (&principal, row) in self.mandates.of(session) {
            row.end(phase, now);
            principals.push(principal);
        }
        principals.into_iter().for_each(|principal| self.review_mandate(principal, now));
        if self.mandates.of(session).next().is_some() && Rule::BreakAwaitsForwards.holds() {
            mark("a break waited for its session's forwards");
            self.say_unsettled(s);
        }
    }

    pub(crate) fn has_unstarted_forwards(&mut self, s: SessionSlot) -> bool {
        self.mandates.of(self.sessions.id(s)).any(|(_, row)| row.mandate.state.lock().has_unstarted())
    }

    /// Before a Flushed is written, which says nothing of forwards.
    pub(crate) fn flush_mandates_of(&mut self, s: SessionSlot) {
        let rows = self.mandates.of(self.sessions.id(s));
        if rows.filter(|(_, row)| row.mandate.state.lock().note_flushed()).count() > 0 {
            self.say_unsettled(s);
        }
    }

    fn say_unsettled(&mut self, s: SessionSlot) {
        let (session, parties) = (self.sessions.id(s), self.sessions[s].parties);
        if !self.mandates.unsettled.contains_key(&session) {
            let number = self.take_number();
            self.mandates.unsettled.insert(session, number);
            self.write_about(parties, Some(Urgency::Normal), |session| Frame::Unsettled { session, number });
        }
    }

    /// For a link that is ending. Returns whether none is left.
    pub(crate) fn end_mandates(&mut self, phase: Phase) -> bool {
        let now = self.host.now();
        self.mandates.rows.values_mut().for_each(|row| row.end(phase, now));
        self.review_each_mandate(now);
        self.mandates.rows.is_empty()
    }

    /// For a party that has been cut off.
    pub(crate) fn withdraw_mandates_for(&mut self, party: PartyId) {
        let now = self.host.now();
        let rows = self.mandates.rows.iter_mut().filter(|(key, _)| key.1 == Some(party));
        rows.for_each(|(_, row)| row.end(Phase::Withdrawn, now));
    }

    /// Call it every tick.
    pub(crate) fn review_mandates(&mut self, now: Time) {
        let had_any = !self.mandates.rows.is_empty();
        self.review_each_mandate(now);
        for (session, number) in std::mem::take(&mut self.mandates.unsettled) {
            let has_ended = self.sessions.live(session).is_none();
            if self
                .mandates
                .of(session)
                .any(|(_, row)| has_ended || row.mandate.state.lock().has_flushed_sends())
            {
                self.mandates.unsettled.insert(session, number);
            } else {
                self.mandates.last_settled = self.log.open_number();
                self.tell(&Frame::Settled { number });
            }
        }
        self.say_done();
        if self.mandates.owes_drained {
            self.say_drained();
        }
        if had_any && self.mandates.rows.is_empty() && !self.is_open() {
            self.cadence.raise(Urgency::Urgent);
            self.announce();
        }
    }

    fn say_done(&mut self) {
        if self.mandates.asked.is_empty() {
            return;
        }
        let forwarding = BTreeSet::from_iter(self.mandates.rows.keys().filter_map(|key| key.1));
        for (party, is_cut) in std::mem::take(&mut self.mandates.asked) {
            if forwarding.contains(&party) || !is_cut && self.relayed.has_unstarted(party) {
                self.mandates.asked.insert((party, is_cut));
            } else {
                self.tell(&Frame::Done { party, is_cut });
            }
        }
    }

    fn review_each_mandate(&mut self, now: Time) {
        for principal in Vec::from_iter(self.mandates.rows.keys().copied()) {
            self.review_mandate(principal, now);
        }
    }

    fn review_mandate(&mut self, principal: Principal, now: Time) {
        let (term, is_open) = (self.term_of(principal.1), self.is_open());
        let last_term = self.last_term(principal.0);
        let is_awaited = principal.1.is_some_and(|party| {
            self.mandates.asked.contains(&(party, false)) && !self.relayed.has_unstarted(party)
        });
        let Some(row) = self.mandates.rows.get_mut(&principal) else { return };
        if term.is_none() {
            row.end(Phase::Withdrawn, now);
        }
        let mut state = row.mandate.state.lock();
        term.filter(|_| is_open).into_iter().for_each(|until| state.extend(until.min(last_term)));
        let waited = row.ending_since.map(|since| now - since);
        let is_deaf = std::mem::take(&mut state.is_deaf);
        let has_lapsed = state.phase == Phase::Withdrawn;
        if let Some(waited) = waited.filter(|_| state.phase == Phase::Finishing)
            && (is_deaf || waited > if state.sends == 0 { STALL } else { LONGEST_FLUSH })
        {
            state.phase = Phase::Withdrawn;
        } else if is_awaited {
            state.phase = state.phase.max(Phase::Finishing);
        }
        let is_over = match state.phase {
            Phase::Open => Arc::strong_count(&row.mandate) == 1,
            Phase::Finishing => !state.has_unstarted() && state.unheard == 0,
            Phase::Withdrawn => !state.may_start_elsewhere() || now >= state.until,
        };
        drop(state);
        if is_over {
            self.mandates.rows.remove(&principal);
            self.sessions.find(principal.0).into_iter().for_each(|s| self.sessions.let_go(s));
        }
        match (principal.1, self.sessions.live(principal.0)) {
            _ if waited.is_some() || !is_deaf && !has_lapsed => {}
            (Some(party), _) => self.give_up_on(party, has_lapsed),
            (None, Some(s)) if is_open => self.break_one(s, "its forwards waited too long for word of it"),
            (None, _) => {}
        }
    }
}

/// The caller's node.
impl<H: Host> Link<H> {
    pub(crate) fn on_unsettled(&mut self, parties: Parties, number: u64) {
        if let Some(s) = self.breaks.oldest_unconfirmed(parties).or_else(|| self.sessions.between(parties)) {
            let session = self.sessions.id(s);
            self.far_forwards.numbers.insert(number, session);
            self.far_forwards.unsettled.entry(session).or_default();
        }
    }

    pub(crate) fn on_settled(&mut self, number: u64) {
        let Some(session) = self.far_forwards.numbers.remove(&number) else { return };
        let is_due = self.far_forwards.unsettled.remove(&session) == Some(true);
        let Some(s) = self.sessions.find(session) else { return };
        self.sessions[s].forwarded = 0;
        if is_due {
            self.report(s);
        } else if self.sessions[s].is_live() && !self.sessions[s].awaits_flushed {
            self.sessions.list_if_idle(s);
            self.go_on_flushing(s);
        }
    }

    /// Whether the other node has said that it holds forwards of the session's.
    pub(crate) fn is_unsettled(&self, s: SessionSlot) -> bool {
        self.far_forwards.unsettled.contains_key(&self.sessions.id(s))
    }

    /// Whether the report of a break must wait, since the session's messages may yet start on a further node.
    pub(crate) fn awaits_forwards(&mut self, s: SessionSlot) -> bool {
        if self.is_fenced() {
            return false;
        } else if let Some(is_due) = self.far_forwards.unsettled.get_mut(&self.sessions.id(s)) {
            *is_due = true;
            return true;
        }
        !self.is_open() && self.far_forwards.peers.contains(self.names.key(self.sessions[s].parties.remote))
    }
}
