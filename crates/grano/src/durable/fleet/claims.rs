//! Keepers tell a home that does not serve that they keep its ledger. Its folder may be so old that it names none of them.
//!
//! Anyone can call a node, so a claim shows a secret that the home derives from its key and writes to its ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use grano_ledger::{Batch, MemberId};
use grano_vat::{PublicKey, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::requests::Request;
use super::stand_ins::{self, Part};
use crate::durable::leadership::group::Groups;
use crate::durable::{Services, contact, records};

const CLAIM_EVERY: Duration = Duration::from_millis(500);
const FOR_ANSWER: Duration = Duration::from_millis(500);
/// By this long after its start, a home has heard from each keeper that can reach it.
pub(super) const FOR_CLAIMS: Duration = Duration::from_secs(3);
/// A keeper that has since been lost must not stand in the way of a force.
const KEPT_FOR: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct Claim {
    keeper: PublicKey,
    proof: [u8; 32],
    part: Part,
}

/// The latest that each keeper has made to this node.
#[derive(Default)]
pub(in crate::durable) struct Claims(Mutex<BTreeMap<PublicKey, (Instant, Part)>>);

impl Claims {
    pub(super) fn recent(&self) -> BTreeMap<PublicKey, Part> {
        let mut claims = self.0.lock();
        claims.retain(|_, (heard, _)| heard.elapsed() < KEPT_FOR);
        claims.iter().map(|(&keeper, (_, part))| (keeper, part.clone())).collect()
    }
}

/// `None` once the node has shut down.
fn own_secret(services: &Services) -> Option<[u8; 32]> {
    Some(services.core.peer(&services.key)?.derive_secret("grano/2/keeps-my-ledger"))
}

fn proof(secret: &[u8; 32], keeper: PublicKey) -> blake3::Hash {
    blake3::keyed_hash(secret, &keeper.0)
}

impl Claim {
    pub(super) fn is_proven(&self, services: &Services, from: Option<PublicKey>) -> bool {
        from == Some(self.keeper)
            && own_secret(services).is_some_and(|it| proof(&it, self.keeper) == self.proof)
    }

    pub(super) fn note(self, services: &Services) {
        services.claims.0.lock().insert(self.keeper, (Instant::now(), self.part));
    }
}

/// It never returns.
pub(super) async fn run(groups: &Arc<Groups>) {
    let (services, mut has_secret) = (&groups.own.services, false);
    loop {
        sleep(CLAIM_EVERY).await;
        let claim = async |status: grano_ledger::GroupStatus| {
            let home = status.members.iter().find(|it| it.id == status.home).cloned().map(contact)?;
            let secret = services.ledger.peek_in(status.home, records::KEEPERS_SECRET).ok()??;
            let proof = proof(secret.first_chunk()?, services.key).into();
            let claim = Claim { keeper: services.key, proof, part: stand_ins::own_part(groups, home.key)? };
            groups.ask_within::<()>(FOR_ANSWER, &home, Request::Claim(claim)).await.ok()
        };
        let mut kept = services.ledger.status();
        kept.retain(|it| it.home != MemberId(services.key.0) && it.serving != Some(it.home));
        let writing = async { has_secret = has_secret || write_secret(groups).await.unwrap_or(false) };
        tokio::join!(join_all(kept.into_iter().map(claim)), writing);
    }
}

/// Returns whether this node's ledger has it.
async fn write_secret(groups: &Groups) -> Result<bool> {
    let term = groups.own.leased().filter(|term| term.leadership.members().len() > 1);
    let Some((term, secret)) = term.zip(own_secret(&groups.own.services)) else { return Ok(false) };
    if term.read_bytes(records::KEEPERS_SECRET)?.is_none() {
        let mut batch = Batch::new();
        batch.put(records::KEEPERS_SECRET, &secret);
        term.write(batch)?.await?;
    }
    Ok(true)
}
