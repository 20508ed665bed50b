//! Who holds certain objects.

use std::collections::BTreeSet;

use grano_wire::ObjectId;

use crate::host::Host;
use crate::ids::PeerId;
use crate::link::shutters::FacetLane;
use crate::node::endpoint::Endpoint;
use crate::steps::shutting_lanes::MOST_HOPS;

impl<H: Host> Endpoint<H> {
    /// The lanes that lead to these objects of a peer. Each holder is told of their end, as if she had watched.
    ///
    /// It looks at every export of that peer's links.
    pub fn watch_lanes_to(&mut self, peer: PeerId, objects: &BTreeSet<ObjectId>) -> Vec<FacetLane> {
        let mut lanes = Vec::new();
        for link in self.node.peers.links(peer, usize::MAX) {
            self.on(link, |link| {
                let rows = link.exports.scan(0, u32::MAX).0;
                let its = rows.filter(|(_, row)| link.sessions[row.session()].peer == peer);
                for export in its.map(|(export, _)| export).collect::<Vec<_>>() {
                    if let Some((lane, _target)) = link.exported_object(export)
                        && objects.contains(&lane.object)
                    {
                        let session = link.sessions.id(lane.session);
                        lanes.push(FacetLane { session, object: lane.object, hops: MOST_HOPS, only: None });
                        link.on_watch(export);
                    }
                }
            });
        }
        lanes
    }
}
