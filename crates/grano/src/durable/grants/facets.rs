//! Revoking the grants of a deleted object's facets.
//!
//! That runs their restore functions, which can take long. So the deletion leaves a record of the work, and whoever
//! serves the ledger next resumes it.

use std::sync::Arc;

use futures_util::{FutureExt, StreamExt, stream};
use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Gates, PublicKey, Result};

use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::finding::not_saved;
use crate::durable::records::{self, ObjectName, Space};

/// How many facets are tried at once. Each may wait seconds for a method of its last instance.
pub(super) const AT_ONCE: usize = 64;

pub(in crate::durable) fn deleted() -> Error {
    Error::new(ErrorKind::Revoked, "the object was deleted by its host")
}

/// Takes up the deletions whose records are still there.
pub(in crate::durable) async fn resume_deletions(group: &Group, term: &Arc<LeaderTerm>) -> Result<()> {
    let mut outcome = Ok(());
    for entry in term.scan(records::DELETIONS.to_vec()) {
        let (host, object): (PublicKey, ObjectName) = records::from_bytes(&entry?.0)?;
        if let Some(peer) = group.peers().into_iter().find(|peer| peer.key() == host) {
            let tenant = Tenant::of(&peer)?;
            let term = tenant.term_in(term)?;
            outcome = outcome.and(tenant.revoke_facets(&term, &object, &deleted(), None).await);
        } else if term.has_removed(&host)? {
            finish(term, &host, &object).await?;
        }
    }
    outcome
}

async fn finish(term: &LeaderTerm, host: &PublicKey, deleted: &ObjectName) -> Result<()> {
    let (mut batch, index) = (Batch::new(), Space::of(host).facets_of(deleted));
    batch.delete(&records::deletion_key(host, deleted));
    if term.has_any(index.clone())? {
        batch.put(&records::trash_key(&index), &[]);
    }
    term.write(batch)?.await
}

impl Tenant {
    /// For a deletion that has been saved with its [record](records::deletion_key).
    ///
    /// If somebody is waiting, a facet whose last instance is late has its grants suspended with the error `meanwhile`.
    pub async fn revoke_facets(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        deleted: &ObjectName,
        why: &Error,
        meanwhile: Option<&Error>,
    ) -> Result<()> {
        let facets = self.facets_with_grants(term, deleted)?;
        let tries = stream::iter(facets).map(|facet| async move {
            // It may do without the object, which only its restore function knows.
            let is_lost = |error: &Error| {
                error.kind() == ErrorKind::Refused || error.message().contains(not_saved(deleted).message())
            };
            let is_late = self.services().instances.until_late(self.space, &facet);
            let restored = tokio::select! {
                biased;
                restored = self.restore_anew(term, &facet) => restored,
                Some(why) = is_late.map(|()| meanwhile) => {
                    return self.suspend(term, &facet, why).await.map(|()| false);
                }
            };
            match restored {
                Err(error) if is_lost(&error) => self.revoke_all(term, &facet, deleted, why).await.map(|()| true),
                Err(error) => Err(Error::failed(format!(
                    "{deleted} is deleted, but the grants of {facet} stand until that is restored or refused: {}",
                    error.message()
                ))),
                Ok(_) => Ok(true),
            }
        });
        let outcomes: Vec<_> = tries.buffer_unordered(AT_ONCE).collect().await;
        let are_decided = outcomes.into_iter().collect::<Result<Vec<_>>>()?;
        if are_decided.contains(&false) { Ok(()) } else { finish(term, &self.key, deleted).await }
    }

    /// Restores the facets among a grant's ancestors that a deletion has yet to judge, or that an earlier release
    /// minted. No deletion could find the latter until then, and one may have come already.
    pub async fn check_doubted_facets(&self, term: &Arc<LeaderTerm>, ancestors: &Gates) -> Result<()> {
        for (grant, facet) in term.gates.doubted(ancestors) {
            let Some(host) = self.group.peers().into_iter().find(|it| it.key() == grant.host) else {
                continue;
            };
            let host = Tenant::of(&host)?;
            match host.object(&host.term_in(term)?, &facet).await {
                Ok(_) => term.gates.set_doubted(grant.id, None),
                Err(error) if error.kind() == ErrorKind::Refused => {
                    return Err(Error::refused("this ticket was minted under one whose object is gone"));
                }
                Err(error) if term.is_in_doubt(&grant.host, &facet)? => return Err(error),
                // That is no word on this ticket, so the next open asks again.
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Those that are named after this object, or were restored on it.
    pub(super) fn facets_with_grants(&self, term: &LeaderTerm, of: &ObjectName) -> Result<Vec<ObjectName>> {
        let mut facets = self.named_after(term, &of.key)?;
        for entry in term.scan(self.space.facets_of(of)) {
            let facet = ObjectName::from_key(&entry?.0)?;
            if term.has_any(self.space.grants_of(&facet))? {
                facets.push(facet);
            }
        }
        Ok(facets)
    }

    /// The restorable objects with grants that are [named after](ObjectName::is_named_after) this key.
    fn named_after(&self, term: &LeaderTerm, key: &str) -> Result<Vec<ObjectName>> {
        let mut names = Vec::<ObjectName>::new();
        for type_name in self.services().kinds.restorable() {
            let name = |key: String| ObjectName { type_name: type_name.to_owned(), key };
            if term.has_any(self.space.grants_of(&name(key.to_owned())))? {
                names.push(name(key.to_owned()));
            }
            for entry in term.scan(self.space.grants_of_keys_from(&name(format!("{key}/")))) {
                let below = name(format!("{key}/{}", records::indexed_key(&entry?.0)?));
                if names.last() != Some(&below) {
                    names.push(below);
                }
            }
        }
        Ok(names)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durable::grants::record::GrantRecord;
    use crate::{Node, Peer};

    #[derive(grano::Data, serde::Serialize, serde::Deserialize)]
    #[data(ignore_serde)]
    struct Plan;

    #[crate::object]
    impl Plan {}

    struct Role;

    #[crate::object]
    impl Role {}

    #[tokio::test]
    async fn a_deletion_ends_the_children_of_a_facet_that_only_an_earlier_release_opened() -> Result<()> {
        for is_opened_first in [false, true] {
            let role = |peer: Peer, _| async move { peer.load::<Plan>("roof").await.map(|_| Role) };
            let node = Node::builder().temporary().saved::<Plan>().restore_with(role).start().await?;
            let carol = node.peer("carol").await?;
            carol.create("roof", Plan).await?;
            carol.create("cellar", Plan).await?;
            let (parent, child) = (
                carol.mint::<Role>("alice@roof").outright().await?,
                carol.mint::<Plan>("cellar").outright().await?,
            );
            let (tenant, mut batch) = (Tenant::of(&carol)?, Batch::new());
            let term = tenant.serving().await?;
            for (id, own_parents) in [(parent.id(), vec![]), (child.id(), vec![parent.id().0])] {
                let key = tenant.grant_key(id);
                let old = GrantRecord {
                    own_parents,
                    ends_descendants: false,
                    ..term.read(&key.record())?.unwrap()
                };
                old.put(key, &mut batch);
                old.index(key, &mut batch);
            }
            term.write(batch)?.await?;

            let open = || carol.open::<Plan>(child.ticket());
            let held = if is_opened_first { Some(open().await?) } else { None };
            carol.delete::<Plan>("roof").await?;
            assert!(held.is_none_or(|held| crate::Ref::failure(&held).is_some()));
            assert_eq!(open().await.unwrap_err().kind(), ErrorKind::Refused);
        }
        Ok(())
    }
}
