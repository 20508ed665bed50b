//! Following the waits of facets from node to node, since no node sees the whole of a ring.

use grano_wire::{Frame, ObjectId, Probe};

use crate::host::Host;
use crate::ids::Import;
use crate::link::log::Urgency;
use crate::link::state::Link;
use crate::session::Parties;

impl<H: Host> Link<H> {
    pub(crate) fn say_stuck(&mut self, Import { session, object, .. }: Import, probe: Probe) {
        let Some(s) = self.sessions.live(session) else { return };
        let parties = self.sessions[s].parties;
        self.write_about(parties, Some(Urgency::Normal), |session| Frame::Stuck { session, object, probe });
    }

    pub(crate) fn on_stuck(&mut self, parties: Parties, object: ObjectId, probe: Probe) {
        if let Some(s) = self.named_session(parties) {
            self.host.stuck(&self.sessions[s].shared, object, probe);
        }
    }
}
