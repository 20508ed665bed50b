//! Some promises can settle only on one peer's objects: an open, a saved reference and a hand-off.
//!
//! If that peer is on another node, a move need not wait for their messages, nor refuse any. That is unless it has
//! told other nodes of its gates, which the object may then be behind.

use std::sync::Arc;

use grano_wire::PublicKey;

use crate::call::Pending;
use crate::cap::{Cap, Kind};
use crate::flat::Section;
use crate::owed::{Account, Rounds, count_down};

/// That of one promise.
pub(crate) struct KnownHost {
    key: PublicKey,
    /// Present once it is counted in [`Rounds::awaited_hosts`].
    counted: Option<Arc<Rounds>>,
}

impl Drop for KnownHost {
    fn drop(&mut self) {
        self.counted.iter().for_each(|rounds| _ = count_down(&mut rounds.awaited_hosts.lock(), self.key));
    }
}

impl Cap {
    /// Says that this, if it is a promise, can settle only on an object of that peer's.
    pub fn hosted_by(self, key: PublicKey) -> Cap {
        if let Kind::Promise(promise) = &self.0 {
            let (_section, mut pending) = (Section::locked(), promise.pending.lock());
            if promise.resolution().is_none() {
                pending.rare.get_or_insert_default().host = Some(KnownHost { key, counted: None });
            }
        }
        self
    }
}

impl Pending {
    pub(super) fn known_host(&self) -> Option<&PublicKey> {
        Some(&self.rare.as_ref()?.host.as_ref()?.key)
    }

    /// Whether its host is on another node than `account`.
    pub(super) fn leads_elsewhere(&self, account: &Account) -> bool {
        match self.known_host() {
            Some(key) => account.vat.upgrade().is_some_and(|vat| vat.peer(key).is_none()),
            None => self.is_redemption && self.session().is_some(),
        }
    }

    /// For a one-way message that waits on such a promise. Its host may yet come to this node, and then move.
    pub(super) fn await_host(&mut self, rounds: &Arc<Rounds>) {
        if let Some(host) = self.rare.as_mut().and_then(|it| it.host.as_mut())
            && host.counted.is_none()
        {
            host.counted = Some(rounds.clone());
            *rounds.awaited_hosts.lock().entry(host.key).or_default() += 1;
        }
    }
}
