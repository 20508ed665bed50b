//! What a node keeps in its ledger, and under which keys.
//!
//! | Key | Value |
//! |---|---|
//! | `p` name | a peer's secret key |
//! | `d` peer `g` grant id | [`GrantRecord`](crate::durable::grants::record::GrantRecord) |
//! | `d` peer `i` type `\0` key `\xff` grant id | nothing: that grant is for that object |
//! | `d` peer `c` grant id, a child's id | nothing, or the child's host if that is another peer |
//! | `d` peer `q` root, a grant's id | nothing: that grant counts against that root's quota |
//! | `d` peer `X` a tenant's public key, a grant's id | nothing: that grant is under one of that tenant's. `X` alone says that none is left out |
//! | `d` peer `S` grant id, a tenant's public key | where to ask that tenant, outside the fleet, what she has minted under it |
//! | `d` peer `B` a tenant's public key, its login's id, a share's id | that share was saved through that login, and has been revoked |
//! | `d` peer `C` | its latest [`Closing`](crate::durable::recovery::closings::Closing) |
//! | `d` peer `M` | the [passes](super::moves::passes) that its next term is to honour |
//! | `d` peer `h` id | a [saved reference](super::saved_refs) that the peer holds |
//! | `d` peer `z` id | the ticket of one that is dropped, and whose host has yet to hear of that |
//! | `d` peer `F` id | the size of a [file](super::files), or 0 while it is being written |
//! | `d` peer `P` that id, a number | one of its chunks |
//! | `d` peer `u` either id, type `\0` key | nothing: that object's state has it, unless the object was deleted |
//! | `d` peer `o` type `\0` key | [`ObjectRecord`] |
//! | `d` peer `s` type `\0` key `\xff` type `\0` key | nothing: the second object was restored on the first, and is not named after it |
//! | `d` peer `r` table id, row hash | one row of a [`Table`](super::Table) |
//! | `d` peer, and one of `a b e f j k l m n t v w y R` | its [posts](super::posts), and its calls with keys |
//! | `v` type | its [`Versions`](crate::durable::versions::range::Versions) |
//! | `t` peer's public key | that peer was removed: nothing, or its [`Away`](super::moves::Away) if it is to be restored |
//! | `u` | nothing: every removal has left a `t`, which in the first release none did |
//! | `x` prefix | every key under that prefix is yet to be deleted: nothing, or `coming` if a tenant may yet arrive there |
//! | `f` peer's public key, [`ObjectName`] | nothing: that object was deleted, and its facets' grants are yet to be revoked |
//! | `i` | `None` once every grant is indexed, and until then the key of the last that is |
//! | `l` | the lease of the links over which other nodes may hold this ledger's gates |
//! | `L` | the same for the links over which its tenants' notices may be waiting at listeners |
//! | `w` | in place of those two: what a planned hand-over has [left](crate::durable::leadership::loans::Remainder) of an earlier term's wait for them |
//! | `k` | nothing: a keeper may still host the peers |
//! | `K` | nothing: so may one that is no longer a member |
//! | `J` | the secret by which a keeper [shows](super::fleet) its home that it has this ledger |
//! | `W` any tenant's public key | at a seed, or where it was removed: that tenant's signed address |
//! | `A` or `M` and a peer's public key, `G` or `R` and a name, `E` | what [moves](super::moves) leave |
//! | `T` any tenant's public key | its count of moves when a node that has [retired](super::fleet) removed it |
//! | `N` a node's key | left by 0.5.0, and not read: that node has retired |
//! | `U` | nothing: the ledger was restored, and has yet to ask the fleet which of its peers have moved since |
//! | `n` | how many times the ledger was restored with nobody to vouch for it |
//! | `c` | [`LedgerClosing`](crate::durable::recovery::closings::LedgerClosing) |

use grano_vat::{Error, ErrorKind, PublicKey, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::grants::Root;
use super::state::SavedId;
use crate::tickets::GrantId;

pub(super) const PEERS: &[u8] = b"p";
pub(super) const RECORDS_REMOVALS: &[u8] = b"u";
pub(super) const TOMBSTONES: &[u8] = b"t";
pub(super) const TRASH: &[u8] = b"x";
pub(super) const DELETIONS: &[u8] = b"f";
pub(super) const INDEXED: &[u8] = b"i";
pub(super) const LENT: &[u8] = b"l";
pub(super) const NOTIFIED: &[u8] = b"L";
pub(super) const REMAINDER: &[u8] = b"w";
pub(super) const KEPT: &[u8] = b"k";
pub(super) const DROPPED: &[u8] = b"K";
pub(super) const KEEPERS_SECRET: &[u8] = b"J";
pub(super) const NOTICES: &[u8] = b"W";
pub(super) const BEQUEATHED: &[u8] = b"T";
pub(super) const UNASKED: &[u8] = b"U";
pub(super) const GENERATION: &[u8] = b"n";
pub(super) const CLOSING: &[u8] = b"c";

/// No text has this byte.
const END_OF_KEY: u8 = 0xff;

/// The longest peer name, object key or label, in bytes.
const MAX_NAME: usize = 1024;

pub(super) fn check_name(what: &str, name: &str) -> Result<()> {
    if name.len() > MAX_NAME {
        let why = format!("{what} is {} bytes long, and the most is {MAX_NAME}", name.len());
        return Err(Error::new(ErrorKind::Invalid, why));
    }
    Ok(())
}

pub(super) fn peer_key(name: &str) -> Vec<u8> {
    [PEERS, name.as_bytes()].concat()
}

pub(super) fn tombstone_key(peer: &PublicKey) -> Vec<u8> {
    [TOMBSTONES, &peer.0[..]].concat()
}

pub(super) fn notice_key(tenant: &PublicKey) -> Vec<u8> {
    [NOTICES, &tenant.0[..]].concat()
}

pub(super) fn versions_key(type_name: &str) -> Vec<u8> {
    [b"v", type_name.as_bytes()].concat()
}

pub(super) fn trash_key(prefix: &[u8]) -> Vec<u8> {
    [TRASH, prefix].concat()
}

pub(super) fn deletion_key(host: &PublicKey, object: &ObjectName) -> Vec<u8> {
    [DELETIONS, &to_bytes(&(host, object))].concat()
}

/// The prefix of one peer's [`deletion_key`]s.
pub(super) fn deletions_of(host: &PublicKey) -> Vec<u8> {
    [DELETIONS, &to_bytes(host)].concat()
}

/// The prefixes of all that goes with a peer when it moves, apart from its key.
pub(super) fn belongings(peer: &PublicKey) -> [Vec<u8>; 3] {
    let space = Space::of(peer);
    [space.all().to_vec(), deletions_of(peer), trash_key(space.all())]
}

/// The prefix of everything that one peer owns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Space([u8; 17]);

impl Space {
    pub fn of(peer: &PublicKey) -> Self {
        let mut prefix = [b'd'; 17];
        prefix[1..].copy_from_slice(&peer.0[..16]);
        Self(prefix)
    }

    pub fn all(&self) -> &[u8] {
        &self.0
    }

    pub fn grants(&self) -> Vec<u8> {
        [self.all(), b"g"].concat()
    }

    pub fn passes(&self) -> Vec<u8> {
        [self.all(), b"M"].concat()
    }

    pub fn closing(&self) -> Vec<u8> {
        [self.all(), b"C"].concat()
    }

    /// The indexes that can be made from the grants' records.
    pub fn grant_indexes(&self) -> [Vec<u8>; 4] {
        [b"i", b"c", b"q", b"X"].map(|kind| [self.all(), kind].concat())
    }

    pub fn facets(&self) -> Vec<u8> {
        [self.all(), b"s"].concat()
    }

    pub fn grant(&self, id: GrantId) -> Vec<u8> {
        [self.all(), b"g", &id.0].concat()
    }

    pub fn grants_of(&self, name: &ObjectName) -> Vec<u8> {
        [self.grants_of_keys_from(name), vec![END_OF_KEY]].concat()
    }

    pub fn grants_by_object(&self) -> Vec<u8> {
        [self.all(), b"i"].concat()
    }

    /// The prefix of the grants of each object of that type whose key starts with that key.
    pub fn grants_of_keys_from(&self, name: &ObjectName) -> Vec<u8> {
        [&self.grants_by_object(), name.type_name.as_bytes(), b"\0", name.key.as_bytes()].concat()
    }

    pub fn children_of(&self, parent: GrantId) -> Vec<u8> {
        [self.all(), b"c", &parent.0].concat()
    }

    pub fn offshoots(&self) -> Vec<u8> {
        [self.all(), b"X"].concat()
    }

    pub fn offshoots_of(&self, host: &PublicKey) -> Vec<u8> {
        [self.all(), b"X", &host.0].concat()
    }

    pub fn stubs(&self) -> Vec<u8> {
        [self.all(), b"S"].concat()
    }

    pub fn stubs_of(&self, parent: GrantId) -> Vec<u8> {
        [&self.stubs()[..], &parent.0].concat()
    }

    pub fn descendants_of(&self, root: &Root) -> Vec<u8> {
        [self.all(), b"q", root].concat()
    }

    pub fn saved_refs(&self) -> Vec<u8> {
        [self.all(), b"h"].concat()
    }

    pub fn saved_ref(&self, id: &SavedId) -> Vec<u8> {
        [self.all(), b"h", id].concat()
    }

    pub fn files(&self) -> Vec<u8> {
        [self.all(), b"F"].concat()
    }

    pub fn file(&self, id: &SavedId) -> Vec<u8> {
        [self.all(), b"F", id].concat()
    }

    pub fn chunks(&self) -> Vec<u8> {
        [self.all(), b"P"].concat()
    }

    pub fn chunks_of(&self, id: &SavedId) -> Vec<u8> {
        [self.all(), b"P", id].concat()
    }

    pub fn uses(&self) -> Vec<u8> {
        [self.all(), b"u"].concat()
    }

    pub fn uses_of(&self, id: &SavedId) -> Vec<u8> {
        [self.all(), b"u", id].concat()
    }

    pub fn use_by(&self, id: &SavedId, user: &ObjectName) -> Vec<u8> {
        [&self.uses_of(id), user.type_name.as_bytes(), b"\0", user.key.as_bytes()].concat()
    }

    /// The prefix of what the posts on a hidden grant have left.
    pub fn receipts(&self, id: GrantId) -> Vec<u8> {
        [self.all(), b"m", &id.0].concat()
    }

    pub fn objects(&self) -> Vec<u8> {
        [self.all(), b"o"].concat()
    }

    pub fn object(&self, name: &ObjectName) -> Vec<u8> {
        [self.all(), b"o", name.type_name.as_bytes(), b"\0", name.key.as_bytes()].concat()
    }

    /// The prefix of a saved object's entries in the index of facets.
    pub fn facets_of(&self, saved: &ObjectName) -> Vec<u8> {
        [&self.facets(), saved.type_name.as_bytes(), b"\0", saved.key.as_bytes(), &[END_OF_KEY]].concat()
    }

    pub fn facet(&self, saved: &ObjectName, facet: &ObjectName) -> Vec<u8> {
        [&self.facets_of(saved), facet.type_name.as_bytes(), b"\0", facet.key.as_bytes()].concat()
    }

    pub fn rows(&self) -> Vec<u8> {
        [self.all(), b"r"].concat()
    }

    pub fn table(&self, id: TableId) -> Vec<u8> {
        [self.all(), b"r", &id.to_be_bytes()].concat()
    }
}

pub(super) type TableId = u64;

/// What a peer calls one of its persistent objects.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectName {
    /// The object's type, or its trait if it is reached through one.
    pub type_name: String,
    /// The key that it was created or minted under.
    pub key: String,
}

crate::data::serde::trusted!(ObjectName: "object name", MAP;);

impl ObjectName {
    pub(super) fn new(type_name: &str, key: &str) -> Result<Self> {
        check_name("the key", key)?;
        Ok(Self { type_name: type_name.to_owned(), key: key.to_owned() })
    }

    pub(super) fn digest(&self) -> [u8; 16] {
        *blake3::hash(&to_bytes(self)).as_bytes().first_chunk().expect("a hash is longer")
    }

    /// Whether its key is the other's, or starts with that and a `/`.
    pub(super) fn is_named_after(&self, other: &Self) -> bool {
        self.key.strip_prefix(&other.key).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    /// Reads back the part of [`Space::object`] that follows [`Space::objects`].
    pub(super) fn from_key(suffix: &[u8]) -> Result<Self> {
        let parts = str::from_utf8(suffix).ok().and_then(|text| text.split_once('\0'));
        let (type_name, key) = parts.ok_or_else(|| unreadable("an object's key"))?;
        Self::new(type_name, key)
    }
}

impl std::fmt::Display for ObjectName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {:?}", self.type_name, self.key)
    }
}

/// Reads back the id at the end of a grant's key or index entry.
pub(super) fn grant_id(suffix: &[u8]) -> Result<GrantId> {
    suffix.try_into().map(GrantId).map_err(|_| unreadable("a grant's id"))
}

/// Reads back the rest of an object's key from what follows [`Space::grants_of_keys_from`].
pub(super) fn indexed_key(suffix: &[u8]) -> Result<&str> {
    str::from_utf8(suffix.split(|&byte| byte == END_OF_KEY).next().unwrap_or_default()).map_err(unreadable)
}

/// Reads back a saved object and its facet from what follows [`Space::facets`].
pub(super) fn indexed_facet(suffix: &[u8]) -> Result<(ObjectName, ObjectName)> {
    let mut names = suffix.split(|&byte| byte == END_OF_KEY);
    let mut next = || ObjectName::from_key(names.next().unwrap_or_default());
    Ok((next()?, next()?))
}

#[derive(Serialize, Deserialize)]
pub(super) enum ObjectRecord {
    Saved {
        state: Encoded,
        tables: Vec<TableId>,
    },
    /// Keeps the key from being used again, which would hand the new object to old tickets.
    Deleted,
}

/// An application's value as it is saved: its references are gone, and only their number is left.
#[derive(Serialize, Deserialize)]
pub(super) struct Encoded {
    pub references: u32,
    pub bytes: bytes::Bytes,
}

pub(super) fn to_bytes(record: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(record).expect("records hold only numbers, strings and lists")
}

pub(super) fn from_bytes<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(unreadable)
}

pub(super) fn unreadable(why: impl std::fmt::Display) -> Error {
    Error::failed(format!("a record in the ledger cannot be read: {why}"))
}
