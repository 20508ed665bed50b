//! Bringing what earlier releases stored of grants up to date, before the ledger is served.

use std::collections::HashSet;
use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::{PublicKey, Result, SecretKey};

use crate::durable::Services;
use crate::durable::grants::record::{GrantKey, GrantRecord};
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::records::{self, Space};

/// How much one write holds.
const STEP_BYTES: usize = 1 << 20;

pub(in crate::durable) async fn bring_up_to_date(services: &Services, term: &Arc<LeaderTerm>) -> Result<()> {
    index_old_grants(services, term).await?;
    record_old_granting(services, term).await
}

/// Only the grants themselves show whether one was minted or reopened after an earlier release's closing.
async fn record_old_granting(services: &Services, term: &Arc<LeaderTerm>) -> Result<()> {
    if term.generation == 0 || term.read::<()>(records::CLOSING)?.is_some() {
        return Ok(());
    }
    let (grants, reader) = (grants_after(term.clone(), hosts(term)?, Vec::new()), term.clone());
    let find_granter = move || {
        for grant in grants {
            let (GrantKey { host, .. }, record) = grant?;
            let grant = reader.judge(host, records::from_bytes(&record)?)?;
            if grant.hidden.is_none() && !grant.is_closed() && reader.has_closed(host)? {
                return Ok(Some(host));
            }
        }
        Ok(None)
    };
    let Some(host) = services.blocking(find_granter).await? else { return Ok(()) };
    let mut batch = Batch::new();
    term.note_granting(host, &mut batch)?;
    term.write(batch)?.await
}

/// The ledger's peers, in order.
fn hosts(term: &LeaderTerm) -> Result<Vec<PublicKey>> {
    let mut hosts = Vec::new();
    for peer in term.scan(records::PEERS.to_vec()) {
        hosts.push(SecretKey::from_seed(records::from_bytes(&peer?.1)?).public());
    }
    hosts.sort();
    Ok(hosts)
}

/// The first release had no index. Each write says how far it got, so the next term goes on from there.
async fn index_old_grants(services: &Services, term: &Arc<LeaderTerm>) -> Result<()> {
    let indexed = match term.read::<Option<Vec<u8>>>(records::INDEXED)? {
        Some(None) => return Ok(()),
        Some(Some(last)) => last,
        None => Vec::new(),
    };
    let hosts = hosts(term)?;
    if !hosts.is_empty() {
        tracing::info!("indexing the grants of an earlier release");
    }
    let mut grants = grants_after(term.clone(), hosts, indexed);
    loop {
        let reader = term.clone();
        let (batch, is_last);
        (batch, is_last, grants) = services
            .blocking(move || {
                next_step(&reader, &mut grants).map(|(batch, is_last)| (batch, is_last, grants))
            })
            .await?;
        term.write(batch)?.await?;
        if is_last {
            return Ok(());
        }
    }
}

/// The grants whose records' keys come after `indexed`, in that order.
fn grants_after(
    term: Arc<LeaderTerm>,
    hosts: Vec<PublicKey>,
    indexed: Vec<u8>,
) -> impl Iterator<Item = Result<(GrantKey, Vec<u8>)>> {
    hosts.into_iter().flat_map(move |host| {
        let prefix = Space::of(&host).grants();
        let after = indexed.strip_prefix(&prefix[..]);
        let records = (after.is_some() || prefix > indexed).then(|| term.scan_after(prefix, after, PAGE));
        records.into_iter().flatten().map(move |record| {
            let (id, record) = record?;
            Ok((GrantKey { host, id: records::grant_id(&id)? }, record))
        })
    })
}

fn next_step(
    term: &LeaderTerm,
    grants: &mut impl Iterator<Item = Result<(GrantKey, Vec<u8>)>>,
) -> Result<(Batch, bool)> {
    let (mut batch, mut unfinished) = (Batch::new(), None);
    for grant in grants {
        let (key, record) = grant?;
        let mut record: GrantRecord = records::from_bytes(&record)?;
        if record.own_parents.len() > 1 {
            drop_implied_parents(term, key.host, &mut record)?;
            record.put(key, &mut batch);
        }
        record.index(key, &mut batch);
        if batch.size() >= STEP_BYTES {
            unfinished = Some(key.record());
            break;
        }
    }
    batch.put(records::INDEXED, &records::to_bytes(&unfinished));
    Ok((batch, unfinished.is_none()))
}

/// The first release listed every ancestor as a parent. One that has been revoked stays, or is a parent's.
fn drop_implied_parents(term: &LeaderTerm, host: PublicKey, record: &mut GrantRecord) -> Result<()> {
    let mut implied = HashSet::new();
    for parent in record.parents(host) {
        implied.extend(term.read::<GrantRecord>(&parent.record())?.into_iter().flat_map(|it| it.own_parents));
    }
    record.own_parents.retain(|parent| !implied.contains(parent));
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures_util::future::try_join_all;

    use super::*;
    use crate::Node;
    use crate::durable::leadership::group::Tenant;

    struct Thing;

    #[crate::object]
    impl Thing {}

    #[tokio::test]
    async fn indexing_goes_on_from_where_an_earlier_term_stopped() -> Result<()> {
        // With this key, one peer's entries take more than one write.
        let (key, grants) = ("k".repeat(1024), 1200);
        let node = Node::builder().temporary().restore(|_| Ok(Thing)).start().await?;
        let peers = [node.peer("carol").await?, node.peer("dave").await?, node.peer("erin").await?];
        let tenant = Tenant::of(&peers[0])?;
        let term = tenant.serving().await?;
        let mut batch = Batch::new();
        batch.delete(records::INDEXED);
        for peer in &peers {
            try_join_all((0..grants).map(|_| peer.mint::<Thing>(&key).outright())).await?;
            let index = Space::of(&peer.key()).grants_of(&records::ObjectName::new("Thing", &key)?);
            term.scan(index.clone())
                .for_each(|entry| batch.delete(&[&index[..], &entry.unwrap().0].concat()));
        }
        term.write(batch)?.await?;

        let mut hosts: Vec<_> = peers.iter().map(|peer| peer.key()).collect();
        hosts.sort();
        let mut earlier = grants_after(term.clone(), hosts, Vec::new());
        for _ in 0..2 {
            let (batch, is_last) = next_step(&term, &mut earlier)?;
            assert!(!is_last);
            term.write(batch)?.await?;
        }
        index_old_grants(tenant.services(), &term).await?;
        for peer in &peers {
            assert_eq!(peer.grants_of::<Thing>(&key, None, usize::MAX).await?.len(), grants);
        }
        Ok(())
    }
}
