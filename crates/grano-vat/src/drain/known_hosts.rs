//! Some promises can settle only on one peer's objects: an open, a saved reference and a hand-off.
//!
//! If that peer is on another node, a move need not wait for their messages. That is unless it has told
//! other nodes of its gates, which the object may then be behind.

use grano_wire::PublicKey;

use crate::call::Pending;
use crate::cap::{Cap, Kind};
use crate::flat::Section;
use crate::owed::Account;

impl Cap {
    /// Says that this, if it is a promise, can settle only on an object of that peer's.
    pub fn hosted_by(self, key: PublicKey) -> Cap {
        if let Kind::Promise(promise) = &self.0 {
            let (_section, mut pending) = (Section::locked(), promise.pending.lock());
            if promise.resolution().is_none() {
                pending.rare.get_or_insert_default().host = Some(key);
            }
        }
        self
    }

    /// That key, while it is such a promise.
    pub(crate) fn promised_host(&self) -> Option<PublicKey> {
        let Kind::Promise(promise) = &self.end().0 else { return None };
        let (_section, pending) = (Section::locked(), promise.pending.lock());
        pending.known_host().copied()
    }
}

impl Pending {
    pub(super) fn known_host(&self) -> Option<&PublicKey> {
        self.rare.as_ref()?.host.as_ref()
    }

    /// Whether its host is on another node than `account`.
    pub(super) fn leads_elsewhere(&self, account: &Account) -> bool {
        match self.known_host() {
            Some(key) => account.vat.upgrade().is_some_and(|vat| vat.peer(key).is_none()),
            None => self.is_redemption && self.session().is_some(),
        }
    }
}
