//! The shares that a post was sent for, as its receiver learns of them.
//!
//! They do not stop the post, which is owed once it is saved. They end the alarms that its method sets, and go on with
//! the posts that it sends.

use grano_vat::{Error, Gates, Reach, Result};
use serde::{Deserialize, Serialize};

use super::{RemoteParent, SavedAccess};
use crate::Peer;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::{LeaderTerm, moved};

/// Each is asked and held before an alarm rings, and each post in a chain carries them all.
const MOST_GUESTS: usize = 16;

/// Grants that any ledger can depend on. They are their sender's word, and so only restrict.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::durable) struct Guests {
    grants: Vec<RemoteParent>,
    /// The date and the id of their earliest expiry, if a holder has given them one.
    expiry: Option<(u64, u64)>,
}

impl Guests {
    /// As they must be kept if they have come from a node with this reach.
    pub fn confined(self, reach: Reach) -> Self {
        Self { grants: self.grants.into_iter().map(|it| it.confined(reach)).collect(), ..self }
    }

    /// `None` if there are too many.
    pub fn if_few(self) -> Option<Self> {
        (self.grants.len() <= MOST_GUESTS).then_some(self)
    }
}

impl SavedAccess {
    /// This access, which ends with those too.
    pub fn ending_with(mut self, guests: &Guests) -> Self {
        for grant in &guests.grants {
            if self.parents.keys().all(|it| it != grant.key()) {
                self.parents.remote.push(grant.clone());
            }
        }
        let own = self.limits.until.map(|date| (date, self.expiry));
        if let Some((date, id)) = own.into_iter().chain(guests.expiry).min() {
            (self.limits.until, self.expiry) = (Some(date), id);
        }
        self
    }
}

impl Tenant {
    /// `earlier` and the shares among `gates`, with its account in place of each login.
    pub fn guests_among(&self, term: &LeaderTerm, gates: &Gates, earlier: &Guests) -> Result<Guests> {
        let SavedAccess { parents, limits, expiry, .. } =
            self.access_as_vouched(term, gates)?.ending_with(earlier);
        let mut grants = parents.remote;
        for grant in parents.local {
            let host = term.core.peer(&grant.host).map(Peer::from_raw).ok_or_else(moved)?;
            grants.push(Tenant::of(&host)?.voucher(term, grant.id)?);
        }
        let guests = Guests { grants, expiry: limits.until.map(|date| (date, expiry)) };
        guests.if_few().ok_or_else(|| Error::overloaded("a post is sent for too many shares"))
    }
}
