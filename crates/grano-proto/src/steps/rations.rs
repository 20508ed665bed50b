//! Carries [rations](Ration) from a host that is behind to its senders, who keep to them.
//!
//! The windows of `credit` bound memory, and know nothing of how long a message takes. A ration bounds the wait.

use std::time::Duration;

use grano_wire::{Frame, ObjectId, Payload, Ration, Result, Time};

use crate::allowance::{Allowance, Claim, Room};
use crate::endpoint::Endpoint;
use crate::host::{Described, Host};
use crate::ids::{Import, Lane, SessionId};
use crate::link::log::Urgency;
use crate::rules::mark;
use crate::session::Parties;

/// A ration that is not renewed for this long ends, so an outage refuses nothing.
const LAPSE: Duration = Duration::from_secs(1);
/// A host can make up any number of objects.
const MOST_FOR_OBJECTS: usize = 4096;

/// The sender's side.
impl<H: Host> Endpoint<H> {
    /// The key of the allowance that a lane draws on: its own, or else its session's.
    #[inline]
    pub(crate) fn allowance_key(&self, lane: Lane) -> Option<(SessionId, Option<ObjectId>)> {
        let allowances = &self.links[self.sessions[lane.session].link].allowances;
        if allowances.is_empty() {
            return None;
        }
        let session = self.session_id(lane.session);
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
        let session = &self.sessions[lane.session];
        let is_gift = |cap| matches!(self.host.describe(cap, &session.shared), Described::Import(it, ..) if it.session != key.0);
        let (allowance, _) = self.links[session.link].allowances.get_mut(&key).expect("just found");
        allowance.take(lane.object, || is_first_use || payload.caps.iter().any(is_gift))
    }

    /// Whether the next message on this import is within its ration. If so, it keeps its place there.
    pub fn promise_ration(&mut self, import: Import, claim: &mut Claim) -> Room {
        let Some(s) = self.live_session(import.session) else { return Room::Promised };
        let Some(key) = self.allowance_key(Lane { session: s, object: import.object }) else {
            return Room::Promised;
        };
        let (allowance, _) = self.links[self.sessions[s].link].allowances.get_mut(&key).expect("just found");
        allowance.promise(import.object, claim)
    }

    pub(crate) fn on_pace(
        &mut self,
        l: u32,
        parties: Parties,
        object: Option<ObjectId>,
        ration: Option<Ration>,
    ) {
        let Some(s) = self.named_session(l, parties) else { return };
        let (key, until) = ((self.session_id(s), object), self.host.now() + LAPSE);
        self.host.has_room(&self.sessions[s].shared);
        let link = &mut self.links[l];
        let Some(mut ration) = ration else { return drop(link.allowances.remove(&key)) };
        // What an outage has held up reaches the host bit by bit, like a load that lasts.
        ration.is_firm &= !link.log.pace.rounds.is_after_outage();
        if let Some((allowance, end)) = link.allowances.get_mut(&key) {
            allowance.renew(ration);
            *end = until;
        } else if object.is_none() || link.allowances.len() < MOST_FOR_OBJECTS {
            link.allowances.insert(key, (Allowance::new(ration), until));
        }

        let in_lane = |object| self.queue(Lane { session: s, object }).map_or(0, |queue| queue.waiters.len());
        let in_session = || {
            let own = (key.0, Some(ObjectId(0)))..=(key.0, Some(ObjectId(u64::MAX)));
            let own = self.links[l].allowances.range(own).filter_map(|(key, _)| key.1);
            self.sessions[s].waiters.saturating_sub(own.map(in_lane).sum())
        };
        let messages = object.map_or_else(in_session, in_lane) as u32;
        if messages > 0 {
            self.write_about(l, parties, Some(Urgency::Normal), |session| Frame::Waiting {
                session,
                object,
                messages,
            });
        }
    }

    /// Call it every tick.
    pub(crate) fn end_old_rations(&mut self, l: u32, now: Time) {
        let ended = self.links[l].allowances.extract_if(.., |_, (_, until)| *until <= now);
        for s in ended.filter_map(|((session, _), _)| self.sessions.find(session.0)) {
            self.host.has_room(&self.sessions[s].shared);
        }
    }
}

/// The host's side.
impl<H: Host> Endpoint<H> {
    /// Gives a session its ration for one object or for all the others, or ends that. It must be renewed each tick.
    pub fn give_ration(&mut self, session: SessionId, object: Option<ObjectId>, ration: Option<Ration>) {
        let Some(s) = self.live_session(session) else { return };
        mark("a host gave a sender its ration");
        let (l, parties) = (self.sessions[s].link, self.sessions[s].parties);
        self.write_about(l, parties, Some(Urgency::Normal), |session| Frame::Pace {
            session,
            object,
            ration,
        });
    }

    pub(crate) fn on_waiting(&mut self, l: u32, parties: Parties, object: Option<ObjectId>, messages: u32) {
        if let Some(s) = self.named_session(l, parties) {
            self.host.waits_at_sender(&self.sessions[s].shared, object, messages);
        }
    }
}
