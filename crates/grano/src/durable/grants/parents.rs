//! Which grants a new one is minted under.

use std::sync::Arc;

use grano_vat::{Error, ErrorKind, Gate, Gates, MAX_GATES, Result};
use serde::{Deserialize, Serialize};

use super::SavedLimits;
use super::remote::{self, RemoteParent};
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::serving;
use crate::durable::records;

/// It leaves room for the gates that an open and the application add.
const MAX_ANCESTORS: usize = 1000;
const _: () = assert!(MAX_ANCESTORS + 16 <= MAX_GATES);

/// The grants that some gates stand for, except those that are known to be another's ancestors.
///
/// Only in a pass, an alarm or a saved reference's guards may one be a login.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::durable) struct Parents {
    pub local: Vec<GrantKey>,
    pub remote: Vec<RemoteParent>,
}

impl Parents {
    pub fn is_empty(&self) -> bool {
        self.local.is_empty() && self.remote.is_empty()
    }
}

/// A set of gates, as a record holds it.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::durable) struct SavedAccess {
    pub parents: Parents,
    /// The tag of the gate that [`grant`](crate::grant) named.
    pub through: Option<u128>,
    /// Records had none before format 7, so each keeps these in a place of its own.
    #[serde(skip)]
    pub limits: SavedLimits,
}

impl SavedAccess {
    /// Whether nothing can end it.
    pub fn is_outright(&self) -> bool {
        self.parents.is_empty() && self.limits.until.is_none()
    }
}

impl Tenant {
    /// For a record that has no place for limits. Those that a grant accounts for come back with that.
    pub async fn parents_among(&self, term: &LeaderTerm, gates: &Gates) -> Result<Parents> {
        if gates.innermost().iter().any(|gate| gate.limit().is_some()) {
            let why = "an earlier holder got this reference through one that was given an expiry, so it cannot be saved";
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        self.grants_among(term, gates).await
    }

    /// It leaves out their limits, without which these grants may allow more.
    pub async fn grants_among(&self, term: &LeaderTerm, gates: &Gates) -> Result<Parents> {
        let (mut parents, others) = local_parents(term, gates)?;
        for gate in others {
            let parent = match gate.held_as() {
                Some(name) => self.ask_maker(name).await?,
                None => remote::vouch(&self.services().core, gate).await?,
            };
            add_once(&mut parents.remote, parent);
        }
        Ok(parents)
    }

    pub async fn save_access(&self, term: &LeaderTerm, gates: &Gates) -> Result<SavedAccess> {
        Ok(self.access_under(self.grants_among(term, gates).await?, gates))
    }

    /// The same by the vouchers that came with the gates, for code that cannot wait for their makers.
    pub fn access_as_vouched(&self, term: &LeaderTerm, gates: &Gates) -> Result<SavedAccess> {
        let (mut parents, others) = local_parents(term, gates)?;
        for gate in others {
            let voucher = Some(gate.voucher()?).filter(|it| !it.is_empty()).ok_or_else(only_in_memory)?;
            add_once(&mut parents.remote, records::from_bytes(&voucher)?);
        }
        Ok(self.access_under(parents, gates))
    }

    fn access_under(&self, parents: Parents, gates: &Gates) -> SavedAccess {
        let through = serving::grant_among(gates, self.key).map(|id| id.gate_tag());
        SavedAccess { parents, through, limits: SavedLimits::of(gates, &self.services().core) }
    }

    /// The gates of these grants, and these limits. It is refused if any has ended.
    pub async fn gates_under(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        parents: &Parents,
        limits: &SavedLimits,
    ) -> Result<Gates> {
        limits.put_on(self.gates_of(term, parents).await?, &self.services().core)
    }

    pub async fn gates_as_saved(
        self: &Arc<Self>,
        term: &Arc<LeaderTerm>,
        access: &SavedAccess,
    ) -> Result<Gates> {
        let gates = self.gates_of(term, &access.parents).await?;
        // It counts as fetched through the same grant as before, and through none that another node put on it.
        let through = gates.iter().find(|gate| Some(gate.spec().tag) == access.through);
        let fetched = through.map_or(Ok(Gates::default()), |gate| Gates::default().with(gate))?;
        let gates = if fetched.len() == gates.len() { fetched } else { fetched.union(&gates.claimed())? };
        access.limits.put_on(gates, &self.services().core)
    }
}

/// The parents in this ledger, and the gates of those in others.
fn local_parents<'a>(term: &LeaderTerm, gates: &'a Gates) -> Result<(Parents, Vec<&'a Arc<Gate>>)> {
    if gates.iter().filter(|gate| gate.spec().tag != 0).count() > MAX_ANCESTORS {
        let why = format!("a grant can depend on {MAX_ANCESTORS} others at most");
        return Err(Error::new(ErrorKind::Invalid, why));
    }
    gates.login_failure(term.core.now()).map_or(Ok(()), Err)?;
    let (mut parents, mut others) = (Parents::default(), Vec::new());
    for gate in gates.innermost().into_iter().map(Gate::original).filter(|gate| gate.limit().is_none()) {
        if gate.held_as().is_some() {
            others.push(gate);
            continue;
        }
        check(gate)?;
        match term.gates.grant_of(gate) {
            Some(key) => add_once(&mut parents.local, key.in_place_of(gate)),
            // A saved object's own gate, which every open adds again.
            None if gate.spec().tag == 0 => {}
            None => others.push(gate),
        }
    }
    Ok((parents, others))
}

/// Two logins may have one account.
pub(super) fn add_once<T: PartialEq>(parents: &mut Vec<T>, parent: T) {
    if !parents.contains(&parent) {
        parents.push(parent);
    }
}

/// Whether anything that outlasts a restart can depend on this gate of this node.
pub(super) fn check(gate: &Arc<Gate>) -> Result<()> {
    let tenure = gate.spec().tenure.as_ref().ok_or_else(only_in_memory)?;
    if let Some(moved) = tenure.failure() {
        return Err(moved);
    }
    if gate.spec().tag == 0 || !gate.is_closed() {
        return Ok(());
    }
    // A gate also closes when it is suspended, and an ancestor in another ledger when that ledger moves.
    let revoked = || Error::new(ErrorKind::Revoked, "the grant that this access came through was revoked");
    Err(Gates::default().with(gate)?.closing().filter(Error::is_broken).unwrap_or_else(revoked))
}

fn only_in_memory() -> Error {
    let why = "this access is revocable only in memory, and what is saved under it would outlast a restart";
    Error::new(ErrorKind::Invalid, why)
}
