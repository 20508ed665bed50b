//! Datagrams, as bytes.

use std::ops::BitXorAssign;

use grano_vat::PublicKey;
use grano_vat::wire::{Beacon, Bytes, Pulse, Record, enums, structs};
use serde::{Deserialize, Serialize};

use crate::haste::Haste;
use crate::target::Label;

/// What every path must carry: the payload of IPv6's smallest packet, less 48 bytes in which a relay can name a
/// node. A handshake is padded to it.
pub const BASE_SIZE: usize = 1232 - 48;
/// The bytes in front of a sealed datagram's body, and behind it.
pub const HEADER: usize = 13;
pub const TAG: usize = 16;
/// The bytes in front of a datagram that goes through a relay.
pub const ENVELOPE: usize = 1 + size_of::<Label>();

/// One end's random name for a connection.
pub type ConnectionId = [u8; 4];
pub type Mac = [u8; 16];

/// Zeros may follow it. A `Sealed` is followed by its encrypted [`Body`].
#[derive(Serialize, Deserialize)]
pub enum Datagram<'a> {
    Sealed(Header),
    Initiation {
        from: ConnectionId,
        /// Zeros, unless the other end has asked for it.
        cookie: Mac,
        /// It is from a neighbour or an operator, who is not to be put off.
        insists: bool,
        /// Shows that the sender knows the receiver's key, for the price of a hash.
        mac: Mac,
        #[serde(borrow)]
        noise: Bytes<'a>,
        /// A sealed part of the first flight, or nothing.
        #[serde(borrow)]
        part: Bytes<'a>,
    },
    Response {
        to: ConnectionId,
        #[serde(borrow)]
        noise: Bytes<'a>,
    },
    /// A busy node wants proof that the initiation's address is real.
    Cookie {
        to: ConnectionId,
        cookie: Mac,
    },
    /// The sender has no such connection. Anyone who has seen one of its datagrams can forge this.
    Reset {
        to: ConnectionId,
        from: ConnectionId,
    },
    /// Asks a relay to pass on the datagram that follows it.
    ToRelay(Label),
    /// A relay has passed on the datagram that follows it. Replies go to the same label.
    FromRelay(Label),
    /// A relay wants proof that an address which has sent to its guest is real.
    Knock {
        guest: Label,
        token: Mac,
    },
    /// Answers a `Knock`.
    Echo {
        guest: Label,
        token: Mac,
    },
    /// A relay has no guest for this initiation. Anyone who has seen that can forge this.
    Absent {
        to: ConnectionId,
    },
    /// A node with a crowd at its door says when to dial again. Anyone who has seen the initiation can forge this.
    Later {
        to: ConnectionId,
        millis: u16,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub to: ConnectionId,
    pub from: ConnectionId,
    /// Counts from 1 in each direction. It is the nonce, so no datagram is ever sent twice.
    #[serde(with = "postcard::fixint::le")]
    pub number: u32,
}

/// The payload of an initiation.
#[derive(Serialize, Deserialize)]
pub struct Greeting<'a> {
    pub key: PublicKey,
    #[serde(borrow)]
    pub hello: Bytes<'a>,
    /// For a first flight: the responder's beacon, and a handshake with that.
    #[serde(borrow)]
    pub flight: Option<(Beacon, Bytes<'a>)>,
}

/// The payload of a response.
#[derive(Serialize, Deserialize)]
pub struct Welcome<'a> {
    pub from: ConnectionId,
    #[serde(borrow)]
    pub hello: Bytes<'a>,
}

#[derive(Serialize, Deserialize)]
pub enum Body<'a> {
    /// [`Item`]s follow it.
    Data {
        /// How far back its parity group begins, if it is in one.
        group: Option<u8>,
        /// How far back the oldest datagram is that the sender still cares about.
        floor: u32,
        haste: Haste,
        /// How many milliseconds behind its sender is.
        lag: u16,
        /// Absent if a later datagram of the same train will have it.
        #[serde(borrow)]
        ack: Option<Ack<'a>>,
    },
    /// The XOR of some bodies follows it.
    Parity {
        group: u8,
        /// Bit n stands for the datagram n after the group's beginning.
        members: u32,
        /// The XOR of their seals, so that one which is rebuilt can be authenticated.
        seals: Seal,
    },
    /// Asks for proof that a new address is the other end's.
    Challenge([u8; 8]),
}

/// What it takes, besides its header and body, to check a sealed datagram.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Seal {
    /// That of the body, with its padding.
    #[serde(with = "postcard::fixint::le")]
    pub length: u16,
    pub tag: Mac,
}

impl Seal {
    pub fn of(datagram: &[u8]) -> Option<Self> {
        let (body, tag) = datagram.get(HEADER..)?.split_last_chunk()?;
        Some(Self { length: body.len().try_into().ok()?, tag: *tag })
    }
}

impl BitXorAssign for Seal {
    fn bitxor_assign(&mut self, other: Self) {
        self.length ^= other.length;
        self.tag.iter_mut().zip(other.tag).for_each(|(sum, byte)| *sum ^= byte);
    }
}

/// A sealed datagram that has been found authentic.
pub struct Plain<'a> {
    pub number: u32,
    pub body: &'a [u8],
    pub seal: Seal,
}

/// The datagrams that have arrived.
#[derive(Serialize, Deserialize)]
pub struct Ack<'a> {
    pub highest: u32,
    /// The microseconds since the highest of those that must be acknowledged arrived.
    pub delay: u32,
    /// How many were rebuilt from parity, modulo 256. They were lost, though they are acknowledged.
    pub rebuilt: u8,
    /// `u32` counts, from `highest` down: of datagrams that arrived, that did not, that did, and so on.
    #[serde(borrow)]
    pub runs: Bytes<'a>,
}

impl Ack<'_> {
    /// The first and last number of each run that arrived, highest first.
    pub fn runs(&self) -> impl Iterator<Item = (u32, u32)> {
        let (mut counts, mut last) = (u32::each(self.runs).map_while(Result::ok), Some(self.highest));
        std::iter::from_fn(move || {
            let run = (last?.checked_sub(counts.next()?.checked_sub(1)?)?, last?);
            last = counts.next().and_then(|gap| run.0.checked_sub(gap)?.checked_sub(1));
            Some(run)
        })
    }
}

/// A datagram with any of these but `End` must be acknowledged.
#[derive(Serialize, Deserialize)]
pub enum Item<'a> {
    /// The rest is padding.
    End,
    Whole {
        /// The batch's number, or zero for a goodbye.
        batch: u64,
        #[serde(borrow)]
        bytes: Bytes<'a>,
    },
    Ping,
    /// Answers a [`Body::Challenge`].
    Proof([u8; 8]),
    Piece(Place, #[serde(borrow)] Bytes<'a>),
    /// The link's stamp and echo, which would otherwise wait behind its batches.
    Pulse(Pulse),
}

/// Where a piece belongs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    pub batch: u64,
    /// A hash of the whole batch. Two copies of a process may give one number to different batches.
    #[serde(with = "postcard::fixint::le")]
    pub version: u64,
    pub offset: u32,
    pub is_last: bool,
}

/// The most that an [`Item::Piece`] adds to its bytes.
pub const PIECE_OVERHEAD: usize = 28;
/// The size of a [`Body::Challenge`].
pub const CHALLENGE_SIZE: usize = 9;
/// The most that a [`Body::Parity`] adds to its XOR.
pub const PARITY_OVERHEAD: usize = 25;

// What every datagram has does without serde.
structs! {
    Header { to, from, number as u32 }
    Ack<'a> { highest, delay, rebuilt, runs }
}

enums! {
    Datagram<'a> { 0 Sealed(header), }
    Body<'a> { 0 Data { group, floor, haste, lag, ack }, }
    Haste { 0 Lazy, 1 Slow, 2 Usual, 3 Soon, 4 Prompt, }
    Item<'a> { 0 End, 1 Whole { batch, bytes }, }
}

/// A record, and the bytes behind it.
#[inline(always)]
pub fn split<'a, T: Record<'a>>(mut bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    T::take(&mut bytes).map(|record| (record, bytes))
}

/// The items behind a [`Body::Data`], up to the padding or the first that does not parse.
pub fn items(bytes: &[u8]) -> impl Iterator<Item = Item<'_>> {
    Item::each(bytes).map_while(Result::ok).take_while(|item| !matches!(item, Item::End))
}

#[cfg(test)]
mod tests {
    use grano_vat::wire::encode;

    use super::*;

    /// Both ways must agree on the bytes, and on what is left of them after any one is changed or cut off.
    macro_rules! assert_same {
        ($type:ident: $record:expr) => {{
            let bytes = encode(&$record);
            assert_eq!($record.encode(), bytes);
            for place in 0..bytes.len() {
                let altered = (0..=255).map(|byte| [&bytes[..place], &[byte], &bytes[place + 1..]].concat());
                for bytes in altered.chain([bytes[..place].to_vec()]) {
                    let (ours, theirs) = (split::<$type<'_>>(&bytes), postcard::take_from_bytes(&bytes).ok());
                    let [ours, theirs] = [ours, theirs].map(|it| it.map(|(it, rest)| (encode(&it), rest)));
                    assert_eq!(ours, theirs, "{bytes:x?}");
                }
            }
        }};
    }

    #[test]
    fn headers_are_what_postcard_makes_of_them() {
        assert_same!(Datagram: Datagram::Sealed(Header { to: [1, 2, 3, 4], from: [5, 6, 7, 8], number: 300 }));
        assert_same!(Item: Item::Whole { batch: 1 << 20, bytes: b"a whole batch"[..].into() });
        assert_same!(Item: Item::End);
        for haste in [Haste::Lazy, Haste::Slow, Haste::Usual, Haste::Soon, Haste::Prompt] {
            let ack = || Some(Ack { highest: u32::MAX, delay: 200, rebuilt: 255, runs: b"runs"[..].into() });
            assert_same!(Body: Body::Data { group: Some(200), floor: 3, haste, lag: u16::MAX, ack: ack() });
            assert_same!(Body: Body::Data { group: None, floor: 1 << 20, haste, lag: 0, ack: None });
        }
    }
}
