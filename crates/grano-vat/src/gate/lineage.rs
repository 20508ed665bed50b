//! The grants that a set of gates depends on. They are the same whichever nodes host those grants and the object.

use std::collections::BTreeSet;
use std::sync::Arc;

use grano_wire::{Lineage, MAX_GATES};

use super::model::{Gate, Gates};

impl Gate {
    fn told(&self) -> Option<&Lineage> {
        Some(self.held.as_ref()?.lineage.get()?)
    }

    /// The tag of the grant that it stands for on any node, or zero. Another node's rests on its word.
    pub fn grant(self: &Arc<Self>) -> u128 {
        let gate = self.original();
        gate.told().map_or(gate.lasting_tag(), |told| told.grant)
    }

    /// Whether that grant is in a ledger, so that it may have another gate later.
    pub(crate) fn is_lasting(self: &Arc<Self>) -> bool {
        let gate = self.original();
        let has_voucher =
            || gate.held.as_ref().and_then(|it| it.voucher.get()).is_some_and(|it| !it.is_empty());
        self.grant() != 0 && (gate.spec.tenure.is_some() || has_voucher())
    }

    /// Its shares, and its own grant if that is for first contact.
    pub(super) fn grants(&self) -> impl Iterator<Item = u128> {
        self.shares().iter().copied().chain(Some(self.lasting_tag()).filter(|&tag| tag != 0))
    }

    fn shares(&self) -> &[u128] {
        match self.told() {
            Some(told) => &told.shares,
            // Its account is among its ancestors.
            None if self.account().is_some() => &[],
            None if self.spec.tag != 0 && self.spec.is_membrane => std::slice::from_ref(&self.spec.tag),
            None => &[],
        }
    }
}

impl Gates {
    /// The tags of its membranes and all their ancestors. Another node's rest on its word, so it can add any.
    pub fn shares(&self) -> BTreeSet<u128> {
        self.iter().flat_map(|gate| gate.shares()).copied().collect()
    }

    /// The part of those that one grant accounts for, if it has that grant's gate.
    pub fn shares_of(&self, grant: u128) -> Option<impl Iterator<Item = &u128>> {
        let gate = self.iter().find(|gate| grant != 0 && gate.grant() == grant)?;
        Some(gate.spec.parents.iter().chain([gate]).flat_map(|gate| gate.shares()))
    }

    /// For one gate and its ancestors.
    pub(super) fn lineage(&self) -> Lineage {
        let grant = self.iter().next().map_or(0, Gate::grant);
        // No grant has that many ancestors. Whoever has made some up must not crowd out this node's own.
        let (held, own): (Vec<_>, Vec<_>) = self.iter().partition(|gate| gate.is_held());
        let (all, mut seen) = (own.into_iter().chain(held).flat_map(|gate| gate.shares()), BTreeSet::new());
        Lineage { grant, shares: all.copied().filter(|&it| seen.insert(it)).take(MAX_GATES).collect() }
    }
}
