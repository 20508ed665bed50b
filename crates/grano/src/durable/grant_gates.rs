//! The gates of a ledger's grants that are in use.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use grano_vat::{Error, ErrorKind, Gate, Gates, PublicKey};
use parking_lot::Mutex;

use super::grant_record::GrantKey;
use super::records::ObjectName;
use super::slots::shrink;
use crate::tickets::GrantId;

/// It keeps no gate alive. A gate keeps its ancestors', so a grant with none here has no descendant in use.
#[derive(Default)]
pub(super) struct GrantGates(Mutex<HashMap<GrantId, Row>>);

struct Row {
    host: PublicKey,
    /// See [`needed_instance`](super::grant_record::GrantRecord::needed_instance).
    instance: Option<u128>,
    /// The grant's object, if it is a facet whose foundations an earlier release did not record.
    unindexed: Option<Box<ObjectName>>,
    gate: Weak<Gate>,
}

pub(super) fn orphaned() -> Error {
    Error::new(ErrorKind::Revoked, "its ticket was minted under one whose object is no longer in memory")
}

impl GrantId {
    /// The grant that a [gate](grano_vat::GateSpec::tag) stands for, if any.
    pub fn of_gate_tag(tag: u128) -> Option<Self> {
        (tag != 0).then(|| Self(tag.to_be_bytes()))
    }

    pub(super) fn gate_tag(self) -> u128 {
        u128::from_be_bytes(self.0)
    }
}

impl GrantGates {
    /// The one gate that all live references from a grant share.
    pub fn get(&self, id: GrantId) -> Option<Arc<Gate>> {
        self.0.lock().get(&id)?.gate.upgrade()
    }

    /// For a grant that has no gate in use, under its host's [lock](super::term::Memory::grants).
    pub fn insert(
        &self,
        GrantKey { host, id }: GrantKey,
        instance: Option<u128>,
        gate: Arc<Gate>,
    ) -> Arc<Gate> {
        self.0.lock().insert(id, Row { host, instance, unindexed: None, gate: Arc::downgrade(&gate) });
        gate
    }

    /// The grant that a gate stands for, if it is in this table.
    pub fn grant_of(&self, gate: &Arc<Gate>) -> Option<GrantKey> {
        let id = GrantId::of_gate_tag(gate.spec().tag)?;
        let rows = self.0.lock();
        let row = rows.get(&id).filter(|row| row.gate.as_ptr() == Arc::as_ptr(gate))?;
        Some(GrantKey { host: row.host, id })
    }

    /// The objects that nothing can rebuild, among those of these gates' grants.
    pub fn instances(&self, gates: &Gates) -> Vec<u128> {
        let (ids, rows) =
            (gates.iter().filter_map(|gate| GrantId::of_gate_tag(gate.spec().tag)), self.0.lock());
        ids.filter_map(|id| rows.get(&id)?.instance).collect()
    }

    /// Says which facet must be restored before the descendants of this grant open, or that none must.
    pub fn set_unindexed(&self, id: GrantId, facet: Option<ObjectName>) {
        self.0.lock().entry(id).and_modify(|row| row.unindexed = facet.map(Box::new));
    }

    /// Those facets, among the objects of these gates' grants.
    pub fn unindexed(&self, gates: &Gates) -> Vec<(GrantKey, ObjectName)> {
        let (ids, rows) =
            (gates.iter().filter_map(|gate| GrantId::of_gate_tag(gate.spec().tag)), self.0.lock());
        let facet = |id, row: &Row| Some((GrantKey { host: row.host, id }, *row.unindexed.clone()?));
        ids.filter_map(|id| facet(id, rows.get(&id)?)).collect()
    }

    /// Closes the gates of the grants that were minted under one whose instance `is_lost`.
    pub fn close_orphans(&self, is_lost: impl Fn(u128) -> bool) {
        let rows = self.0.lock();
        let has_lost = |row: &&Row| row.gate.strong_count() > 0 && row.instance.is_some_and(&is_lost);
        let lost: HashSet<_> = rows.values().filter(has_lost).map(|row| row.gate.as_ptr()).collect();
        if lost.is_empty() {
            return;
        }
        let gates: Vec<_> = rows.values().filter_map(|row| row.gate.upgrade()).collect();
        drop(rows);
        let is_orphan =
            |gate: &&Arc<Gate>| gate.spec().parents.iter().any(|it| lost.contains(&Arc::as_ptr(it)));
        gates
            .iter()
            .filter(|gate| !gate.is_closed())
            .filter(is_orphan)
            .for_each(|gate| gate.close(orphaned()));
    }

    /// The gates of one peer's grants.
    pub fn of_host(&self, host: PublicKey) -> Vec<Arc<Gate>> {
        self.0.lock().values().filter(|row| row.host == host).filter_map(|row| row.gate.upgrade()).collect()
    }

    /// Forgets the gates that have been freed.
    pub fn sweep(&self) {
        let mut rows = self.0.lock();
        rows.retain(|_, row| row.gate.strong_count() > 0);
        shrink(&mut rows);
    }
}
