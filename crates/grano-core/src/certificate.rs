//! Hand-off certificates, and the hash tree that lets one signature cover a batch of them.

use crate::wire::{Field, Id, Malformed, Nonce, record};
use crate::{PublicKey, SecretKey, Signature, Time};

const DOMAIN: &str = "grano/1/certificates";
/// BLAKE3 keys that keep leaves and inner nodes apart.
const LEAF_KEY: &[u8; 32] = b"grano/1/certificate-tree/leaf...";
const NODE_KEY: &[u8; 32] = b"grano/1/certificate-tree/node...";
const MAX_DEPTH: usize = 20;

pub(crate) type Digest = [u8; 32];

record! {
    /// A gifter's word that one peer may have one of its imports.
    pub(crate) struct Certificate {
        /// The host's name for its link to the gifter.
        link: Nonce,
        export: Id,
        object: u64,
        /// How many messages the gifter had sent on the export.
        barrier: u32,
        recipient: PublicKey,
        gift: u128,
        /// On the host's clock.
        expiry: Time,
    }
}

pub(crate) const CERTIFICATE_BYTES: usize = 92;

record! {
    /// What a recipient shows the host.
    pub(crate) struct Redemption<'a> {
        certificate: [u8; CERTIFICATE_BYTES],
        /// Absent when the recipient is on the gifter's own link, which already proves who speaks.
        signature: Option<Signature>,
        /// The siblings from the leaf up to the signed root.
        path: &'a [u8],
    }
}

impl Redemption<'_> {
    pub fn certificate(&self) -> Certificate {
        Certificate::take(&mut &self.certificate[..]).expect("a certificate has a fixed size")
    }

    pub fn root(&self) -> Result<Digest, Malformed> {
        match self.path.as_chunks() {
            (siblings, []) if siblings.len() <= MAX_DEPTH => {
                Ok(siblings.iter().fold(leaf(&self.certificate), |node, sibling| parent(&node, sibling)))
            }
            _ => Err(Malformed("a bad certificate path")),
        }
    }
}

fn leaf(certificate: &[u8; CERTIFICATE_BYTES]) -> Digest {
    blake3::keyed_hash(LEAF_KEY, certificate).into()
}

/// Children are sorted, so a path needs no directions.
fn parent(a: &Digest, b: &Digest) -> Digest {
    blake3::keyed_hash(NODE_KEY, [*a.min(b), *a.max(b)].as_flattened()).into()
}

pub(crate) fn verify(gifter: &PublicKey, root: &Digest, signature: &Signature) -> bool {
    gifter.verify(DOMAIN, root, signature)
}

/// The certificates of one batch, and every level of hashes over them from the leaves up.
pub(crate) struct Tree<'a> {
    pub certificates: &'a [[u8; CERTIFICATE_BYTES]],
    nodes: Vec<Digest>,
}

impl<'a> Tree<'a> {
    pub fn new(encoded: &'a [u8]) -> Tree<'a> {
        let certificates = encoded.as_chunks().0;
        let mut nodes: Vec<Digest> = certificates.iter().map(leaf).collect();
        let mut level = 0..nodes.len();
        while level.len() > 1 {
            for left in level.clone().step_by(2) {
                // An odd node out moves up unchanged.
                nodes.push(if left + 1 < level.end {
                    parent(&nodes[left], &nodes[left + 1])
                } else {
                    nodes[left]
                });
            }
            level = level.end..nodes.len();
        }
        Tree { certificates, nodes }
    }

    pub fn sign(&self, gifter: &SecretKey) -> Option<Signature> {
        self.nodes.last().map(|root| gifter.sign(DOMAIN, root))
    }

    /// The encoded [`Redemption`] of certificate `index`.
    pub fn redemption(&self, index: usize, signature: Option<Signature>) -> Vec<u8> {
        let mut path = [[0; 32]; MAX_DEPTH];
        let (mut depth, mut position, mut start, mut width) = (0, index, 0, self.certificates.len());
        while width > 1 {
            if position ^ 1 < width {
                path[depth] = self.nodes[start + (position ^ 1)];
                depth += 1;
            }
            (position, start, width) = (position / 2, start + width, width.div_ceil(2));
        }
        let mut out = Vec::with_capacity(CERTIFICATE_BYTES + 72 + 32 * depth);
        Redemption { certificate: self.certificates[index], signature, path: path[..depth].as_flattened() }
            .put(&mut out);
        out
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_leaf_proves_itself_and_no_altered_one_does() {
        let key = SecretKey::from_seed([7; 32]);
        for count in 1..=19 {
            let encoded: Vec<u8> = (0..count * CERTIFICATE_BYTES).map(|i| (i / 3) as u8).collect();
            let tree = Tree::new(&encoded);
            let signature = tree.sign(&key).unwrap();
            for index in 0..count {
                let bytes = tree.redemption(index, Some(signature));
                let mut redemption = Redemption::take(&mut &bytes[..]).unwrap();
                assert_eq!(crate::wire::encode(&redemption.certificate()), tree.certificates[index]);
                assert!(verify(&key.public(), &redemption.root().unwrap(), &signature));
                redemption.certificate[index] ^= 1;
                assert!(!verify(&key.public(), &redemption.root().unwrap(), &signature));
            }
        }
    }
}
