//! References that a saved object can hold, at their holder. [`grants`](super::grants) has the host's side.
//!
//! Each is a row of its holder's, with the ticket of a hidden grant. Saved state names only the row, so the secret is
//! never in a value. An index says which objects use each row, and a row that nothing uses is [released](release).
//! The same index and rounds serve [files](super::files).

mod handle;
mod release;
mod untold;
mod uses;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use grano_vat::{Cap, PublicKey, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

pub use self::handle::SavedRef;
pub(super) use self::handle::{Handle, loader, loading};
pub(super) use self::release::{run, take_up};
pub(super) use self::uses::{Pin, Save, no_posts, note_deletion, save};
use super::grants::{Parents, SavedAccess, SavedLimits, unless_record_ends};
use super::records::Space;
use super::slots::shrink;
use super::state::SavedId;
use crate::Ticket;
use crate::durable::leadership::term::LeaderTerm;

/// How many sweeps of memory a live reference outlasts with nobody asking for it.
const IDLE_SWEEPS: u8 = 6;

#[derive(Serialize, Deserialize)]
struct Row {
    holder: PublicKey,
    ticket: String,
    /// Up to format 7: the grants of its guard.
    old_guard: Parents,
    /// Those that guarded it at earlier holders. Its host checks them too, but may be the one that is revoked.
    inherited: Parents,
    /// When its host first failed to answer its release.
    unanswered_since: Option<SystemTime>,
    /// In format 7: the roles and the expiry of its guard.
    #[serde(deserialize_with = "unless_record_ends")]
    old_limits: Option<SavedLimits>,
    /// The access that the reference came in through. Only its holder checks that.
    #[serde(deserialize_with = "unless_record_ends")]
    guard: Option<SavedAccess>,
}

impl Row {
    /// An earlier format does not say which of its grants were proven, so none is.
    fn guard(&self) -> SavedAccess {
        let limits = self.old_limits.clone().unwrap_or_default();
        self.guard.clone().unwrap_or(SavedAccess { limits, ..SavedAccess::claiming(self.old_guard.clone()) })
    }

    fn ticket(&self) -> Result<Ticket> {
        self.ticket.parse()
    }
}

/// A row's ticket. Unlike a handle, this does not keep the row.
pub(super) fn ticket(term: &LeaderTerm, space: Space, id: &SavedId) -> Result<Option<Ticket>> {
    term.read::<Row>(&space.saved_ref(id))?.map(|row| row.ticket()).transpose()
}

/// What a tenant's saved references keep in memory during a term.
#[derive(Default)]
pub(super) struct SavedRefs {
    handles: Arc<Mutex<uses::Handles>>,
    /// Not in the handles, or two objects that had saved each other would stay in memory for ever.
    live: Mutex<HashMap<SavedId, Live>>,
}

struct Live {
    reference: Cap,
    idle_sweeps: u8,
    /// Its host is watched until this is dropped.
    watching: oneshot::Sender<()>,
}

impl SavedRefs {
    pub fn sweep(&self) {
        let is_idle = |_: &SavedId, live: &mut Live| {
            live.idle_sweeps += u8::from(!live.reference.is_pending());
            live.idle_sweeps > IDLE_SWEEPS
        };
        let mut live = self.live.lock();
        let idle: Vec<_> = live.extract_if(is_idle).collect();
        shrink(&mut live);
        // An object's `Drop` may ask for one.
        drop((live, idle));
    }
}

#[cfg(test)]
mod tests {
    use grano_ledger::Batch;

    use crate::durable::grants::record::GrantRecord;
    use crate::durable::leadership::group::Tenant;
    use crate::durable::records;
    use crate::testing::Network;
    use crate::{ErrorKind, Node, Ref, Result, Trace};

    #[derive(Default, Trace)]
    struct Board(Option<Ref<Board>>);

    #[crate::object]
    impl Board {
        pub fn pin(&mut self, listener: Ref<Board>) {
            self.0 = Some(listener);
        }

        pub fn pinned(&self) -> Result<&Ref<Board>, &str> {
            self.0.as_ref().ok_or("nothing is pinned")
        }

        pub fn tell(&self) {}
    }

    #[tokio::test]
    async fn an_inherited_guard_is_saved_and_holds_though_the_host_forgets_its_gate() -> Result<()> {
        let network = Network::new();
        let builder =
            || Node::builder().temporary().restore(|_| Ok(Board::default())).allow_saved_refs::<Board>();
        let nodes =
            [network.node(builder()).await?, network.node(builder()).await?, network.node(builder()).await?];
        let (alice, bob, carol) =
            (nodes[0].peer("alice").await?, nodes[1].peer("bob").await?, nodes[2].peer("carol").await?);
        let board = || carol.mint::<Board>("board").outright();
        let (hers, his) = (board().await?, board().await?);
        let listener = alice.host(Board::default());
        alice.mint_for(&listener, "listener").outright().await?;
        let shared = alice.open::<Board>(hers.ticket()).await?;
        shared.pin(&listener).await?;
        let saved = Ref::save(&bob.open::<Board>(his.ticket()).pinned().await?).await?;

        let (tenant, mut batch) = (Tenant::of(&alice)?, Batch::new());
        let term = tenant.serving().await?;
        for grant in term.scan(tenant.space.grants()) {
            let (id, record) = grant?;
            let dishonest = GrantRecord { remote_parents: Vec::new(), ..records::from_bytes(&record)? };
            dishonest.put(tenant.grant_key(records::grant_id(&id)?), &mut batch);
        }
        term.write(batch)?.await?;

        let live = saved.get();
        live.tell().await?;
        carol.revoke(hers.id()).await?;
        for reference in [live, saved.get()] {
            assert_eq!(reference.tell().await.unwrap_err().kind(), ErrorKind::Revoked);
        }
        Ok(())
    }
}
