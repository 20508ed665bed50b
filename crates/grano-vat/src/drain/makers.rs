//! A leaving tenant's gates that have no ledger behind them, and that others' objects have gone out through.
//!
//! They close when she is removed, just after the cut. So her move marks them, and treats them like its ledger's.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use crate::gate::tenure::Tenure;
use crate::gate::{Gate, Gates};
use crate::mailbox::Delivery;
use crate::owed::Extent;
use crate::peer::Peer;
use crate::run::Effect;
use crate::vat::Vat;
use crate::workers::Whole;

impl Gate {
    pub(super) fn has_leaving_maker(&self) -> bool {
        self.is_maker_leaving.load(SeqCst) || self.spec().parents.have_leaving_maker()
    }
}

impl Gates {
    #[inline]
    pub(super) fn have_leaving_maker(&self) -> bool {
        self.iter().any(|it| it.is_maker_leaving.load(SeqCst))
    }
}

impl Peer {
    /// For one of its own gates, as it begins to answer for that or to leave.
    pub(crate) fn mark_if_leaving(&self, gate: &Gate) {
        let leaves_with = self.leaves_with.lock();
        let tenure = leaves_with.as_ref().filter(|_| gate.spec().tenure.is_none());
        if let Some(tenure) = tenure {
            tenure.note_named_gate();
            tenure.guards_neighbours.store(true, SeqCst);
            tenure.has_marked_gates.store(true, SeqCst);
        }
        gate.is_maker_leaving.store(tenure.is_some(), SeqCst);
    }

    fn set_leaving(&self, tenure: Option<&Arc<Tenure>>) {
        *self.leaves_with.lock() = tenure.cloned();
        self.own_gates().iter().for_each(|gate| self.mark_if_leaving(gate));
    }
}

impl Whole<'_> {
    /// A drained home keeps its tenants.
    fn removed_by(&self, extent: &Extent) -> Vec<Arc<Peer>> {
        let tenants = if extent.is_stop() { Vec::new() } else { self.peers_of(extent) };
        let tenants = tenants.into_iter().filter_map(|it| self.host.live_peer(it));
        tenants.filter(|it| extent.is_one_tenant() || it.kept_for.get().is_some()).collect()
    }

    pub(super) fn shut_makers_gates(&self, extent: &Extent) {
        self.removed_by(extent).iter().for_each(|it| it.set_leaving(extent.tenure()));
    }

    /// After a cut they close instead, since a sender would accept a message for a dead reference.
    pub(super) fn open_makers_gates(&mut self, extent: &Extent, has_cut: bool) {
        for peer in self.removed_by(extent) {
            if !has_cut {
                peer.set_leaving(None);
            } else if peer.leaves_with.lock().take().is_some() {
                self.host.push(Effect::Chore(Box::new(move || peer.close_gates())));
            }
        }
    }
}

impl Vat {
    /// Whether a one-way message is queued behind such a gate.
    pub(super) fn owes_behind_makers_gates(&self, tenure: &Tenure) -> bool {
        let is_meant = |it: &Delivery| it.token.is_some() && it.target.gates().have_leaving_maker();
        tenure.has_marked_gates.load(SeqCst)
            && self.lock_all().tenants().any(|it| it.mailbox.startable().any(is_meant))
    }
}
