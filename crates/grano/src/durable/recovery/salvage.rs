//! After a salvage: sets aside whatever rested on the records that were lost, so that none of it gives a wrong answer.
//!
//! It comes before the first term, and can be repeated. That term then closes every grant, as after any restore.
//!
//! What each loss does:
//!
//! - A grant: It ends, with its descendants.
//! - Part of a tenant's index of facets: Only its grants for saved objects stay.
//! - A row of an object: The object fails to load, and can only be deleted. `/readyz` names it.
//! - An object's own record, or a tenant's: It is gone, and its name is free. Its grants and alarms are dropped.
//! - A waiting post, or an alarm: It is gone. The others are delivered.
//! - The result of a call with a key: A repeat gets `Failed`, and runs nothing.
//! - The keys themselves: For 30 days that tenant refuses new keys, except through tickets minted since.

use std::collections::HashSet;
use std::ops::Range;

use bytes::Bytes;
use grano_ledger::{Batch, LOST, lost_range};
use grano_vat::{PublicKey, Result, SecretKey};

use crate::durable::grants::record::{GrantKey, GrantRecord};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, Encoded, ObjectName, ObjectRecord, Space};
use crate::durable::recovery::closings::Closing;
use crate::durable::{ledger_error, state};

const BATCH_BYTES: usize = 1 << 20;

pub(in crate::durable) struct Loss<'a> {
    pub term: &'a LeaderTerm,
    /// In the order of their starts, and of their ends.
    ranges: Vec<Range<Vec<u8>>>,
    pub batch: Batch,
}

pub(in crate::durable) async fn settle(term: &LeaderTerm) -> Result<()> {
    let marks: Vec<_> = term.scan(LOST.to_vec()).collect::<Result<_>>()?;
    if marks.is_empty() {
        return Ok(());
    }
    let ranges = marks.iter().map(|(_, value)| lost_range(value).map_err(ledger_error));
    let mut batch = settle_ranges(term, ranges.collect::<Result<_>>()?).await?;
    marks.iter().for_each(|(number, _)| batch.delete(&[LOST, number].concat()));
    term.write(batch)?.await
}

/// Returns what is left to write.
pub(in crate::durable) async fn settle_ranges(
    term: &LeaderTerm,
    mut ranges: Vec<Range<Vec<u8>>>,
) -> Result<Batch> {
    ranges.sort_by(|a, b| a.start.cmp(&b.start));
    ranges.dedup_by(|inner, outer| inner.end <= outer.end);
    let mut loss = Loss { term, ranges, batch: Batch::new() };
    if loss.touches(records::PEERS) {
        tracing::warn!(
            "the salvage may have lost whole tenants, so keep the damaged store until you have checked"
        );
    }
    // If its record is lost, the next generation must still be one that no grant has.
    let mut generation = term.read(records::GENERATION)?.unwrap_or(0u64);
    let mut tenants = Vec::new();
    for peer in term.scan(records::PEERS.to_vec()) {
        let (name, seed) = peer?;
        let host = SecretKey::from_seed(records::from_bytes(&seed)?).public();
        let (space, tenant) = (Space::of(&host), String::from_utf8_lossy(&name).into_owned());
        if loss.touches(&space.objects()) {
            tracing::warn!(?tenant, "the salvage may have lost objects of a tenant");
        }
        if loss.touches_grants(space) {
            tracing::warn!(?tenant, "the salvage may have lost grants of a tenant");
            for index in space.grant_indexes() {
                loss.erase(index).await?;
            }
        }
        if loss.touches_posts(space) {
            tracing::warn!(?tenant, "the salvage may have lost posts, alarms or calls' keys of a tenant");
        }
        loss.settle_files(space).await?;
        loss.settle_objects(space).await?;
        loss.settle_posts(space).await?;
        tenants.push(host);
    }
    // Only now, since one tenant's index has the children that are another's.
    for host in &tenants {
        let arrival = term.arrival(host)?;
        let restores = loss.settle_grants(*host).await?.saturating_sub(arrival.generation);
        generation = generation.max(arrival.ledgers_generation + restores);
    }
    for host in &tenants {
        let key = Space::of(host).closing();
        if loss.touches(&key) && term.read::<()>(&key)?.is_none() {
            Closing::lost(term.arrival(host)?.generation_at(generation)).put(host, &mut loss.batch);
            loss.make_room().await?;
        }
    }
    loss.batch.put(records::GENERATION, &records::to_bytes(&generation));
    Ok(loss.batch)
}

impl Loss<'_> {
    pub fn touches(&self, prefix: &[u8]) -> bool {
        let next = self.ranges.get(self.ranges.partition_point(|lost| *lost.end <= *prefix));
        next.is_some_and(|lost| *lost.start < *prefix || lost.start.starts_with(prefix))
    }

    fn touches_grants(&self, space: Space) -> bool {
        let others = [space.grants(), space.facets()];
        space.grant_indexes().iter().chain(&others).any(|prefix| self.touches(prefix))
    }

    /// A grant that an index lacks could outlive its parent or its object. So this indexes it again, or drops it if
    /// its record is not enough for that. Returns the host's latest known generation.
    async fn settle_grants(&mut self, host: PublicKey) -> Result<u64> {
        let space = Space::of(&host);
        let mut latest = self.term.read::<Closing>(&space.closing())?.map_or(0, |it| it.generation);
        let (is_touched, has_lost_facets) = (self.touches_grants(space), self.touches(&space.facets()));
        for grant in self.term.scan(space.grants()) {
            let (id, record) = grant?;
            let key = GrantKey { host, id: records::grant_id(&id)? };
            let record: GrantRecord = records::from_bytes(&record)?;
            latest = record.stamp.raise(latest);
            let object = space.object(&record.object);
            // A lost object's name is free, and its grant would open the next to take it.
            let is_adrift = (has_lost_facets || self.touches(&object))
                && !matches!(self.term.read(&object)?, Some(ObjectRecord::Saved { .. }));
            // Without its receipts, a post could take effect twice.
            if is_adrift || record.hidden.is_some() && self.touches(&space.receipts(key.id)) {
                record.delete(key, &mut self.batch);
            } else if is_touched || record.parents(host).any(|parent| self.touches_grants(parent.space())) {
                record.index(key, &mut self.batch);
            }
            self.make_room().await?;
        }
        Ok(latest)
    }

    /// An object that may lack a row keeps its name and loses its state, so that it can only be deleted.
    async fn settle_objects(&mut self, space: Space) -> Result<()> {
        let mut in_use = HashSet::new();
        for record in self.term.scan(space.objects()) {
            let (key, value) = record?;
            let name = ObjectName::from_key(&key)?;
            let ObjectRecord::Saved { tables, .. } = records::from_bytes(&value)? else { continue };
            let parts: Vec<_> = state::prefixes(space, &name, tables.clone()).collect();
            if parts.iter().any(|prefix| self.touches(prefix)) {
                let state = Encoded { references: 0, bytes: Bytes::new() };
                self.batch
                    .put(&space.object(&name), &records::to_bytes(&ObjectRecord::Saved { state, tables }));
                self.make_room().await?;
            }
            in_use.extend(parts);
        }
        // A new object with a lost one's name would take up its unfinished save.
        let length = space.table(0).len();
        for row in self.touches(&space.objects()).then(|| self.term.scan(space.rows())).into_iter().flatten()
        {
            let key = [space.rows(), row?.0].concat();
            if !in_use.contains(&key[..length]) {
                self.batch.delete(&key);
                self.make_room().await?;
            }
        }
        Ok(())
    }

    pub async fn erase(&mut self, prefix: Vec<u8>) -> Result<()> {
        for record in self.term.scan(prefix.clone()) {
            self.batch.delete(&[&prefix[..], &record?.0].concat());
            self.make_room().await?;
        }
        Ok(())
    }

    pub async fn make_room(&mut self) -> Result<()> {
        if self.batch.size() >= BATCH_BYTES {
            self.term.write(std::mem::replace(&mut self.batch, Batch::new()))?.await?;
        }
        Ok(())
    }
}
