//! Values that nobody else can guess, from one random key.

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

    /// Another secret, whose values tell nothing of this one's.
    pub fn fork(&self) -> Self {
        Self::new(blake3::derive_key("grano transport fork", &self.key))
    }

    /// The same value for the same `bytes`.
    pub fn mac(&self, bytes: &[u8]) -> Mac {
        mac(&self.key, bytes)
    }

    /// Half of that.
    pub fn fingerprint(&self, bytes: &[u8]) -> u64 {
        u64::from_le_bytes(*self.mac(bytes).first_chunk().expect("it has 16 bytes"))
    }
}

pub fn mac(key: &[u8; 32], bytes: &[u8]) -> Mac {
    *blake3::keyed_hash(key, bytes).as_bytes().first_chunk().expect("the hash has 32 bytes")
}
