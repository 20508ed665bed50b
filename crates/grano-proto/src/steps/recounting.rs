//! Waiting for those who were handed a reference behind a gate just before that was shut.
//!
//! Only their giver knows of them, and their host may not have heard of the gate yet. She goes on making open
//! certificates for the session's other imports, so no count of hers would be final. She therefore asks for the host's,
//! and compares it with her own when it comes. They can be equal only if every certificate has been redeemed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use grano_wire::{Frame, Time};

use crate::host::Host;
use crate::ids::{SessionId, SessionSlot};
use crate::link::log::Urgency;
use crate::link::shutters::{Counted, Recount};
use crate::link::state::Link;
use crate::session::Parties;

/// One who has not come by then is given up.
const FOR_RECIPIENTS: Duration = Duration::from_secs(4);

/// The giver.
impl<H: Host> Link<H> {
    /// For a session of which an import has just been shut.
    pub(crate) fn await_own_recipients(&mut self, s: SessionSlot) {
        let (Some(gifts), now) = (&self.sessions[s].gifts, self.host.now()) else { return };
        let last = if gifts.waiting.is_empty() { gifts.made.iter().map(|it| it.2).max() } else { Some(now) };
        last.into_iter().for_each(|last| self.begin_recount(s, last + FOR_RECIPIENTS));
    }

    /// The same for the imports that have lately been handed on through gates which have just been shut. Returns each
    /// such gate, with the session that must be [waited for](Self::is_recounting).
    pub(crate) fn await_recipients_through(
        &mut self,
        is_meant: &impl Fn(&H::Gate) -> bool,
    ) -> Vec<(H::Gate, SessionId)> {
        let (now, kept_for) = (self.host.now(), self.keeps_gates_for());
        let (mut sessions, mut awaited) = (BTreeMap::new(), Vec::new());
        for kept in self.gates.kept.newest_first() {
            let Some(left) = FOR_RECIPIENTS.checked_sub(now + kept_for - kept.until) else { break };
            if kept.opens && is_meant(&kept.gate) {
                sessions.entry(kept.session).or_insert(now + left);
                awaited.push((kept.gate.clone(), self.sessions.id(kept.session)));
            }
        }
        sessions.into_iter().for_each(|(s, until)| self.begin_recount(s, until));
        awaited
    }

    pub(crate) fn is_recounting(&self, session: SessionId) -> bool {
        self.is_open() && self.shutters.recounts.contains_key(&session)
    }

    fn begin_recount(&mut self, s: SessionSlot, until: Time) {
        let (id, gifts) = (self.sessions.id(s), self.sessions[s].gifts.as_ref());
        if until <= self.host.now() || !self.sessions[s].is_live() {
            return;
        }
        let last = gifts.and_then(|it| it.made.iter().map(|it| it.0).max());
        let waiting = gifts.map(|it| it.waiting.clone()).unwrap_or_default();
        // An answer that is on its way says nothing of what has been passed back since. The next tick asks again.
        let earlier = self.shutters.recounts.remove(&id);
        let until = earlier.as_ref().map_or(until, |it| it.until.max(until));
        self.shutters.recounts.insert(id, Recount { last, waiting, until, asked: None });
        if earlier.is_none() {
            self.ask_for_count(s);
        }
    }

    /// For a certificate whose recipient has had a promise for it. Returns whether he can still be waited for.
    #[cold]
    pub(crate) fn add_to_recount(&mut self, s: SessionSlot, expiry: Time) -> bool {
        let Some(recount) = self.shutters.recounts.get_mut(&self.sessions.id(s)) else { return false };
        (recount.last, recount.asked) = (recount.last.max(Some(expiry)), None);
        true
    }

    fn ask_for_count(&mut self, s: SessionSlot) {
        let (now, number, session) = (self.host.now(), self.take_number(), &self.sessions[s]);
        let recount = self.shutters.recounts.get_mut(&self.sessions.id(s));
        let Some(recount) = recount.filter(|it| it.asked.is_none() && it.waiting.is_empty()) else { return };
        let oldest =
            session.gifts.as_ref().and_then(|it| it.made.iter().find(|it| now - it.2 < FOR_RECIPIENTS));
        let first = oldest.map_or(Time::NEVER, |it| it.0);
        let last = recount.last.unwrap_or_default();
        recount.asked = Some((number, first..=last));
        let question = |session| Frame::Recount { session, number, first, last };
        self.write_about(session.parties, Some(Urgency::Normal), question);
    }

    pub(crate) fn on_redeemed(&mut self, parties: Parties, number: u64, count: u64) {
        let Some(s) = self.named_session(parties) else { return };
        let id = self.sessions.id(s);
        let asked = self.shutters.recounts.get_mut(&id).and_then(|it| it.asked.take_if(|it| it.0 == number));
        let Some((_, expiries)) = asked else { return };
        if self.sessions[s].gifts.as_ref().is_none_or(|it| it.made.sum(&expiries) <= count) {
            self.shutters.recounts.remove(&id);
            self.review_shut_lanes_of(id);
        }
    }

    /// Call it every tick. It serves both sides.
    pub(crate) fn review_recounts(&mut self, now: Time) {
        for (id, until) in self.shutters.recounts.iter().map(|(&id, it)| (id, it.until)).collect::<Vec<_>>() {
            match self.sessions.live(id).filter(|_| now < until) {
                Some(s) => self.ask_for_count(s),
                None => _ = self.shutters.recounts.remove(&id),
            }
        }
        for id in self.shutters.counted.keys().copied().collect::<Vec<_>>() {
            self.say_redeemed(id);
        }
    }
}

/// The host.
impl<H: Host> Link<H> {
    pub(crate) fn on_recount(&mut self, parties: Parties, number: u64, expiries: RangeInclusive<Time>) {
        let Some(s) = self.named_session(parties).filter(|&s| self.sessions[s].gifts.is_some()) else {
            let answer = |session| Frame::Redeemed { session, number, count: 0 };
            self.write_about(parties, Some(Urgency::Normal), answer);
            return;
        };
        let (id, gifts) = (self.sessions.id(s), self.sessions[s].gifts.get_or_insert_default());
        let counted = self.shutters.counted.entry(id).or_default();
        (counted.number, counted.count) = (number, gifts.redeemed.sum(&expiries));
        counted.on_their_way.extend(gifts.on_their_way.take());
        self.say_redeemed(id);
    }

    fn say_redeemed(&mut self, id: SessionId) {
        let (Some(s), Some(counted)) = (self.sessions.live(id), self.shutters.counted.get_mut(&id)) else {
            self.shutters.counted.remove(&id);
            return;
        };
        counted.on_their_way.retain(|it| it.has_others());
        if counted.on_their_way.is_empty() {
            let Counted { number, count, .. } = *counted;
            self.shutters.counted.remove(&id);
            let answer = |session| Frame::Redeemed { session, number, count };
            self.write_about(self.sessions[s].parties, Some(Urgency::Normal), answer);
        }
    }
}
