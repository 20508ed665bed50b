//! Ending for good the grants that can no longer open, and those whose parent in another ledger says that it has ended.
//!
//! That tenant can take her word back, by a restore. So a listing leaves such a grant out only once this has committed.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Result};

use super::record::GrantKey;
use crate::Peer;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::posts;

fn ended() -> Error {
    Error::new(ErrorKind::Revoked, "the grant has expired, or has lost an ancestor or its object")
}

/// For some grants of the tenant whose term this is. `unused` counts the hidden ones that are kept with no posts.
pub(super) async fn end(term: &LeaderTerm, grants: &[GrantKey], unused: &AtomicUsize) -> Result<()> {
    let (mut batch, mut deleted) = (Batch::new(), Vec::new());
    for &key in grants {
        let Some(record) = term.grant(key)? else { continue };
        if posts::outlasts_its_end(term, (key, &record), unused, &mut batch)? {
            continue;
        }
        if record.hidden.is_some() {
            posts::horizon::pass(term, key, &mut batch)?;
        }
        record.delete(key, &mut batch);
        deleted.push(key);
    }
    // With its record gone, no revocation could close these.
    let close = || {
        for key in &deleted {
            // An open that has read the record has made its gate by now.
            drop(term.memory(key.space()).grants.lock());
            term.gates.all(key.id).into_iter().for_each(|gate| gate.close(ended()));
        }
    };
    close();
    if !batch.is_empty() {
        term.write(batch)?.await?;
    }
    close();
    Ok(())
}

impl Tenant {
    /// The same for grants of any of this ledger's tenants.
    pub(super) async fn end_for_good(&self, term: &Arc<LeaderTerm>, grants: Vec<GrantKey>) -> Result<()> {
        let term = term.clone();
        // In a task, so that no gate is left open for want of a listener.
        let ending = async move {
            for grants in grants.chunk_by(|one, next| one.host == next.host) {
                let host = term.core.peer(&grants[0].host).map(Peer::from_raw).ok_or_else(moved)?;
                end(&*Tenant::of(&host)?.term_in(&term)?, grants, &AtomicUsize::new(0)).await?;
            }
            Ok(())
        };
        self.services().finish(ending).await
    }
}
