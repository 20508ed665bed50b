//! Shares the ledger's queue among those who write to it, so that a burst waits outside it.
//!
//! Writers take turns: first within their tenant, then among tenants. Small writes have a lane of
//! their own, so they never wait for large ones that have yet to be admitted. Both lanes together
//! leave room in the queue for revocations and housekeeping, which go straight in, and are refused if it is full.
//! A write that has been admitted never is.

use std::sync::Arc;

use grano_ledger::Batch;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The largest write in the small lane.
const SMALL: usize = 64 << 10;

/// One tenant's room in that lane.
const SMALL_OF_A_TENANT: usize = 2 << 20;

/// Its room in the other. A larger write takes all of it.
const LARGE_OF_A_TENANT: usize = 8 << 20;

/// What the ledger's bookkeeping adds to each write.
const OVERHEAD: usize = 128;

/// How many bytes may wait in the ledger's queue.
#[derive(Clone)]
pub(in crate::durable) struct Budget {
    small: Arc<Semaphore>,
    large: Arc<Semaphore>,
}

impl Budget {
    pub fn of_a_ledger() -> Self {
        Self::new(16 << 20, 3 * LARGE_OF_A_TENANT)
    }

    pub fn of_a_tenant() -> Self {
        Self::new(SMALL_OF_A_TENANT, LARGE_OF_A_TENANT)
    }

    fn new(small: usize, large: usize) -> Self {
        Self { small: Arc::new(Semaphore::new(small)), large: Arc::new(Semaphore::new(large)) }
    }

    fn lane(&self, batch: &Batch) -> Arc<Semaphore> {
        if batch.size() <= SMALL { &self.small } else { &self.large }.clone()
    }
}

/// One tenant's way into one ledger.
pub(in crate::durable) struct Admission {
    pub tenant: Budget,
    pub ledger: Budget,
}

/// A write's room in the queue. Keep it until the write has committed.
pub(in crate::durable) struct Place {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Admission {
    /// A place, if there is room and nobody is waiting for it.
    pub fn try_admit(&self, batch: &Batch) -> Option<Place> {
        let take = |budget: &Budget| budget.lane(batch).try_acquire_many_owned(cost(batch)).ok();
        Some(Place { _permits: [take(&self.tenant)?, take(&self.ledger)?] })
    }

    /// All of the tenant's room, which keeps its writes waiting.
    pub async fn monopolize(&self) -> Place {
        let take = async |lane: &Arc<Semaphore>, all: usize| {
            lane.clone().acquire_many_owned(all as u32).await.expect("lanes are never closed")
        };
        let Budget { small, large } = &self.tenant;
        Place { _permits: [take(large, LARGE_OF_A_TENANT).await, take(small, SMALL_OF_A_TENANT).await] }
    }

    pub async fn admit(&self, batch: &Batch) -> Place {
        let take = async |lane: Arc<Semaphore>| {
            lane.acquire_many_owned(cost(batch)).await.expect("lanes are never closed")
        };
        Place { _permits: [take(self.tenant.lane(batch)).await, take(self.ledger.lane(batch)).await] }
    }
}

fn cost(batch: &Batch) -> u32 {
    (batch.size() + OVERHEAD).min(LARGE_OF_A_TENANT) as u32
}
