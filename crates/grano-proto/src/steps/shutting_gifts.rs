//! Waiting for those who have been handed an object, and have yet to reach its host.
//!
//! Only their giver knows of them. So she tells the host how many *open* certificates she has made, and those that
//! she makes once her gifts are shut are shut too. A recipient who does not come within a lease is taken for dead.
//!
//! A host shuts her gifts ahead of her own messages, so that those are not refused while it waits for a recipient. Only
//! the time rests on that: she tells of her open certificates again when all is shut.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use grano_wire::{Frame, Time};

use crate::host::Host;
use crate::ids::{Lane, SessionSlot};
use crate::link::state::Link;
use crate::session::Parties;
use crate::session::gifts::count_down;

/// The giver.
impl<H: Host> Link<H> {
    pub(crate) fn set_gifts_shut(&mut self, s: SessionSlot, are_shut: bool) {
        let shared = &self.sessions[s].shared;
        if H::shuts_gifts(shared).swap(are_shut, SeqCst) && !are_shut {
            self.host.has_room(shared);
        }
    }

    #[inline]
    pub(crate) fn are_gifts_shut(&self, s: SessionSlot) -> bool {
        H::shuts_gifts(&self.sessions[s].shared).load(SeqCst) || self.is_shut(s)
    }

    /// Counts a new certificate if it is open, and returns whether it is shut. One that `has_waited` stands for a
    /// promise on which messages may have been accepted, so it is open while the host can still be told of it.
    /// So is one that may have waited for a save. One that `is_gated` leads behind a shut gate.
    #[inline]
    pub(crate) fn count_certificate(
        &mut self,
        s: SessionSlot,
        expiry: Time,
        is_gated: bool,
        has_waited: bool,
        now: Time,
    ) -> bool {
        let may_have_waited = || has_waited || H::unsent(&self.sessions[s].shared) > 0;
        let has_told = || self.shutters.shut.get(&s).is_some_and(|it| it.has_told);
        let is_shut = match self.are_gifts_shut(s) {
            true => has_told() || !may_have_waited(),
            false => is_gated,
        };
        let is_shut = is_shut && !(is_gated && has_waited && self.add_to_recount(s, expiry));
        if !is_shut {
            self.sessions[s].gifts.get_or_insert_default().made.count(expiry, now);
        }
        is_shut
    }

    pub(crate) fn count_waiting_gift(&mut self, lane: Lane) {
        *self.sessions[lane.session].gifts.get_or_insert_default().waiting.entry(lane.object).or_default() +=
            1;
    }

    pub(crate) fn end_waiting_gift(&mut self, Lane { session: s, object }: Lane) {
        self.sessions[s].gifts.iter_mut().for_each(|gifts| count_down(&mut gifts.waiting, object));
        self.shutters.shut.get_mut(&s).into_iter().for_each(|shut| count_down(&mut shut.waiting, object));
        let recount = self.shutters.recounts.get_mut(&self.sessions.id(s));
        recount.into_iter().for_each(|it| count_down(&mut it.waiting, object));
    }

    pub(crate) fn say_gave(&mut self, s: SessionSlot) {
        let session = &self.sessions[s];
        let (Some(gifts), Some(terms), parties) = (&session.gifts, self.terms, session.parties) else {
            return;
        };
        let now = self.host.now();
        for (expiry, count, last) in
            gifts.made.iter().filter(|it| now - it.2 < terms.lease).collect::<Vec<_>>()
        {
            self.write_about(parties, None, |session| Frame::Gave {
                session,
                expiry,
                count,
                age: now - last,
            });
        }
    }
}

/// The host.
impl<H: Host> Link<H> {
    pub(crate) fn on_gave(&mut self, parties: Parties, expiry: Time, count: u32, age: Duration) {
        let Some(s) = self.named_session(parties).filter(|&s| self.sessions[s].exports > 0) else { return };
        // A liar could otherwise renew the wait for ever.
        if expiry <= self.latest_expiry() && self.shutters.asking.get(&s).is_none_or(|it| !it.has_told) {
            let now = self.host.now();
            let until = now + self.node.config.lease.saturating_sub(age);
            *self.sessions[s].gifts.get_or_insert_default().told.of(expiry, now) = (count, until);
        }
    }

    pub(crate) fn awaits_recipients(&self, s: SessionSlot) -> bool {
        self.age_of_awaited_gift(s).is_some()
    }

    /// That of the last certificate whose recipient has yet to come.
    pub(crate) fn age_of_awaited_gift(&self, s: SessionSlot) -> Option<std::time::Duration> {
        let now = self.host.now();
        let until = self.sessions[s].gifts.as_ref()?.awaited_until(now)?;
        Some(self.node.config.lease.saturating_sub(until - now))
    }

    /// For a session that is leaving its peer's list. Its certificates outlast it.
    pub(crate) fn remember_giver(&self, s: SessionSlot) {
        let session = &self.sessions[s];
        if let Some(until) = session.gifts.as_ref().and_then(|it| it.awaited_until(self.host.now())) {
            self.node.peers.add_ended_giver(session.peer, self.sessions.id(s), until, self.host.now());
        }
    }

    /// On the recipient's link. He is awaited himself before his giver's count is met.
    pub(crate) fn begin_open_redemption(&mut self, question: u64) {
        if let Some(answer) = self.answers.get_mut(question).filter(|it| !it.is_open_redemption) {
            answer.is_open_redemption = true;
            self.sessions[answer.session].open_redemptions += 1;
        }
    }
}
