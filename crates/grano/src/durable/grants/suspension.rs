//! A facet's grants, between the deletion of its object and the restore that says whether it can do without.
//!
//! That restore waits for the facet's last instance, whose method may itself be waiting for the deletion. So the
//! deletion *suspends* the grants and returns. What came from them breaks, and opens again only behind a restore of
//! the facet. The deletion's own record says so, and thus a suspension outlasts a restart.

use std::sync::Arc;

use grano_vat::{Error, Gate, Gates, PublicKey, Result, Time};

use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, ObjectName, Space};

const SUSPENDED: &str = "an object that this reference may depend on was deleted: open its ticket again";

pub(in crate::durable) fn suspended() -> Error {
    Error::not_delivered(SUSPENDED)
}

/// Whether a suspension has closed this gate, or an ancestor's.
pub(super) fn was_suspended(gate: &Arc<Gate>, now: Time) -> bool {
    let failure = || Gates::default().with(gate).ok()?.failure(now);
    gate.is_closed() && failure().is_some_and(|why| why.message() == SUSPENDED)
}

impl LeaderTerm {
    /// Whether an unfinished deletion may yet revoke this facet's grants.
    pub(super) fn is_in_doubt(&self, host: &PublicKey, facet: &ObjectName) -> Result<bool> {
        for entry in self.scan(records::deletions_of(host)) {
            let deleted: ObjectName = records::from_bytes(&entry?.0)?;
            if facet.is_named_after(&deleted)
                || self.read::<()>(&Space::of(host).facet(&deleted, facet))?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Tenant {
    /// Once this returns, no method starts through what has come from the facet's grants so far.
    pub(super) async fn suspend(&self, term: &LeaderTerm, facet: &ObjectName, why: &Error) -> Result<()> {
        let (memory, mut gates) = (term.memory(self.space), Vec::new());
        for entry in term.scan(self.space.grants_of(facet)) {
            let id = records::grant_id(&entry?.0)?;
            // A gate that is made after this is made in doubt.
            let _lock = memory.grants.lock();
            gates.extend(term.gates.all(id).into_iter().inspect(|gate| gate.close(why.clone())));
        }
        super::revoke::drained(&self.services().core, &gates).await;
        term.outlast_old_loans().await;
        term.gates.has_suspended.notify_one();
        Ok(())
    }
}
