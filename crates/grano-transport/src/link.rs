//! What a connection carries.

use grano_vat::wire::Pulse;
use grano_vat::{Cursor, LinkId, Transmit, Vat};

/// The number that a goodbye has in place of a batch's.
pub const GOODBYE: u64 = 0;

pub trait Link {
    /// Gives out batches until they add up to `bytes`, with large bodies cut into `chunk`s. Returns whether more may be left.
    fn pull(
        &mut self,
        cursor: &mut Cursor,
        bytes: usize,
        chunk: usize,
        each: &mut dyn FnMut(Transmit),
    ) -> bool;
    /// The last batch through which the other end has acknowledged everything, on any connection.
    fn acknowledged(&self) -> u64;
    /// Whether a batch is needed no more.
    fn has(&self, number: u64) -> bool;
    /// Takes a whole batch. Returns false if it must come again.
    fn take(&mut self, number: u64, batch: &[u8]) -> bool;
    fn echo_early(&mut self) {}
    fn pulse(&mut self) -> Option<Pulse>;
    /// `part` is [`crate::reassembly::Reassembly::oldest`].
    fn take_pulse(&mut self, pulse: Pulse, part: (u64, usize));
}

impl Link for (&Vat, LinkId) {
    fn pull(
        &mut self,
        cursor: &mut Cursor,
        mut bytes: usize,
        chunk: usize,
        each: &mut dyn FnMut(Transmit),
    ) -> bool {
        let mut links = self.0.links();
        while bytes > 0 {
            let Some(batch) = links.transmit_chunked(self.1, cursor, chunk) else { return false };
            bytes = bytes.saturating_sub(batch.bytes.len());
            each(batch);
            if bytes > 0 && cursor.is_at_end {
                return false;
            }
        }
        true
    }

    fn echo_early(&mut self) {
        self.0.links().echo_early(self.1);
    }

    fn acknowledged(&self) -> u64 {
        self.0.links().progress(self.1).map_or(0, |(acknowledged, _)| acknowledged)
    }

    fn has(&self, number: u64) -> bool {
        number != GOODBYE && self.0.links().has_batch(self.1, number)
    }

    fn take(&mut self, number: u64, batch: &[u8]) -> bool {
        self.0.links().take_batch(self.1, number, batch)
    }

    fn pulse(&mut self) -> Option<Pulse> {
        self.0.links().pulse(self.1)
    }

    fn take_pulse(&mut self, pulse: Pulse, part: (u64, usize)) {
        self.0.links().take_pulse(self.1, pulse, part);
    }
}
