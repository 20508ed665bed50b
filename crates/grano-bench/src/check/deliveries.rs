//! Judging messages where they arrive, at two bytes a message and none an object.

use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use super::{Count, ObjectId, Promise, Records, Stamp};
use crate::clock::{Nanos, from_seconds, to_seconds};
use crate::plan::Plan;

const UNSEEN: u16 = 0;
/// Not delivered, though the next message on its reference was. Lower values are times of delivery.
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

    /// Judges a message that has reached `object`.
    pub fn judge(&self, object: ObjectId, stamp: &Stamp, now: Nanos) {
        let violation = |promise, what: &str| {
            self.records.violation(promise, || {
                let Stamp { target, number, sender, .. } = stamp;
                let at = to_seconds(now);
                format!("message {number} from node {sender} for object {target} {what} (object {object}, {at:.3} s)")
            });
        };
        self.records.count(Count::Deliveries);
        if let Some(promise) = stamp.forbidden_by() {
            return violation(promise, "had to be refused, but was delivered");
        }
        if stamp.target != object {
            return violation(Promise::P1, "reached another object");
        }
        if stamp.number == 0 {
            return;
        }
        let sender = stamp.sender.into();
        let Some(cell) = self.cell(sender, stamp.number) else {
            return self.records.flaw(|| "more messages arrived than the checker has room for".into());
        };
        match cell.swap((now / self.tick + 1).clamp(1, (OVERTAKEN - 1).into()) as u16, Relaxed) {
            UNSEEN => {}
            OVERTAKEN => violation(Promise::P2, "was delivered after a later one on its reference"),
            _ => violation(Promise::P2, "was delivered twice"),
        }
        if stamp.previous != 0
            && let Some(previous) = self.cell(sender, stamp.previous)
            && previous.load(Relaxed) == UNSEEN
        {
            previous.store(OVERTAKEN, Relaxed);
        }
    }

    /// When the message was delivered, rounded down.
    pub(super) fn delivered_at(&self, sender: usize, number: u32) -> Option<Nanos> {
        let cell = self.cell(sender, number)?.load(Relaxed);
        (cell != UNSEEN && cell != OVERTAKEN).then(|| Nanos::from(cell - 1) * self.tick)
    }
}
