//! Passing a Shut on to those who send through a facet. Their other references go on working.

use grano_wire::{Frame, ObjectId};

use crate::host::Host;
use crate::ids::{Lane, SessionId};
use crate::link::lines::Line;
use crate::link::log::Urgency;
use crate::link::shutters::AskingLane;
use crate::link::state::Link;
use crate::session::Parties;

/// A host can make up any number of objects.
const MOST_SHUT: usize = 4096;

/// The facet's node.
impl<H: Host> Link<H> {
    /// [`Self::open_lane`] must follow each call.
    pub(crate) fn shut_lane(&mut self, lane: (SessionId, ObjectId)) {
        let number = self.take_number();
        let asking = self.shutters.asking_lanes.entry(lane).or_insert(AskingLane {
            number,
            askers: 0,
            is_answered: false,
        });
        asking.askers += 1;
        if asking.askers == 1 {
            self.say_shut_lane(lane, number, true);
        }
    }

    pub(crate) fn open_lane(&mut self, lane: (SessionId, ObjectId)) {
        let Some(asking) = self.shutters.asking_lanes.get_mut(&lane) else { return };
        asking.askers -= 1;
        if let AskingLane { askers: 0, number, .. } = *asking {
            self.shutters.asking_lanes.remove(&lane);
            self.say_shut_lane(lane, number, false);
        }
    }

    fn say_shut_lane(&mut self, (session, object): (SessionId, ObjectId), number: u64, is_shut: bool) {
        if let Some(s) = self.sessions.live(session) {
            let frame = |session| Frame::ShutLane { session, object, number, is_shut };
            self.write_about(self.sessions[s].parties, Some(Urgency::Normal), frame);
        }
    }

    pub(crate) fn on_lane_sent(&mut self, parties: Parties, object: ObjectId, number: u64) {
        let Some(s) = self.named_session(parties) else { return };
        if let Some(asking) = self.shutters.asking_lanes.get_mut(&(self.sessions.id(s), object)) {
            asking.is_answered |= asking.number == number;
        }
    }

    /// Whether more may yet be queued in a lane that has been shut.
    pub(crate) fn awaits_lane(&self, (session, object): (SessionId, ObjectId)) -> bool {
        let Some(s) = self.sessions.live(session) else { return false };
        self.shutters.asking_lanes.get(&(session, object)).is_some_and(|it| !it.is_answered)
            || self.parked.first(Line::Object(Lane { session: s, object })).is_some()
    }
}

/// The sender.
impl<H: Host> Link<H> {
    pub(crate) fn on_shut_lane(&mut self, parties: Parties, object: ObjectId, number: u64, is_shut: bool) {
        match self.named_session(parties) {
            Some(s) if !is_shut => {
                self.shutters.shut_lanes.remove(&(self.sessions.id(s), object));
                self.host.has_room(&self.sessions[s].shared);
            }
            Some(s) if self.shutters.shut_lanes.len() < MOST_SHUT => {
                self.review_shut_lane((self.sessions.id(s), object), Some(number));
            }
            None if is_shut => self.say_lane_sent(parties, object, number),
            _ => {}
        }
    }

    /// Call it every tick.
    pub(crate) fn review_shut_lanes(&mut self) {
        for (lane, number) in
            self.shutters.shut_lanes.iter().map(|(&lane, &it)| (lane, it)).collect::<Vec<_>>()
        {
            self.review_shut_lane(lane, number);
        }
    }

    fn review_shut_lane(&mut self, lane @ (id, object): (SessionId, ObjectId), mut number: Option<u64>) {
        let Some(s) = self.sessions.find(id) else {
            self.shutters.shut_lanes.remove(&lane);
            return;
        };
        let (session, queue) = (&self.sessions[s], self.lanes.get(Lane { session: s, object }));
        let has_unwritten =
            session.unwritten_sends > 0 && queue.is_some_and(|it| it.is_waiting() || !it.started.is_empty());
        if let Some(number) = number.take_if(|_| !has_unwritten && H::unsent(&session.shared) == 0) {
            self.say_lane_sent(session.parties, object, number);
        }
        self.shutters.shut_lanes.insert(lane, number);
    }

    fn say_lane_sent(&mut self, parties: Parties, object: ObjectId, number: u64) {
        self.write_about(parties, Some(Urgency::Normal), |session| Frame::LaneSent {
            session,
            object,
            number,
        });
    }
}
