//! Carries [rations](Ration) from a host that is behind to its senders, who keep to them.
//!
//! The windows of `credit` bound memory, and know nothing of how long a message takes. A ration bounds the wait.

use std::time::Duration;

use grano_wire::{Frame, ObjectId, Payload, Ration, Result, Time, Unsent};

use crate::allowance::{Allowance, Claim, Room};
use crate::host::{Described, Host};
use crate::ids::{Import, Lane, SessionId};
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::rules::mark;
use crate::session::Parties;

/// A ration that is not renewed for this long ends, so an outage refuses nothing.
const LAPSE: Duration = Duration::from_secs(1);
/// A host can make up any number of objects.
const MOST_FOR_OBJECTS: usize = 4096;

/// The sender's side.
impl<H: Host> Link<H> {
    /// The key of the allowance that a lane draws on: its own, or else its session's.
    #[inline]
    pub(crate) fn allowance_key(&self, lane: Lane) -> Option<(SessionId, Option<ObjectId>)> {
        let allowances = &self.allowances;
        if allowances.is_empty() {
            return None;
        }
        let session = self.sessions.id(lane.session);
        [(session, Some(lane.object)), (session, None)].into_iter().find(|key| allowances.contains_key(key))
    }

    /// Counts a message against its ration, or fails. `is_first_use` says that it is piped on a redemption.
    #[inline]
    pub(crate) fn take_ration(
        &mut self,
        lane: Lane,
        payload: &Payload<H::Cap>,
        is_first_use: bool,
    ) -> Result<()> {
        let Some(key) = self.allowance_key(lane) else { return Ok(()) };
        self.sessions[lane.session].note_total(self.last_tick);
        let session = &self.sessions[lane.session];
        let is_gift = |cap| matches!(self.host.describe(cap, &session.shared), Described::Import { import: it, .. } if it.session != key.0);
        let (allowance, _) = self.allowances.get_mut(&key).expect("just found");
        allowance.take(lane.object, || is_first_use || payload.caps.iter().any(is_gift))
    }

    pub(crate) fn promise_ration(&mut self, import: Import, claim: &mut Claim) -> Room {
        let Some(s) = self.sessions.live(import.session) else { return Room::Promised };
        let lane = Lane { session: s, object: import.object };
        let room = match self.allowance_key(lane) {
            Some(key) => self.allowances.get_mut(&key).expect("just found").0.promise(import.object, claim),
            None => self.take_place_in_queue(s, claim),
        };
        if room == Room::Promised {
            self.outlet.promise(lane);
        }
        room
    }

    pub(crate) fn on_pace(&mut self, parties: Parties, object: Option<ObjectId>, ration: Option<Ration>) {
        let Some(s) = self.named_session(parties) else { return };
        let (key, until) = ((self.sessions.id(s), object), self.host.now() + LAPSE);
        self.host.has_room(&self.sessions[s].shared);
        let Some(mut ration) = ration else { return drop(self.allowances.remove(&key)) };
        let is_after_outage = self.log.pace.rounds.is_after_outage();
        let (swell, delay) =
            (self.sessions[s].note_total(self.last_tick), self.node.config.quotas.queue_delay);
        ration.is_firm = ration.is_firm && !is_after_outage && swell.confirms_overload(delay, self.last_tick);
        if let Some((allowance, end)) = self.allowances.get_mut(&key) {
            allowance.renew(ration);
            *end = until;
        } else if object.is_none() || self.allowances.len() < MOST_FOR_OBJECTS {
            self.allowances.insert(key, (Allowance::new(ration), until));
        }

        let in_lane =
            |object| self.lanes.get(Lane { session: s, object }).map_or(0, |queue| queue.waiters.len());
        let in_session = || {
            let own = (key.0, Some(ObjectId(0)))..=(key.0, Some(ObjectId(u64::MAX)));
            let own = self.allowances.range(own).filter_map(|(key, _)| key.1);
            self.sessions[s].waiters.saturating_sub(own.map(in_lane).sum())
        };
        let messages = object.map_or_else(in_session, in_lane) as u32;
        let unsent = Unsent { messages, is_after_outage };
        if unsent != Unsent::default() {
            self.write_about(parties, Some(Urgency::Normal), |session| Frame::Waiting {
                session,
                object,
                unsent,
            });
        }
    }

    /// Call it every tick.
    pub(crate) fn end_old_rations(&mut self, now: Time) {
        let ended = self.allowances.extract_if(.., |_, (_, until)| *until <= now);
        for s in ended.filter_map(|((session, _), _)| self.sessions.find(session)) {
            self.host.has_room(&self.sessions[s].shared);
        }
    }
}

/// The host's side.
impl<H: Host> Link<H> {
    pub(crate) fn give_ration(
        &mut self,
        session: SessionId,
        object: Option<ObjectId>,
        ration: Option<Ration>,
    ) {
        let Some(s) = self.sessions.live(session) else { return };
        mark("a host gave a sender its ration");
        let parties = self.sessions[s].parties;
        self.write_about(parties, Some(Urgency::Normal), |session| Frame::Pace { session, object, ration });
    }

    pub(crate) fn on_waiting(&mut self, parties: Parties, object: Option<ObjectId>, unsent: Unsent) {
        if let Some(s) = self.named_session(parties) {
            self.host.waits_at_sender(&self.sessions[s].shared, object, unsent);
        }
    }
}
