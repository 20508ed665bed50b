//! The owed work that ends without having been done, because its ledger has failed. A stop reports it too.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;

use grano_wire::PublicKey;

use crate::mailbox::Delivery;
use crate::peer::Peer;
use crate::turn;
use crate::vat::Vat;

/// Whether the running method is owed work, whose loss nobody would hear of.
pub fn is_owed_work() -> bool {
    turn::with_tally(|_, tally| tally.token.is_some()) == Some(true)
}

impl Peer {
    /// Counts one piece of its owed work as lost, if the node is stopping.
    pub fn note_lost(&self) {
        if self.vat.stopping.began.get().is_some() {
            *self.vat.rounds.lost.lock().entry(self.key()).or_default() += 1;
        }
    }
}

impl Delivery {
    /// It will never start. What is left once a stop has committed has been counted as unfinished.
    pub(crate) fn note_refused(&self) {
        if self.token.is_some()
            && self.target.leaderships().any(|tenure| tenure.is_ended())
            && let Some((_, host)) = self.target.hosted()
            && !host.vat.stopping.has_committed.load(SeqCst)
        {
            host.note_lost();
        }
    }
}

impl Vat {
    /// Each tenant's count since the stop began.
    pub fn take_lost(&self) -> BTreeMap<PublicKey, usize> {
        std::mem::take(&mut self.rounds.lost.lock())
    }
}
