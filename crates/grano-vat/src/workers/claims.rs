//! Which worker runs an object.
//!
//! An object belongs to no worker. Each of its messages claims it from being queued until the end of its turn, and so
//! does each async method, pause and hold. The first claim chooses the worker, and the last to end frees the object. So
//! all that waits for one object is in one mailbox.
//!
//! An object fills its cache line, so the claims are kept in a table. Objects that share a row share a worker.
//!
//! So a worker that is behind also gets the others' messages for every row that it holds, and falls further behind. A
//! large table keeps that rare. A node that has only ever had one worker has no use for it, and keeps to a small one.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use grano_proto::WorkerId;
use grano_proto::rules::Rule;
use grano_wire::ObjectId;

use super::MAX_WORKERS;

/// A node that can have only one worker still asks whether anything waits for an object that is handed on.
const LONE_ROWS: usize = 1 << 12;
const FIRST_ROWS: usize = 1 << 17;
const LATER_ROWS: usize = 1 << 21;
/// A row is its worker's number, plus this much for each claim.
const ONE: u32 = MAX_WORKERS as u32;

struct Rows(Box<[AtomicU32]>);

pub(crate) struct Claims {
    first: Rows,
    /// It takes over each row of the first, for good, once that is free.
    later: OnceLock<Rows>,
    /// How many rows of the first have yet to be free since then. Reading one would be a cache miss for each claim.
    lingering: AtomicUsize,
}

fn holder(row: u32) -> Option<WorkerId> {
    (row >= ONE).then_some(WorkerId((row % ONE) as u8))
}

/// Until a second worker joins, the first one's lock keeps all writers apart. Returns the row as it was.
#[inline(always)]
fn change_alone(row: &AtomicU32, change: impl FnOnce(u32) -> u32) -> u32 {
    let before = row.load(Relaxed);
    row.store(change(before), Release);
    before
}

impl Rows {
    fn new(count: usize) -> Rows {
        // SAFETY: zero is a valid `AtomicU32`. Pages that are never touched take no memory.
        Rows(unsafe { Box::new_zeroed_slice(count).assume_init() })
    }

    #[inline]
    fn of(&self, object: ObjectId) -> &AtomicU32 {
        &self.0[(object.0 >> 32) as usize & (self.0.len() - 1)]
    }
}

impl Claims {
    pub fn new(max_workers: usize) -> Claims {
        Claims {
            first: Rows::new(if max_workers > 1 { FIRST_ROWS } else { LONE_ROWS }),
            later: OnceLock::new(),
            lingering: 0.into(),
        }
    }

    /// Call it under every worker's lock, as another joins.
    pub fn spread(&self) {
        self.later.get_or_init(|| {
            self.lingering.store(self.first.0.iter().filter(|row| row.load(Relaxed) >= ONE).count(), Relaxed);
            Rows::new(LATER_ROWS)
        });
    }

    /// The object's row in the first table, unless the later one has taken that over.
    #[inline]
    fn lingering_row(&self, object: ObjectId) -> Option<&AtomicU32> {
        Some(self.first.of(object)).filter(|row| self.lingering.load(Acquire) > 0 && row.load(Acquire) >= ONE)
    }

    #[inline]
    fn row(&self, object: ObjectId) -> &AtomicU32 {
        match self.later.get() {
            None => self.first.of(object),
            Some(later) => self.lingering_row(object).unwrap_or(later.of(object)),
        }
    }

    #[inline]
    pub fn prefetch(&self, object: ObjectId) {
        grano_wire::prefetch::line(self.row(object));
    }

    /// Adds a claim, and returns the worker that has the object until that is released. Call it under a worker's lock.
    #[inline(always)]
    pub fn take(&self, object: ObjectId, preferred: WorkerId) -> WorkerId {
        let add = |row: u32| Some(if row < ONE { ONE + u32::from(preferred.0) } else { row.strict_add(ONE) });
        let before = match self.later.get() {
            None => change_alone(self.first.of(object), |row| add(row).unwrap_or(row)),
            Some(later) => {
                let join = |row| add(row).filter(|_| row >= ONE);
                let (Ok(before) | Err(before)) = self
                    .lingering_row(object)
                    .and_then(|first| first.fetch_update(AcqRel, Acquire, join).ok())
                    .map_or_else(|| later.of(object).fetch_update(AcqRel, Acquire, add), Ok);
                before
            }
        };
        holder(before).filter(|_| Rule::ClaimObjects.holds()).unwrap_or(preferred)
    }

    /// Call it under a worker's lock.
    #[inline]
    pub fn release(&self, object: ObjectId) {
        let before = match self.later.get() {
            None => change_alone(self.first.of(object), |row| row - ONE),
            Some(_) if let Some(first) = self.lingering_row(object) => {
                let before = first.fetch_sub(ONE, AcqRel);
                self.lingering.fetch_sub(usize::from(before < 2 * ONE), Release);
                before
            }
            Some(later) => later.of(object).fetch_sub(ONE, Release),
        };
        debug_assert!(before >= ONE, "a claim is released once");
    }

    #[inline]
    pub fn holder(&self, object: ObjectId) -> Option<WorkerId> {
        holder(self.row(object).load(Acquire))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKERS: [WorkerId; 2] = [WorkerId(0), WorkerId(1)];

    fn object(number: u64) -> ObjectId {
        ObjectId(xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes()))
    }

    #[test]
    fn a_claim_from_before_the_second_worker_holds_until_it_is_released() {
        let (claims, [first, second]) = (Claims::new(2), WORKERS);
        claims.take(object(0), first);
        claims.spread();
        assert_eq!(claims.take(object(0), second), first);
        claims.release(object(0));
        assert_eq!(claims.holder(object(0)), Some(first));
        claims.release(object(0));
        assert_eq!(claims.lingering.load(Relaxed), 0);
        assert_eq!([second, first].map(|it| claims.take(object(0), it)), [second; 2]);
    }

    #[test]
    fn a_backlog_of_twenty_thousand_draws_under_two_in_a_hundred_of_the_other_objects() {
        let (claims, [behind, other]) = (Claims::new(2), WORKERS);
        claims.spread();
        (0..20_000).for_each(|it| _ = claims.take(object(it), behind));
        let drawn = (20_000..30_000).filter(|&it| claims.take(object(it), other) == behind).count();
        assert!(drawn < 200, "{drawn}");
    }
}
