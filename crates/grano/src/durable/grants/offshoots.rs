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
