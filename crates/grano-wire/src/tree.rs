//! The hash tree that lets one signature cover a batch of certificates.

use serde_bytes::ByteArray;

use crate::certificate::Redemption;
use crate::codec::{Bytes, Malformed};
use crate::payload::{MAX_REFERENCES, buffer};
use crate::record::Record;

/// What a node signs the root of a [`Tree`] for.
pub const CERTIFICATE_DOMAIN: &str = "grano/3/certificates";
/// BLAKE3 keys that keep leaves and inner nodes apart.
const LEAF_KEY: &[u8; 32] = b"grano/2/certificate-tree/leaf...";
const NODE_KEY: &[u8; 32] = b"grano/2/certificate-tree/node...";
const MAX_DEPTH: usize = 14;
const BAD_PATH: Malformed = Malformed("a bad certificate path");
const _: () = assert!(MAX_REFERENCES < 1 << MAX_DEPTH);

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// Finds the roots of redemptions. Those from one batch share most of their paths, so it remembers the last
/// children and parent at each height.
#[derive(Default)]
pub struct Roots(Vec<([Digest; 2], Digest)>);

impl Roots {
    /// What the giver must have signed.
    pub fn of(&mut self, redemption: &Redemption<'_>) -> Result<Digest, Malformed> {
        let (siblings, []) = redemption.path.as_chunks() else { return Err(BAD_PATH) };
        if siblings.len() > MAX_DEPTH {
            return Err(BAD_PATH);
        }
        let mut node = leaf(redemption.certificate);
        for (height, sibling) in siblings.iter().enumerate() {
            let is_known =
                |([a, b], _): &([Digest; 2], _)| (a, b) == (&node, sibling) || (b, a) == (&node, sibling);
            if !self.0.get(height).is_some_and(is_known) {
                self.0.resize(self.0.len().max(height + 1), Default::default());
                self.0[height] = ([node, *sibling], parent(&node, sibling));
            }
            node = self.0[height].1;
        }
        Ok(node)
    }
}

fn leaf(certificate: &[u8]) -> Digest {
    blake3::keyed_hash(LEAF_KEY, certificate).into()
}

/// Children are sorted, so a path needs no directions.
fn parent(a: &Digest, b: &Digest) -> Digest {
    blake3::keyed_hash(NODE_KEY, [*a.min(b), *a.max(b)].as_flattened()).into()
}

/// The certificates of one batch, and every level of hashes over them from the leaves up. Only the giver needs
/// the root, so that is left out, and a lone certificate costs its recipient no hash.
#[derive(Default)]
pub struct Tree<'a> {
    certificates: Vec<Bytes<'a>>,
    nodes: Vec<Digest>,
}

impl<'a> Tree<'a> {
    /// Reads [`Batch::certificates`](crate::Batch::certificates).
    pub fn new(run: &'a [u8]) -> Result<Self, Malformed> {
        let certificates: Vec<Bytes<'_>> =
            Bytes::each(run).take((1 << MAX_DEPTH) + 1).collect::<Result<_, _>>()?;
        if certificates.len() > 1 << MAX_DEPTH {
            return Err(Malformed("too many certificates"));
        }
        let mut nodes = Vec::new();
        if certificates.len() > 1 {
            nodes.reserve(2 * certificates.len());
            nodes.extend(certificates.iter().map(|certificate| leaf(certificate)));
        }
        let mut level = 0..nodes.len();
        while level.len() > 2 {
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
    pub fn root(&self) -> Option<Digest> {
        match &self.nodes[..] {
            [.., left, right] => Some(parent(left, right)),
            _ => self.certificate(0).map(leaf),
        }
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
        let (certificate, framing) = (self.certificates[index], 72);
        let mut bytes = buffer(certificate.len() + depth * size_of::<Digest>() + framing);
        Redemption { certificate, signature, path }.put(&mut bytes);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, put};

    #[test]
    fn every_leaf_leads_to_the_root_and_no_altered_one_does() {
        let mut roots = Roots::default();
        for count in 1..=19 {
            let mut run = Vec::new();
            (0..count).for_each(|index| put(&Bytes::from(&[index as u8; 90][..]), &mut run));
            let tree = Tree::new(&run).unwrap();
            for index in 0..count {
                let mut bytes = tree.redemption(index, None);
                let mut root = |bytes: &[u8]| roots.of(&decode(bytes).unwrap()).unwrap();
                assert_eq!(Some(root(&bytes)), tree.root());
                if count > 1 {
                    let mut bad_path = bytes.clone();
                    *bad_path.last_mut().unwrap() ^= 1;
                    assert_ne!(Some(root(&bad_path)), tree.root());
                }
                bytes[1 + index] ^= 0x80;
                assert_ne!(Some(root(&bytes)), tree.root());
            }
        }
    }
}
