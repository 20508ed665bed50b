//! Moving a tenant to another node's ledger.
//!
//! The *source* [copies](copying) the tenant's records while it serves. Then it cuts the tenant's work, and sends what
//! has changed. Three commits follow:
//!
//! 1. The destination records that its copy is *ready*.
//! 2. The source records that the tenant has *gone*. This alone decides the move.
//! 3. On the source's word, the destination makes the tenant its own, or drops the copy.
//!
//! A restored ledger may have forgotten a move, so it [asks the fleet](roll_call) before it serves.

mod archive;
mod arriving;
mod copying;
mod departure;
mod fitness;
mod forcing;
mod lines;
mod losses;
mod namesakes;
mod neighbours;
mod outdated;
pub(in crate::durable) mod passes;
mod rehearsal;
mod restoring;
mod roll_call;
mod roster;
mod rows;
mod sightings;
#[cfg(test)]
pub(super) mod tests;
mod traces;

use std::collections::HashMap;
use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::{Error, PublicKey, Result};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as AsyncMutex, RwLock as AsyncRwLock};

pub use self::archive::PeerBackup;
pub(super) use self::arriving::{attend, forget_old_loans, take_offer, take_page, take_tail, take_word};
pub(super) use self::copying::Page;
pub(super) use self::departure::{move_tenant, outcome};
pub(super) use self::fitness::Offer;
pub(super) use self::losses::{LOST, hear_of_losses, report_losses};
pub(super) use self::namesakes::Namesake;
pub use self::restoring::PeerRestore;
pub(super) use self::roll_call::{RollCall, answer_roll, call_the_roll};
pub(super) use self::rows::{Arrival, Away, Gone, Tail};
pub(super) use self::sightings::Report;
pub(super) use self::traces::{is_removed_in_fleet, revive, traces};
use crate::durable::leadership::term::LeaderTerm;

/// One try at a move. Its destination names it, so no message of an earlier one can be taken for its own.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Attempt {
    tenant: PublicKey,
    id: u128,
}

/// The moves to and from one ledger that are under way in a term.
#[derive(Default)]
pub(super) struct Moves {
    leaving: RwLock<Vec<Arc<copying::Watch>>>,
    coming: Mutex<HashMap<PublicKey, arriving::Incoming>>,
    /// The prefixes whose trash is being deleted.
    swept: Mutex<Vec<Vec<u8>>>,
    /// Held from reading where a tenant is until a change to that has committed.
    deciding: AsyncMutex<()>,
    /// The other restored ledgers that have called the roll while this one did, by their homes.
    askers: Mutex<HashMap<PublicKey, Report>>,
    /// Held while a copy is forced, from before the fleet is asked.
    forcing: AsyncRwLock<()>,
    /// The tenants that this term has removed, for the seeds to hear of.
    pub newly_removed: Mutex<Vec<PublicKey>>,
    /// Held while the ledger's node retires.
    pub retiring: AsyncRwLock<()>,
    roster: roster::Roster,
    pub claims: super::fleet::placement::Claims,
}

impl LeaderTerm {
    /// Keep the result until the peer is in the ledger.
    pub fn may_add_peer(&self) -> Result<impl Send + '_> {
        Ok((self.put_off_retiring()?, self.begin_change_of_tenants()?))
    }

    /// Fails if the node is retiring. It does not begin to until the result is dropped.
    pub fn put_off_retiring(&self) -> Result<impl Send + '_> {
        let retiring = |_| Error::failed("the node is retiring, and takes no more peers");
        let not_retiring = self.moves.retiring.try_read().map_err(retiring)?;
        if self.read::<()>(rows::RETIRED)?.is_some() {
            return Err(Error::failed(
                "the node has retired, and takes no more peers: add a new node instead",
            ));
        }
        Ok(not_retiring)
    }

    pub async fn mark_retired(&self) -> Result<()> {
        let mut batch = Batch::new();
        batch.put(rows::RETIRED, &[]);
        self.write(batch)?.await
    }
}

/// The places at which a test can stop a move.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Offered,
    Copied,
    Cut,
    TailSent,
    /// At the destination, before it answers.
    ReadySaved,
    ReadyHeard,
    Evicted,
    GoneQueued,
    GoneSaved,
    /// At the destination, before it serves.
    HomeSaved,
    /// The fleet has answered a force.
    ForceAllowed,
}

impl Attempt {
    #[cfg(not(test))]
    async fn reach(self, _: Step) {}
}
