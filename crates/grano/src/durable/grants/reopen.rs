//! Reopening the grants that a restore closed.

use grano_ledger::Batch;
use grano_vat::Result;

use crate::durable::grant_record::GrantRecord;
use crate::durable::group::Tenant;
use crate::durable::term::PAGE;
use crate::peer::Peer;
use crate::tickets::GrantId;

impl Peer {
    /// Lets a grant work again after a restore closed it. Returns whether it was closed.
    ///
    /// A ledger that is restored with no keeper to vouch for it may have missed revocations, so
    /// it closes every grant. Reopen those that you know were not revoked since the backup.
    pub async fn reopen(&self, id: GrantId) -> Result<bool> {
        Ok(Tenant::of(self)?.reopen(&[id]).await? > 0)
    }

    /// [Reopens](Self::reopen) every closed grant of this peer, and returns how many.
    pub async fn reopen_all(&self) -> Result<usize> {
        let (mut reopened, mut after) = (0, None);
        loop {
            let page = self.grants_after(after, 16 * PAGE).await?;
            let Some(last) = page.last() else { return Ok(reopened) };
            after = Some(last.id);
            let closed: Vec<_> = page.iter().filter(|grant| grant.closed).map(|grant| grant.id).collect();
            reopened += Tenant::of(self)?.reopen(&closed).await?;
        }
    }
}

impl Tenant {
    /// Returns how many of these grants were closed.
    async fn reopen(&self, ids: &[GrantId]) -> Result<usize> {
        let term = self.serving().await?;
        let memory = term.memory(self.space);
        let mut reopened = 0;
        for page in ids.chunks(PAGE) {
            // Locked until the write is queued, so that it cannot undo a revocation under way.
            let commit = {
                let _lock = memory.grants.lock();
                let mut batch = Batch::new();
                for &id in page {
                    let key = self.grant_key(id);
                    let revoking = term.gates.get(id).is_some_and(|gate| gate.is_closed());
                    if let Some(record) = term.read::<GrantRecord>(&key.record())?
                        && record.generation != term.generation
                        && !revoking
                    {
                        GrantRecord { generation: term.generation, ..record }.put(key, &mut batch);
                        reopened += 1;
                    }
                }
                term.write(batch)?
            };
            self.services().patiently(commit).await?;
        }
        Ok(reopened)
    }
}
