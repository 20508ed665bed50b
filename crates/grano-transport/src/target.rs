//! Where a node is dialled: at its own address, or at a relay's.

use std::net::SocketAddr;

use grano_vat::PublicKey;
use serde::{Deserialize, Serialize};

/// Begins a hint that names one of the node's relays. The rest is a hint of that relay's.
pub const VIA: &str = "via:";

/// A relay's name for the far end: a guest, or one of a guest's paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label(pub [u8; 16]);

impl Label {
    pub fn of_guest(key: PublicKey) -> Self {
        Self(*key.0.first_chunk().expect("a key has 32 bytes"))
    }
}

/// Where a node can be dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct Target {
    pub address: SocketAddr,
    /// Present if the address is a relay's.
    pub label: Option<Label>,
}

impl Target {
    /// Splits a hint of `node`'s into what must be resolved, and the label for the addresses that it leads to.
    pub fn read_hint(hint: &str, node: PublicKey) -> (&str, Option<Label>) {
        hint.strip_prefix(VIA).map_or((hint, None), |relay| (relay, Some(Label::of_guest(node))))
    }
}

impl From<SocketAddr> for Target {
    fn from(address: SocketAddr) -> Self {
        Self { address, label: None }
    }
}
