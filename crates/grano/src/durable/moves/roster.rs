//! No tenant comes or goes while its ledger is being passed on, since that drain knows only those that it has listed.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use grano_vat::rules::Rule;
use grano_vat::{Error, Result};
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};
use tokio::time::timeout;

use crate::durable::leadership::term::LeaderTerm;
use crate::wait::until;

/// How long a drain waits for word on the copies that are ready. Those left are served once it is over.
const FOR_SOURCES: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Roster {
    /// Read while a tenant is added, while a copy becomes ready, and from the beginning of a departure's drain.
    changes: Arc<RwLock<()>>,
    /// Read while a ready copy is made a tenant. Its source has let go, so this is closed last.
    arrivals: Arc<RwLock<()>>,
    fixed_for_good: OnceLock<Fixed>,
}

/// The ledger is not passed on until this is dropped.
pub(in crate::durable) type Change = OwnedRwLockReadGuard<()>;

type Fixed = [OwnedRwLockWriteGuard<()>; 2];

fn begin(lock: &Arc<RwLock<()>>) -> Result<Change> {
    let why = "the node's ledger is being passed on, and no peer can come or go until that is over";
    lock.clone().try_read_owned().map_err(|_| Error::not_delivered(why))
}

impl LeaderTerm {
    pub fn begin_change_of_tenants(&self) -> Result<Change> {
        begin(&self.moves.roster.changes)
    }

    pub(super) fn begin_arrival(&self) -> Result<Change> {
        begin(&self.moves.roster.arrivals)
    }

    /// Waits for the changes that are under way, and refuses others until the result is dropped.
    pub async fn fix_tenants(&self) -> Option<Fixed> {
        Rule::FixedTenants.holds().then_some(())?;
        let changes = self.moves.roster.changes.clone().write_owned().await;
        let none_is_ready =
            until(|| !self.ready_copies().is_ok_and(|all| all.iter().any(|it| it.aside.is_none())));
        let _ = timeout(FOR_SOURCES, none_is_ready).await;
        Some([changes, self.moves.roster.arrivals.clone().write_owned().await])
    }

    /// For the rest of the term.
    pub fn keep_tenants_fixed(&self, fixed: Fixed) {
        let _ = self.moves.roster.fixed_for_good.set(fixed);
    }
}
