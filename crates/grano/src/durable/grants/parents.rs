//! Which grants a new one is minted under.

use std::sync::Arc;

use grano_vat::{Error, ErrorKind, Gate, Gates, MAX_GATES, Proof, Reach, Result, Vat};
use serde::{Deserialize, Serialize};

use super::SavedAccess;
use super::remote::{self, RemoteParent, Voucher};
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::serving;
use crate::durable::records;

/// It leaves room for the gates that an open and the application add.
const MAX_ANCESTORS: usize = 1000;
const _: () = assert!(MAX_ANCESTORS + 16 <= MAX_GATES);

/// The grants that some gates stand for, except those that another brings along as its ancestors.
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

impl Tenant {
    /// For a record that has no place for limits. Those that a grant accounts for come back with that.
    pub async fn parents_among(&self, term: &LeaderTerm, gates: &Gates) -> Result<SavedAccess> {
        if gates.innermost().iter().any(|gate| gate.limit().is_some()) {
            let why = "an earlier holder got this reference through one that was given an expiry, so it cannot be saved";
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        self.save_access(term, gates).await
    }

    /// These gates as a record holds them, with its account in place of each login.
    pub async fn save_access(&self, term: &LeaderTerm, gates: &Gates) -> Result<SavedAccess> {
        let (mut access, others) = self.local_access(term, gates)?;
        for (gate, proof) in others {
            let voucher = match gate.held_as() {
                Some(name) => self.ask_maker(name).await?,
                None => remote::vouch(&self.services().core, gate).await?,
            };
            access.add_remote(voucher, gate, proof, &term.core);
        }
        Ok(access)
    }

    /// The same by the vouchers that came with the gates, for code that cannot wait for their makers.
    pub fn access_as_vouched(&self, term: &LeaderTerm, gates: &Gates) -> Result<SavedAccess> {
        let (mut access, others) = self.local_access(term, gates)?;
        for (gate, proof) in others {
            let voucher = Some(gate.voucher()?).filter(|it| !it.is_empty()).ok_or_else(only_in_memory)?;
            access.add_remote(records::from_bytes(&voucher)?, gate, proof, &term.core);
        }
        Ok(access)
    }

    /// The access without its parents in other ledgers, and the gates of those.
    fn local_access<'a>(&self, term: &LeaderTerm, gates: &'a Gates) -> Result<(SavedAccess, Outline<'a>)> {
        // A ticket opens with a gate for each expiry of its ancestors, too.
        let is_ancestor = |gate: &&Arc<Gate>| gate.spec().tag != 0 || gate.spec().expires.is_some();
        if gates.iter().filter(is_ancestor).count() > MAX_ANCESTORS {
            let why = format!(
                "a grant can depend on {MAX_ANCESTORS} others at most, and each expiry counts as one"
            );
            return Err(Error::new(ErrorKind::Invalid, why));
        }
        gates.login_failure(term.core.now()).map_or(Ok(()), Err)?;
        let through = serving::grant_among(gates.proven(), self.key).map(|id| id.gate_tag());
        let (mut access, mut others) =
            (SavedAccess { through, route: gates.route().0, ..SavedAccess::default() }, Vec::new());
        for (gate, proof) in gates.outline().into_iter().filter(|(gate, _)| gate.limit().is_none()) {
            let gate = gate.original();
            if gate.held_as().is_some() {
                others.push((gate, proof));
                continue;
            }
            check(gate)?;
            match term.gates.grant_of(gate) {
                Some(key) => access.add_local(key.in_place_of(gate), proof),
                // A saved object's own gate, which every open adds again.
                None if gate.spec().tag == 0 => {}
                None => others.push((gate, proof)),
            }
        }
        Ok((access.limited_as(gates, &self.services().core), others))
    }
}

type Outline<'a> = Vec<(&'a Arc<Gate>, Proof)>;

impl SavedAccess {
    pub(super) fn add_local(&mut self, parent: GrantKey, proof: Proof) {
        add_once(&mut self.parents.local, parent);
        if proof == Proof::Proven {
            add_once(&mut self.proven, parent);
        }
    }

    fn add_remote(&mut self, voucher: Voucher, gate: &Gate, proof: Proof, core: &Arc<Vat>) {
        // A maker could answer for a gate of its own with a voucher that it has had from another.
        if proof == Proof::Proven && gate.held_as().is_none_or(|name| voucher.is_from(name.maker)) {
            add_once(&mut self.proven, voucher.parent.key());
        }
        let reach = gate.held_as().map_or(Reach::Loopback, |name| core.links().reach_of_node(name.maker));
        add_once(&mut self.parents.remote, voucher.parent.confined(reach));
    }
}

/// Two logins may have one account.
fn add_once<T: PartialEq>(parents: &mut Vec<T>, parent: T) {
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
