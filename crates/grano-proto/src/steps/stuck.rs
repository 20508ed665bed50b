//! Following the waits of facets from node to node, since no node sees the whole of a ring.

use grano_wire::{Frame, ObjectId, Probe};

use crate::endpoint::Endpoint;
use crate::host::Host;
use crate::ids::Import;
use crate::link::log::Urgency;
use crate::session::Parties;

impl<H: Host> Endpoint<H> {
    /// Tells an import's host that a forward waits for room there.
    pub fn say_stuck(&mut self, Import { session, object, .. }: Import, probe: Probe) {
        let Some(s) = self.live_session(session) else { return };
        let (l, parties) = (self.sessions[s].link, self.sessions[s].parties);
        self.write_about(l, parties, Some(Urgency::Normal), |session| Frame::Stuck {
            session,
            object,
            probe,
        });
    }

    pub(crate) fn on_stuck(&mut self, l: u32, parties: Parties, object: ObjectId, probe: Probe) {
        if let Some(s) = self.named_session(l, parties) {
            self.host.stuck(&self.sessions[s].shared, object, probe);
        }
    }
}
