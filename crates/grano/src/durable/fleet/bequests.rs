//! What retired nodes leave in the others' own ledgers: whom they had removed.

use grano_ledger::Batch;
use grano_vat::{Error, PublicKey, Result};
use serde::{Deserialize, Serialize};

use crate::durable::leadership::group::Group;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, BEQUEATHED};

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::durable) struct Removal {
    pub tenant: PublicKey,
    pub moves: u64,
}

fn removal_key(tenant: &PublicKey) -> Vec<u8> {
    [BEQUEATHED, &tenant.0].concat()
}

pub(super) fn unserved() -> Error {
    Error::not_delivered("it does not serve its own ledger just now")
}

pub(super) async fn inherit(own: &Group, removals: Vec<Removal>) -> Result<()> {
    let mut batch = Batch::new();
    removals.iter().for_each(|it| batch.put(&removal_key(&it.tenant), &records::to_bytes(&it.moves)));
    own.services.patiently(own.leased().ok_or_else(unserved)?.write(batch)?).await
}

impl LeaderTerm {
    pub fn inherited_removals(&self) -> Result<Vec<Removal>> {
        let read = |(key, moves): (Vec<u8>, Vec<u8>)| {
            Ok(Removal { tenant: PublicKey(records::from_bytes(&key)?), moves: records::from_bytes(&moves)? })
        };
        self.scan(BEQUEATHED.to_vec()).map(|record| record.and_then(read)).collect()
    }

    /// The count of moves at which a retired node had removed that tenant.
    pub fn inherited_removal(&self, tenant: &PublicKey) -> Result<Option<u64>> {
        self.read(&removal_key(tenant))
    }

    /// Before that tenant is served again.
    pub async fn forget_inherited_removal(&self, tenant: &PublicKey) -> Result<()> {
        if self.inherited_removal(tenant)?.is_none() {
            return Ok(());
        }
        let mut batch = Batch::new();
        batch.delete(&removal_key(tenant));
        self.write(batch)?.await
    }
}

impl Group {
    pub fn has_inherited_removal(&self, tenant: &PublicKey) -> bool {
        let has_it = |term: &LeaderTerm| matches!(term.inherited_removal(tenant), Ok(Some(_)));
        self.leased().is_some_and(|term| has_it(&term) && self.is_leased(&term))
    }
}
