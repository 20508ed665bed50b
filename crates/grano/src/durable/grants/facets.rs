//! Revoking the grants of a deleted object's facets.
//!
//! That runs their restore functions, which can take long. So the deletion leaves a record of the work, and whoever
//! serves the ledger next resumes it.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, PublicKey, Result};

use crate::durable::group::{Group, Tenant};
use crate::durable::objects::not_saved;
use crate::durable::records::{self, ObjectName, Space};
use crate::durable::term::LeaderTerm;

/// How many facets are tried at once. Each may wait seconds for a method of its last instance.
const AT_ONCE: usize = 64;

pub(in crate::durable) fn deleted() -> Error {
    Error::new(ErrorKind::Revoked, "the object was deleted by its host")
}

/// Takes up the deletions whose records are still there.
pub(in crate::durable) async fn resume_deletions(group: &Group, term: &Arc<LeaderTerm>) -> Result<()> {
    let mut outcome = Ok(());
    for entry in term.scan(records::DELETIONS.to_vec()) {
        let (host, object): (PublicKey, ObjectName) = records::from_bytes(&entry?.0)?;
        if let Some(peer) = group.peers().into_iter().find(|peer| peer.key() == host) {
            outcome = outcome.and(Tenant::of(&peer)?.revoke_facets(term, &object, &deleted()).await);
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
    pub async fn revoke_facets(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        deleted: &ObjectName,
        why: &Error,
    ) -> Result<()> {
        let mut facets = self.named_after(term, &deleted.key)?;
        for entry in term.scan(self.space.facets_of(deleted)) {
            let facet = ObjectName::from_key(&entry?.0)?;
            if term.has_any(self.space.grants_of(&facet))? {
                facets.push(facet);
            }
        }
        let tries = stream::iter(facets).map(|facet| async move {
            // It may do without the object, which only its restore function knows.
            match self.object(term, &facet).await {
                Err(error) if error.message().contains(not_saved(deleted).message()) => {
                    self.revoke_all(term, &facet, why).await
                }
                Err(error) if error.kind() != ErrorKind::Refused => Err(Error::failed(format!(
                    "{deleted} is deleted, but the grants of {facet} stand until that is restored or refused: {}",
                    error.message()
                ))),
                _ => Ok(()),
            }
        });
        let outcomes: Vec<_> = tries.buffer_unordered(AT_ONCE).collect().await;
        outcomes.into_iter().collect::<Result<()>>()?;
        finish(term, &self.key, deleted).await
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
