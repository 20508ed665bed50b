//! Whether a node can take a tenant: its name must be free there, its types known, and the disk must have room.

use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, PublicKey, Result};
use serde::{Deserialize, Serialize};

use super::outdated::Outdated;
use super::rows::ready_key;
use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::objects::kinds::Kind;
use crate::durable::records::{self, ObjectName, Space};
use crate::durable::versions::migration;
use crate::durable::versions::range::{Preparation, SavedType, Versions};
use crate::tickets::address::{Address, Notice};

#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct Offer {
    pub(super) name: String,
    pub(super) tenant: PublicKey,
    /// How many homes it will have left.
    pub(super) moves: u64,
    /// The members of its ledger.
    pub(super) source: Address,
    /// Those of its objects and grants. A saved one comes with its record in the source's ledger.
    types: Vec<(String, Option<Versions>)>,
}

fn refuse<T>(group: &Group, why: String) -> Result<T> {
    Err(Error::new(ErrorKind::Invalid, format!("node {} {why}", group.home)))
}

fn versions(term: &LeaderTerm, type_name: &str) -> Result<Versions> {
    Ok(term.read(&records::versions_key(type_name))?.unwrap_or_default())
}

impl Offer {
    pub(super) async fn of(tenant: &Tenant, term: &Arc<LeaderTerm>) -> Result<Self> {
        let (kinds, mut types) = (&tenant.services().kinds, Vec::new());
        for name in kinds.restorable() {
            if term.has_any(tenant.space.grants_of_keys_from(&ObjectName::new(name, "")?))? {
                types.push((name.to_owned(), None));
            }
        }
        for kind in kinds.saved() {
            if term.has_any(tenant.space.object(&ObjectName::new(kind.name, "")?))? {
                migration::prepare(&tenant.group, term, kind).await?;
                types.push((kind.name.to_owned(), Some(prepared(term, kind).await?)));
            }
        }
        let (moves, source) = (tenant.moves + 1, tenant.services().address(term)?);
        Ok(Self { name: tenant.name.clone(), tenant: tenant.key, moves, source, types })
    }

    /// For a tenant that is in this ledger's records, and is not served.
    pub(super) fn of_records(name: &str, last: &Notice, term: &LeaderTerm) -> Result<Self> {
        let (tenant, mut types) = (PublicKey(last.host), Vec::new());
        for record in term.scan(records::versions_key("")) {
            let (type_name, versions) = record?;
            let type_name = String::from_utf8(type_name).map_err(records::unreadable)?;
            if term.has_any(Space::of(&tenant).object(&ObjectName::new(&type_name, "")?))? {
                types.push((type_name, Some(records::from_bytes(&versions)?)));
            }
        }
        Ok(Self { name: name.to_owned(), tenant, moves: last.moves, source: last.address.clone(), types })
    }

    /// For a copy of its records that belongs to nobody.
    pub(super) fn for_scratch(&self) -> Self {
        let tenant = PublicKey(rand::random());
        Self { name: tenant.to_string(), tenant, moves: 0, source: self.source.clone(), types: Vec::new() }
    }

    pub(super) fn check_name(&self, group: &Group, term: &LeaderTerm) -> Result<()> {
        let Self { name, tenant, .. } = self;
        if term.read::<()>(&ready_key(name))?.is_some() || term.is_ready(tenant)? {
            return refuse(group, format!("has yet to hear how an earlier move of {name:?} has ended"));
        } else if term.read::<()>(&records::peer_key(name))?.is_some()
            || term.withdrawn_as(name)?.is_some_and(|it| it != *tenant)
        {
            return refuse(group, format!("has a peer named {name:?} already"));
        }
        Ok(())
    }

    pub(super) fn check_not_removed(&self, group: &Group, term: &LeaderTerm) -> Result<()> {
        let refusal = || refuse(group, format!("has removed {:?}", self.name));
        if term.has_removed(&self.tenant)? { refusal() } else { Ok(()) }
    }

    /// Fails unless this program can restore it, and takes out the saved types that it must migrate. It records nothing.
    pub(super) async fn take_outdated(
        &mut self,
        group: &Arc<Group>,
        term: &Arc<LeaderTerm>,
    ) -> Result<Outdated> {
        let mut older = Vec::new();
        for (name, versions) in std::mem::take(&mut self.types) {
            match (group.services.kinds.get(&name), versions) {
                (Some(Kind::Saved(kind)), Some(versions)) if versions.keys().any(|&it| it < kind.version) => {
                    kind.preparation(&versions)?;
                    migration::prepare(group, term, kind).await?;
                    older.push((kind.clone(), versions));
                }
                (_, versions) => self.types.push((name, versions)),
            }
        }
        self.widening(group, term).await.map(|_| Outdated(older))
    }

    pub(super) async fn check_types(&self, group: &Arc<Group>, term: &Arc<LeaderTerm>) -> Result<()> {
        let batch = self.widening(group, term).await?;
        if batch.is_empty() { Ok(()) } else { term.write(batch)?.await }
    }

    /// Fails unless its types fit this ledger's. Returns the write that records those which are wider.
    async fn widening(&self, group: &Arc<Group>, term: &Arc<LeaderTerm>) -> Result<Batch> {
        let (Self { name, types, .. }, mut batch) = (self, Batch::new());
        group.services.check_may_save()?;
        for (type_name, theirs) in types {
            match (group.services.kinds.get(type_name), theirs) {
                (Some(Kind::Restored(_)), None) => {}
                (Some(Kind::Saved(kind)), Some(theirs)) => {
                    migration::prepare(group, term, kind).await?;
                    if kind.can_take(&prepared(term, kind).await?, theirs)? {
                        batch.put(&records::versions_key(type_name), &records::to_bytes(theirs));
                    }
                }
                _ => {
                    return refuse(
                        group,
                        format!("runs a program that lacks the type {type_name}, which {name:?} has"),
                    );
                }
            }
        }
        Ok(batch)
    }
}

/// The record of a type that has been prepared, which does not wait for its write.
async fn prepared(term: &LeaderTerm, kind: &SavedType) -> Result<Versions> {
    if kind.preparation(&versions(term, kind.name)?)? != Preparation::Nothing {
        term.settle().await?;
    }
    versions(term, kind.name)
}
