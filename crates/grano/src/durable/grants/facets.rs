//! Revoking the grants of a deleted object's facets.
//!
//! That runs their restore functions, which can take long. So the deletion leaves a record of the work, and whoever
//! serves the ledger next resumes it.

use std::sync::Arc;
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, PublicKey, Result};

use crate::durable::group::{Group, Tenant};
use crate::durable::objects::not_saved;
use crate::durable::records::{self, ObjectName};
use crate::durable::term::LeaderTerm;
use crate::durable::within;

/// How long a deletion waits for this. The work goes on afterwards.
const PATIENCE: Duration = Duration::from_secs(2);

pub(in crate::durable) fn deleted() -> Error {
    Error::new(ErrorKind::Revoked, "the object was deleted by its host")
}

/// Takes up the deletions whose records are still there.
pub(in crate::durable) async fn resume_deletions(group: &Group, term: &Arc<LeaderTerm>) -> Result<()> {
    for entry in term.scan(records::DELETIONS.to_vec()) {
        let (host, object): (PublicKey, ObjectName) = records::from_bytes(&entry?.0)?;
        if let Some(peer) = group.peers().into_iter().find(|peer| peer.key() == host) {
            Tenant::of(&peer)?.revoke_facets(term, object, deleted()).await;
        } else if term.has_removed(&host)? {
            finish(term, &host, &object).await?;
        }
    }
    Ok(())
}

async fn finish(term: &LeaderTerm, host: &PublicKey, deleted: &ObjectName) -> Result<()> {
    let mut batch = Batch::new();
    batch.delete(&records::deletion_key(host, deleted));
    term.write(batch)?.await
}

impl Tenant {
    /// For a deletion that has been saved with its [record](records::deletion_key).
    pub async fn revoke_facets(self: &Arc<Self>, term: &Arc<LeaderTerm>, deleted: ObjectName, why: Error) {
        let (tenant, term, runtime) = (self.clone(), term.clone(), &self.services().runtime);
        let task = runtime.spawn(async move {
            if let Err(error) = tenant.try_revoking_facets(&term, &deleted, &why).await {
                tracing::warn!(%error, object = %deleted, "has yet to revoke the grants of a deleted object's facets");
            }
        });
        // A facet cannot be restored while one of its methods is running, and that may be the caller.
        within(runtime, PATIENCE, task).await;
    }

    async fn try_revoking_facets(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        deleted: &ObjectName,
        why: &Error,
    ) -> Result<()> {
        let mut undecided = Ok(());
        for facet in self.named_after(term, &deleted.key)? {
            // Only its restore function knows what it is a facet of.
            match self.object(term, &facet).await {
                Err(error) if error.message().contains(not_saved(deleted).message()) => {
                    self.revoke_all(term, &facet, why).await?;
                }
                Err(error) if error.kind() != ErrorKind::Refused => undecided = Err(error),
                _ => {}
            }
        }
        undecided?;
        finish(term, &self.key, deleted).await
    }

    /// The restorable objects with grants whose key is `key`, or starts with `key/`.
    fn named_after(&self, term: &LeaderTerm, key: &str) -> Result<Vec<ObjectName>> {
        let mut names = Vec::<ObjectName>::new();
        for type_name in self.services().kinds.restorable() {
            let name = |key: String| ObjectName { type_name: type_name.to_owned(), key };
            if term
                .scan_after(self.space.grants_of(&name(key.to_owned())), None, 1)
                .next()
                .transpose()?
                .is_some()
            {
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
