//! Hand-off certificates, and the hash tree that lets one signature cover a batch of them.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use crate::codec::{Bytes, Malformed, each, encode};
use crate::frame::{Barrier, ExportId, ObjectId};
use crate::gate::Crossing;
use crate::keys::PublicKey;
use crate::payload::MAX_REFERENCES;
use crate::time::Time;

/// What a node signs the root of a [`Tree`] for.
pub const CERTIFICATE_DOMAIN: &str = "grano/3/certificates";
/// BLAKE3 keys that keep leaves and inner nodes apart.
const LEAF_KEY: &[u8; 32] = b"grano/2/certificate-tree/leaf...";
const NODE_KEY: &[u8; 32] = b"grano/2/certificate-tree/node...";
const MAX_DEPTH: usize = 14;
const _: () = assert!(MAX_REFERENCES < 1 << MAX_DEPTH);

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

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

impl Redemption<'_> {
    /// What the giver must have signed.
    pub fn root(&self) -> Result<Digest, Malformed> {
        match self.path.as_chunks() {
            (siblings, []) if siblings.len() <= MAX_DEPTH => {
                Ok(siblings.iter().fold(leaf(self.certificate), |node, sibling| parent(&node, sibling)))
            }
            _ => Err(Malformed("a bad certificate path")),
        }
    }
}

fn leaf(certificate: &[u8]) -> Digest {
    blake3::keyed_hash(LEAF_KEY, certificate).into()
}

/// Children are sorted, so a path needs no directions.
fn parent(a: &Digest, b: &Digest) -> Digest {
    blake3::keyed_hash(NODE_KEY, [*a.min(b), *a.max(b)].as_flattened()).into()
}

/// The certificates of one batch, and every level of hashes over them from the leaves up.
#[derive(Default)]
pub struct Tree<'a> {
    certificates: Vec<Bytes<'a>>,
    nodes: Vec<Digest>,
}

impl<'a> Tree<'a> {
    /// Reads [`Batch::certificates`](crate::Batch::certificates).
    pub fn new(run: &'a [u8]) -> Result<Self, Malformed> {
        let certificates: Vec<Bytes<'_>> = each(run).take((1 << MAX_DEPTH) + 1).collect::<Result<_, _>>()?;
        if certificates.len() > 1 << MAX_DEPTH {
            return Err(Malformed("too many certificates"));
        }
        let mut nodes: Vec<Digest> = certificates.iter().map(|certificate| leaf(certificate)).collect();
        let mut level = 0..nodes.len();
        while level.len() > 1 {
            for left in level.clone().step_by(2) {
                // An odd node out moves up unchanged.
                let is_paired = left + 1 < level.end;
                nodes.push(if is_paired { parent(&nodes[left], &nodes[left + 1]) } else { nodes[left] });
            }
            level = level.end..nodes.len();
        }
        Ok(Tree { certificates, nodes })
    }

    /// What the giver signs, unless there are no certificates.
    pub fn root(&self) -> Option<&Digest> {
        self.nodes.last()
    }

    /// An encoded certificate.
    pub fn certificate(&self, index: usize) -> Option<&'a [u8]> {
        self.certificates.get(index).map(|certificate| &certificate[..])
    }

    /// The encoded [`Redemption`] of a certificate that is there.
    pub fn redemption(&self, index: usize, signature: Option<ByteArray<64>>) -> Vec<u8> {
        let mut path = [[0; 32]; MAX_DEPTH];
        let (mut depth, mut position, mut start, mut width) = (0, index, 0, self.certificates.len());
        while width > 1 {
            if position ^ 1 < width {
                path[depth] = self.nodes[start + (position ^ 1)];
                depth += 1;
            }
            (position, start, width) = (position / 2, start + width, width.div_ceil(2));
        }
        let path = path[..depth].as_flattened().into();
        encode(&Redemption { certificate: self.certificates[index], signature, path })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, put};

    #[test]
    fn every_leaf_leads_to_the_root_and_no_altered_one_does() {
        for count in 1..=19 {
            let mut run = Vec::new();
            (0..count).for_each(|index| put(&Bytes::from(&[index as u8; 90][..]), &mut run));
            let tree = Tree::new(&run).unwrap();
            for index in 0..count {
                let mut bytes = tree.redemption(index, None);
                let root = |bytes: &[u8]| decode::<Redemption<'_>>(bytes).unwrap().root().unwrap();
                assert_eq!(Some(&root(&bytes)), tree.root());
                bytes[1 + index] ^= 0x80;
                assert_ne!(Some(&root(&bytes)), tree.root());
            }
        }
    }
}
