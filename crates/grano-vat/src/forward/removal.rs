//! A neighbour's forwards that have left for another node when their facet's peer is removed.
//!
//! She has no session, and so no mandate, and would see her reference break at once. So they go as notices under a gate
//! of that peer's (`membrane::recall`), and its removal revokes that gate first.

use std::sync::{Arc, OnceLock};

use grano_proto::peer_removed;
use grano_wire::{Error, ErrorKind};

use super::Trail;
use crate::call::Upstream;
use crate::flat;
use crate::gate::{Gate, GateSpec, Gates};
use crate::peer::Peer;

/// A peer's gate for them. Few need one.
#[derive(Default)]
pub(crate) struct FarForwards(OnceLock<(Arc<Gate>, Gates)>);

impl FarForwards {
    fn gate(&self) -> &(Arc<Gate>, Gates) {
        self.0.get_or_init(|| {
            let gate = Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() });
            let gates = Gates::NONE.with(&gate).expect("one gate is not too many");
            (gate, gates)
        })
    }
}

impl Trail {
    /// The guard for its forwards that may leave this node.
    pub(super) fn far_guard(self: &Arc<Self>) -> Option<Gates> {
        let first = Some(self.first()).filter(|it| matches!(it.came_by, Some(Upstream::Neighbour(_))))?;
        Some(first.host.upgrade()?.far_forwards.gate().1.clone())
    }
}

impl Peer {
    /// For one whose turns have stopped. If any of those forwards can still start, this retires it once none can.
    pub(crate) fn retires_behind_forwards(self: &Arc<Self>) -> bool {
        let gate = self.far_forwards.gate().0.clone();
        gate.close(Error::new(ErrorKind::Revoked, peer_removed().message()));
        // Its ledger's next leader counts on the end of one that has outstayed its lease.
        if self.forwarded.lock().is_empty() || !gate.is_draining() || self.has_outstayed(self.vat.now()) {
            return false;
        }
        let vat = &self.vat;
        let leaving = scopeguard::guard(self.clone(), |peer| {
            flat::run(move || peer.vat.retire(std::slice::from_ref(&peer)));
        });
        let wait = async move {
            let _leaving = leaving;
            gate.drained().await;
        };
        vat.spawn(vat.workers.current().tasks.list(wait)).detach();
        true
    }
}
