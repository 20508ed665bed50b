//! The batches of a first flight, as the parts that initiations carry.
//!
//! The parts form one run of byte strings, each a batch. So a batch may span several.

use grano_vat::wire::{Bytes, each, encode};
use grano_vat::{Cursor, LinkId, Transmit, Vat};

use crate::datagram::{Datagram, Header, TAG, split};
use crate::noise::Key;

/// Each costs the host two initiations and their responses.
pub const MOST_PARTS: usize = 4;
/// What a batch's length takes.
const LENGTH_BYTES: usize = 2;
/// A part is sealed as a datagram whose tag and ids are zeros. Those are not sent.
const UNSENT: [u8; 9] = [0; 9];

/// How much of a flight has been written.
pub struct Space {
    pub cursor: Cursor,
    /// The most bytes in a part.
    part: usize,
    used: usize,
    most: usize,
}

impl Space {
    pub fn new(part: usize, most: usize) -> Self {
        Self { cursor: Cursor::default(), part, used: 0, most }
    }

    /// The longest batch that still fits.
    pub fn room(&self) -> usize {
        ((self.most - self.used) * self.part).saturating_sub(LENGTH_BYTES)
    }

    /// Cuts a batch that fits into sealed parts.
    pub fn seal(&mut self, key: &Key, batch: &Transmit) -> Vec<Vec<u8>> {
        let record = encode(&Bytes::from(&batch.bytes[..]));
        let parts = record.chunks(self.part).map(|bytes| {
            let header = Header { to: [0; 4], from: [0; 4], number: self.used as u32 };
            let mut part = [&encode(&Datagram::Sealed(header)), bytes, &[0; TAG]].concat();
            key.seal(&mut part);
            self.used += 1;
            part.split_off(UNSENT.len())
        });
        parts.collect()
    }
}

/// A flight that has made a link.
pub struct Arrival {
    link: LinkId,
    key: Key,
    parts: [Vec<u8>; MOST_PARTS],
}

impl Arrival {
    pub fn new(link: LinkId, key: Key) -> Self {
        Self { link, key, parts: Default::default() }
    }

    /// Takes a part, unless it is a forgery or a repeat, and gives the link the batches that are whole.
    pub fn take(&mut self, vat: &Vat, part: &[u8]) -> Option<()> {
        let sealed = &mut [&UNSENT, part].concat();
        let Datagram::Sealed(Header { number, .. }) = split(sealed)?.0 else { return None };
        let part = self.parts.get_mut(number as usize).filter(|part| part.is_empty())?;
        part.extend(self.key.open(sealed)?);
        let run: Vec<u8> = self.parts.iter().take_while(|part| !part.is_empty()).flatten().copied().collect();
        // The link ignores those that it has.
        each::<Bytes<'_>>(&run)
            .map_while(Result::ok)
            .try_for_each(|it| vat.links().receive(self.link, it).ok())
    }
}
