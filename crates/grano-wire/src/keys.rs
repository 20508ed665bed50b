//! The public identities of nodes and peers.

use std::fmt;

use serde::{Deserialize, Serialize};

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// The identity of a node or a peer: an Ed25519 key. It is displayed in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for PublicKey {
    /// Enough of the key to tell nodes apart in a log.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..8])
    }
}

/// A short-lived X25519 key of a node's. Whoever has it can send that node a first flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beacon(pub [u8; 32]);

/// A node's key, and where it may be found. The key decides who answered.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Contact {
    /// The node's identity.
    pub key: PublicKey,
    /// Addresses to try, each as `host:port`.
    pub hints: Vec<String>,
}
