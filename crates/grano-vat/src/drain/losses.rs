//! The owed work that ends undone, because its ledger or its reference has failed. A stop reports it too.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::sync::atomic::Ordering::SeqCst;

use grano_proto::Stake;
use grano_wire::{PublicKey, Result};

use crate::call::Message;
use crate::mailbox::Delivery;
use crate::owed::Account;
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
        self.vat.note_lost(Some(self.key()));
    }

    /// Counts one-way messages that it has sent on another wire, and that may not have arrived, if the node is stopping.
    pub fn note_unconfirmed(&self, count: usize) {
        if self.vat.stopping.began.get().is_some() {
            *self.vat.stopping.unconfirmed.lock().entry(self.key()).or_default() += count;
        }
    }
}

impl Message {
    /// Sends on an accepted message that has been waiting. Its sender cannot hear of a failure, so a stop counts that:
    /// for the sender, or else for `waiter`.
    pub(crate) fn send_on(self, waiter: &Weak<Account>, send: impl FnOnce(Message) -> Result<()>) {
        // A trail counts its own.
        let counts = self.duty.stake.is_for_one_way() && self.duty.stake != Stake::ForwardedSend;
        let account = counts.then(|| self.account_or(waiter)).flatten();
        if send(self).is_err()
            && let Some(account) = account
        {
            account.note_dropped();
        }
    }
}

impl Account {
    /// For work that has held a token until now. What was left at the end of a stop's drain has been counted already.
    pub(crate) fn note_dropped(&self) {
        if let Some(vat) = self.vat.upgrade().filter(|vat| !vat.rounds.is_counted.load(SeqCst)) {
            vat.note_lost(self.key);
        }
    }
}

impl Delivery {
    /// It will never start.
    pub(crate) fn note_refused(&self) {
        if self.token.is_some()
            && self.target.leaderships().any(|tenure| tenure.is_ended())
            && let Some((_, host)) = self.target.hosted()
        {
            host.owed.note_dropped();
        }
    }
}

impl Vat {
    fn note_lost(&self, tenant: Option<PublicKey>) {
        if self.stopping.began.get().is_some() {
            *self.rounds.lost.lock().entry(tenant).or_default() += 1;
        }
    }

    /// Each tenant's one-way messages, on any wire, whose start had not been confirmed when the node left.
    pub fn take_unconfirmed(&self) -> BTreeMap<PublicKey, usize> {
        let mut counts = std::mem::take(&mut *self.stopping.unconfirmed.lock());
        for (tenant, count) in self.links().take_unconfirmed() {
            *counts.entry(tenant).or_default() += count;
        }
        counts
    }

    /// Each tenant's count since the stop began. `None` is the program outside any peer.
    pub fn take_lost(&self) -> BTreeMap<Option<PublicKey>, usize> {
        std::mem::take(&mut self.rounds.lost.lock())
    }
}
