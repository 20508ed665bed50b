//! How much a tenant's files take, counting those that are being written.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use grano_vat::{Error, Result};
use tokio::sync::OnceCell;

use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records;

/// An empty file is not free.
pub(super) fn cost(size: u64) -> u64 {
    size + 4096
}

/// The rows are added up once in a term, before any is written or deleted.
#[derive(Default)]
pub(in crate::durable) struct Quota(OnceCell<Used>);

#[derive(Clone)]
pub(super) struct Used(Arc<AtomicU64>);

/// What one upload has taken. The part that its row does not count is given back when this is dropped.
pub(super) struct Charge {
    used: Used,
    limit: u64,
    bytes: u64,
    in_row: u64,
}

impl Quota {
    pub(super) async fn used(tenant: &Tenant, term: &LeaderTerm) -> Result<Used> {
        let rows = term.scan(tenant.space.files());
        let count = || rows.map(|row| records::from_bytes(&row?.1).map(cost)).sum::<Result<u64>>();
        let counting = async || Ok(Used(Arc::new(tenant.services().blocking(count).await?.into())));
        term.memory(tenant.space).files.0.get_or_try_init(counting).await.cloned()
    }
}

impl Used {
    pub fn bytes(&self) -> u64 {
        self.0.load(SeqCst)
    }

    pub fn refund(&self, bytes: u64) {
        self.0.fetch_sub(bytes, SeqCst);
    }
}

impl Charge {
    pub async fn none(tenant: &Tenant, term: &LeaderTerm) -> Result<Self> {
        let limit = term.core.config().quotas.file_bytes as u64;
        Ok(Self { used: Quota::used(tenant, term).await?, limit, bytes: 0, in_row: 0 })
    }

    pub fn add(&mut self, bytes: u64) -> Result<()> {
        let limit = self.limit;
        let full = |_| {
            Error::overloaded(format_args!(
                "this peer's files would take over {limit} bytes, which is its quota of `file_bytes`"
            ))
        };
        self.used
            .0
            .try_update(SeqCst, SeqCst, |used| Some(used + bytes).filter(|&it| it <= limit))
            .map_err(full)?;
        self.bytes += bytes;
        Ok(())
    }

    /// A row with this size has been queued.
    pub fn note_row(&mut self, size: u64) {
        self.in_row = cost(size);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.used.refund(self.bytes - self.in_row);
    }
}
