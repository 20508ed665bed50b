//! What a ledger's records say of a tenant's name.

use grano_ledger::Batch;
use grano_vat::{PublicKey, Result, SecretKey};
use serde::{Deserialize, Serialize};

use super::rows::{gone_key, ready_key};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::durable) enum Namesake {
    /// A whole copy waits for its source's word.
    Arriving,
    Here(PublicKey),
    Withdrawn,
    /// The count tells each departure from the others.
    Left {
        key: PublicKey,
        moves: u64,
    },
}

impl Namesake {
    /// For the write that gives the name to a new tenant, once the one that had left is known to be gone.
    pub fn forget(name: &str, batch: &mut Batch) {
        batch.delete(&gone_key(name));
    }
}

impl LeaderTerm {
    pub fn namesake(&self, name: &str) -> Result<Option<Namesake>> {
        // In the order in which a tenant passes from one to the next.
        let is_arriving = self.read::<()>(&ready_key(name))?.is_some();
        if let Some(seed) = self.read(&records::peer_key(name))? {
            return Ok(Some(Namesake::Here(SecretKey::from_seed(seed).public())));
        } else if is_arriving {
            return Ok(Some(Namesake::Arriving));
        }
        let Some(key) = self.read(&gone_key(name))? else { return Ok(None) };
        if self.withdrawn(&key)?.is_some() {
            return Ok(Some(Namesake::Withdrawn));
        }
        self.away(&key)?.map(|away| Ok(Namesake::Left { key, moves: away.notice()?.moves })).transpose()
    }
}
