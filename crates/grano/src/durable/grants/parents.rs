//! Which grants a new one is minted under.

use std::sync::Arc;

use grano_vat::{Error, ErrorKind, Gate, Gates, MAX_GATES, Result};
use serde::{Deserialize, Serialize};

use super::remote::{self, RemoteParent};
use crate::durable::grant_record::GrantKey;
use crate::durable::group::Tenant;
use crate::durable::term::LeaderTerm;

/// It leaves room for the gates that an open and the application add.
const MAX_ANCESTORS: usize = 1000;
const _: () = assert!(MAX_ANCESTORS + 16 <= MAX_GATES);

/// The grants that some gates stand for, except those that are known to be another's ancestors.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::durable) struct Parents {
    pub local: Vec<GrantKey>,
    pub remote: Vec<RemoteParent>,
}

impl Parents {
    pub fn is_empty(&self) -> bool {
        self.local.is_empty() && self.remote.is_empty()
    }
}

impl Tenant {
    pub async fn parents_among(&self, term: &LeaderTerm, gates: &Gates) -> Result<Parents> {
        if gates.iter().filter(|gate| gate.spec().tag != 0).count() > MAX_ANCESTORS {
            let why = format!("a grant can depend on {MAX_ANCESTORS} others at most");
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        let mut parents = Parents::default();
        for gate in gates.innermost().into_iter().map(Gate::original) {
            if let Some(name) = gate.held_as() {
                parents.remote.push(self.ask_maker(name).await?);
                continue;
            }
            check(gate)?;
            match term.gates.grant_of(gate) {
                Some(key) => parents.local.push(key),
                // A saved object's own gate, which every open adds again.
                None if gate.spec().tag == 0 => {}
                None => parents.remote.push(remote::vouch(&self.services().core, gate).await?),
            }
        }
        Ok(parents)
    }
}

/// Whether anything that outlasts a restart can depend on this gate of this node.
pub(super) fn check(gate: &Arc<Gate>) -> Result<()> {
    let Some(tenure) = &gate.spec().tenure else {
        let why =
            "this access is revocable only in memory, and what is saved under it would outlast a restart";
        return Err(Error::new(ErrorKind::Invalid, why));
    };
    if let Some(moved) = tenure.failure() {
        return Err(moved);
    }
    if gate.spec().tag == 0 || !gate.is_closed() {
        return Ok(());
    }
    // An ancestor in another ledger also closes when that ledger moves.
    let revoked = || Error::new(ErrorKind::Revoked, "the grant that this access came through was revoked");
    Err(gate.spec().parents.closing().filter(Error::is_broken).unwrap_or_else(revoked))
}
