//! A neighbour's forwards that have left for another node when their facet's peer is removed or moves.
//!
//! She has no session, and so no mandate, and would see her reference break at once. So they go as notices under a gate
//! of that peer's (`membrane::recall`), and its removal revokes that gate first. A planned move revokes only that
//! of the calls, since its drain has waited for the one-way messages.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};

use grano_proto::{Stake, peer_removed};
use grano_wire::{Error, ErrorKind};
use grano_proto::dep::Mutex;

use super::Trail;
use crate::call::Upstream;
use crate::flat;
use crate::gate::{Gate, GateSpec, Gates};
use crate::peer::Peer;

/// A peer's gates for them. Few need any.
#[derive(Default)]
pub(crate) struct FarForwards(OnceLock<Box<Guards>>);

#[derive(Default)]
struct Guards {
    sends: Guard,
    /// A move that is called off replaces it.
    calls: Mutex<Guard>,
    /// The peer has been cut off, and some can still start.
    hide_removal: AtomicBool,
    /// How many put off the break of their caller's gates. See `late_break`.
    late_breaks: AtomicUsize,
}

struct Guard(Arc<Gate>, Gates);

impl Default for Guard {
    fn default() -> Self {
        let gate = Gate::new(GateSpec { is_membrane: true, ..GateSpec::default() });
        let gates = Gates::NONE.with(&gate).expect("one gate is not too many");
        Guard(gate, gates)
    }
}

impl FarForwards {
    fn guards(&self) -> &Guards {
        self.0.get_or_init(Box::default)
    }

    pub(super) fn late_breaks(&self) -> &AtomicUsize {
        &self.guards().late_breaks
    }

    pub(super) fn has_late_breaks(&self) -> bool {
        self.0.get().is_some_and(|it| it.late_breaks.load(SeqCst) > 0)
    }

    fn gate_of_calls(&self) -> Arc<Gate> {
        self.guards().calls.lock().0.clone()
    }
}

impl Trail {
    /// The guard for a forward of its that may leave this node.
    pub(super) fn far_guard(self: &Arc<Self>, stake: Stake) -> Option<Gates> {
        let first = Some(self.first()).filter(|it| matches!(it.came_by, Some(Upstream::Neighbour(_))))?;
        let host = first.host.upgrade()?;
        let guards = host.far_forwards.guards();
        Some(if stake.is_for_one_way() { guards.sends.1.clone() } else { guards.calls.lock().1.clone() })
    }
}

impl Peer {
    /// Closes `gate`, and returns whether a forward that has passed it can still start.
    fn recall_forwards(&self, gate: &Gate) -> bool {
        gate.close(Error::new(ErrorKind::Revoked, peer_removed().message()));
        !self.forwarded.lock().is_empty() && gate.is_draining()
    }

    /// For one that is about to move. Completes once no call that its facets have forwarded to another node for a
    /// neighbour can start. Later ones fail, until [`Self::resume_far_calls`].
    pub async fn recall_far_calls(&self) {
        let gate = self.far_forwards.gate_of_calls();
        if self.recall_forwards(&gate) {
            gate.drained().await;
        }
    }

    /// For one that stays after [`Self::recall_far_calls`] has completed.
    pub fn resume_far_calls(&self) {
        let fresh = Guard::default();
        let _closed = std::mem::replace(&mut *self.far_forwards.guards().calls.lock(), fresh);
    }

    /// For one whose turns have stopped. If any of those forwards can still start, this retires it once none can.
    pub(crate) fn retires_behind_forwards(self: &Arc<Self>, has_moved: bool) -> bool {
        let (vat, calls) = (&self.vat, self.far_forwards.gate_of_calls());
        // A planned move has waited for them already.
        if has_moved && calls.has_failed(vat.now()) {
            return false;
        }
        let mut gates = vec![self.far_forwards.guards().sends.0.clone(), calls];
        gates.retain(|gate| self.recall_forwards(gate));
        if gates.is_empty() {
            return false;
        }
        // Its ledger's next leader counts on its end, and only its neighbours may hear of that later.
        if has_moved || self.has_outstayed(vat.now()) {
            self.far_forwards.guards().hide_removal.store(true, SeqCst);
            vat.cut_off(vat.lock_all(), std::slice::from_ref(self));
        }
        let leaving = scopeguard::guard(self.clone(), |peer| {
            flat::run(move || {
                peer.far_forwards.guards().hide_removal.store(false, SeqCst);
                peer.vat.retire(std::slice::from_ref(&peer));
            });
        });
        let wait = async move {
            let _leaving = leaving;
            for gate in gates {
                gate.drained().await;
            }
        };
        vat.spawn(vat.workers.current().tasks.list(wait)).detach();
        true
    }

    /// Whether references to its objects have broken with its removal.
    #[inline]
    pub(crate) fn is_seen_removed(&self) -> bool {
        self.is_removed() && !self.far_forwards.0.get().is_some_and(|it| it.hide_removal.load(SeqCst))
    }
}
