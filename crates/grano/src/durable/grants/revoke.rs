//! Ending grants: one by its id, or all those of a deleted object or a removed peer.

use std::sync::Arc;
use std::time::Duration;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Gate, PublicKey, Result, turn};

use crate::durable::grant_record::GrantRecord;
use crate::durable::group::Tenant;
use crate::durable::objects::not_saved;
use crate::durable::records::{self, ObjectName};
use crate::durable::term::{LeaderTerm, PAGE};
use crate::durable::within;
use crate::peer::Peer;
use crate::tickets::GrantId;

/// How long a deletion waits for the grants of the object's facets to be revoked. The work goes on afterwards.
const FACETS: Duration = Duration::from_secs(2);

impl Peer {
    /// Revokes a grant for good. Returns whether there was one to revoke.
    ///
    /// Once this returns, no method starts through anything that came from the grant: not through copies
    /// handed onward, queued messages, references that its methods returned or tickets minted under it.
    /// If another node's objects went out through it, that takes a round trip, or a lease if the node is silent.
    /// After an error the grant may still stand, so try again.
    pub async fn revoke(&self, id: GrantId) -> Result<bool> {
        let tenant = Tenant::of(self)?;
        let term = tenant.serving().await?;
        let revoking = tenant.revoke(&term, &[id], Error::new(ErrorKind::Revoked, "revoked by its host"))?;
        let services = tenant.services();
        Ok(services.finish_within(term.patience_for_revoking(&services.core), revoking).await? > 0)
    }
}

impl Tenant {
    /// Closes the gates of these grants at once. The future does the rest, and says how many there were.
    fn revoke(
        &self,
        term: &Arc<LeaderTerm>,
        ids: &[GrantId],
        why: Error,
    ) -> Result<impl Future<Output = Result<usize>> + use<>> {
        let (memory, mut batch, mut gates) = (term.memory(self.space), Batch::new(), Vec::new());
        for &id in ids {
            let key = self.grant_key(id);
            let Some(record) = term.read::<GrantRecord>(&key.record())? else { continue };
            record.delete(key, &mut batch);
            let _lock = memory.grants.lock();
            let gate = term.gates.get(id).unwrap_or_else(|| term.gates.insert(key, term.gate(id.gate_tag())));
            gates.push(gate);
        }
        for gate in &gates {
            turn::note_closing(gate);
            gate.close(why.clone());
        }
        // The closed gates are held until the records have gone, and any open that read one has
        // let go of the lock. Otherwise that open would make a new gate.
        let gates = scopeguard::guard(gates, move |gates| {
            let _no_open_under_way = memory.grants.lock();
            drop(gates);
        });
        let term = term.clone();
        Ok(async move {
            drained(&gates).await;
            term.outlast_old_loans().await;
            // Even if it is empty: only a commit shows that no other member has minted it since.
            term.write(batch)?.await.map(|()| gates.len())
        })
    }

    /// Revokes every grant of one object.
    pub async fn revoke_all(&self, term: &Arc<LeaderTerm>, object: &ObjectName, why: &Error) -> Result<()> {
        let mut entries = term.scan(self.space.grants_of(object));
        loop {
            let page = entries.by_ref().take(PAGE).map(|entry| records::grant_id(&entry?.0));
            let ids = page.collect::<Result<Vec<_>>>()?;
            if ids.is_empty() {
                return Ok(());
            }
            self.revoke(term, &ids, why.clone())?.await?;
        }
    }

    /// Revokes the grants of the facets of a saved object that has been deleted.
    pub async fn revoke_facets(self: &Arc<Self>, term: &Arc<LeaderTerm>, deleted: ObjectName, why: Error) {
        let (tenant, term, runtime) = (self.clone(), term.clone(), &self.services().runtime);
        let revoking = async move {
            let lacks_it = |error: Error| error.message().contains(not_saved(&deleted).message());
            for facet in tenant.named_after(&term, &deleted.key)? {
                // Only its restore function knows what it is a facet of.
                if tenant.object(&term, &facet).await.is_err_and(lacks_it) {
                    tenant.revoke_all(&term, &facet, &why).await?;
                }
            }
            Ok::<_, Error>(())
        };
        let task = runtime.spawn(async move {
            if let Err(error) = revoking.await {
                tracing::warn!(%error, "could not revoke the grants of a deleted object's facets");
            }
        });
        // A facet cannot be restored while one of its methods is running, and that may be the caller.
        within(runtime, FACETS, task).await;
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

impl LeaderTerm {
    /// Ends what came through the grants of a peer that has been removed, which may be other peers' objects.
    pub async fn close_grants_of(&self, host: PublicKey) {
        let why = Error::new(ErrorKind::NotDelivered, "the peer that granted this reference was removed");
        let gates = self.gates.of_host(host);
        gates.iter().for_each(|gate| gate.close(why.clone()));
        drained(&gates).await;
    }
}

async fn drained(gates: &[Arc<Gate>]) {
    for gate in gates {
        gate.drained().await;
    }
}

#[cfg(test)]
mod tests {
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
            let _lock = memory.grants.lock();
            if !is_recorded(id) {
                continue;
            }
            while is_recorded(id) {
                std::thread::sleep(Duration::from_millis(1));
            }
            std::thread::sleep(Duration::from_millis(200));
            assert!(term.gates.get(id).is_some_and(|gate| gate.is_closed()));
            return Ok(());
        }
    }
}
