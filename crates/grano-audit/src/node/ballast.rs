//! The bulk of a large message or reply, in which a lost, repeated or swapped chunk shows.

use grano::glue::data::shape::Shape;
use grano::glue::data::{Data, Read, Reader, Result, Writer};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::client::roll;
use crate::record::{Event, Stamp, Time, log, now};

pub struct Ballast {
    /// When its receiver began to decode it. That takes a while, and comes after the message's delivery.
    pub since: Time,
    size: usize,
    bytes: Vec<u8>,
}

/// By hand, since the derive gives back only what it was given, and reading this starts a clock.
impl Data for Ballast {
    const SHAPE: &'static Shape = <(usize, Vec<u8>)>::SHAPE;

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        Data::write(&(this.size, &this.bytes), to)
    }
}

impl<'de> Read<'de> for Ballast {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        let since = now();
        Read::read(from).map(|(size, bytes)| Self { since, size, bytes })
    }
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
