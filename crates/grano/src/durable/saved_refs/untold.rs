//! The releases that hosts have long failed to answer. They count against no quota, and are tried again each hour.
//!
//! The key is `d` peer `z` and the saved reference's id, and the value is its ticket.

use std::sync::Arc;
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::Result;
use grano_vat::dep::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::release::{ASKING, release};
use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::leadership::sweep::{tenants, tidy};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, Space};
use crate::durable::state::SavedId;

const EVERY: Duration = Duration::from_secs(3600);

fn all(space: Space) -> Vec<u8> {
    [space.all(), b"z"].concat()
}

/// Keeps as many as a tenant may have saved references, since anybody can be a host that never answers.
pub(super) async fn keep(
    tenant: &Tenant,
    term: &LeaderTerm,
    tickets: Vec<(SavedId, String)>,
    batch: &mut Batch,
) -> Result<()> {
    if tickets.is_empty() {
        return Ok(());
    }
    let rows = term.keys_under(all(tenant.space));
    let count = tenant.services().blocking(move || Ok(rows.count())).await?;
    for (id, ticket) in tickets.into_iter().take(term.core.config().quotas.saved_refs.saturating_sub(count)) {
        batch.put(&[&all(tenant.space)[..], &id].concat(), &records::to_bytes(&ticket));
    }
    Ok(())
}

/// Never returns.
pub(super) async fn run(group: &Group, term: &Arc<LeaderTerm>) {
    loop {
        sleep(EVERY).await;
        for tenant in tenants(group) {
            tidy(tell(&tenant, term)).await;
        }
    }
}

async fn tell(tenant: &Tenant, term: &LeaderTerm) -> Result<()> {
    let term = tenant.term_in(term)?;
    let rows = term.scan(all(tenant.space));
    let mut rows: Vec<_> = tenant.services().blocking(move || rows.collect()).await?;
    // So that each has its turn, however many rounds run out of time.
    rows.shuffle(&mut rand::rng());
    let (silent, end, mut batch) = (Mutex::default(), Instant::now() + ASKING, Batch::new());
    for (id, ticket) in rows.into_iter().take_while(|_| Instant::now() <= end) {
        if release(tenant, &records::from_bytes::<String>(&ticket)?, &silent, end).await {
            batch.delete(&[all(tenant.space), id].concat());
        }
    }
    if batch.is_empty() { Ok(()) } else { tenant.services().patiently(term.write(batch)?).await }
}
