//! Which worker runs an object.
//!
//! An object belongs to no worker. Each of its messages claims it from being queued until the end of its turn, and so
//! does each async method, pause and hold. The first claim chooses the worker, and the last to end frees the object. So
//! all that waits for one object is in one mailbox.
//!
//! An object fills its cache line, so the claims are kept in a table. Objects that share a row share a worker.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};

use grano_proto::WorkerId;
use grano_proto::rules::Rule;
use grano_wire::ObjectId;

use super::MAX_WORKERS;

const ROWS: usize = 1 << 17;
/// A row is its worker's number, plus this much for each claim.
const ONE: u32 = MAX_WORKERS as u32;

pub(crate) struct Claims(Box<[AtomicU32]>);

fn holder(row: u32) -> Option<WorkerId> {
    (row >= ONE).then_some(WorkerId((row % ONE) as u8))
}

impl Claims {
    pub fn new(max_workers: usize) -> Claims {
        // Pages that are never touched take no memory.
        let rows = Box::new_zeroed_slice(if max_workers > 1 { ROWS } else { 1 });
        // SAFETY: zero is a valid `AtomicU32`.
        Claims(unsafe { rows.assume_init() })
    }

    #[inline]
    fn row(&self, object: ObjectId) -> &AtomicU32 {
        &self.0[(object.0 >> 32) as usize & (self.0.len() - 1)]
    }

    #[inline]
    pub fn prefetch(&self, object: ObjectId) {
        grano_wire::prefetch::line(self.row(object));
    }

    /// Adds a claim, and returns the worker that has the object until that is released.
    #[inline]
    pub fn take(&self, object: ObjectId, preferred: WorkerId) -> WorkerId {
        let add = |row: u32| Some(if row < ONE { ONE + u32::from(preferred.0) } else { row.strict_add(ONE) });
        let (Ok(before) | Err(before)) = self.row(object).fetch_update(AcqRel, Acquire, add);
        holder(before).filter(|_| Rule::ClaimObjects.holds()).unwrap_or(preferred)
    }

    #[inline]
    pub fn release(&self, object: ObjectId) {
        let before = self.row(object).fetch_sub(ONE, Release);
        debug_assert!(before >= ONE, "a claim is released once");
    }

    #[inline]
    pub fn holder(&self, object: ObjectId) -> Option<WorkerId> {
        holder(self.row(object).load(Acquire))
    }
}
