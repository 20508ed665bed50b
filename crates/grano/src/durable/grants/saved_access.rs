//! The one form in which an access is saved: for a grant, a saved reference's guard, an alarm, a post or a pass.

use std::sync::Arc;

use grano_vat::{Gates, LastingExpiry, Limit, PublicKey, Result, Route, Vat};
use serde::{Deserialize, Serialize};

use super::open::unknown;
use super::{Parents, SavedLimits};
use crate::durable::grants::record::GrantKey;
use crate::durable::records;

/// A set of gates, as a record holds it.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::durable) struct SavedAccess {
    pub parents: Parents,
    /// The tag of the gate that [`grant`](crate::grant) named. That one is proven.
    pub through: Option<u128>,
    pub limits: SavedLimits,
    /// The [id](LastingExpiry::id) of the expiry among those. Up to format 7 all have 0.
    pub expiry: u64,
    /// Any other parent is only claimed.
    pub proven: Vec<GrantKey>,
    /// The [`Route`] of those claims.
    pub route: u64,
}

/// What records had of that up to format 7, with the limits in a place of their own.
#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct OldAccess {
    parents: Parents,
    through: Option<u128>,
}

impl OldAccess {
    pub fn under(&self, limits: SavedLimits) -> SavedAccess {
        SavedAccess { through: self.through, limits, ..SavedAccess::claiming(self.parents.clone()) }
    }
}

impl SavedAccess {
    /// One that ends with these grants, and is entitled by none.
    pub fn claiming(parents: Parents) -> Self {
        Self { parents, ..Self::default() }
    }

    /// One that is this grant's, and has no limits of its own.
    pub(super) fn of_grant(grant: GrantKey) -> Self {
        Self { proven: vec![grant], ..Self::claiming(Parents { local: vec![grant], remote: Vec::new() }) }
    }

    /// Reads one that ends a record, where earlier formats stop before its later fields.
    pub fn from_end_of_record(bytes: &[u8]) -> Result<Self> {
        let (old, rest) = postcard::take_from_bytes::<OldAccess>(bytes).map_err(records::unreadable)?;
        if rest.is_empty() {
            return Ok(old.under(SavedLimits::default()));
        }
        match postcard::take_from_bytes(rest).map_err(records::unreadable)? {
            (limits, []) => Ok(old.under(limits)),
            _ => records::from_bytes(bytes),
        }
    }

    /// Whether nothing can end it.
    pub fn is_outright(&self) -> bool {
        self.parents.is_empty() && self.limits.until.is_none()
    }

    /// The parents that may entitle.
    pub(super) fn proven_parents(&self) -> Parents {
        let mut parents = self.parents.clone();
        parents.local.retain(|it| self.proven.contains(it));
        parents.remote.retain(|it| self.proven.contains(&it.key()));
        parents
    }

    /// The same under the limits of `gates`.
    pub(super) fn limited_as(self, gates: &Gates, vat: &Arc<Vat>) -> Self {
        let (mut roles, expiry) = (Vec::from_iter(gates.roles().copied()), gates.lasting_expiry(vat));
        roles.sort_unstable();
        roles.dedup();
        let limits = SavedLimits { roles, until: expiry.map(|it| it.date) };
        Self { limits, expiry: expiry.map_or(0, |it| it.id), ..self }
    }

    /// Its gates at the tenant `host`, given each parent's. It is refused, as an expired grant is, once its date has come.
    pub(super) fn rebuild(
        &self,
        mut parents: Vec<(GrantKey, Gates)>,
        host: PublicKey,
        vat: &Arc<Vat>,
    ) -> Result<Gates> {
        let through = |gates: &Gates| {
            let mut own = gates.iter().filter(|gate| gate.spec().host == Some(host));
            own.find(|gate| Some(gate.spec().tag) == self.through).cloned()
        };
        // It must be the last of the tenant's own again.
        parents.sort_by_cached_key(|(_, gates)| through(gates).is_some());
        let mut all = Gates::default();
        for (key, gates) in &parents {
            all = all.union(&if self.proven.contains(key) {
                gates.clone()
            } else {
                gates.claimed_by(Route(self.route))
            })?;
        }
        if let Some(gate) = through(&all) {
            all = all.with(&gate)?;
        }
        let all = all.limited(&Vec::from_iter(self.limits.roles.iter().copied().map(Limit::Role)), vat)?;
        let Some(date) = self.limits.until else { return Ok(all) };
        all.expiring(LastingExpiry { date, id: self.expiry }, vat).ok_or_else(unknown)?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GrantId;
    use crate::durable::grants::record::GrantRecord;
    use crate::durable::records::{ObjectName, from_bytes, to_bytes};

    const HOST: PublicKey = PublicKey([1; 32]);
    const PARENT: GrantKey = GrantKey { host: HOST, id: GrantId([2; 16]) };

    #[test]
    fn a_record_gives_back_the_whole_access_and_one_of_format_7_proves_no_parent() -> Result<()> {
        let limits = SavedLimits { roles: Vec::new(), until: Some(5) };
        let whole =
            SavedAccess { through: Some(3), limits, expiry: 6, route: 7, ..SavedAccess::of_grant(PARENT) };
        assert!(SavedAccess::from_end_of_record(&to_bytes(&whole))? == whole);
        let old = SavedAccess { expiry: 0, route: 0, proven: Vec::new(), ..whole.clone() };
        assert!(
            SavedAccess::from_end_of_record(&to_bytes(&(&whole.parents, whole.through, &whole.limits)))?
                == old
        );

        let hidden = Some(super::super::record::Hidden { through: whole.through, holder: String::new() });
        let (object, stamp) = (ObjectName::new("Page", "plan")?, from_bytes(&[0])?);
        let record = GrantRecord { hidden, ..GrantRecord::new([0; 16], object, stamp, HOST, whole.clone()) };
        let (bytes, added) = (
            to_bytes(&record),
            to_bytes(&(&record.claimed, record.expiry_id, &record.bars, record.route, &record.outings)),
        );
        assert!(from_bytes::<GrantRecord>(&bytes)?.access(HOST) == whole);
        assert!(from_bytes::<GrantRecord>(&bytes[..bytes.len() - added.len()])?.access(HOST) == old);
        Ok(())
    }
}
