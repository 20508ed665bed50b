//! Telling hosts to forget the saved references that nothing uses. A row goes only once its host has answered.

use std::collections::{HashMap, HashSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use grano_ledger::Batch;
use grano_vat::{ErrorKind, PublicKey, Result};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::Row;
use crate::durable::group::{Group, Tenant};
use crate::durable::records::{self, ObjectName, ObjectRecord, Space};
use crate::durable::state::SavedId;
use crate::durable::term::{LeaderTerm, PAGE};
use crate::tickets::requests::RELEASE;

const EVERY: Duration = Duration::from_secs(5);

/// How many of a tenant's rows are released at once.
const AT_ONCE: usize = 64;

/// Never returns. Each tenant has a task of its own, so a host that is silent holds up no neighbour.
pub(in crate::durable) async fn run(group: &Arc<Group>, term: &Arc<LeaderTerm>) {
    let (mut tasks, mut busy) = (JoinSet::new(), HashSet::new());
    // A crash may have come between any row's last use and its release.
    let (peers, reader) = (group.peers(), term.clone());
    let with_rows = move || {
        let spaces = peers.iter().map(|peer| Space::of(&peer.key()));
        Ok(spaces.filter(|space| reader.has_any(space.saved_refs()) != Ok(false)).collect())
    };
    let mut unread: HashSet<_> = group.services.blocking(with_rows).await.unwrap_or_default();
    loop {
        tokio::time::sleep(EVERY).await;
        while let Some(Ok((space, has_read))) = tasks.try_join_next() {
            busy.remove(&space);
            if has_read {
                unread.remove(&space);
            }
        }
        for tenant in group.peers().iter().filter_map(Tenant::find) {
            let (space, is_first) = (tenant.space, unread.contains(&tenant.space));
            let has_dropped = || {
                term.memory_in_use(space).is_some_and(|it| !it.saved_refs.handles.lock().dropped.is_empty())
            };
            if (is_first || has_dropped()) && busy.insert(space) {
                let (tenant, term) = (tenant.clone(), term.clone());
                tasks.spawn(async move {
                    let outcome = look_at_rows(&tenant, &term, is_first).await;
                    (
                        space,
                        outcome
                            .inspect_err(
                                |error| tracing::debug!(%error, "could not release saved references"),
                            )
                            .is_ok(),
                    )
                });
            }
        }
    }
}

/// Releases the unused rows among those that have lost their handles, or among all.
async fn look_at_rows(tenant: &Arc<Tenant>, term: &Arc<LeaderTerm>, is_all: bool) -> Result<()> {
    let space = tenant.space;
    let rows = term.scan(space.saved_refs()).take(if is_all { usize::MAX } else { 0 });
    let ids = rows.map(|row| row?.0.try_into().map_err(|_| records::unreadable("a saved reference's id")));
    let mut ids: Vec<SavedId> = tenant.services().blocking(move || ids.collect()).await?;
    let memory = term.memory(space);
    let handles = &memory.saved_refs.handles;
    ids.extend(take(&mut handles.lock().dropped));
    ids.sort_unstable();
    ids.dedup();
    // What is left at an error, or for a host that is silent, is looked at again.
    let mut left = scopeguard::guard((ids, Vec::new()), |(ids, again)| {
        handles.lock().dropped.extend(ids.into_iter().chain(again));
    });
    // So that every save that their handles were in can be read.
    tenant.services().patiently(term.settle()).await?;
    let silent = Mutex::default();
    while !left.0.is_empty() {
        let (rest, reader) = (left.0.len().saturating_sub(PAGE), term.clone());
        let page = left.0[rest..].to_vec();
        let unused = tenant.services().blocking(move || unused(&reader, space, page)).await?;
        let release = |(id, row)| {
            let silent = &silent;
            async move { (id, release(tenant, row, silent).await) }
        };
        let outcomes: Vec<_> = stream::iter(unused).map(release).buffer_unordered(AT_ONCE).collect().await;
        let mut batch = Batch::new();
        for (id, is_released) in outcomes {
            if !is_released {
                left.1.push(id);
                continue;
            }
            batch.delete(&space.saved_ref(&id));
            for entry in term.scan(space.uses_of(&id)) {
                batch.delete(&[space.uses_of(&id), entry?.0].concat());
            }
            let _live = memory.saved_refs.live.lock().remove(&id);
        }
        if !batch.is_empty() {
            tenant.services().patiently(term.write(batch)?).await?;
        }
        left.0.truncate(rest);
    }
    Ok(())
}

/// The rows among these that nothing uses, and that nothing can come to use. It blocks.
fn unused(term: &LeaderTerm, space: Space, ids: Vec<SavedId>) -> Result<Vec<(SavedId, Row)>> {
    let (memory, mut is_deleted, mut found) = (term.memory(space), HashMap::new(), Vec::new());
    let mut is_used = |id: &SavedId| {
        for entry in term.scan_after(space.uses_of(id), None, 1) {
            let name = entry?.0;
            // A deletion leaves its entries, of which there may be more than one write holds.
            if !is_deleted.contains_key(&name) {
                let record = term.read(&space.object(&ObjectName::from_key(&name)?))?;
                is_deleted.insert(name.clone(), matches!(record, Some(ObjectRecord::Deleted)));
            }
            if !is_deleted[&name] {
                return Ok(true);
            }
        }
        Result::<_>::Ok(false)
    };
    for id in ids {
        // In this order: a row that moves between objects meanwhile has a handle, and leaves a trace of that.
        if !is_used(&id)? && !memory.saved_refs.handles.lock().may_gain_use(&id) {
            found.extend(term.read(&space.saved_ref(&id))?.map(|row| (id, row)));
        }
    }
    Ok(found)
}

/// Returns whether its host has forgotten it. One that does not answer is not asked about others in this round.
async fn release(tenant: &Tenant, row: Row, silent: &Mutex<HashSet<PublicKey>>) -> bool {
    let (Ok(ticket), Ok(peer)) = (row.ticket(), tenant.peer()) else { return false };
    if silent.lock().contains(&ticket.host()) {
        return false;
    }
    let host = ticket.host();
    let answer = tenant.apart(async move { peer.ask_host(&ticket, RELEASE).settled().await }).await;
    // A host that was removed refuses.
    let is_released = answer.err().is_none_or(|error| error.kind() == ErrorKind::Refused);
    if !is_released {
        silent.lock().insert(host);
    }
    is_released
}
