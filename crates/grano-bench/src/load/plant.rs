//! Breaking a promise on purpose, as a faulty runtime would, to show that the checker notices.
//!
//! Those that need no operation of their own are in the code that they corrupt.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use super::Run;
use super::objects::Request;
use super::shares::Generation;
use crate::clock::{SECOND, from_seconds};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum Plant {
    /// A message goes to the wrong object.
    P1,
    /// A message is delivered twice.
    P2,
    /// A certificate passes for another's.
    P3,
    /// An object is freed while its holder believes that it has it.
    P4,
    /// A revocation is acknowledged, but not made.
    P5,
    /// An object is freed before its hand-off arrives.
    FreedInHandOff,
    /// One in 200 one-way messages is lost.
    LostOneWay,
    /// One in 200 hand-offs is refused.
    RefusedHandOff,
    /// A share that should be narrowed is not.
    LostRole,
    /// One in 200 calls runs, but is answered `Invalid`.
    FalseInvalid,
    /// A save is acknowledged, but not made.
    LostSave,
    /// One in 200 writes to a page is lost.
    LostPageWrite,
    /// Nodes start at different times, and one in 200 steps of setup is refused. That breaks no promise.
    RoughSetup,
    /// Word of restarts comes long after the references that they broke were replaced. That breaks nothing.
    LateNews,
}

impl Run {
    /// Whether `plant` was asked for and strikes now: at its first chance, and at every 200th after.
    pub(super) fn strikes(&self, plant: Plant) -> bool {
        static CHANCES: AtomicU32 = AtomicU32::new(0);
        self.rig.plant == Some(plant) && CHANCES.fetch_add(1, Relaxed).is_multiple_of(200)
    }

    pub(super) async fn plant_violation(&'static self) {
        let Some(tenant) = self.residents().next() else { return };
        let take_slot = || tenant.take(&mut tenant.places.pick_slot(&mut tenant.random())?);
        let (Some(mut held), Some(mut other)) = (take_slot(), take_slot()) else { return };
        match self.rig.plant {
            Some(Plant::P1) => {
                _ = other.reference.call(Request::small(self.stamp(tenant.index, &mut held))).await
            }
            Some(Plant::P2) => {
                let request = Request::small(self.stamp(tenant.index, &mut held));
                _ = (held.reference.call(request).await, held.reference.call(request).await);
            }
            Some(Plant::P4) => {
                other.reference = held.reference.clone();
                // Long enough for the release, and for any certificate that names the object.
                self.sleep(from_seconds(self.plan.workload.cert_ttl_s) + 5 * SECOND).await;
            }
            Some(Plant::FreedInHandOff) => {
                other.reference = held.reference.clone();
                // Long enough for the release, and short enough to share before the drain.
                self.sleep_until(self.plan.load_end() - 2 * SECOND).await;
                self.give_onward(tenant, &mut other, Generation::ROOT, self.now());
                self.release(tenant.index, held);
                // Only the recipient says that the object was needed.
                return self.disown(tenant.index, &other.label, false, self.now());
            }
            Some(Plant::LateNews) => self.harness.repeat_restarts(),
            _ => {}
        }
        self.release(tenant.index, held);
        self.release(tenant.index, other);
    }
}
