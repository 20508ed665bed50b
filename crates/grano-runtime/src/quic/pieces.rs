//! Cuts small batches into datagrams, and repairs a single loss among them from XOR parity.
//!
//! | Part | Encoding, little-endian |
//! |---|---|
//! | Datagram | The parity's length `u16`, the parity if that is not zero, and then a piece or nothing |
//! | Piece | Its number `u32`, its index in its batch `u8`, the batch's last index `u8`, whether parity covers it `u8`, bytes |
//! | Parity | The first piece's number `u32`, a count `u8`, and the XOR of those pieces, each after its length `u16` |

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use grano_vat::wire::{Packet, decode};
use smallvec::{SmallVec, smallvec};

const PIECE_HEADER: usize = 7;
const PARITY_HEADER: usize = 5;
const LENGTH: usize = 2;
/// What a datagram may hold besides a piece's bytes, even when it is that piece's parity.
pub(super) const OVERHEAD: usize = LENGTH + PARITY_HEADER + LENGTH + PIECE_HEADER;
/// Parity of no pieces. It makes a datagram as long as its own parity, so that both leave in one write.
const FILLER: [u8; LENGTH + PARITY_HEADER + LENGTH] = [7, 0, 0, 0, 0, 0, 0, 0, 0];
pub(super) const MAX_PIECES: usize = 12;
/// Two losses in one group cannot be repaired, so groups are small.
const GROUP: u8 = 8;
/// How long parity may wait for a packet to ride in, or for more pieces to cover.
const HAND_OFF_WAIT: Duration = Duration::from_micros(2500);
const ORDINARY_WAIT: Duration = Duration::from_millis(8);
/// The pieces that a receiver keeps for parity, and the batches that may lack some.
const HISTORY: usize = 64;
const MAX_PARTIAL: usize = 64;

/// A part of a batch, waiting to be sent.
pub(super) struct Piece {
    pub(super) batch: Bytes,
    pub(super) index: u8,
    pub(super) last: u8,
    pub(super) size: usize,
    pub(super) is_hand_off: bool,
}

impl Piece {
    /// Nobody waits for a heartbeat or a release.
    fn is_awaited(&self) -> bool {
        self.is_hand_off
            || self.last > 0
            || !matches!(decode(&self.batch), Ok(Packet::Batch(batch)) if batch.frames.is_empty())
    }

    fn bytes(&self) -> &[u8] {
        let rest = &self.batch[usize::from(self.index) * self.size..];
        &rest[..rest.len().min(self.size)]
    }
}

pub(super) struct Encoder {
    next: u32,
    /// The XOR of the last `count` pieces, and when it must leave.
    parity: Vec<u8>,
    count: u8,
    due: Option<Instant>,
    /// The usual time between two batches.
    gap: Duration,
    last_batch: Instant,
}

impl Encoder {
    pub(super) fn new(now: Instant) -> Self {
        Self { next: 0, parity: Vec::new(), count: 0, due: None, gap: 4 * ORDINARY_WAIT, last_batch: now }
    }

    pub(super) fn parity_due(&self) -> Option<Instant> {
        self.due
    }

    /// Whether parity must leave before another piece does.
    pub(super) fn is_full(&self) -> bool {
        self.count >= GROUP
    }

    /// The datagram for a piece. Parity for earlier ones rides along if it is nearly due and fits in `room`.
    pub(super) fn piece(&mut self, piece: &Piece, room: usize, wants_cover: bool, now: Instant) -> Bytes {
        if piece.index == 0 {
            let gap = now - std::mem::replace(&mut self.last_batch, now);
            self.gap = (7 * self.gap + gap.min(4 * ORDINARY_WAIT)) / 8;
        }
        let wait = if piece.is_hand_off { HAND_OFF_WAIT } else { ORDINARY_WAIT };
        // With no packet likely to come, waiting would only cost both ends a wake-up.
        let is_quiet = self.gap > 2 * wait;
        let (bytes, wants_cover) = (piece.bytes(), wants_cover && piece.is_awaited());
        let (alone, parity) = (LENGTH + PIECE_HEADER + bytes.len(), PARITY_HEADER + self.parity.len());
        let rides = alone + parity <= room && self.due.is_some_and(|due| due <= now + ORDINARY_WAIT / 2);
        let mut datagram = Vec::with_capacity(alone + if rides { parity } else { FILLER.len() });
        if rides {
            self.put_parity(&mut datagram);
        } else {
            datagram.put_slice(if wants_cover && is_quiet { &FILLER } else { &[0; LENGTH] });
        }

        // A group's numbers have no gaps.
        let (start, is_covered) = (datagram.len(), wants_cover || self.count > 0);
        datagram.put_u32_le(self.next);
        datagram.put_slice(&[piece.index, piece.last, is_covered.into()]);
        datagram.put_slice(bytes);
        self.next = self.next.wrapping_add(1);
        if is_covered {
            xor(&mut self.parity, &datagram[start..]);
            self.count += 1;
            let due = if is_quiet { now } else { now + wait };
            self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        }
        datagram.into()
    }

    /// A datagram of parity alone.
    pub(super) fn parity(&mut self) -> Bytes {
        let mut datagram = Vec::with_capacity(LENGTH + PARITY_HEADER + self.parity.len());
        self.put_parity(&mut datagram);
        datagram.into()
    }

    fn put_parity(&mut self, datagram: &mut Vec<u8>) {
        datagram.put_u16_le((PARITY_HEADER + self.parity.len()) as u16);
        datagram.put_u32_le(self.next.wrapping_sub(self.count.into()));
        datagram.put_u8(self.count);
        datagram.append(&mut self.parity);
        (self.count, self.due) = (0, None);
    }
}

fn xor(parity: &mut Vec<u8>, piece: &[u8]) {
    parity.resize(parity.len().max(LENGTH + piece.len()), 0);
    let (length, rest) = parity.split_at_mut(LENGTH);
    length.iter_mut().zip((piece.len() as u16).to_le_bytes()).for_each(|(sum, byte)| *sum ^= byte);
    rest.iter_mut().zip(piece).for_each(|(sum, byte)| *sum ^= byte);
}

#[derive(Default)]
pub(super) struct Decoder {
    /// The latest covered pieces, by their number modulo [`HISTORY`].
    history: Vec<Option<(u32, Bytes)>>,
    /// Batches that lack pieces, by the number of their first.
    partial: BTreeMap<u32, SmallVec<[Option<Bytes>; 3]>>,
}

impl Decoder {
    /// Passes on the batches that a datagram completes. Returns `None` if it is malformed.
    pub(super) fn feed(&mut self, mut datagram: Bytes, on_batch: &mut impl FnMut(&[u8])) -> Option<()> {
        let length = datagram.try_get_u16_le().ok()?.into();
        if length > 0 {
            self.repair(datagram.get(..length)?, on_batch)?;
            datagram.advance(length);
        }
        if datagram.is_empty() { Some(()) } else { self.take(datagram, on_batch) }
    }

    fn kept(&self, number: u32) -> Option<&Bytes> {
        let (kept, piece) = self.history.get(number as usize % HISTORY)?.as_ref()?;
        (*kept == number).then_some(piece)
    }

    fn repair(&mut self, mut parity: &[u8], on_batch: &mut impl FnMut(&[u8])) -> Option<()> {
        let (first, count) = (parity.try_get_u32_le().ok()?, parity.try_get_u8().ok()?);
        let group = (0..count).map(|index| self.kept(first.wrapping_add(index.into())));
        if group.clone().filter(Option::is_none).count() != 1 {
            return Some(());
        }
        let mut piece = parity.to_vec();
        group.flatten().for_each(|kept| xor(&mut piece, kept));
        let mut piece = Bytes::from(piece);
        let length = piece.try_get_u16_le().ok()?;
        piece.truncate(length.into());
        self.take(piece, on_batch)
    }

    fn take(&mut self, piece: Bytes, on_batch: &mut impl FnMut(&[u8])) -> Option<()> {
        let (&[number @ .., index, last, is_covered], bytes) = piece.split_first_chunk::<PIECE_HEADER>()?;
        let number = u32::from_le_bytes(number);
        if is_covered != 0 {
            if self.kept(number).is_some() {
                return Some(());
            }
            self.history.resize(HISTORY, None);
            self.history[number as usize % HISTORY] = Some((number, piece.clone()));
        }
        if last == 0 {
            on_batch(bytes);
            return Some(());
        } else if usize::from(last) >= MAX_PIECES {
            return None;
        }
        let first = number.wrapping_sub(index.into());
        let parts = self.partial.entry(first).or_insert_with(|| smallvec![None; usize::from(last) + 1]);
        *parts.get_mut(usize::from(index))? = Some(piece.slice(PIECE_HEADER..));
        if let Some(parts) = parts.iter().map(Option::as_deref).collect::<Option<SmallVec<[_; 4]>>>() {
            on_batch(&parts.concat());
        } else {
            // The sender repeats the whole batch if it loses a piece.
            (self.partial.len() > MAX_PARTIAL).then(|| self.partial.pop_first());
            return Some(());
        }
        self.partial.remove(&first);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: usize = 100;

    #[test]
    fn any_one_datagram_can_be_lost() {
        let batches =
            [30, 250, 1, 100, 20, 20, 700].map(|length| Bytes::from_iter((0..length).map(|it| it as u8)));
        let (now, mut datagrams) = (Instant::now(), Vec::new());
        let mut encoder = Encoder::new(now);
        for batch in &batches {
            let last = ((batch.len() - 1) / SIZE) as u8;
            for index in 0..=last {
                datagrams.extend(encoder.is_full().then(|| encoder.parity()));
                let piece = Piece { batch: batch.clone(), index, last, size: SIZE, is_hand_off: true };
                datagrams.push(encoder.piece(&piece, SIZE + OVERHEAD, true, now));
            }
        }
        datagrams.push(encoder.parity());
        assert!(datagrams.iter().all(|datagram| datagram.len() <= SIZE + OVERHEAD));

        let mut expected = batches.map(|batch| batch.to_vec());
        expected.sort();
        for lost in 0..datagrams.len() {
            let (mut decoder, mut received) = (Decoder::default(), Vec::new());
            for (_, datagram) in datagrams.iter().enumerate().filter(|(index, _)| *index != lost) {
                decoder.feed(datagram.clone(), &mut |batch| received.push(batch.to_vec())).unwrap();
            }
            received.sort();
            assert_eq!(received, expected, "without datagram {lost}");
        }
    }
}
