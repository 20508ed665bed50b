//! A copy from a backup may have objects of earlier versions than this program's. A move's is [migrated](migration) with its ledger.

use std::sync::Arc;

use grano_vat::{Error, ErrorKind, PublicKey, Result};

use super::arriving::settle_in;
use super::{Attempt, Tail};
use crate::Peer;
use crate::durable::leadership::group::Group;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::Space;
use crate::durable::versions::migration;
use crate::durable::versions::range::{SavedType, Versions};

/// The saved types of a copy that this program must migrate, with the versions that the copy has.
pub(super) struct Outdated(pub Vec<(Arc<SavedType>, Versions)>);

/// The same, once each of those objects has been migrated in memory.
pub(super) struct Tried(Outdated);

impl Outdated {
    /// One object that is left behind would keep its ledger from ever ending that migration.
    pub async fn try_on(self, group: &Group, term: &Arc<LeaderTerm>, copy: &PublicKey) -> Result<Tried> {
        let (term, space) = (term.clone(), Space::of(copy));
        let trying = move || {
            for (kind, _) in &self.0 {
                for name in migration::outdated(&term, space, kind) {
                    let name = name?;
                    (kind.try_migrating)(term.clone(), space, &name).map_err(|error| {
                        let (version, why) = (kind.version, error.message());
                        let why = format!("its {name} cannot be migrated to version {version}: {why}");
                        Error::new(if error.is_broken() { error.kind() } else { ErrorKind::Invalid }, why)
                    })?;
                }
            }
            Ok(Tried(self))
        };
        group.services.blocking(trying).await
    }
}

impl Tried {
    /// Like [`settle_in`], but with every grant closed, since no source has vouched for the copy.
    pub async fn settle_in(
        self,
        group: &Arc<Group>,
        term: &Arc<LeaderTerm>,
        attempt: Attempt,
        mut tail: Tail,
    ) -> Result<Peer> {
        let Self(Outdated(mut types)) = self;
        // First, so that no crash leaves objects at a version that the ledger does not know of.
        for (kind, versions) in &mut types {
            *versions = migration::record_older(term, kind, std::mem::take(versions)).await?;
        }
        tail.close(term);
        let entering = async {
            let peer = settle_in(group, term, attempt, tail).await?;
            for (kind, versions) in types {
                migration::take_older(group, term, &kind, versions).await?;
            }
            Ok(peer)
        };
        // If the term ends after its commit, the next one serves the tenant.
        entering.await.map_err(|error: Error| error.for_started())
    }
}
