//! Grants that were minted under a neighbour's, after a move has parted the two.
//!
//! Their records stay as they are. Each ledger instead notes that the other tenant is [away](Away), and a parent of that
//! tenant's is then read as one in another ledger. So no leftover record is ever taken for the truth.

use std::collections::HashSet;

use grano_vat::{PublicKey, Result};

use super::rows::{AWAY, Away};
use crate::durable::grants::record::{GrantKey, GrantRecord};
use crate::durable::grants::{Parents, RemoteParent};
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::sweep::tenants;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::records::{self, Space};
use crate::durable::recovery::closings::Judged;
use crate::tickets::GrantId;

impl LeaderTerm {
    pub fn grant(&self, key: GrantKey) -> Result<Option<Judged>> {
        let record = self.read(&key.record())?;
        // It was here when its child was read.
        if !self.is_of(key.host) && self.elsewhere(&key.host)?.is_some() {
            return Err(moved());
        }
        record.map(|record| self.judge(key.host, record)).transpose()
    }

    pub fn locate_parents(&self, mut record: GrantRecord) -> Result<GrantRecord> {
        for (host, id) in std::mem::take(&mut record.foreign_parents) {
            match self.as_remote(GrantKey { host, id: GrantId(id) })? {
                Some(parent) => record.remote_parents.push(parent),
                None => record.foreign_parents.push((host, id)),
            }
        }
        Ok(record)
    }

    pub fn locate(&self, mut parents: Parents) -> Result<Parents> {
        for key in std::mem::take(&mut parents.local) {
            match self.as_remote(key)? {
                Some(parent) => parents.remote.push(parent),
                None => parents.local.push(key),
            }
        }
        Ok(parents)
    }

    fn as_remote(&self, key: GrantKey) -> Result<Option<RemoteParent>> {
        let away = if self.is_of(key.host) { None } else { self.elsewhere(&key.host)? };
        away.map(|away| Ok(away.signet.vouch(key, away.notice()?.address))).transpose()
    }
}

/// The neighbours, present and former, whose keys are in a tenant's records.
pub(super) struct Mentions {
    /// Under these is the program's own data, which names no grant.
    skipped: [Vec<u8>; 3],
    wanted: HashSet<[u8; 32], foldhash::fast::RandomState>,
    found: HashSet<PublicKey>,
}

impl Mentions {
    pub fn new(space: Space) -> Self {
        Self {
            skipped: [space.objects(), space.rows(), space.chunks()],
            wanted: HashSet::default(),
            found: HashSet::new(),
        }
    }

    /// Before each pass. A record that names a newer neighbour has changed, and so is in the next.
    pub fn look_for_neighbours(&mut self, term: &LeaderTerm) -> Result<()> {
        let present =
            || Vec::from_iter(term.tenancies.read().values().flat_map(|it| &it.tenancy).map(|it| it.key.0));
        // One may come or go meanwhile.
        self.wanted.extend(present());
        let withdrawn =
            term.scan(records::TOMBSTONES.to_vec()).filter(|it| !it.as_ref().is_ok_and(|it| it.1.is_empty()));
        for record in term.scan(AWAY.to_vec()).chain(withdrawn) {
            self.wanted.insert(record?.0.try_into().map_err(|_| records::unreadable("a tenant's key"))?);
        }
        self.wanted.extend(present());
        Ok(())
    }

    pub fn search(&mut self, key: &[u8], value: &[u8]) {
        if !self.skipped.iter().any(|prefix| key.starts_with(prefix)) {
            self.found.extend(value.windows(32).filter_map(|it| self.wanted.get(it)).copied().map(PublicKey));
        }
    }

    /// Where each of them is. No move may be decided meanwhile.
    pub fn whereabouts(&self, of: &Tenant, term: &LeaderTerm) -> Result<Vec<(PublicKey, Away)>> {
        let here = of.services().address(term)?;
        let present = tenants(&of.group).filter(|it| it.key != of.key && self.found.contains(&it.key));
        let mut all =
            Vec::from_iter(present.map(|it| (it.key, Away::at(here.clone(), &it.secret, it.moves))));
        for key in &self.found {
            all.extend(term.elsewhere(key)?.map(|mut away| {
                away.word = None;
                (*key, away)
            }));
        }
        Ok(all)
    }
}
