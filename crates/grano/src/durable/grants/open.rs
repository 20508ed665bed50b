//! Opening a ticket: checking its grant and that grant's ancestors, and making their gates.

use std::collections::HashMap;
use std::sync::Arc;

use grano_vat::{Cap, Error, ErrorKind, Gate, GateSpec, Gates, Result};

use super::listing::{self, Standing};
use crate::durable::foundations::NOT_YET;
use crate::durable::grant_gates::orphaned;
use crate::durable::grant_record::{GrantKey, GrantRecord};
use crate::durable::group::Tenant;
use crate::durable::term::LeaderTerm;
use crate::tickets::Secret;
use crate::tickets::requests::CLOSED;

/// How far [`Tenant::try_gate`] got.
enum Attempt {
    Done(Arc<Gate>),
    Needs(Vec<GrantKey>),
}

fn unknown() -> Error {
    let why = "the host does not know this ticket: it was revoked, has expired or was never minted";
    Error::new(ErrorKind::Refused, why)
}

impl Tenant {
    /// The reference that a ticket's secret stands for.
    pub async fn open(self: &Arc<Self>, term: &Arc<LeaderTerm>, secret: &Secret) -> Result<Cap> {
        let (key, record, gate) = self.check(term, secret)?;
        if gate.is_closed() {
            return Err(self.refusal(term, key).await?);
        }
        let instances = &self.services().instances;
        if !term.gates.instances(&gate.spec().parents).into_iter().all(|it| instances.has(it)) {
            // A keeper cannot tell whether the home still has it.
            let is_final = term.is_at_home(&self.services().core);
            if is_final {
                gate.close(orphaned());
            }
            let kind = if is_final { ErrorKind::Refused } else { ErrorKind::Failed };
            return Err(Error::new(
                kind,
                "this ticket was minted under one whose object is no longer in memory",
            ));
        }
        self.check_old_facets(term, &gate.spec().parents).await?;
        match self.granted(term, &record).await {
            _ if gate.is_closed() => Err(self.refusal(term, key).await?),
            // A refusal is final.
            Err(error) if error.message().ends_with(NOT_YET) => Err(Error::failed(error.message())),
            object => object?.through(&gate),
        }
    }

    /// For a grant whose gate has closed. A refusal is final, so it waits until the revocation is saved.
    async fn refusal(self: &Arc<Self>, term: &Arc<LeaderTerm>, key: GrantKey) -> Result<Error> {
        let stands = || {
            let mut standing = Standing::new(self.clone(), term.clone());
            listing::read(term, key)?.map_or(Ok(false), |grant| standing.stands(&grant))
        };
        let is_unsaved = stands()? && (term.settle().await.is_err() || stands()?);
        Ok(if is_unsaved {
            Error::not_delivered("the host has closed this ticket, and not yet saved that")
        } else {
            unknown()
        })
    }

    fn check(&self, term: &LeaderTerm, secret: &Secret) -> Result<(GrantKey, GrantRecord, Arc<Gate>)> {
        let (id, proof) = secret.digest();
        let key = self.grant_key(id);
        // Both sides are hashes, so the time that this takes tells nothing of the secret.
        let record =
            term.read::<GrantRecord>(&key.record())?.filter(|it| it.proof == proof).ok_or_else(unknown)?;
        term.gates.follow_wall_clock(&self.services().core);
        let gate = self.gate(term, key)?;
        if record.is_expired(self.services().core.date()) {
            return Err(unknown());
        }
        Ok((key, record, gate))
    }

    /// A grant's gate. Only the ancestors that have none in use are read.
    fn gate(&self, term: &LeaderTerm, key: GrantKey) -> Result<Arc<Gate>> {
        let (mut made, mut wanted) = (HashMap::new(), vec![key]);
        loop {
            let next = *wanted.last().expect("the first one returns");
            match self.try_gate(term, next, &made)? {
                Attempt::Done(gate) if next == key => return Ok(gate),
                Attempt::Done(gate) => {
                    made.insert(next, gate);
                    wanted.pop();
                }
                Attempt::Needs(parents) => wanted.extend(parents),
            }
        }
    }

    fn try_gate(
        &self,
        term: &LeaderTerm,
        key: GrantKey,
        made: &HashMap<GrantKey, Arc<Gate>>,
    ) -> Result<Attempt> {
        let memory = term.memory(key.space());
        // Locked before the read: a revocation either finds the gate made here, or has left a
        // closed one, or has already removed the record.
        let _lock = memory.grants.lock();
        let old = term.gates.get(key.id);
        // One that has expired stays so, but its grant stands again if the wall clock has been put back.
        let is_spent = |gate: &Gate| gate.has_expired(self.services().core.now()) && !gate.is_closed();
        if let Some(gate) = old.clone().filter(|gate| !is_spent(gate)) {
            return Ok(Attempt::Done(gate));
        }
        let date = self.services().core.date();
        let record =
            term.read::<GrantRecord>(&key.record())?.filter(|it| !it.is_expired(date)).ok_or_else(unknown)?;
        if record.generation != term.generation {
            return Err(Error::new(ErrorKind::Refused, CLOSED));
        }
        let missing: Vec<_> = record.parents(key.host).filter(|parent| !made.contains_key(parent)).collect();
        if !missing.is_empty() {
            return Ok(Attempt::Needs(missing));
        }
        // A removed peer's records are deleted only later. A removal after this check finds the parent's gate.
        for (host, _) in &record.foreign_parents {
            if term.has_removed(host)? {
                return Err(unknown());
            }
        }
        // A revocation would wait only for the new one.
        if old.is_some_and(|gate| gate.is_in_use()) {
            return Err(Error::not_delivered("the host's clock has just been put back: try again"));
        }

        let gate = Gate::new(GateSpec {
            tenure: Some(term.tenure.clone()),
            expires: None,
            tag: key.id.gate_tag(),
            host: Some(key.host),
            parents: record.parents(key.host).try_fold(Gates::default(), |set, it| set.with(&made[&it]))?,
            is_membrane: !record.first_contact,
        });
        let gate = term.gates.insert(key, record.needed_instance(), gate);
        if let Some(date) = record.expiry() {
            term.gates.expire_on(key.id, &gate, date, &self.services().core);
        }
        if !record.ends_descendants && self.services().kinds.may_be_facet(&record.object) {
            term.gates.set_unindexed(key.id, Some(record.object));
        }
        Ok(Attempt::Done(gate))
    }
}
