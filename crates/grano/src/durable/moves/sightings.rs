//! What the fleet tells a restored ledger of its tenants, and which of them it must then give up.
//!
//! A restore forks a tenant's history, and counts of moves order only one line of that. So a home that serves the
//! tenant comes first, whatever the counts.

use std::collections::HashMap;

use grano_vat::PublicKey;
use serde::{Deserialize, Serialize};

use super::Attempt;
use crate::tickets::address::{Address, Notice};

/// What one ledger has of some tenants.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::durable) struct Report {
    pub(super) ledger: Address,
    /// It is restored, and has yet to end its own roll call.
    pub(super) is_asking: bool,
    pub(super) sightings: Vec<Sighting>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub tenant: PublicKey,
    pub moves: u64,
    pub seen: Seen,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Seen {
    Here,
    Removed,
    /// A whole copy, which waits for its source's word.
    Ready(Attempt),
    /// With the attempt that this ledger has given its word on.
    Away(Address, Option<Attempt>),
    /// To a seed. If both ends of a move are restored, that names a ledger with no copy, so it displaces none.
    Announced,
}

impl Report {
    pub(super) fn home(&self) -> PublicKey {
        self.ledger.nodes[0].key
    }
}

/// The other ledgers' reports, by tenant.
pub(super) struct Sightings<'a>(HashMap<PublicKey, Vec<Reported<'a>>>);

type Reported<'a> = (&'a Report, &'a Sighting);

fn notice((report, sighting): Reported) -> Notice {
    let address = if let Seen::Away(address, _) = &sighting.seen { address } else { &report.ledger };
    Notice { host: sighting.tenant.0, moves: sighting.moves, address: address.clone() }
}

impl<'a> Sightings<'a> {
    pub fn new(reports: &'a [Report]) -> Self {
        let mut all = HashMap::<_, Vec<_>>::new();
        for report in reports {
            report.sightings.iter().for_each(|it| all.entry(it.tenant).or_default().push((report, it)));
        }
        Self(all)
    }

    fn of(&self, tenant: &PublicKey) -> impl Iterator<Item = Reported<'a>> {
        self.0.get(tenant).into_iter().flatten().copied()
    }

    /// The ledgers that have the tenant, or a copy and its source's word.
    fn claims(&self, tenant: &PublicKey) -> impl Iterator<Item = Reported<'a>> {
        self.of(tenant).filter(|(_, claim)| match claim.seen {
            Seen::Here => true,
            Seen::Ready(attempt) => {
                self.of(tenant).any(|(_, it)| matches!(it.seen, Seen::Away(_, word) if word == Some(attempt)))
            }
            Seen::Removed | Seen::Away(..) | Seen::Announced => false,
        })
    }

    /// Where the tenant is served, or is about to be.
    pub fn home(&self, tenant: &PublicKey) -> Option<Notice> {
        self.claims(tenant).filter(|(report, _)| !report.is_asking).max_by_key(|(_, it)| it.moves).map(notice)
    }

    /// What the records in the ledger of `own`, with this count of moves, must give way to.
    pub fn successor(&self, tenant: &PublicKey, moves: u64, own: PublicKey) -> Option<Notice> {
        // Two ledgers that ask at once rank each other alike, whatever else each has heard.
        let rivals = self.claims(tenant).filter(|(report, it)| (it.moves, report.home()) > (moves, own));
        let traces = self.of(tenant).filter(|(_, it)| matches!(it.seen, Seen::Removed | Seen::Away(..)));
        // If it has come back since, these records are all that is left of it.
        let last = traces.max_by_key(|(_, it)| (it.moves, it.seen == Seen::Removed)).map(notice);
        let last = last.filter(|it| it.moves > moves && it.address.nodes[0].key != own);
        self.home(tenant).or_else(|| rivals.map(notice).chain(last).max_by_key(|it| it.moves))
    }

    /// The highest count that the tenant is known to have signed.
    pub fn most_moves(&self, tenant: &PublicKey) -> u64 {
        let signed = self.of(tenant).filter(|(_, it)| !matches!(it.seen, Seen::Ready(_)));
        signed.map(|(_, it)| it.moves).max().unwrap_or(0)
    }

    /// Whether the tenant may have slipped through the census, from a ledger that answered late to one that answered early.
    pub fn may_have_slipped(&self, tenant: &PublicKey, earlier: &Sightings) -> bool {
        let mut departures = self.of(tenant).filter(|(_, it)| matches!(it.seen, Seen::Away(..)));
        self.home(tenant).is_none() && departures.any(|(_, it)| earlier.of(tenant).all(|(_, old)| old != it))
    }
}
