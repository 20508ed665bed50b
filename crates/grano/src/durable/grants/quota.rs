//! The most descendants that one root grant can have at a tenant.
//!
//! They are counted by their records, so those that have ended count until they are swept.

use grano_vat::{Error, ErrorKind, Result};

use super::SavedAccess;
use crate::durable::counts::Room;
use crate::durable::grants::record::GrantRecord;
use crate::durable::leadership::group::Tenant;
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::ObjectName;

pub(in crate::durable) type Root = [u8; 16];

/// A descendant's place. Keep it until its record is written.
pub(super) struct Place {
    pub root: Root,
    _room: Room,
}

impl Tenant {
    /// A place for a new grant of `object` under this access.
    pub(super) async fn place(
        &self,
        term: &LeaderTerm,
        access: &SavedAccess,
        object: &ObjectName,
    ) -> Result<Place> {
        let (root, limit) =
            (self.root(term, access, object)?, self.services().core.config().quotas.descendants);
        let Some(_room) = self.room_under(term, self.space.descendants_of(&root), limit).await? else {
            term.cluttered.notify_one();
            let why = format!(
                "this access has {limit} tickets and saved references under it, which is the host's quota of `descendants`"
            );
            return Err(Error::new(ErrorKind::Overloaded, why));
        };
        Ok(Place { root, _room })
    }

    /// The tenant's own grants come first, since a holder can add any number of other roots to her reference.
    /// With no proven one in this ledger, the object stands for the root.
    fn root(&self, term: &LeaderTerm, access: &SavedAccess, object: &ObjectName) -> Result<Root> {
        let parents = access.proven_parents();
        let own = parents.local.iter().find(|parent| parent.host == self.key);
        let Some(parent) = own.or(parents.local.first()) else {
            return Ok(object.digest());
        };
        Ok(term.read::<GrantRecord>(&parent.record())?.and_then(|it| it.root).unwrap_or(parent.id.0))
    }
}
