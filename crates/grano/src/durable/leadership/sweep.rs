//! Housekeeping during a term: forgetting what is freed, and deleting records that nothing can use.

use std::sync::Arc;
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::Result;

use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::objects::finding::Loaded;
use crate::durable::versions::{load_check, migration};
use crate::durable::{grants, moves, posts, records, saved_refs};

const MEMORY_EVERY: Duration = Duration::from_secs(5);

/// How soon it is noticed that the wall clock has been set.
const CLOCK_EVERY: Duration = Duration::from_millis(100);

/// Expired and orphaned grants are already refused, so deleting them only saves room.
const GRANTS_EVERY: Duration = Duration::from_secs(3600);

/// How soon it is done again if listings find many.
const GRANTS_AT_MOST_EVERY: Duration = Duration::from_secs(60);

/// How soon a deletion is taken up again, if a facet's restore function failed.
const DELETIONS_EVERY: Duration = Duration::from_secs(60);

/// Never returns.
pub(in crate::durable) async fn run(group: &Arc<Group>, term: &Arc<LeaderTerm>) {
    let memory = every(MEMORY_EVERY, || async {
        term.sweep_memory().await;
        if term.is_at_home(&group.services.core) {
            term.gates.close_orphans(|instance| !group.services.instances.has(instance));
        }
        group.services.instances.shrink();
        group.names.sweep(|()| false).await;
        for tenant in tenants(group) {
            tenant.unrestorable.sweep(Loaded::age).await;
        }
        moves::forget_old_loans(group, term).await
    });
    let clock = every(CLOCK_EVERY, || async {
        term.gates.follow_wall_clock(&group.services.core);
        Ok(())
    });
    let trash = every(MEMORY_EVERY, || empty_trash(term));
    let grants = every(GRANTS_AT_MOST_EVERY, || async {
        let _ = tokio::time::timeout(GRANTS_EVERY, term.cluttered.notified()).await;
        delete_dead_grants(group, term).await
    });
    let loans = async {
        let core = &group.services.core;
        while let Err(error) = tokio::try_join!(term.mark_loans(core), term.mark_notices(core)) {
            tracing::warn!(%error, "could not record that other nodes hold the ledger's gates");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let deletions = async {
        loop {
            tidy(grants::resume_deletions(group, term)).await;
            let _ = tokio::time::timeout(DELETIONS_EVERY, term.gates.has_suspended.notified()).await;
        }
    };
    tokio::join!(
        memory,
        clock,
        trash,
        grants,
        loans,
        deletions,
        tidy(migration::prepare_raised(group, term)),
        posts::run(group, term),
        saved_refs::run(group, term),
        load_check::run(tenants(group), term)
    );
}

async fn every<F: Future<Output = Result<()>>>(period: Duration, work: impl Fn() -> F) {
    loop {
        tokio::time::sleep(period).await;
        tidy(work()).await;
    }
}

pub(in crate::durable) async fn tidy(work: impl Future<Output = Result<()>>) {
    if let Err(error) = work.await {
        tracing::warn!(%error, "could not tidy the ledger");
    }
}

pub(in crate::durable) fn tenants(group: &Group) -> impl Iterator<Item = Arc<Tenant>> + use<> {
    group.peers().into_iter().filter_map(|peer| Tenant::find(&peer).cloned())
}

pub(in crate::durable) async fn empty_trash(term: &LeaderTerm) -> Result<()> {
    for entry in term.scan(records::TRASH.to_vec()) {
        let (prefix, _) = entry?;
        let (sweeping, mark) = (term.moves.sweeping(prefix.clone()), records::trash_key(&prefix));
        if sweeping.is_some() && term.read::<()>(&mark)?.is_some() {
            delete(term, term.keys_under(prefix).chain([Ok(mark)])).await?;
        }
    }
    Ok(())
}

async fn delete_dead_grants(group: &Group, term: &Arc<LeaderTerm>) -> Result<()> {
    for tenant in tenants(group) {
        let Ok(term) = &tenant.term_in(term) else { continue };
        tenant.delete_dead_grants(term).await?;
        tenant.delete_dead_stubs(term).await?;
        posts::spared::tidy(&tenant, term).await?;
    }
    Ok(())
}

/// Deletes a page at a time, so that other writes pass in between.
pub(in crate::durable) async fn delete(
    term: &LeaderTerm,
    mut keys: impl Iterator<Item = Result<Vec<u8>>>,
) -> Result<()> {
    loop {
        let mut batch = Batch::new();
        for key in keys.by_ref().take(PAGE) {
            batch.delete(&key?);
        }
        if batch.is_empty() {
            return Ok(());
        }
        term.write(batch)?.await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Node, Peer, Ref, Ticket};

    struct Thing;

    #[crate::object]
    impl Thing {
        pub async fn share(&self) -> Result<Ticket> {
            Ok(Peer::current().unwrap().mint::<Thing>("thing").under(&crate::access()?).await?.into_ticket())
        }
    }

    #[tokio::test]
    async fn a_revoked_chain_leaves_no_record_and_a_standing_one_loses_none() -> Result<()> {
        let node = Node::builder().temporary().restore(|_| Ok(Thing)).start().await?;
        let carol = node.peer("carol").await?;
        let tenant = Tenant::of(&carol)?;
        let term = tenant.serving().await?;
        let records = || term.scan(tenant.space.all().to_vec()).collect::<Result<Vec<_>>>();
        let chain = async || {
            let first = carol.mint::<Thing>("thing").outright().await?;
            let mut last = first.ticket().clone();
            for _ in 0..10 {
                last = carol.open::<Thing>(&last).share().await?;
            }
            Ok::<_, grano_vat::Error>(first.id())
        };
        chain().await?;
        let standing = records()?;
        carol.revoke(chain().await?).await?;
        assert!(records()?.len() > standing.len());
        delete_dead_grants(&tenant.group, &term).await?;
        assert_eq!(records()?, standing);
        Ok(())
    }

    #[derive(crate::Trace)]
    struct Tray(Ref<Thing>);

    #[crate::object]
    impl Tray {
        pub fn thing(&self) -> &Ref<Thing> {
            &self.0
        }
    }

    #[tokio::test]
    async fn a_child_is_swept_only_on_the_word_of_its_parents_ledger() -> Result<()> {
        let network = crate::testing::Network::new();
        let start = || network.node(Node::builder().temporary().restore(|_| Ok(Thing)));
        let nodes = [start().await?, start().await?];
        let (carol, dave) = (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?);
        let tray =
            carol.host(Tray(carol.open(dave.mint::<Thing>("thing").outright().await?.ticket()).await?));
        let tenant = Tenant::of(&dave)?;
        let term = tenant.serving().await?;
        let records = || term.scan(tenant.space.all().to_vec()).collect::<Result<Vec<_>>>();
        let (before, parent) = (records()?, carol.mint_for(&tray, "tray").outright().await?);
        let child = carol.open::<Tray>(parent.ticket()).thing().share().await?;
        carol.open::<Thing>(&child).share().await?;
        let standing = records()?;
        delete_dead_grants(&tenant.group, &term).await?;
        assert_eq!(records()?, standing);

        carol.revoke(parent.id()).await?;
        network.cut(&carol, &dave);
        delete_dead_grants(&tenant.group, &term).await?;
        assert_eq!(records()?, standing);
        network.heal();
        dave.open::<Thing>(&child).await.unwrap_err();
        delete_dead_grants(&tenant.group, &term).await?;
        assert_eq!(records()?, before);
        Ok(())
    }
}
