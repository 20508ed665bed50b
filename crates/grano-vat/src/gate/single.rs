//! One gate: opening it, closing it, and waiting for what had passed it.

use std::fmt;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use grano_proto::rules::Rule;
use grano_wire::{Error, GateName, PublicKey, Result, Time};

use super::model::{Gate, GateSpec, Gates, Held, Row, next_serial};
use crate::gate::expiry::Expiry;
use crate::gate::tenure::Tenure;
use crate::gate::term::Term;
use crate::wait::{notify_all, until};

impl Gate {
    /// An open gate.
    pub fn new(spec: GateSpec) -> Arc<Gate> {
        Gate::with_terms(spec, None)
    }

    pub(crate) fn with_terms(spec: GateSpec, held: Option<Held>) -> Arc<Gate> {
        Arc::new(Gate::open(spec, held))
    }

    pub(super) fn open(spec: GateSpec, held: Option<Held>) -> Gate {
        let (closing, rows, draining, name, maker, stand_in, is_stand_in) = Default::default();
        Gate {
            expires: Expiry::at(spec.expires.unwrap_or(Time::NEVER)),
            spec,
            serial: next_serial(),
            closing,
            rows,
            draining,
            held: held.map(Box::new),
            name,
            maker,
            is_maker_leaving: false.into(),
            stand_in,
            is_stand_in,
            purpose: None,
        }
    }

    /// What to add when another node names this gate. Anyone who has learnt its name can, so a reference must not
    /// come to pass for one that was fetched through it. See [`Gates::proven`].
    pub fn stand_in(self: &Arc<Self>) -> Result<Arc<Gate>> {
        let parents = Gates::NONE.with(self)?;
        if self.is_stand_in || !parents.row().is_some_and(|row| row.has_tag) {
            return Ok(self.clone());
        }
        let parents = parents.claimed();
        let mut known = self.stand_in.lock();
        Ok(known.upgrade().unwrap_or_else(|| {
            let spec = GateSpec { parents, is_membrane: true, host: self.spec.host, ..GateSpec::default() };
            let mut gate = Gate::open(spec, None);
            (gate.is_stand_in, gate.maker) = (true, self.maker.clone());
            let gate = Arc::new(gate);
            *known = Arc::downgrade(&gate);
            gate
        }))
    }

    pub(crate) fn is_stand_in(&self) -> bool {
        self.is_stand_in
    }

    /// The gate that this one stands in for, or else itself.
    pub fn original(self: &Arc<Self>) -> &Arc<Gate> {
        self.spec.parents.iter().next().filter(|_| self.is_stand_in).unwrap_or(self)
    }

    /// Whether it stands for a gate that another node made.
    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    /// Whether it can be revoked, but spreads to nothing that crosses it.
    pub fn is_first_contact(&self) -> bool {
        !self.spec.is_membrane && (self.spec.tag != 0 || self.is_held())
    }

    /// What its maker calls it, if that is another node.
    pub fn held_as(&self) -> Option<GateName> {
        self.held.as_ref().and(self.name.get()).map(|named| named.0)
    }

    /// What names it after a restart, or no bytes if it lives only in memory. No node has to be asked.
    pub fn voucher(self: &Arc<Self>) -> Result<Vec<u8>> {
        let Self { held, spec, .. } = &**self.original();
        match (held, spec.tenure.as_ref().and_then(|tenure| tenure.notary.get())) {
            (Some(held), _) => Ok(held.voucher.get().map(|it| it.to_vec()).unwrap_or_default()),
            (None, Some(notary)) if spec.tag != 0 => notary.voucher(self.original()),
            (None, _) => Ok(Vec::new()),
        }
    }

    /// False while another node's gate waits for its maker's word.
    pub(crate) fn is_answered(&self) -> bool {
        self.held.as_ref().is_none_or(|held| held.term.has_begun())
    }

    /// Whether it is known to be the gate of another peer of this node.
    pub fn is_of_another_than(&self, peer: &PublicKey) -> bool {
        self.sharer().is_some_and(|sharer| sharer != peer)
    }

    /// The peer of this node whose gate it is known to be.
    pub(crate) fn sharer(&self) -> Option<&PublicKey> {
        self.spec.host.as_ref().or(self.maker.get())
    }

    /// Its own, and its ancestors'.
    pub(crate) fn tenures(&self) -> impl Iterator<Item = &Arc<Tenure>> {
        self.spec.tenure.iter().chain(self.spec.parents.tenures())
    }

    pub(super) fn terms(&self) -> impl Iterator<Item = &Arc<Term>> {
        self.held.iter().map(|held| &held.term)
    }

    /// Whether it has closed, expired, lapsed or lost its ledger. Its ancestors do not count.
    pub(crate) fn has_failed(&self, now: Time) -> bool {
        self.closing.get().is_some()
            || self.expires.has_passed(now)
            || self.spec.tenure.as_ref().is_some_and(|tenure| tenure.is_ended())
            || self.terms().any(|term| term.failure(now).is_some())
    }

    /// What it was made with.
    pub fn spec(&self) -> &GateSpec {
        &self.spec
    }

    /// Clears no more turns. Await [`Gate::drained`] before telling anyone so.
    pub fn close(&self, why: Error) {
        let (why, _) = self.closing.get_or_init(|| (why, next_serial()));
        // A row that is closed already is no place to stop: whoever closed it may not have finished.
        self.visit_rows(|row| {
            row.close(why);
            if row.is_in_use() {
                self.draining.lock().push(Arc::downgrade(row));
            }
            Rule::CloseWholeSet.holds()
        });
    }

    /// Visits the rows that have it, each before those that add to it, if `visit` says to go on to them.
    fn visit_rows(&self, mut visit: impl FnMut(&Arc<Row>) -> bool) {
        let mut next: Vec<_> = self.rows.lock().values().cloned().collect();
        while let Some(weak) = next.pop() {
            if let Some(row) = weak.upgrade().filter(&mut visit) {
                next.extend(row.children.lock().values().cloned());
            }
        }
    }

    /// Has it expire at another time, unless it has expired. Other nodes that hold it are told.
    pub fn move_expiry(&self, to: Time, now: Time) {
        if self.expires.move_to(to, now) {
            self.visit_rows(|row| row.follow_expiry(now));
        }
    }

    /// Whether it or an ancestor has expired. That is final.
    pub fn has_expired(&self, now: Time) -> bool {
        self.expires.has_passed(now) || self.spec.parents.row().is_some_and(|row| row.expires.has_passed(now))
    }

    /// Whether [`Gate::close`] was called, on it or on an ancestor.
    pub fn is_closed(&self) -> bool {
        self.closing.get().is_some() || self.spec.parents.row().is_some_and(Row::is_closed)
    }

    /// Whether it was called on this very gate.
    pub fn is_closed_itself(&self) -> bool {
        self.closing.get().is_some()
    }

    /// Whether anything was still passing it when it was closed.
    pub(crate) fn is_draining(&self) -> bool {
        !self.draining.lock().is_empty()
    }

    /// After [`Gate::close`], waits until every turn that was cleared before it has started, on any node.
    pub async fn drained(&self) {
        let rows: Vec<_> = self.draining.lock().clone();
        for row in rows.iter().filter_map(Weak::upgrade) {
            let is_quiet = || row.is_quiet() || !Rule::AwaitClearedTurns.holds();
            until(&row.changed, || is_quiet() && row.lent.load(SeqCst) == 0).await;
        }
    }

    /// Takes the turns that are still in their synchronous part to have started. What they answer is then judged.
    pub(crate) fn stop_waiting_for_turns(&self) {
        let rows: Vec<_> = self.draining.lock().clone();
        for row in rows.iter().filter_map(Weak::upgrade) {
            row.quiet.store(true, SeqCst);
            notify_all(&row.changed);
        }
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        self.spec.parents.drop_flat();
    }
}

impl fmt::Debug for Gate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.limit() {
            Some(limit) => limit.fmt(f),
            None => write!(f, "Gate({:x})", self.spec.tag),
        }
    }
}
