//! Puts batches together from their pieces.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use grano_vat::MAX_BATCH;

use crate::datagram::Place;
use crate::link::Link;

/// For all of a node's connections. One may grow only while it holds less than is still free.
const NODE_BYTES: usize = 256 << 20;
/// Beyond this only the batch that the link needs next may grow.
const MAX_BYTES: usize = 16 << 20;
/// That batch may always reach this, which is more than an ordinary one.
const ASSURED_BYTES: usize = 128 << 10;
/// What a part takes besides its bytes.
const PART_COST: usize = 128;

/// The bytes that all of a node's connections hold.
pub type Held = Arc<AtomicUsize>;

#[derive(Default)]
pub struct Reassembly {
    batches: BTreeMap<u64, Partial>,
    bytes: usize,
    held: Held,
}

impl Drop for Reassembly {
    fn drop(&mut self) {
        self.held.fetch_sub(self.bytes, Relaxed);
    }
}

/// It holds only bytes that have arrived, so an offset alone cannot make it large.
#[derive(Default)]
struct Partial {
    version: u64,
    /// From its first byte to its first gap.
    head: Vec<u8>,
    /// The parts beyond that, by offset. None takes in another, so that no order of arrival copies a byte often.
    later: BTreeMap<usize, Vec<u8>>,
    later_bytes: usize,
    length: Option<usize>,
}

/// Appends those of `bytes` that `part` lacks, which begin `offset` into it.
fn extend(part: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    part.extend_from_slice(bytes.get(part.len() - offset..).unwrap_or_default());
}

impl Partial {
    fn insert(&mut self, offset: usize, bytes: &[u8]) {
        if offset > self.head.len() {
            return self.insert_later(offset, bytes);
        } else if self.head.is_empty() {
            // Most batches in pieces have two.
            self.head.reserve_exact(2 * bytes.len());
        }
        extend(&mut self.head, offset, bytes);
        while let Some(next) = self.later.first_entry().filter(|next| *next.key() <= self.head.len()) {
            let (offset, part) = next.remove_entry();
            self.later_bytes -= part.len() + PART_COST;
            extend(&mut self.head, offset, &part);
        }
    }

    fn insert_later(&mut self, offset: usize, bytes: &[u8]) {
        let before =
            self.later.range(..=offset).next_back().filter(|(start, part)| *start + part.len() >= offset);
        let (start, cost) = before.map_or((offset, 0), |(start, part)| (*start, part.len() + PART_COST));
        let part = self.later.entry(start).or_default();
        extend(part, offset - start, bytes);
        self.later_bytes += part.len() + PART_COST - cost;
    }

    fn bytes(&self) -> usize {
        self.head.len() + PART_COST + self.later_bytes
    }

    fn whole(&self) -> Option<&[u8]> {
        self.head.get(..self.length?)
    }
}

impl Reassembly {
    pub fn new(held: Held) -> Self {
        Self { batches: BTreeMap::new(), bytes: 0, held }
    }

    /// Gives the link the batch if this piece completes it. Returns false if the piece must come again.
    pub fn add(&mut self, link: &mut impl Link, place: Place, bytes: &[u8]) -> bool {
        let (Place { batch, version, is_last, .. }, offset) = (place, place.offset as usize);
        let known = self.batches.get(&batch).map(Partial::bytes);
        if known.is_none() && link.has(batch) {
            return true;
        } else if offset + bytes.len() > MAX_BATCH || !self.has_room(link, batch, known.unwrap_or(0)) {
            return false;
        }
        let partial = self.batches.entry(batch).or_insert_with(|| Partial { version, ..Partial::default() });
        if partial.version != version {
            return false;
        }
        partial.insert(offset, bytes);
        partial.length = partial.length.or(is_last.then_some(offset + bytes.len()));
        let is_taken = partial.whole().map(|whole| link.take(batch, whole));
        let bytes = partial.bytes();
        self.recount(known.unwrap_or(0), if is_taken == Some(true) { 0 } else { bytes });
        if is_taken == Some(true) {
            self.batches.remove(&batch);
        }
        is_taken != Some(false)
    }

    /// The first batch that has come in part, and how many bytes from its start. Zeros if there is none.
    pub fn oldest(&self) -> (u64, usize) {
        let first = self.batches.first_key_value();
        first.map_or((0, 0), |(batch, partial)| (*batch, partial.head.len()))
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    fn recount(&mut self, before: usize, after: usize) {
        self.bytes = self.bytes + after - before;
        self.held.fetch_add(after.wrapping_sub(before), Relaxed);
    }

    /// `known` is what the batch holds already.
    fn has_room(&self, link: &impl Link, batch: u64, known: usize) -> bool {
        let free = NODE_BYTES.saturating_sub(self.held.load(Relaxed));
        let is_next = || batch <= 1 || link.has(batch - 1);
        self.bytes < MAX_BYTES.min(free) || known < free.clamp(ASSURED_BYTES, 2 * MAX_BATCH) && is_next()
    }

    /// Drops the batches that have come by another connection.
    pub fn tidy(&mut self, link: &impl Link) {
        while let Some(first) = self.batches.first_entry().filter(|first| link.has(*first.key())) {
            let bytes = first.remove().bytes();
            self.recount(bytes, 0);
        }
    }
}
