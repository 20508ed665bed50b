//! A grant in the ledger: its record, and its entries in the indexes.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use grano_ledger::Batch;
use grano_vat::{Gate, PublicKey, Role};
use serde::{Deserialize, Deserializer, Serialize};

use crate::durable::grants::bars::Bar;
use crate::durable::grants::outings::SavedOuting;
use crate::durable::grants::{Parents, RemoteParent, Root, SavedAccess, SavedLimits};
use crate::durable::records::{self, ObjectName, Space};
use crate::durable::recovery::closings::Stamp;
use crate::tickets::GrantId;

/// One grant of one of a ledger's peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::durable) struct GrantKey {
    pub host: PublicKey,
    pub id: GrantId,
}

impl GrantKey {
    pub fn space(&self) -> Space {
        Space::of(&self.host)
    }

    /// What to save for this grant's gate: itself, or a login's account.
    pub fn in_place_of(self, gate: &Gate) -> Self {
        Self { id: GrantId(gate.lasting_tag().to_be_bytes()), ..self }
    }

    pub fn record(&self) -> Vec<u8> {
        self.space().grant(self.id)
    }

    /// The prefix of its entries in the index of children.
    pub fn children(&self) -> Vec<u8> {
        self.space().children_of(self.id)
    }
}

#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct GrantRecord {
    /// The half of the secret's hash that is not the grant's id.
    pub proof: [u8; 16],
    pub object: ObjectName,
    /// Milliseconds since 1970.
    pub expires: Option<u64>,
    /// The grants of the same peer that it was minted under. The first release listed every ancestor.
    pub own_parents: Vec<[u8; 16]>,
    pub stamp: Stamp,
    /// Set if it was minted for an object that cannot be rebuilt: it opens that one and no other.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub instance: Option<u128>,
    /// It is no membrane. Every grant of the first release is one.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub first_contact: bool,
    #[serde(deserialize_with = "absent_in_old_records")]
    pub label: String,
    /// The grants of the ledger's other peers that it was minted under.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub foreign_parents: Vec<(PublicKey, [u8; 16])>,
    /// Its descendants end with its `instance`. In releases up to c7a24b3 they did not, and those go on working.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub ends_descendants: bool,
    /// The grants of other ledgers that it was minted under.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub remote_parents: Vec<RemoteParent>,
    /// Whose quota it counts against. A grant with none is a root.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub root: Option<Root>,
    /// Present if it stands for a saved reference. It is then listed only among holders, and no ticket opens it.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub hidden: Option<Hidden>,
    /// They spread to whatever comes out of it, even if it is for first contact. Their date is in `expires` too.
    #[serde(deserialize_with = "super::limits::unless_record_ends")]
    pub limits: Option<SavedLimits>,
    /// Its one parent is its account, whose label it has. See [`logins`](super::logins).
    #[serde(deserialize_with = "absent_in_old_records")]
    pub is_login: bool,
    /// The parents that were only claimed. Records up to format 7 do not say.
    #[serde(deserialize_with = "super::limits::unless_record_ends")]
    pub claimed: Option<Vec<GrantKey>>,
    /// See [`SavedAccess::expiry`].
    #[serde(deserialize_with = "absent_in_old_records")]
    pub expiry_id: u64,
    /// What its revocation leaves, if it was saved through logins.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub bars: Vec<Bar>,
    /// See [`SavedAccess::route`].
    #[serde(deserialize_with = "absent_in_old_records")]
    pub route: u64,
    /// The past of the reference that a hidden one stands for.
    #[serde(deserialize_with = "absent_in_old_records")]
    pub outings: Vec<SavedOuting>,
}

#[derive(Serialize, Deserialize)]
pub(in crate::durable) struct Hidden {
    /// The tag of the gate that [`grant`](crate::grant) named for the reference.
    pub through: Option<u128>,
    /// The ticket with which to ask its holder who can reach it.
    pub holder: String,
}

/// postcard cannot tell that a record has ended, except by failing to read more.
pub(in crate::durable) fn absent_in_old_records<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

impl GrantRecord {
    /// A grant of `host` under `access`, with no options.
    pub fn new(
        proof: [u8; 16],
        object: ObjectName,
        stamp: Stamp,
        host: PublicKey,
        access: SavedAccess,
    ) -> Self {
        let SavedAccess { parents, limits, expiry, proven, route, through: _ } = access;
        let claimed = parents.keys().filter(|it| !proven.contains(it)).collect();
        let (own, foreign): (Vec<_>, Vec<_>) = parents.local.into_iter().partition(|it| it.host == host);
        Self {
            proof,
            object,
            expires: limits.until,
            own_parents: own.iter().map(|parent| parent.id.0).collect(),
            stamp,
            instance: None,
            first_contact: false,
            label: String::new(),
            foreign_parents: foreign.iter().map(|parent| (parent.host, parent.id.0)).collect(),
            ends_descendants: true,
            remote_parents: parents.remote,
            root: None,
            hidden: None,
            limits: Some(limits).filter(|it| !it.is_empty()),
            is_login: false,
            claimed: Some(claimed),
            expiry_id: expiry,
            bars: Vec::new(),
            route,
            outings: Vec::new(),
        }
    }

    /// The same grant, which ends by this date too.
    pub fn ending_by(self, date: Option<u64>) -> Self {
        Self { expires: self.expires.into_iter().chain(date).min(), ..self }
    }

    /// Its own and its ancestors'.
    pub fn roles(&self) -> Vec<Role> {
        self.limits.as_ref().map(|it| it.roles.clone()).unwrap_or_default()
    }

    /// What this grant of `host` was made under. A hidden one opens through just that.
    pub fn access(&self, host: PublicKey) -> SavedAccess {
        let parents = Parents { local: self.parents(host).collect(), remote: self.remote_parents.clone() };
        let through = self.hidden.as_ref().and_then(|hidden| hidden.through);
        let proven = match &self.claimed {
            Some(claimed) => parents.keys().filter(|it| !claimed.contains(it)).collect(),
            None if self.hidden.is_some() => Vec::new(),
            // Its own gate is the one that entitles.
            None => parents.keys().collect(),
        };
        let limits = self.limits.clone().unwrap_or_default();
        SavedAccess { parents, through, limits, expiry: self.expiry_id, proven, route: self.route }
    }

    pub fn expiry(&self) -> Option<SystemTime> {
        self.expires.map(|millis| UNIX_EPOCH + Duration::from_millis(millis))
    }

    /// The object in memory without which its descendants do not open.
    pub fn needed_instance(&self) -> Option<u128> {
        self.instance.filter(|_| self.ends_descendants)
    }

    pub fn is_expired(&self, now: SystemTime) -> bool {
        self.expiry().is_some_and(|expiry| expiry <= now)
    }

    /// The parents in this ledger of this grant of `host`.
    pub fn parents(&self, host: PublicKey) -> impl Iterator<Item = GrantKey> {
        let own = self.own_parents.iter().map(move |&id| (host, id));
        own.chain(self.foreign_parents.iter().copied()).map(|(host, id)| GrantKey { host, id: GrantId(id) })
    }

    pub fn put(&self, key: GrantKey, batch: &mut Batch) {
        batch.put(&key.record(), &records::to_bytes(self));
    }

    pub fn index(&self, key: GrantKey, batch: &mut Batch) {
        self.entries(key, |entry, value| batch.put(entry, value));
    }

    /// Deletes the record and its entries.
    pub fn delete(&self, key: GrantKey, batch: &mut Batch) {
        batch.delete(&key.record());
        if self.hidden.is_some() {
            batch.put(&records::trash_key(&key.space().receipts(key.id)), &[]);
        }
        self.unindex(key, batch);
    }

    pub fn unindex(&self, key: GrantKey, batch: &mut Batch) {
        self.entries(key, |entry, _| batch.delete(entry));
    }

    fn entries(&self, key: GrantKey, mut visit: impl FnMut(&[u8], &[u8])) {
        visit(&[&key.space().grants_of(&self.object)[..], &key.id.0].concat(), &[]);
        if let Some(root) = &self.root {
            visit(&[&key.space().descendants_of(root)[..], &key.id.0].concat(), &[]);
        }
        for parent in self.parents(key.host) {
            let host = if parent.host == key.host { &[][..] } else { &key.host.0 };
            visit(&[&parent.children()[..], &key.id.0].concat(), host);
        }
        self.offshoot_entries(key).for_each(|entry| visit(&entry, &[]));
    }

    /// A neighbour's grant is among them, since a move may put that in another ledger.
    pub(super) fn offshoot_entries(&self, key: GrantKey) -> impl Iterator<Item = Vec<u8>> {
        let remote = self.remote_parents.iter().map(|parent| parent.key().host);
        let hosts = remote.chain(self.foreign_parents.iter().map(|(host, _)| *host));
        hosts.map(move |host| [&key.space().offshoots_of(&host)[..], &key.id.0].concat())
    }
}
