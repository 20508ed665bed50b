//! The chunks that have been read from the disk for a node's streams, until those hand them out.
//!
//! A reader may pause for as long as she likes, so a stream owns none. The oldest go when there are too many, and are
//! read again if they are wanted after all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// They take this part of the memory budget, within these bounds.
const PART: usize = 16;
const LEAST: usize = 4 << 20;
const MOST: usize = 64 << 20;

pub(in crate::durable) struct Reads {
    most: usize,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    /// By a serial number.
    reads: BTreeMap<u64, VecDeque<Bytes>>,
    serial: u64,
    bytes: usize,
}

/// A stream's claim on the chunks of one read.
pub(super) struct Read(Arc<Reads>, u64);

impl Kept {
    fn remove(&mut self, number: u64) {
        self.bytes -= self.reads.remove(&number).iter().flatten().map(Bytes::len).sum::<usize>();
    }
}

impl Reads {
    pub fn new(memory_budget: usize) -> Arc<Self> {
        Arc::new(Self { most: (memory_budget / PART).clamp(LEAST, MOST), kept: Mutex::default() })
    }

    pub(super) fn keep(self: Arc<Self>, chunks: Vec<Bytes>) -> Read {
        let mut kept = self.kept.lock();
        kept.bytes += chunks.iter().map(Bytes::len).sum::<usize>();
        while kept.bytes > self.most
            && let Some((&oldest, _)) = kept.reads.first_key_value()
        {
            kept.remove(oldest);
        }
        kept.serial += 1;
        let number = kept.serial;
        kept.reads.insert(number, chunks.into());
        drop(kept);
        Read(self, number)
    }
}

impl Read {
    /// `None` once all have been taken, or have had to make room.
    pub fn next(&self) -> Option<Bytes> {
        let mut kept = self.0.kept.lock();
        let chunk = kept.reads.get_mut(&self.1)?.pop_front()?;
        kept.bytes -= chunk.len();
        Some(chunk)
    }
}

impl Drop for Read {
    fn drop(&mut self) {
        self.0.kept.lock().remove(self.1);
    }
}
