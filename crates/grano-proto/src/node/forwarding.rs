//! A facet's forwards, which end with their caller's reference. See `steps::mandates`.

use std::sync::Arc;

use grano_wire::PartyId;

use crate::host::Host;
use crate::ids::SessionId;
use crate::mandate::{Mandate, Phase, Unstarted};
use crate::node::endpoint::Endpoint;

impl<H: Host> Endpoint<H> {
    /// Counts the forward of a message whose method is running. Also returns whether it may leave this node at once.
    pub fn count_forward(
        &mut self,
        session: SessionId,
        party: Option<PartyId>,
        is_send: bool,
    ) -> (Unstarted, bool) {
        let count = |(mandate, may_leave): (Arc<Mandate>, bool)| (mandate.count(is_send), may_leave);
        let counted = self.on(session.link, |link| link.mandate((session, party)).map(count)).flatten();
        counted.unwrap_or_else(|| count((Mandate::new(((session, party), 0), Phase::Withdrawn), true)))
    }

    /// Whether it may by now. Ask again after [`Host::has_room`], or a tick.
    pub fn announce_forwards(&mut self, session: SessionId) -> bool {
        self.on(session.link, |link| link.announce_forwards(session)).unwrap_or(true)
    }

    /// Whether a caller has yet to hear that this call was refused, and still can. Ask again likewise.
    pub fn awaits_hearing(&mut self, session: SessionId, party: Option<PartyId>, question: u64) -> bool {
        self.on(session.link, |link| link.awaits_hearing((session, party), question)).unwrap_or_default()
    }
}
