//! The parts of batches that wait to be sent, or sent again.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use grano_vat::{Purpose, Time, Transmit};

use crate::census::PacketCause;
use crate::datagram::{Item, Place};
use crate::secret::Versions;

/// A hand-off's batch that is larger than this has mostly other things in it.
const SMALL_BATCH: usize = 8 << 10;
/// About the most that one datagram holds.
const PIECES_IN_DATAGRAM: usize = 16;

pub struct Piece {
    /// It gets its version when the batch is first cut.
    place: Place,
    bytes: Bytes,
    /// A hand-off waits for it.
    is_urgent: bool,
    pub purpose: Purpose,
    has_call: bool,
    /// How often it has been lost, and when it was first sent if so.
    pub losses: (u32, Time),
}

/// The bytes of a batch that a piece has.
pub type Span = (u64, Range<u32>);

impl Piece {
    pub fn span(&self) -> Span {
        (self.place.batch, self.place.offset..self.place.offset + self.bytes.len() as u32)
    }

    pub fn is_within(&self, spans: &[Span]) -> bool {
        let (batch, own) = self.span();
        spans.iter().any(|(other, span)| *other == batch && span.start <= own.start && own.end <= span.end)
    }

    pub fn item(&self) -> Item<'_> {
        let bytes = self.bytes[..].into();
        if self.is_whole() {
            Item::Whole { batch: self.place.batch, bytes }
        } else {
            Item::Piece(self.place, bytes)
        }
    }

    /// The link needs the lowest first, and its goodbye last.
    pub fn order(&self) -> (u64, u32) {
        (self.place.batch.wrapping_sub(1), self.place.offset)
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn cause(&self) -> PacketCause {
        if self.losses.0 > 0 { PacketCause::Repair } else { self.purpose.into() }
    }

    fn is_whole(&self) -> bool {
        self.place.offset == 0 && self.place.is_last
    }

    /// Cuts off its first bytes.
    fn cut(&mut self, length: usize, versions: &Versions) -> Self {
        if self.is_whole() {
            self.place.version = versions.of(&self.bytes);
        }
        let place = Place { is_last: false, ..self.place };
        self.place.offset += length as u32;
        Self { place, bytes: self.bytes.split_to(length), ..*self }
    }
}

#[derive(Default)]
pub struct Outbox {
    /// Urgent pieces, then lost ones, then the rest.
    queues: [VecDeque<Piece>; 3],
    pub bytes: usize,
    /// The queue that is served first.
    first: usize,
}

impl Outbox {
    pub fn push(&mut self, Transmit { number, bytes, purpose, has_call }: Transmit) {
        let is_urgent = purpose == Purpose::HandOff && bytes.len() <= SMALL_BATCH;
        let place = Place { batch: number, version: 0, offset: 0, is_last: true };
        self.enqueue(Piece { place, bytes, is_urgent, purpose, has_call, losses: (0, Time::NEVER) }, 2);
    }

    pub fn trim(&mut self) {
        self.queues.iter_mut().for_each(|queue| queue.shrink_to(1));
    }

    pub fn push_lost(&mut self, piece: Piece) {
        self.enqueue(piece, 1);
    }

    fn enqueue(&mut self, piece: Piece, queue: usize) {
        self.bytes += piece.bytes.len();
        let queue = &mut self.queues[if piece.is_urgent { 0 } else { queue }];
        // The link waits for the oldest, which must not go to the back each time that it is lost.
        match queue.back() {
            Some(last) if last.order() > piece.order() => {
                queue.insert(queue.partition_point(|other| other.order() <= piece.order()), piece)
            }
            _ => queue.push_back(piece),
        }
    }

    /// Drops the pieces of the batches up to `last`.
    pub fn drop_through(&mut self, last: u64) {
        for queue in &mut self.queues {
            while let Some(piece) = queue.pop_front_if(|piece| (1..=last).contains(&piece.place.batch)) {
                self.bytes -= piece.bytes.len();
            }
        }
    }

    pub fn has_urgent(&self) -> bool {
        !self.queues[0].is_empty()
    }

    /// Those that the next datagram may have.
    fn next_pieces(&self) -> impl Iterator<Item = &Piece> {
        self.queues
            .iter()
            .filter(|queue| !queue.is_empty())
            .flat_map(|queue| queue.iter().take(PIECES_IN_DATAGRAM))
    }

    /// What it may be for.
    pub fn purpose(&self) -> Purpose {
        self.next_pieces().map(|piece| piece.purpose).max().unwrap_or_default()
    }

    /// Whether it may draw a reply.
    pub fn has_call(&self) -> bool {
        self.next_pieces().any(|piece| piece.has_call)
    }

    pub fn has_repairs(&self) -> bool {
        self.queues.iter().filter_map(VecDeque::front).any(|piece| piece.losses.0 > 0)
    }

    /// The queues take turns at starting a datagram. Later batches wait for earlier ones, so none may starve.
    pub fn rotate(&mut self) {
        self.first = (self.first + 1) % self.queues.len();
    }

    /// Takes up to `room` bytes of the next piece. Without their key, nobody can write two batches with one version.
    pub fn pop(&mut self, room: usize, only_urgent: bool, versions: &Versions) -> Option<Piece> {
        let order = if only_urgent { &[0][..] } else { &[self.first, 0, 1, 2] };
        let queue = &mut self.queues[*order.iter().find(|&&queue| !self.queues[queue].is_empty())?];
        let first = queue.front_mut()?;
        self.bytes -= first.bytes.len().min(room);
        if first.bytes.len() <= room { queue.pop_front() } else { Some(first.cut(room, versions)) }
    }
}

#[cfg(test)]
mod tests {
    use grano_vat::wire::crypto::Cipher;

    use super::*;
    use crate::secret::Secret;

    /// XXH3 has collisions that hold under every seed, so a seed does not make it a keyed hash.
    #[test]
    fn a_batchs_version_is_its_keyed_hash() {
        let (mut outbox, bytes) = (Outbox::default(), Bytes::from(vec![7; 3000]));
        outbox.push(Transmit { number: 1, bytes: bytes.clone(), purpose: Purpose::Call, has_call: true });
        let piece = outbox.pop(1000, false, &Secret::new([1; 32]).versions()).unwrap();
        let cipher =
            Cipher::new(blake3::derive_key("grano transport versions", &[1; 32]).first_chunk().unwrap());
        assert_eq!(piece.place.version.to_le_bytes(), cipher.seal([0; 12], &bytes, &mut [])[..8]);
    }
}
