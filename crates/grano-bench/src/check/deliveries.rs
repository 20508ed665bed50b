//! Judging messages where they arrive, at two bytes a message and none an object.

use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use super::{Claim, Count, ObjectId, Promise, Records, Stamp};
use crate::clock::{Nanos, from_seconds, to_seconds};
use crate::plan::Plan;

const UNSEEN: u16 = 0;
/// Not delivered, though a message that had to follow it was. Lower values are times of delivery.
const OVERTAKEN: u16 = u16::MAX;

pub struct Deliveries<'a> {
    plan: &'a Plan,
    records: &'a Records,
    /// The unit of the recorded times.
    tick: Nanos,
}

impl<'a> Deliveries<'a> {
    pub fn new(plan: &'a Plan, records: &'a Records) -> Self {
        Self { plan, records, tick: from_seconds(plan.workload.deadline_s()) / 60_000 }
    }

    fn cell(&self, sender: usize, number: u32) -> Option<&AtomicU16> {
        let lives = self.records.deliveries.get(sender)?;
        let per_life = self.plan.numbers_per_life(sender);
        lives.get((number / per_life) as usize)?.get((number % per_life) as usize)
    }

    /// Judges a message that has reached `object`. If it leaves a gap, only its sender's claims can
    /// tell whether that is allowed, so the claim that is returned must be logged.
    #[must_use]
    pub fn judge(&self, object: ObjectId, stamp: &Stamp, now: Nanos) -> Option<Claim> {
        let violation = |promise, what: &str| {
            self.records.violation(promise, || {
                let Stamp { target, number, sender, .. } = stamp;
                let at = to_seconds(now);
                format!("message {number} from node {sender} for object {target} {what} (object {object}, {at:.3} s)")
            });
        };
        self.records.count(Count::Deliveries);
        if let Some(promise) = stamp.forbidden_by() {
            violation(promise, "had to be refused, but was delivered");
            return None;
        }
        if stamp.target != object {
            violation(Promise::P1, "reached another object");
            return None;
        }
        if stamp.number == 0 {
            return None;
        }
        let sender = stamp.sender.into();
        let Some(cell) = self.cell(sender, stamp.number) else {
            self.records.flaw(|| "more messages arrived than the checker has room for".into());
            return None;
        };
        match cell.swap((now / self.tick + 1).clamp(1, (OVERTAKEN - 1).into()) as u16, Relaxed) {
            UNSEEN => {}
            OVERTAKEN => violation(Promise::P2, "was delivered after one that had to follow it"),
            _ => violation(Promise::P2, "was delivered twice"),
        }
        (stamp.previous != 0 && self.overtakes(sender, stamp.previous))
            .then(|| Claim::skipped(self.records.node, sender, stamp.previous))
    }

    /// Notes that a message which had to follow this one was delivered, and says whether this one is missing.
    pub fn overtakes(&self, sender: usize, number: u32) -> bool {
        let missing =
            self.cell(sender, number).filter(|cell| matches!(cell.load(Relaxed), UNSEEN | OVERTAKEN));
        missing.map(|cell| cell.store(OVERTAKEN, Relaxed)).is_some()
    }

    pub(super) fn is_overtaken(&self, sender: usize, number: u32) -> bool {
        self.cell(sender, number).is_some_and(|cell| cell.load(Relaxed) == OVERTAKEN)
    }

    /// When the message was delivered, rounded down.
    pub(super) fn delivered_at(&self, sender: usize, number: u32) -> Option<Nanos> {
        let cell = self.cell(sender, number)?.load(Relaxed);
        (cell != UNSEEN && cell != OVERTAKEN).then(|| Nanos::from(cell - 1) * self.tick)
    }
}
