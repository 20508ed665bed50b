//! Finding a tenant's grants under those of other tenants, without reading the rest.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::{PublicKey, Result};

use super::listing::{self, Stored};
use super::tree::Level;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::records;

/// A tenant with no more grants than this is not worth a write.
const FEW: usize = 64;
const STEP_BYTES: usize = 1 << 20;

impl Tenant {
    /// Its grants that have a parent in another ledger, at one of these hosts. They are in order of id.
    pub(super) async fn offshoots(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        hosts: Arc<HashSet<PublicKey>>,
    ) -> Result<Level> {
        let (tenant, reader) = (self.clone(), term.clone());
        let is_few = move || Ok(tenant.all_grants(&reader, None, FEW + 1).nth(FEW).is_none());
        let is_indexed = term.read::<()>(&self.space.offshoots())?.is_some();
        let candidates: Level = if !is_indexed && self.services().blocking(is_few).await? {
            Box::new(self.all_grants(term, None, PAGE))
        } else {
            if !is_indexed {
                self.index_offshoots(term).await?;
            }
            self.read_index(term, hosts.clone()).await?
        };
        let is_under =
            move |(_, it): &Stored| it.remote_parents.iter().any(|it| hosts.contains(&it.key().host));
        Ok(Box::new(candidates.filter(move |grant| grant.as_ref().map_or(true, &is_under))))
    }

    async fn read_index(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        hosts: Arc<HashSet<PublicKey>>,
    ) -> Result<Level> {
        let (space, reader) = (self.space, term.clone());
        let reading = move || {
            let entries = hosts.iter().flat_map(|host| reader.scan(space.offshoots_of(host)));
            entries.map(|entry| Ok(records::grant_id(&entry?.0)?.0)).collect::<Result<BTreeSet<_>>>()
        };
        let (ids, tenant, term) = (self.services().blocking(reading).await?, self.clone(), term.clone());
        let read = move |id| listing::read(&term, tenant.grant_key(crate::GrantId(id))).transpose();
        Ok(Box::new(ids.into_iter().filter_map(read)))
    }

    /// Each mint enters its own grant, but a tenant may have some from an earlier release. So the index counts only once
    /// this has marked it. An entry that outlasts its grant leads nowhere.
    async fn index_offshoots(self: &Arc<Self>, term: &Arc<LeaderTerm>) -> Result<()> {
        let (mut grants, space) = (self.all_grants(term, None, PAGE), self.space);
        loop {
            let step = move || {
                let mut batch = Batch::new();
                while batch.size() < STEP_BYTES {
                    let Some((key, record)) = grants.next().transpose()? else {
                        batch.put(&space.offshoots(), &[]);
                        return Ok((batch, None));
                    };
                    record.offshoot_entries(key).for_each(|entry| batch.put(&entry, &[]));
                }
                Ok((batch, Some(grants)))
            };
            let (batch, rest) = self.services().blocking(step).await?;
            term.write_in_turn(space, batch).await?;
            let Some(rest) = rest else { return Ok(()) };
            grants = rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;
    use crate::testing::Network;
    use crate::{Fleet, Node, Peer, Promise, Ticket};

    /// Its key is empty, or the ticket of another.
    struct Note;

    #[crate::object]
    impl Note {
        pub fn linked(&self) -> Result<Promise<Note>> {
            Ok(Peer::current().unwrap().open(&crate::key().unwrap().parse()?))
        }

        pub async fn share(&self) -> Result<Ticket> {
            Ok(Peer::current().unwrap().mint::<Note>("").under(&crate::access()?).await?.into_ticket())
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_tree_has_reshares_from_before_the_index_and_then_reads_no_other_grant() -> Result<()> {
        let (network, builder) = (Network::new(), || Node::builder().temporary().restore(|_| Ok(Note)));
        let nodes = [network.node(builder()).await?, network.node(builder()).await?];
        let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
        nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
        let (carol, dave, alice) =
            (nodes[0].peer("carol").await?, nodes[1].peer("dave").await?, network.peer().await);
        let others = try_join_all((0..=FEW).map(|_| dave.mint::<Note>("").outright())).await?;
        let alices = carol.mint::<Note>(&others[0].ticket().to_string()).outright().await?;
        let daves = alice.open::<Note>(alices.ticket()).linked().await?;
        let below = async || {
            let mut tree = carol.grant_tree(Some(alices.id())).await?;
            let count = tree.next_page(100).await?.len() - 1;
            tree.next_page(100).await.map(|_| count)
        };
        daves.share().await?;

        // As an earlier release has left it.
        let tenant = Tenant::of(&dave)?;
        let (term, index, mut batch) = (tenant.serving().await?, tenant.space.offshoots(), Batch::new());
        term.scan(index.clone()).for_each(|entry| batch.delete(&[&index[..], &entry.unwrap().0].concat()));
        assert!(!batch.is_empty());
        term.write(batch)?.await?;
        assert_eq!(below().await?, 1);

        daves.share().await?;
        let mut batch = Batch::new();
        batch.put(&tenant.space.grant(others[1].id()), b"unreadable");
        term.write(batch)?.await?;
        assert_eq!(below().await?, 2);
        Ok(())
    }
}
