//! Telling hosts to forget the saved references that nothing uses. A row goes once its host has answered.
//!
//! A host may never do so, and anybody who may put a reference into a folder can be one. So after a long time, or if
//! such rows take half of the quota, they are [set aside](untold).

use std::collections::{HashMap, HashSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use grano_ledger::Batch;
use grano_vat::{ErrorKind, PublicKey, Result};
use grano_vat::dep::Mutex;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{Row, untold};
use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::records::{self, ObjectName, ObjectRecord, Space};
use crate::durable::state::SavedId;
use crate::durable::{files, posts};
use crate::tickets::Ticket;
use crate::tickets::requests::RELEASE;

const EVERY: Duration = Duration::from_secs(5);

const GIVE_UP_AFTER: Duration = Duration::from_secs(30 * 86_400);

/// For how long one round asks hosts. Each that is silent can take a good part of that.
pub(super) const ASKING: Duration = Duration::from_secs(60);

/// How many of a tenant's rows are released at once.
const AT_ONCE: usize = 64;

/// Never returns.
pub(in crate::durable) async fn run(group: &Arc<Group>, term: &Arc<LeaderTerm>) {
    tokio::join!(release_dropped(group, term), untold::run(group, term));
}

/// Each tenant has a task of its own, so a host that is silent holds up no neighbour.
async fn release_dropped(group: &Arc<Group>, term: &Arc<LeaderTerm>) {
    let (mut tasks, mut busy) = (JoinSet::new(), HashSet::new());
    // A crash may have come between any row's last use and its release.
    let (peers, reader) = (group.peers(), term.clone());
    let with_rows = move || {
        let spaces = peers.iter().map(|peer| Space::of(&peer.key()));
        let has_any = |rows| reader.has_any(rows) != Ok(false);
        Ok(spaces.filter(|space| has_any(space.saved_refs()) || has_any(space.files())).collect())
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

/// Has the next round look at every row of a tenant whose term has begun after the ledger's.
pub(in crate::durable) async fn take_up(tenant: &Tenant, term: &LeaderTerm) -> Result<()> {
    let ids = all_rows(tenant, term).await?;
    term.memory(tenant.space).saved_refs.handles.lock().dropped.extend(ids);
    Ok(())
}

async fn all_rows(tenant: &Tenant, term: &LeaderTerm) -> Result<Vec<SavedId>> {
    let rows = term.scan(tenant.space.saved_refs()).chain(term.scan(tenant.space.files()));
    let ids = rows.map(|row| row?.0.try_into().map_err(|_| records::unreadable("a saved reference's id")));
    tenant.services().blocking(move || ids.collect()).await
}

/// Releases the unused rows among those that have lost their handles, or among all.
async fn look_at_rows(tenant: &Arc<Tenant>, term: &Arc<LeaderTerm>, is_all: bool) -> Result<()> {
    let (space, term) = (tenant.space, &tenant.term_in(term)?);
    let mut ids = if is_all { all_rows(tenant, term).await? } else { Vec::new() };
    let memory = term.memory(space);
    let handles = &memory.saved_refs.handles;
    ids.extend(take(&mut handles.lock().dropped));
    ids.sort_unstable();
    ids.dedup();
    // So that each has its turn, however many rounds run out of time.
    ids.shuffle(&mut rand::rng());
    // What is left at an error, or for a host that is silent, is looked at again.
    let mut left = scopeguard::guard((ids, Vec::new()), |(ids, again)| {
        handles.lock().dropped.extend(ids.into_iter().chain(again));
    });
    // So that every save that their handles were in can be read.
    tenant.services().patiently(term.settle()).await?;
    let (silent, end) = (Mutex::default(), Instant::now() + ASKING);
    while !left.0.is_empty() {
        let (rest, reader) = (left.0.len().saturating_sub(PAGE), term.clone());
        let page = left.0[rest..].to_vec();
        let Unused { rows: unused, others } =
            tenant.services().blocking(move || unused(&reader, space, page)).await?;
        files::delete(tenant, term, &others).await?;
        let release = |(id, row): (_, Row)| {
            let silent = &silent;
            async move { (id, release(tenant, &row.ticket, silent, end).await, row) }
        };
        let outcomes: Vec<_> = stream::iter(unused).map(release).buffer_unordered(AT_ONCE).collect().await;
        let (mut batch, mut untold) = (Batch::new(), Vec::new());
        let (now, most_kept) = (term.core.date(), term.core.config().quotas.saved_refs / 2);
        for (id, is_released, row) in outcomes {
            let has_hope = row.unanswered_since.is_none_or(|since| now < since + GIVE_UP_AFTER);
            if !is_released && has_hope && left.1.len() < most_kept {
                if row.unanswered_since.is_none() {
                    // It will not be opened again.
                    let (guard, inherited) = Default::default();
                    let row = Row { guard, inherited, unanswered_since: Some(now), ..row };
                    batch.put(&space.saved_ref(&id), &records::to_bytes(&row));
                }
                left.1.push(id);
                continue;
            }
            batch.delete(&space.saved_ref(&id));
            untold.extend((!is_released).then(|| (id, row.ticket.clone())));
            posts::note_release(term, space, &id, row.ticket, &mut batch)?;
            for entry in term.scan(space.uses_of(&id)) {
                batch.delete(&[space.uses_of(&id), entry?.0].concat());
            }
            let _live = memory.saved_refs.live.lock().remove(&id);
        }
        untold::keep(tenant, term, untold, &mut batch).await?;
        if !batch.is_empty() {
            tenant.services().patiently(term.write(batch)?).await?;
        }
        left.0.truncate(rest);
    }
    Ok(())
}

#[derive(Default)]
struct Unused {
    rows: Vec<(SavedId, Row)>,
    /// Files, and what has gone already.
    others: Vec<SavedId>,
}

/// Those among these that nothing uses, and that nothing can come to use. It blocks.
fn unused(term: &LeaderTerm, space: Space, ids: Vec<SavedId>) -> Result<Unused> {
    let (memory, mut is_deleted, mut found) = (term.memory(space), HashMap::new(), Unused::default());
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
        posts::uses_saved_ref(term, space, id)
    };
    for id in ids {
        // In this order: a row that moves between objects meanwhile has a handle, and leaves a trace of that.
        if !is_used(&id)? && !memory.saved_refs.handles.lock().may_gain_use(&id) {
            match term.read(&space.saved_ref(&id))? {
                Some(row) => found.rows.push((id, row)),
                None => found.others.push(id),
            }
        }
    }
    Ok(found)
}

/// Returns whether its host has forgotten it. One that does not answer is not asked about others in this round.
pub(super) async fn release(
    tenant: &Tenant,
    ticket: &str,
    silent: &Mutex<HashSet<PublicKey>>,
    end: Instant,
) -> bool {
    let (Ok(ticket), Ok(peer)) = (ticket.parse::<Ticket>(), tenant.peer()) else { return false };
    if Instant::now() > end || silent.lock().contains(&ticket.host()) {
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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::testing::Network;
    use crate::{Node, Peer, Ref, SavedRef, Table, This, Ticket};

    struct Doc;

    #[crate::object]
    impl Doc {
        pub fn ping(&self) {}
    }

    /// How entries pass between trays: in memory, where only a handle has them.
    static HAND: Mutex<Vec<SavedRef<Doc>>> = Mutex::new(Vec::new());

    #[derive(Default, crate::Data)]
    struct Tray(Table<u8, SavedRef<Doc>>);

    #[crate::object]
    impl Tray {
        pub async fn put(this: &This<Self>, place: u8, doc: Ticket) -> Result<()> {
            let doc = Ref::save(&Peer::current().unwrap().open(&doc)).await?;
            this.update(|tray| _ = tray.0.insert(place, doc)).await
        }

        pub fn lift(&mut self, place: u8) {
            HAND.lock().extend(self.0.remove(&place));
        }

        pub fn lay(&mut self, place: u8) {
            let lifted = HAND.lock().pop();
            lifted.into_iter().for_each(|doc| _ = self.0.insert(place, doc));
        }

        pub fn docs(&self) -> Vec<Ref<Doc>> {
            self.0.values().map(|doc| doc.get().into_ref()).collect()
        }
    }

    async fn count(peer: &Peer, prefix: fn(&Space) -> Vec<u8>) -> Result<usize> {
        let tenant = Tenant::of(peer)?;
        Ok(tenant.serving().await?.scan(prefix(&tenant.space)).count())
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn entries_that_move_through_crashes_lose_no_grant_and_leak_none() -> Result<()> {
        let (network, folders) = (Network::new(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let start = async |index: usize| {
            let builder = Node::builder().data_dir(folders[index].path()).saved::<Tray>();
            let node = network.node(builder.restore(|_| Ok(Doc)).allow_saved_refs::<Doc>()).await?;
            Result::<_>::Ok((node.peer("owner").await?, node))
        };
        let (mut carol, mut dave) = (start(0).await?, start(1).await?);
        let doc = dave.0.mint::<Doc>("plan").outright().await?.into_ticket();
        let keys = ["one", "two", "three"];
        for key in keys {
            carol.0.create(key, Tray::default()).await?;
        }

        for round in 0..3 {
            let holder = carol.0.clone();
            let shuffle = async |_| {
                loop {
                    let (key, place) = (keys[rand::random_range(..3usize)], rand::random_range(..16u8));
                    let Ok(tray) = holder.load::<Tray>(key).await else { return };
                    _ = match rand::random_range(..3u8) {
                        0 => tray.put(place, &doc).await,
                        1 => tray.lift(place).await,
                        _ => tray.lay(place).await,
                    };
                    sleep(Duration::from_millis(2)).await;
                }
            };
            let crash = async {
                // Just as a round of releases is under way.
                sleep(EVERY + Duration::from_millis(rand::random_range(..60))).await;
                if round == 1 { dave.1.close().await } else { carol.1.close().await }
            };
            let load = join_all((0..8).map(shuffle)).then(|_| std::future::pending::<()>());
            tokio::select! {
            _ = crash => {}
            () = load => {}
            }
            HAND.lock().clear();
            if round == 1 { dave = start(1).await? } else { carol = start(0).await? }
        }

        let mut entries = 0;
        for key in keys {
            for doc in carol.0.load::<Tray>(key).await?.docs().await? {
                doc.ping().await?;
                entries += 1;
            }
        }
        assert!(entries > 0);
        let is_tidy = async || {
            let counts = (count(&carol.0, Space::saved_refs).await, count(&dave.0, Space::grants).await);
            counts == (Ok(entries), Ok(entries + 1))
        };
        let tidying = async {
            while !is_tidy().await {
                sleep(Duration::from_millis(200)).await;
            }
        };
        timeout(Duration::from_secs(90), tidying).await.expect("a row or a grant has leaked");
        Ok(())
    }
}
