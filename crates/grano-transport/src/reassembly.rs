//! Puts batches together from their pieces.

use std::collections::BTreeMap;

use grano_vat::MAX_BATCH;

use crate::link::Link;

/// Beyond this only the batch that the link needs next may grow.
const MAX_BYTES: usize = 16 << 20;
/// What a part takes besides its bytes.
const PART_COST: usize = 128;

#[derive(Default)]
pub struct Reassembly {
    batches: BTreeMap<u64, Partial>,
    bytes: usize,
}

/// It holds only bytes that have arrived, so an offset alone cannot make it large.
#[derive(Default)]
struct Partial {
    /// By offset. Only the one at zero takes in those after it, so that no order of arrival copies a byte often.
    parts: BTreeMap<usize, Vec<u8>>,
    length: Option<usize>,
    bytes: usize,
}

impl Partial {
    fn insert(&mut self, offset: usize, bytes: &[u8]) {
        let before =
            self.parts.range(..=offset).next_back().filter(|(start, part)| *start + part.len() >= offset);
        let start = before.map_or(offset, |(start, _)| *start);
        let mut part = self.take(start).unwrap_or_default();
        part.extend_from_slice(bytes.get(start + part.len() - offset..).unwrap_or_default());
        while start == 0
            && let Some((&next, _)) = self.parts.range(..=part.len()).next()
        {
            let later = self.take(next).expect("just found");
            part.extend_from_slice(later.get(part.len() - next..).unwrap_or_default());
        }
        self.bytes += part.len() + PART_COST;
        self.parts.insert(start, part);
    }

    fn take(&mut self, start: usize) -> Option<Vec<u8>> {
        self.parts.remove(&start).inspect(|part| self.bytes -= part.len() + PART_COST)
    }

    fn whole(&self) -> Option<&[u8]> {
        self.parts.get(&0)?.get(..self.length?)
    }
}

impl Reassembly {
    /// Gives the link the batch if this piece completes it. Returns false if the piece must come again.
    pub fn add(
        &mut self,
        link: &mut impl Link,
        batch: u64,
        offset: usize,
        is_last: bool,
        bytes: &[u8],
    ) -> bool {
        let known = self.batches.get(&batch).map(|partial| partial.bytes);
        if offset == 0 && is_last {
            return link.take(batch, bytes);
        } else if known.is_none() && link.has(batch) {
            return true;
        } else if offset + bytes.len() > MAX_BATCH || !self.has_room(link, batch) {
            return false;
        }
        let partial = self.batches.entry(batch).or_default();
        partial.insert(offset, bytes);
        partial.length = partial.length.or(is_last.then_some(offset + bytes.len()));
        self.bytes = self.bytes + partial.bytes - known.unwrap_or(0);
        let Some(is_taken) = partial.whole().map(|whole| link.take(batch, whole)) else { return true };
        if is_taken {
            self.bytes -= partial.bytes;
            self.batches.remove(&batch);
        }
        is_taken
    }

    fn has_room(&self, link: &impl Link, batch: u64) -> bool {
        let is_next = || batch <= 1 || link.has(batch - 1);
        self.bytes < MAX_BYTES || self.bytes < MAX_BYTES + 2 * MAX_BATCH && is_next()
    }

    /// Drops the batches that have come by another connection.
    pub fn tidy(&mut self, link: &impl Link) {
        while let Some(first) = self.batches.first_entry().filter(|first| link.has(*first.key())) {
            self.bytes -= first.remove().bytes;
        }
    }
}
