//! Ending grants: one by its id, or all those of a deleted object or a removed peer.

use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, Gate, PublicKey, Result, Vat, turn};

use crate::durable::grants::record::GrantRecord;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{LeaderTerm, PAGE};
use crate::durable::objects::finding::Loaded;
use crate::durable::objects::kinds::Kind;
use crate::durable::records::{self, ObjectName};
use crate::durable::slots::shrink;
use crate::peer::Peer;
use crate::tickets::GrantId;

impl Peer {
    /// Revokes a grant for good. Returns whether there was one to revoke.
    ///
    /// Once this returns, no method starts through any reference that came out of the grant: not through copies
    /// handed onward, queued messages, references that its methods returned or tickets minted under it.
    /// If another node's objects went out through it, that takes a round trip, or a lease if the node is silent.
    /// What this peer has sent on a reference that came in through it starts first, or is dropped after a quarter of a lease.
    /// After an error the grant may still stand, so try again.
    /// While a keeper serves this peer, its home asks that keeper.
    ///
    /// For an id that a caller has chosen, use [`revoke_under`](Self::revoke_under).
    pub async fn revoke(&self, id: GrantId) -> Result<bool> {
        let tenant = Tenant::of(self)?;
        let mut is_unsure = false;
        let outcome = tokio::select! {
            biased;
            term = tenant.serving() => async {
                let term = term?;
                tokio::select! {
                    biased;
                    found = tenant.revoke_one(&term, id) => found,
                    why = term.until_old_loans_stall_move() => Err(why),
                }
            }.await,
            found = tenant.revoke_at_keeper(id, &mut is_unsure) => found,
        };
        match outcome {
            Ok(false) | Err(_) if is_unsure => {
                let why =
                    outcome.err().map_or("its answer was lost".into(), |error| error.message().to_owned());
                Err(Error::new(ErrorKind::OutcomeUnknown, format!("a keeper may have revoked it: {why}")))
            }
            outcome => outcome,
        }
    }
}

impl Tenant {
    pub async fn revoke_one(&self, term: &Arc<LeaderTerm>, id: GrantId) -> Result<bool> {
        let revoking =
            self.revoke(term, &[id], false, None, Error::new(ErrorKind::Revoked, "revoked by its host"))?;
        let services = self.services();
        Ok(services.finish_in_place(term.patience_for_revoking(&services.core), revoking).await? > 0)
    }

    /// Queues the deletion of these grants and closes their gates, at once. The future waits for the rest, and says
    /// how many there were.
    fn revoke(
        &self,
        term: &Arc<LeaderTerm>,
        ids: &[GrantId],
        takes_hidden: bool,
        deleted: Option<&ObjectName>,
        why: Error,
    ) -> Result<impl Future<Output = Result<usize>> + use<>> {
        let (memory, mut batch) = (term.memory(self.space), Batch::new());
        let (mut found, mut awaited) = (Vec::new(), Vec::new());
        // Held until the gates are closed, so that no open finds one that was made here still open.
        let mut under_way = memory.grants.lock();
        for &id in ids {
            let key = self.grant_key(id);
            let record = term.read::<GrantRecord>(&key.record())?;
            crate::durable::posts::spared::note_revocation(term, key, record.is_some(), deleted, &mut batch)?;
            let Some(record) = record else {
                // Its revocation, or an ancestor's, may be waiting still. An id is public, so this closes nothing.
                for gate in
                    term.gates.all(id).into_iter().filter(|gate| term.gates.grant_of(gate) == Some(key))
                {
                    awaited.extend(gate.spec().parents.iter().chain([&gate]).cloned());
                }
                continue;
            };
            // It has no gate to close, so deleting it would end no reference.
            if record.hidden.is_some() && !takes_hidden {
                continue;
            } else if record.hidden.is_some() {
                crate::durable::posts::horizon::pass(term, key, &mut batch)?;
            }
            record.delete(key, &mut batch);
            record.bars.iter().filter(|_| deleted.is_none()).for_each(|bar| bar.put(key, &mut batch));
            found.push((key, record.object));
        }
        // Before any wait, or a restart would bring back a ticket that has been refused.
        // Even if it is empty: only a commit shows that no other member has minted it since.
        let commit = term.write(batch)?;
        let mut closed = Vec::new();
        for (key, object) in found {
            let new = || term.gates.insert(key, None, term.gate(key.id.gate_tag()));
            let gate = term.gate_in_use(key).unwrap_or_else(new);
            for gate in term.gates.all(key.id) {
                turn::note_closing(&gate, &why);
                gate.close(why.clone());
                awaited.push(gate);
            }
            // The closed gate is held until the record has gone. Otherwise an open would make a new one.
            under_way.insert(key.id, (object, gate));
            closed.push(key.id);
        }
        drop(under_way);
        let closed = scopeguard::guard(closed, move |closed| {
            let mut under_way = memory.grants.lock();
            closed.iter().for_each(|id| drop(under_way.remove(id)));
            shrink(&mut under_way);
        });
        let (term, core) = (term.clone(), self.services().core.clone());
        Ok(async move {
            commit.await?;
            drained(&core, &awaited).await;
            term.outlast_old_loans().await;
            Ok(closed.len())
        })
    }

    /// See [`Peer::delete`].
    pub async fn delete_restored(self: Arc<Self>, name: ObjectName) -> Result<bool> {
        let (term, why, services) = (self.serving().await?, super::deleted(), self.group.services.clone());
        turn::close_own_gates(&why);
        let patience = term.patience_for_revoking(&services.core);
        let deleting = async move {
            // Held to the end, so that no open which has passed its gate makes another instance meanwhile.
            let mut slot = self.slot(&term, &name).await;
            // Only the last gate is its own. One in hand may have a saved object's before that.
            let own =
                slot.as_mut().and_then(Loaded::reference).and_then(|it| it.gates().iter().next().cloned());
            let has_any = own.is_some() || term.has_any(self.space.grants_of(&name))?;
            own.iter().for_each(|gate| gate.close(why.clone()));
            self.revoke_all(&term, &name, &name, &why).await?;
            drained(&self.services().core, own.as_slice()).await;
            Ok(has_any)
        };
        services.finish_within(patience, deleting).await
    }

    /// Revokes every grant of one object, which is the deleted one or its facet.
    pub async fn revoke_all(
        &self,
        term: &Arc<LeaderTerm>,
        object: &ObjectName,
        deleted: &ObjectName,
        why: &Error,
    ) -> Result<()> {
        // A saved object's are swept once their holders have had time to ask after their posts.
        let takes_hidden = !matches!(self.kind(object), Some(Kind::Saved(_)));
        let mut entries = term.scan(self.space.grants_of(object));
        loop {
            let page = entries.by_ref().take(PAGE).map(|entry| records::grant_id(&entry?.0));
            let ids = page.collect::<Result<Vec<_>>>()?;
            if ids.is_empty() {
                break;
            }
            self.revoke(term, &ids, takes_hidden, Some(deleted), why.clone())?.await?;
        }
        // Others may have lost their records to revocations that have yet to end, or that a restart cut short.
        let memory = term.memory(self.space);
        let of_object = |(its, gate): &(ObjectName, Arc<Gate>)| (its == object).then(|| gate.clone());
        let under_way: Vec<_> = memory.grants.lock().values().filter_map(of_object).collect();
        drained(&self.services().core, &under_way).await;
        term.outlast_old_loans().await;
        Ok(())
    }
}

impl LeaderTerm {
    /// Ends what came through the grants of a peer that has been removed, which may be other peers' objects.
    pub async fn close_grants_of(&self, host: PublicKey) {
        let why = Error::new(ErrorKind::NotDelivered, "the peer that granted this reference was removed");
        let gates = self.gates.of_host(host);
        gates.iter().for_each(|gate| gate.close(why.clone()));
        for gate in gates {
            gate.drained().await;
        }
    }
}

pub(super) async fn drained(core: &Vat, gates: &[Arc<Gate>]) {
    for gate in gates {
        core.await_revocation(gate).await;
    }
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
            let id = carol.mint::<Thing>("thing").outright().await?.id();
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
            assert!(term.gate_in_use(tenant.grant_key(id)).is_some_and(|gate| gate.is_closed()));
            return Ok(());
        }
    }
}
