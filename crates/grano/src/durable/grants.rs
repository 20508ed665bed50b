//! Grants as gates: checking, listing and revoking them.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use grano_ledger::Batch;
use grano_vat::{Cap, Error, ErrorKind, Gate, Result, Time};
use serde::{Deserialize, Serialize};

use super::GrantId;
use super::group::Tenant;
use super::listing::Listed;
use super::records::{self, GrantRecord, ObjectName};
use super::term::{LeaderTerm, PAGE};
use crate::Peer;
use crate::tickets::Secret;

/// What a host knows of one of its grants. The ticket is no part of that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrantInfo {
    /// What to pass to [`Peer::revoke`].
    pub id: GrantId,
    /// The type of the object that it opens.
    pub type_name: String,
    /// That object's key.
    pub key: String,
    /// When it ends by itself.
    pub expires: Option<SystemTime>,
    /// The grants that it was minted from. Revoking any of them revokes this one.
    pub parents: Vec<GrantId>,
    /// The ledger was restored and may have missed its revocation. See [`Peer::reopen`].
    pub closed: bool,
    /// See [`Mint::label`](super::Mint::label). It is empty if none was given.
    #[serde(default)]
    pub label: String,
    /// See [`Mint::first_contact`](super::Mint::first_contact).
    #[serde(default)]
    pub first_contact: bool,
}

impl Peer {
    /// Revokes a grant for good. Returns whether there was one to revoke.
    ///
    /// Once this returns, no method starts through any reference that came from the grant: not
    /// through copies handed onward, queued messages or tickets minted from it. After an error
    /// the grant may still stand, so try again.
    pub async fn revoke(&self, id: GrantId) -> Result<bool> {
        let tenant = Tenant::of(self)?;
        let term = tenant.serving().await?;
        let key = tenant.space.grant(id);
        let existed = term.read::<GrantRecord>(&key)?.is_some();
        let memory = term.memory(tenant.space);
        let gate = gate_of(&mut memory.gates.lock(), id, || term.gate(tag(id), None));
        gate.close(Error::new(ErrorKind::Revoked, "revoked by its host"));
        // The closed gate is held until the record has gone, and any open that read the record
        // has let go of the lock. Otherwise that open would make a new gate.
        let gate = scopeguard::guard(gate, move |gate| {
            let _no_open_under_way = memory.gates.lock();
            drop(gate);
        });
        let revoking = async move {
            gate.drained().await;
            let mut batch = Batch::new();
            batch.delete(&key);
            term.write(batch)?.await.map(|()| existed)
        };
        tenant.services().finish(revoking).await
    }

    /// Every grant of this peer that is neither revoked nor expired, in order of id.
    pub async fn grants(&self) -> Result<Vec<GrantInfo>> {
        self.grants_after(None, usize::MAX).await
    }

    /// One page of [`grants`](Self::grants): up to `limit` of those whose ids come after `after`.
    pub async fn grants_after(&self, after: Option<GrantId>, limit: usize) -> Result<Vec<GrantInfo>> {
        let tenant = Tenant::of(self)?;
        let term = tenant.serving().await?;
        let listing = {
            let tenant = tenant.clone();
            move || {
                let describe = |Listed { id, record, .. }| {
                    let (expires, parents) = (record.expiry(), record.parents().collect());
                    let closed = record.generation != term.generation;
                    let ObjectName { type_name, key } = record.object;
                    let (label, first_contact) = (record.label, record.first_contact);
                    GrantInfo { id, type_name, key, expires, parents, closed, label, first_contact }
                };
                let all = tenant.list_grants(&term, after);
                let standing = all.filter(|grant| grant.as_ref().map_or(true, |grant| grant.stands));
                standing.take(limit).map(|grant| grant.map(describe)).collect()
            }
        };
        tenant.services().blocking(listing).await
    }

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
    /// The reference that a ticket's secret stands for.
    pub async fn open(self: &Arc<Self>, term: &Arc<LeaderTerm>, secret: &Secret) -> Result<Cap> {
        let (record, gates) = self.gates_for(term, secret)?;
        let object = self.granted(term, &record).await?;
        gates.iter().try_fold(object, |object, gate| object.through(gate))
    }

    fn gates_for(&self, term: &LeaderTerm, secret: &Secret) -> Result<(GrantRecord, Vec<Arc<Gate>>)> {
        let refused = |why: &'static str| Error::new(ErrorKind::Refused, why);
        let unknown =
            || refused("the host does not know this ticket: it was revoked, has expired or was never minted");
        let (id, proof) = secret.digest();
        let memory = term.memory(self.space);
        // Locked before the read: a revocation either finds the gate made here, or has left a
        // closed one, or has already removed the record.
        let mut gates = memory.gates.lock();
        let mut pass = |id, record: &GrantRecord| {
            if record.is_expired() {
                return Err(unknown());
            }
            if record.generation != term.generation {
                return Err(refused(
                    "this ticket is closed until its host reopens it, because the host's data was restored or copied",
                ));
            }
            let gate = gate_of(&mut gates, id, || term.gate(tag(id), self.deadline(record)));
            if gate.is_closed() { Err(unknown()) } else { Ok(gate) }
        };
        let read = |id| term.read::<GrantRecord>(&self.space.grant(id))?.ok_or_else(unknown);

        let record = read(id)?;
        // Both sides are hashes, so the time that this takes tells nothing of the secret.
        if record.proof != proof {
            return Err(unknown());
        }
        let mut passed = vec![pass(id, &record)?];
        for parent in record.parents() {
            passed.push(pass(parent, &read(parent)?)?);
        }
        Ok((record, passed))
    }

    /// A grant's expiry on the node's monotonic clock.
    fn deadline(&self, record: &GrantRecord) -> Option<Time> {
        let left = record.expiry()?.duration_since(SystemTime::now()).unwrap_or_default();
        self.services().core.now().0.checked_add(left.as_nanos().try_into().ok()?).map(Time)
    }

    /// The grant that this gate stands for, if it is one of this peer's.
    pub fn grant_of(&self, term: &LeaderTerm, gate: &Arc<Gate>) -> Option<GrantId> {
        let id = GrantId::of_gate_tag(gate.spec().tag)?;
        let is_ours = term.memory(self.space).gates.lock().get(&id)?.as_ptr() == Arc::as_ptr(gate);
        is_ours.then_some(id)
    }

    /// Returns how many of these grants were closed.
    pub async fn reopen(&self, ids: &[GrantId]) -> Result<usize> {
        let term = self.serving().await?;
        let memory = term.memory(self.space);
        let mut reopened = 0;
        for page in ids.chunks(PAGE) {
            // Locked until the write is queued, so that it cannot undo a revocation under way.
            let commit = {
                let gates = memory.gates.lock();
                let mut batch = Batch::new();
                for &id in page {
                    let key = self.space.grant(id);
                    let revoking =
                        gates.get(&id).and_then(Weak::upgrade).is_some_and(|gate| gate.is_closed());
                    if let Some(record) = term.read::<GrantRecord>(&key)?
                        && record.generation != term.generation
                        && !revoking
                    {
                        batch.put(
                            &key,
                            &records::to_bytes(&GrantRecord { generation: term.generation, ..record }),
                        );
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

impl GrantId {
    /// The grant that a [gate](grano_vat::GateSpec::tag) stands for, if any.
    pub fn of_gate_tag(tag: u128) -> Option<Self> {
        (tag != 0).then(|| Self(tag.to_be_bytes()))
    }
}

fn tag(id: GrantId) -> u128 {
    u128::from_be_bytes(id.0)
}

/// The one gate that all live references from a grant share.
fn gate_of(
    gates: &mut HashMap<GrantId, Weak<Gate>>,
    id: GrantId,
    new: impl FnOnce() -> Arc<Gate>,
) -> Arc<Gate> {
    let known = gates.entry(id).or_default();
    known.upgrade().unwrap_or_else(|| {
        let gate = new();
        *known = Arc::downgrade(&gate);
        gate
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;
    use crate::Node;

    struct Thing;

    #[crate::object]
    impl Thing {}

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn an_open_that_stalls_after_its_read_still_finds_the_closed_gate() -> Result<()> {
        let node = Node::builder().temporary().restore(|_| Ok(Thing)).start().await?;
        let carol = node.peer("carol").await?;
        let tenant = Tenant::of(&carol)?;
        let term = tenant.serving().await?;
        let memory = term.memory(tenant.space);
        let is_recorded = |id| term.read::<GrantRecord>(&tenant.space.grant(id)).unwrap().is_some();
        loop {
            let id = carol.mint::<Thing>("thing").await?.id();
            // One poll closes the gate and starts the write, which goes on by itself.
            let _ = carol.revoke(id).now_or_never();
            let gates = memory.gates.lock();
            if !is_recorded(id) {
                continue;
            }
            while is_recorded(id) {
                std::thread::sleep(Duration::from_millis(1));
            }
            std::thread::sleep(Duration::from_millis(200));
            assert!(gates[&id].upgrade().is_some_and(|gate| gate.is_closed()));
            return Ok(());
        }
    }
}
