//! Quotas of records, which are counted by their keys' prefix.

use std::sync::Arc;
use std::time::{Duration, Instant};

use grano_vat::Result;

use super::slots::Slots;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;

/// A prefix that is full is counted again only after this long for each record, which is some ten times what
/// counting takes. So refusals stay cheap.
const REST_FOR_EACH: Duration = Duration::from_micros(10);

/// How many sweeps of memory a count outlasts unused.
const IDLE_SWEEPS: u8 = 60;

#[derive(Default)]
pub(super) struct Counts(Slots<Vec<u8>, Count>);

#[derive(Default)]
struct Count {
    /// No deletion is taken off until the next count.
    at_most: usize,
    counted: Option<Instant>,
    unwritten: Arc<()>,
    idle_sweeps: u8,
}

/// Room for one record. Keep it until that is written.
pub(super) struct Room {
    _unwritten: Arc<()>,
}

impl Counts {
    pub async fn sweep(&self) {
        let keep = |count: &mut Count| {
            count.idle_sweeps = count.idle_sweeps.saturating_add(1);
            count.idle_sweeps < IDLE_SWEEPS || Arc::strong_count(&count.unwritten) > 1
        };
        self.0.sweep(keep).await;
    }
}

impl Tenant {
    /// `None` if `limit` records have this prefix.
    pub async fn room_under(&self, term: &LeaderTerm, prefix: Vec<u8>, limit: usize) -> Result<Option<Room>> {
        let mut count = term.memory(self.space).counts.0.lock(prefix.clone()).await;
        let rest = REST_FOR_EACH.saturating_mul(count.at_most.try_into().unwrap_or(u32::MAX));
        if count.counted.is_none_or(|counted| count.at_most >= limit && counted.elapsed() >= rest) {
            // First, so that one which is written meanwhile is not missed.
            let unwritten = Arc::strong_count(&count.unwritten) - 1;
            let mut entries = term.scan(prefix);
            let counting = move || entries.try_fold(unwritten, |count, entry| entry.map(|_| count + 1));
            count.at_most = self.services().blocking(counting).await?;
            count.counted = Some(Instant::now());
        }
        count.idle_sweeps = 0;
        let has_room = count.at_most < limit;
        count.at_most += usize::from(has_room);
        Ok(has_room.then(|| Room { _unwritten: count.unwritten.clone() }))
    }
}
