//! Lets a deleted sender's letters outlast the grants that end with it.
//!
//! A deletion first *spares* each grant of its tenant that those letters depend on. Once such a grant has gone, its
//! parents stand in for it. A revocation, or another object's deletion, deletes that record with the grant's.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use grano_ledger::Batch;
use grano_vat::Result;
use serde::{Deserialize, Serialize};

use super::failures::is_final;
use super::rows::{self, Keys, Letter};
use super::{Millis, millis};
use crate::durable::grants::Parents;
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::sweep;
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::records::{self, ObjectName, Space};
use crate::durable::state::SavedId;

#[derive(Serialize, Deserialize)]
struct Spared {
    sender: ObjectName,
    expires: Option<Millis>,
    parents: Parents,
}

fn prefix(space: Space) -> Vec<u8> {
    [space.all(), b"v"].concat()
}

fn key_of(grant: GrantKey) -> Vec<u8> {
    [&prefix(grant.space())[..], &grant.id.0].concat()
}

/// The saved references on which letters wait. It blocks.
fn receivers(term: &LeaderTerm, space: Space) -> Result<Vec<SavedId>> {
    let (mut all, mut after) = (Vec::new(), None::<Vec<u8>>);
    while let Some(row) = term.scan_after(rows::letters(space), after.as_deref(), 1).next() {
        let key = row?.0;
        let to: SavedId = *key.first_chunk().ok_or_else(|| records::unreadable("a post's key"))?;
        after = Some([&to[..], &vec![0xff; key.len()]].concat());
        all.push(to);
    }
    Ok(all)
}

/// The tenant's own grants that a sender's letters depend on. It blocks.
fn needed(tenant: &Tenant, term: &LeaderTerm, sender: &ObjectName) -> Result<Vec<GrantKey>> {
    let (mut found, keys) = (HashSet::new(), Keys::of(tenant.space, sender));
    for to in receivers(term, tenant.space)? {
        for row in term.scan_after(keys.letters(&to), None, 8) {
            let mut grants = term.locate(Letter::from_bytes(&row?.1)?.under.parents)?.local;
            while let Some(grant) = grants.pop() {
                if grant.host == tenant.key
                    && found.insert(grant)
                    && let Some(record) = term.grant(grant)?
                {
                    grants.extend(record.parents(grant.host));
                }
            }
        }
    }
    Ok(Vec::from_iter(found))
}

/// For a sender that writes no more letters, before its grants are revoked.
pub(in crate::durable) async fn spare(
    tenant: &Arc<Tenant>,
    term: &Arc<LeaderTerm>,
    sender: &ObjectName,
) -> Result<()> {
    let copies = (tenant.clone(), term.clone(), sender.clone());
    let grants = tenant.services().blocking(move || needed(&copies.0, &copies.1, &copies.2)).await?;
    let memory = term.memory(tenant.space);
    for page in grants.chunks(PAGE) {
        let commit = {
            // A revocation is either seen here, or queues its write after this one.
            let (under_way, mut batch) = (memory.grants.lock(), Batch::new());
            for &grant in page {
                if !under_way.contains_key(&grant.id)
                    && let Some(record) = term.grant(grant)?
                    && !record.is_closed()
                    && record.needed_instance().is_none()
                {
                    let parents = record.access(grant.host).parents;
                    let spared = Spared { sender: sender.clone(), expires: record.expires, parents };
                    batch.put(&key_of(grant), &records::to_bytes(&spared));
                }
            }
            term.posts.has_spared.fetch_or(!batch.is_empty(), SeqCst);
            term.write(batch)?
        };
        commit.await?;
    }
    Ok(())
}

/// Adds to a grant's revocation, which may be part of the deletion of an object.
pub(in crate::durable) fn note_revocation(
    term: &LeaderTerm,
    grant: GrantKey,
    has_record: bool,
    deleted: Option<&ObjectName>,
    batch: &mut Batch,
) -> Result<()> {
    let key = key_of(grant);
    let ends = match term.read::<Spared>(&key)? {
        Some(spared) => Some(&spared.sender) != deleted,
        // One may be queued.
        None => has_record && term.posts.has_spared.load(SeqCst),
    };
    if ends {
        batch.delete(&key);
    }
    Ok(())
}

/// A letter's access, with each grant that has ended with its sender replaced by that grant's parents.
pub(super) async fn remainder(
    tenant: &Arc<Tenant>,
    term: &Arc<LeaderTerm>,
    sender: &ObjectName,
    access: &Parents,
) -> Result<Parents> {
    let (mut rest, mut next) = (term.locate(access.clone())?, 0);
    let mut seen: HashSet<_> = rest.local.iter().copied().collect();
    while let Some(&grant) = rest.local.get(next) {
        let alone = Parents { local: vec![grant], remote: Vec::new() };
        if grant.host == tenant.key
            && let Some(spared) = term.read::<Spared>(&key_of(grant))?
            && spared.sender == *sender
            && spared.expires.is_none_or(|end| millis(term.core.date()) < end)
            && tenant.gates_of(term, &alone).await.is_err_and(|error| is_final(&error))
        {
            let Parents { local, remote } = term.locate(spared.parents)?;
            rest.local.remove(next);
            rest.local.extend(local.into_iter().filter(|parent| seen.insert(*parent)));
            rest.remote.extend(remote);
        } else {
            next += 1;
        }
    }
    Ok(rest)
}

/// Deletes the records of senders that have no letters left.
pub(in crate::durable) async fn tidy(tenant: &Tenant, term: &Arc<LeaderTerm>) -> Result<()> {
    let (space, reader) = (tenant.space, term.clone());
    let unused = move || {
        let mut keys = Vec::new();
        for row in reader.scan(prefix(space)) {
            let (id, value) = row?;
            // The longer keys are those of alarms.
            if id.len() != size_of::<crate::GrantId>() {
                continue;
            }
            let sender = Keys::of(space, &records::from_bytes::<Spared>(&value)?.sender);
            if receivers(&reader, space)?.iter().all(|to| reader.has_any(sender.letters(to)) == Ok(false)) {
                keys.push([prefix(space), id].concat());
            }
        }
        Ok(keys)
    };
    sweep::delete(term, tenant.services().blocking(unused).await?.into_iter().map(Ok)).await
}
