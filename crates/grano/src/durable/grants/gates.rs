//! The gates of a ledger's grants that are in use.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use grano_vat::{Error, ErrorKind, Gate, Gates, PublicKey, Time, Vat};
use grano_vat::dep::Mutex;
use tokio::sync::Notify;

use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::ObjectName;
use crate::durable::slots::shrink;
use crate::tickets::GrantId;

/// It keeps no gate alive. A gate keeps its ancestors', so a grant with none here has no descendant in use.
#[derive(Default)]
pub(in crate::durable) struct GrantGates {
    rows: Mutex<HashMap<GrantId, Row>>,
    /// By which their expiries were last worked out.
    clocks: Mutex<Option<Clocks>>,
    /// A deletion has left the rest of its work to the sweep. See `suspension`.
    pub has_suspended: Notify,
}

/// One moment on both of the node's clocks. A grant expires by the first, and its gate by the second.
#[derive(Clone, Copy)]
struct Clocks {
    date: SystemTime,
    now: Time,
}

/// The clocks can seem to differ by this much without having been set, since they are read one after the other.
const LEAST_STEP: Duration = Duration::from_millis(10);

impl Clocks {
    fn read(vat: &Vat) -> Self {
        loop {
            // A thread that was held up between the two would see a step.
            let (now, date) = (vat.now(), vat.date());
            if vat.now() - now < LEAST_STEP / 2 {
                return Self { date, now };
            }
        }
    }

    fn time_of(self, date: SystemTime) -> Time {
        let left = date.duration_since(self.date).unwrap_or_default();
        Time(self.now.0.saturating_add(left.as_nanos().try_into().unwrap_or(u64::MAX)))
    }

    fn agrees_with(self, earlier: Self) -> bool {
        let expected = earlier.date + (self.now - earlier.now);
        self.date.duration_since(expected).unwrap_or_else(|behind| behind.duration()) < LEAST_STEP
    }
}

struct Row {
    host: PublicKey,
    /// See [`needed_instance`](crate::durable::grants::record::GrantRecord::needed_instance).
    instance: Option<u128>,
    /// The grant's object, if it is a facet that may have lost its foundation: an earlier release did not record that,
    /// or its deletion is unfinished.
    doubted: Option<Box<ObjectName>>,
    expiry: Option<SystemTime>,
    gate: Weak<Gate>,
    /// Those that it has replaced, which had failed with no revocation. Other nodes may not have heard yet.
    earlier: Vec<Weak<Gate>>,
}

impl Row {
    fn gates(&self) -> impl Iterator<Item = Arc<Gate>> {
        self.earlier.iter().chain([&self.gate]).filter_map(Weak::upgrade)
    }
}

pub(in crate::durable) fn orphaned() -> Error {
    Error::new(ErrorKind::Revoked, "its ticket was minted under one whose object is no longer in memory")
}

impl GrantId {
    /// The grant that a [gate](grano_vat::GateSpec::tag) stands for, if any.
    pub fn of_gate_tag(tag: u128) -> Option<Self> {
        (tag != 0).then(|| Self(tag.to_be_bytes()))
    }

    pub(crate) fn gate_tag(self) -> u128 {
        u128::from_be_bytes(self.0)
    }
}

impl LeaderTerm {
    /// The one gate that all live references from a grant share. One from its host's earlier term is not that.
    pub fn gate_in_use(&self, GrantKey { host, id }: GrantKey) -> Option<Arc<Gate>> {
        let gate = self.gates.rows.lock().get(&id)?.gate.upgrade()?;
        Arc::ptr_eq(gate.spec().tenure.as_ref()?, &self.tenure_of(host)?).then_some(gate)
    }
}

impl GrantGates {
    /// A grant's gate, and those that it has replaced. A revocation must wait for them all.
    pub fn all(&self, id: GrantId) -> Vec<Arc<Gate>> {
        self.rows.lock().get(&id).into_iter().flat_map(Row::gates).collect()
    }

    /// For a grant that has no gate fit for use, under its host's [lock](crate::durable::leadership::term::Memory::grants).
    pub fn insert(
        &self,
        GrantKey { host, id }: GrantKey,
        instance: Option<u128>,
        gate: Arc<Gate>,
    ) -> Arc<Gate> {
        let mut rows = self.rows.lock();
        let earlier = rows.remove(&id).into_iter().flat_map(|row| row.earlier.into_iter().chain([row.gate]));
        let earlier = earlier.filter(|gate| gate.strong_count() > 0).collect();
        rows.insert(
            id,
            Row { host, instance, doubted: None, expiry: None, gate: Arc::downgrade(&gate), earlier },
        );
        gate
    }

    /// Has a gate that was just inserted end on that date, however the wall clock is set meanwhile.
    pub fn expire_on(&self, id: GrantId, gate: &Gate, date: SystemTime, vat: &Vat) {
        let mut clocks = self.clocks.lock();
        self.rows.lock().entry(id).and_modify(|row| row.expiry = Some(date));
        gate.move_expiry(clocks.get_or_insert_with(|| Clocks::read(vat)).time_of(date), vat.now());
    }

    /// Moves the gates' expiries if the wall clock has been set.
    pub fn follow_wall_clock(&self, vat: &Vat) {
        let mut known = self.clocks.lock();
        let Some(known) = known.as_mut() else { return };
        let clocks = Clocks::read(vat);
        if !clocks.agrees_with(*known) {
            *known = clocks;
            let expiring = |row: &Row| row.expiry.and_then(|date| Some((date, row.gate.upgrade()?)));
            let gates: Vec<_> = self.rows.lock().values().filter_map(expiring).collect();
            gates.iter().for_each(|(date, gate)| gate.move_expiry(clocks.time_of(*date), clocks.now));
        }
    }

    /// The grant that a gate stands for, if it is in this table.
    pub fn grant_of(&self, gate: &Arc<Gate>) -> Option<GrantKey> {
        let id = GrantId::of_gate_tag(gate.spec().tag)?;
        let rows = self.rows.lock();
        let row = rows
            .get(&id)
            .filter(|row| row.earlier.iter().chain([&row.gate]).any(|it| it.as_ptr() == Arc::as_ptr(gate)))?;
        Some(GrantKey { host: row.host, id })
    }

    /// The objects that nothing can rebuild, among those of these gates' grants.
    pub fn instances(&self, gates: &Gates) -> Vec<u128> {
        let (ids, rows) =
            (gates.iter().filter_map(|gate| GrantId::of_gate_tag(gate.spec().tag)), self.rows.lock());
        ids.filter_map(|id| rows.get(&id)?.instance).collect()
    }

    /// Says which facet must be restored before the descendants of this grant open, or that none must.
    pub fn set_doubted(&self, id: GrantId, facet: Option<ObjectName>) {
        self.rows.lock().entry(id).and_modify(|row| row.doubted = facet.map(Box::new));
    }

    /// Those facets, among the objects of these gates' grants.
    pub fn doubted(&self, gates: &Gates) -> Vec<(GrantKey, ObjectName)> {
        let (ids, rows) =
            (gates.iter().filter_map(|gate| GrantId::of_gate_tag(gate.spec().tag)), self.rows.lock());
        let facet = |id, row: &Row| Some((GrantKey { host: row.host, id }, *row.doubted.clone()?));
        ids.filter_map(|id| facet(id, rows.get(&id)?)).collect()
    }

    /// Closes the gates of the grants that were minted under one whose instance `is_lost`.
    pub fn close_orphans(&self, is_lost: impl Fn(u128) -> bool) {
        let rows = self.rows.lock();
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
        self.rows.lock().values().filter(|row| row.host == host).flat_map(Row::gates).collect()
    }

    /// Forgets the gates that have been freed.
    pub fn sweep(&self) {
        let mut rows = self.rows.lock();
        rows.retain(|_, row| row.earlier.iter().chain([&row.gate]).any(|gate| gate.strong_count() > 0));
        shrink(&mut rows);
    }
}
