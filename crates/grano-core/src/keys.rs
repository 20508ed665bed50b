//! Ed25519 identities of nodes and peers.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// The identity of a node or a peer. It is displayed in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// Whether this key's owner signed `message` for the purpose named by `domain`.
    pub fn verify(&self, domain: &str, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(&in_domain(domain, message), signature).is_ok()
    }
}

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

/// The private half of an identity. Cheap to clone.
#[derive(Clone)]
pub struct SecretKey(Arc<([u8; 32], Ed25519KeyPair)>);

impl SecretKey {
    /// The key that 32 random bytes stand for.
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        SecretKey(Arc::new((seed, pair)))
    }

    /// The bytes to store.
    pub fn seed(&self) -> [u8; 32] {
        self.0.0
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.1.public_key().as_ref().try_into().expect("an Ed25519 key is 32 bytes"))
    }

    /// Signs `message` for one purpose, so that the signature is useless for any other.
    pub fn sign(&self, domain: &str, message: &[u8]) -> Signature {
        self.0
            .1
            .sign(&in_domain(domain, message))
            .as_ref()
            .try_into()
            .expect("an Ed25519 signature is 64 bytes")
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {:?})", self.public())
    }
}

fn in_domain(domain: &str, message: &[u8]) -> Vec<u8> {
    [domain.as_bytes(), &[0], message].concat()
}

/// A node's key, and where it may be found. The key decides who answered.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Contact {
    /// The node's identity.
    pub key: PublicKey,
    /// Addresses to try, each as `host:port`.
    pub hints: Vec<String>,
}
