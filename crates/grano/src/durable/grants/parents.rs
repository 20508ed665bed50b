//! Which grants a new one is minted under.

use grano_vat::{Error, ErrorKind, Gate, Gates, MAX_GATES, Result};

use crate::durable::grant_record::GrantKey;
use crate::durable::term::LeaderTerm;

/// It leaves room for the gates that an open and the application add.
const MAX_ANCESTORS: usize = 1000;
const _: () = assert!(MAX_ANCESTORS + 16 <= MAX_GATES);

/// The grants that these gates stand for, except those that are another's ancestors.
pub(super) fn among(term: &LeaderTerm, gates: &Gates) -> Result<Vec<GrantKey>> {
    let invalid = |why: &str| Error::new(ErrorKind::Invalid, why.to_owned());
    if gates.iter().filter(|gate| gate.spec().tag != 0).count() > MAX_ANCESTORS {
        return Err(invalid(&format!("a grant can depend on {MAX_ANCESTORS} others at most")));
    }
    let mut parents = Vec::new();
    for gate in gates.innermost().into_iter().map(Gate::original) {
        if gate.is_held() {
            return Err(invalid(
                "this access came through another node's share, whose revocation could not end the ticket",
            ));
        }
        let Some(tenure) = &gate.spec().tenure else {
            return Err(invalid(
                "this access is revocable only in memory, and a ticket minted under it would outlast a restart",
            ));
        };
        if let Some(moved) = tenure.failure() {
            return Err(moved);
        }
        if gate.spec().tag == 0 {
            // A saved object's own gate, which every open adds again.
            continue;
        }
        if gate.is_closed() {
            return Err(Error::new(
                ErrorKind::Revoked,
                "the grant that this access came through was revoked",
            ));
        }
        parents.push(term.gates.grant_of(gate).ok_or_else(|| {
            invalid(
                "this access came through a grant in another node's ledger, which could not end the ticket",
            )
        })?);
    }
    Ok(parents)
}
