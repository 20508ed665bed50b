//! Values that nobody else can guess, from one random key.

use std::sync::Arc;

use grano_vat::wire::crypto::Cipher;

use crate::datagram::Mac;

pub struct Secret {
    key: [u8; 32],
    counter: u64,
}

impl Secret {
    pub fn new(key: [u8; 32]) -> Self {
        Self { key, counter: 0 }
    }

    /// A new value each time.
    pub fn draw<const N: usize>(&mut self) -> [u8; N] {
        self.counter += 1;
        *self.mac(&self.counter.to_le_bytes()).first_chunk().expect("at most 16 bytes are asked for")
    }

    /// They tell nothing of its own values.
    pub fn versions(&self) -> Versions {
        let key = blake3::derive_key("grano transport versions", &self.key);
        Versions(Arc::new(Cipher::new(key.first_chunk().expect("it has 32 bytes"))))
    }

    /// The same value for the same `bytes`.
    pub fn mac(&self, bytes: &[u8]) -> Mac {
        mac(&self.key, bytes)
    }
}

/// A keyed hash of whole batches. GCM-SIV's tag is one, even with a fixed nonce, and is five times as quick as BLAKE3.
#[derive(Clone)]
pub struct Versions(Arc<Cipher>);

impl Versions {
    pub fn of(&self, batch: &[u8]) -> u64 {
        u64::from_le_bytes(*self.0.seal([0; 12], batch, &mut []).first_chunk().expect("it has 16 bytes"))
    }
}

pub fn mac(key: &[u8; 32], bytes: &[u8]) -> Mac {
    *blake3::keyed_hash(key, bytes).as_bytes().first_chunk().expect("the hash has 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The batch is the associated data of an empty message, which the cipher pads with zeros and reads in blocks.
    #[test]
    fn a_version_depends_on_its_key_and_on_every_byte_of_the_batch_and_their_number() {
        let [versions, others] = [1, 2].map(|key| Secret::new([key; 32]).versions());
        let (mut batch, mut seen) = (vec![0; 1500], BTreeSet::new());
        for at in 0..batch.len() {
            assert!(seen.insert(versions.of(&batch[..at])) && seen.insert(others.of(&batch[..at])));
            batch[at] = 1;
            assert!(seen.insert(versions.of(&batch)), "byte {at} is left out");
            batch[at] = 0;
        }
    }
}
