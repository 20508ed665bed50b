//! The bulk of a large message or reply, in which a lost, repeated or swapped chunk shows.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde::{Deserialize, Serialize};

use super::client::roll;
use crate::record::{Event, Stamp, log};

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Ballast {
    size: usize,
    bytes: Vec<u8>,
}

impl Ballast {
    /// From 1 KiB to 8 MiB, with each power of two as likely as any other.
    pub fn any_size() -> usize {
        let least = 1024 << roll(13);
        (least + roll(least)) as usize
    }

    pub fn new(stamp: Stamp, size: usize) -> Self {
        let mut bytes = vec![0; size];
        SmallRng::seed_from_u64(stamp.handle ^ u64::from(stamp.seq)).fill_bytes(&mut bytes);
        Self { size, bytes }
    }

    pub fn weigh(&self, stamp: Stamp) {
        if self.size > 0 {
            log(Event::Weighed { stamp, is_intact: *self == Self::new(stamp, self.size) });
        }
    }
}
