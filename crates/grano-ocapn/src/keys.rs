//! Ed25519 keys, signatures and the identifiers made from them, as OCapN writes them.
//!
//! The dialects write them differently, and hashes and signatures cover what is written. So each keeps its dialect.

use aws_lc_rs::{
    digest::{SHA256, digest},
    signature::{ED25519, Ed25519KeyPair, KeyPair as _, UnparsedPublicKey},
};

use crate::{Dialect, syrup::Syrup};

/// Names a session, or one side of it.
pub(crate) type Id = [u8; 32];

pub(crate) fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

pub(crate) fn double_sha256(bytes: &[u8]) -> Id {
    digest(&SHA256, digest(&SHA256, bytes).as_ref()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

pub(crate) fn session_id(ours: &PublicKey, theirs: &PublicKey) -> Id {
    let (a, b) = (ours.id(), theirs.id());
    double_sha256(&[b"prot0", &a.min(b)[..], &a.max(b)[..]].concat())
}

fn labelled<const N: usize>(label: &'static str, items: [Syrup; N]) -> Syrup {
    Syrup::List([Syrup::symbol(label)].into_iter().chain(items).collect())
}

/// The bytes that nested lists hold at `path`.
fn bytes_at<'a>(value: &'a Syrup, path: &[usize]) -> Option<&'a [u8]> {
    path.iter().try_fold(value, |value, index| value.as_list()?.get(*index))?.as_bytes()
}

pub(crate) struct KeyPair(Ed25519KeyPair, Dialect);

impl KeyPair {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"), Dialect::Current)
    }

    pub fn generate() -> Self {
        Self::from_seed(&random_bytes())
    }

    pub fn in_dialect(self, dialect: Dialect) -> Self {
        Self(self.0, dialect)
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes"), self.1)
    }

    pub fn sign(&self, value: &Syrup) -> Signature {
        Signature(
            self.0.sign(&value.to_bytes()).as_ref().try_into().expect("a signature has 64 bytes"),
            self.1,
        )
    }

    pub fn seal(&self, content: Syrup) -> Envelope {
        Envelope { signature: self.sign(&content), content }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PublicKey(pub [u8; 32], pub Dialect);

impl PublicKey {
    pub fn dialect(&self) -> Dialect {
        self.1
    }

    pub fn id(&self) -> Id {
        match self.1 {
            Dialect::Current => double_sha256(&self.to_syrup().to_bytes()),
            Dialect::Draft => double_sha256(&self.0),
        }
    }

    pub fn is_weak(&self) -> bool {
        grano::PublicKey(self.0).is_weak()
    }

    pub fn has_signed(&self, value: &Syrup, signature: &Signature) -> bool {
        !self.is_weak()
            && UnparsedPublicKey::new(&ED25519, self.0).verify(&value.to_bytes(), &signature.0).is_ok()
    }

    pub fn to_syrup(self) -> Syrup {
        if self.1 == Dialect::Draft {
            return Syrup::Bytes(self.0.into());
        }
        let curve = labelled("curve", [Syrup::symbol("Ed25519")]);
        let flags = labelled("flags", [Syrup::symbol("eddsa")]);
        labelled(
            "public-key",
            [labelled("ecc", [curve, flags, labelled("q", [Syrup::Bytes(self.0.into())])])],
        )
    }

    pub fn from_syrup(value: &Syrup) -> Option<Self> {
        if let Some(bytes) = value.as_bytes() {
            return Some(Self(bytes.try_into().ok()?, Dialect::Draft));
        }
        Some(Self(bytes_at(value, &[1, 3, 1])?.try_into().ok()?, Dialect::Current))
            .filter(|key| key.to_syrup() == *value)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Signature(pub [u8; 64], pub Dialect);

impl Signature {
    pub fn to_syrup(self) -> Syrup {
        if self.1 == Dialect::Draft {
            return Syrup::Bytes(self.0.into());
        }
        let half = |label, bytes: &[u8]| labelled(label, [Syrup::Bytes(bytes.into())]);
        labelled("sig-val", [labelled("eddsa", [half("r", &self.0[..32]), half("s", &self.0[32..])])])
    }

    pub fn from_syrup(value: &Syrup) -> Option<Self> {
        if let Some(bytes) = value.as_bytes() {
            return Some(Self(bytes.try_into().ok()?, Dialect::Draft));
        }
        let bytes = [bytes_at(value, &[1, 1, 1])?, bytes_at(value, &[1, 2, 1])?].concat();
        Some(Self(bytes.try_into().ok()?, Dialect::Current))
            .filter(|signature| signature.to_syrup() == *value)
    }
}

/// A value and somebody's signature over its encoding.
#[derive(Clone, Debug)]
pub(crate) struct Envelope {
    pub content: Syrup,
    pub signature: Signature,
}

impl Envelope {
    pub const LABEL: &str = "desc:sig-envelope";

    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        key.has_signed(&self.content, &self.signature)
    }

    pub fn into_syrup(self) -> Syrup {
        Syrup::record(Self::LABEL, [self.content, self.signature.to_syrup()])
    }

    pub fn from_syrup(value: &Syrup) -> Option<Self> {
        let [content, signature] = value.fields(Self::LABEL)?;
        Some(Self { content: content.clone(), signature: Signature::from_syrup(signature)? })
    }
}
