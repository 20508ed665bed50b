//! A row sums up what all the gates of its set say.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use grano_wire::{Error, Time, prefetch};

use super::model::{Gate, GateSpec, Gates, Row, next_serial};
use crate::gate::Proof;
use crate::gate::expiry::Expiry;
use crate::gate::tenure::Tenure;
use crate::wait::notify_all;

impl Row {
    pub(super) fn new(rest: &Gates, gate: &Arc<Gate>, proof: Proof) -> Row {
        let (GateSpec { tenure, tag, is_membrane, .. }, above) = (&gate.spec, rest.row());
        let known = || above.into_iter().flat_map(Row::tenures);
        let new = tenure.iter().filter(|new| !known().any(|old| Arc::ptr_eq(old, new)));
        let mut tenures = known().chain(new).cloned();
        let terms = above.map_or(&[][..], |row| &row.terms);
        let new_terms = gate.terms().filter(|new| !terms.iter().any(|old| Arc::ptr_eq(old, new)));
        let (starting, lent, closed, quiet, membranes, reason, changed, charge, children) =
            Default::default();
        Row {
            starting,
            closed,
            quiet,
            has_membrane: *is_membrane || rest.has_membrane(),
            has_tag: *tag != 0 || above.is_some_and(|row| row.has_tag),
            proof,
            has_claim: proof != Proof::Proven || rest.has_claim(),
            held: above.map_or(0, |row| row.held) + u8::from(gate.is_held()),
            roles: above.map_or(0, |row| row.roles) + u8::from(gate.role().is_some()),
            expires: Expiry::at(Time::NEVER),
            tenure: tenures.next(),
            other_tenures: tenures.collect(),
            terms: terms.iter().chain(new_terms).cloned().collect(),
            lent,
            membranes,
            served_as: 0.into(),
            gate: gate.clone(),
            rest: rest.clone(),
            len: rest.len() + 1,
            serial: next_serial(),
            reason,
            found_dead: OnceLock::new(),
            changed,
            charge,
            children,
        }
    }

    #[inline]
    pub(super) fn tenures(&self) -> impl Iterator<Item = &Arc<Tenure>> {
        self.tenure.iter().chain(&self.other_tenures)
    }

    #[inline]
    pub(super) fn is_closed(&self) -> bool {
        self.closed.load(SeqCst)
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.starting.load(SeqCst) > 0 || self.lent.load(SeqCst) > 0
    }

    /// Takes the earliest expiry of its gates. Returns whether that has moved.
    pub(super) fn follow_expiry(&self, now: Time) -> bool {
        // So that an older reading is not stored last.
        let alone = self.children.lock();
        let above = self.rest.row().map_or(Time::NEVER, |row| row.expires.time());
        let has_moved = self.expires.move_to(self.gate.expires.time().min(above), now);
        drop(alone);
        if has_moved && self.changed.total_listeners() > 0 {
            notify_all(&self.changed);
        }
        has_moved
    }

    pub(super) fn close(&self, why: &Error) {
        self.reason.get_or_init(|| why.clone());
        self.closed.store(true, SeqCst);
        // A waiter listens before it looks.
        if self.changed.total_listeners() > 0 {
            notify_all(&self.changed);
        }
    }

    /// Once true it stays so, although refused turns go on entering and leaving.
    #[inline]
    pub(super) fn is_quiet(&self) -> bool {
        let is_shut = self.is_closed()
            || self.tenures().any(|tenure| tenure.is_ended())
            || self.terms.iter().any(|term| term.is_over());
        if is_shut && self.starting.load(SeqCst) == 0 {
            self.quiet.store(true, SeqCst);
        }
        is_shut && self.quiet.load(SeqCst)
    }
}

/// Hints for a message that will pass these gates.
impl Gates {
    /// The row's counts, and the fields that every message reads.
    #[inline]
    pub(crate) fn prefetch(&self) {
        if let Some(row) = &self.0 {
            prefetch::shared_up_to(&**row, std::mem::offset_of!(Row, lent));
        }
    }

    /// Once the row has been loaded.
    #[inline]
    pub(crate) fn prefetch_tenure(&self) {
        self.row().and_then(|row| row.tenure.as_deref()).into_iter().for_each(Tenure::prefetch);
    }
}

impl Drop for Row {
    fn drop(&mut self) {
        // Another row may have taken its place already.
        let (mut rows, place) = (self.gate.rows.lock(), (self.rest.serial(), self.proof.number()));
        if rows.get(&place).is_some_and(|row| row.strong_count() == 0) {
            rows.remove(&place);
        }
        drop(rows);
        if let Some(rest) = self.rest.row() {
            rest.children.lock().remove(&self.serial);
        }
        self.rest.drop_flat();
    }
}
