//! The bulk of a large message or reply, in which a lost, repeated or swapped chunk shows.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use serde::{Deserialize, Deserializer, Serialize};

use super::client::roll;
use crate::record::{Event, Stamp, Time, log, now};

#[derive(grano::Data, Serialize, Deserialize)]
pub struct Ballast {
    /// When its receiver began to decode it. That takes a while, and comes after the message's delivery.
    #[serde(deserialize_with = "read_clock")]
    pub since: Time,
    size: usize,
    bytes: Vec<u8>,
}

fn read_clock<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Time, D::Error> {
    Time::deserialize(deserializer).map(|_| now())
}

impl Ballast {
    /// From 1 KiB to 8 MiB, with each power of two as likely as any other.
    pub fn any_size() -> usize {
        let least = 1024 << roll(13);
        (least + roll(least)) as usize
    }

    pub fn new(stamp: Stamp, size: usize) -> Self {
        if size > 0 {
            log(Event::Bulky { stamp, bytes: size });
        }
        Self { since: 0, size, bytes: Self::filling(stamp, size) }
    }

    fn filling(stamp: Stamp, size: usize) -> Vec<u8> {
        let mut bytes = vec![0; size];
        SmallRng::seed_from_u64(stamp.handle ^ u64::from(stamp.seq)).fill_bytes(&mut bytes);
        bytes
    }

    pub fn weigh(&self, stamp: Stamp) {
        if self.size > 0 {
            log(Event::Weighed { stamp, is_intact: self.bytes == Self::filling(stamp, self.size) });
        }
    }
}
