//! Hand-off certificates.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use crate::codec::Bytes;
use crate::frame::{Barrier, ExportId, ObjectId};
use crate::gate::Crossing;
use crate::keys::PublicKey;
use crate::time::Time;

/// A giver's word that one peer may have one of its imports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate<'a> {
    /// The host's nonce for its link to the giver, which says whose signature to expect.
    #[serde(with = "postcard::fixint::le")]
    pub link: u128,
    pub export: ExportId,
    pub object: ObjectId,
    pub barrier: Barrier,
    pub recipient: PublicKey,
    /// Random. The host remembers it until the expiry.
    #[serde(with = "postcard::fixint::le")]
    pub gift: u64,
    /// On the host's clock.
    pub expiry: Time,
    /// Its giver has been shut, so its recipient accepts no one-way message on it.
    pub is_shut: bool,
    #[serde(borrow)]
    pub crossing: Crossing<'a>,
}

/// What a recipient shows the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redemption<'a> {
    /// An encoded [`Certificate`].
    #[serde(borrow)]
    pub certificate: Bytes<'a>,
    /// Absent when the recipient is on the giver's own link, which already proves who speaks.
    pub signature: Option<ByteArray<64>>,
    /// The siblings from the leaf up to the signed root.
    #[serde(borrow)]
    pub path: Bytes<'a>,
}
