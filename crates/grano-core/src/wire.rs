//! The native wire format, as `docs/protocol.md` specifies it. Integers are little-endian.

use std::time::Duration;

use bytes::{Buf, BufMut, TryGetError};

use crate::{Error, ErrorKind, PublicKey, Signature, Time};

/// The protocol version that this build speaks.
pub const VERSION: u16 = 1;
/// The most bytes in one batch.
pub const MAX_BATCH: usize = 16 << 20;
/// The most bytes in one message.
pub const MAX_MESSAGE: usize = 64 << 20;
/// The most references in one message.
pub const MAX_REFERENCES: usize = 10_000;
/// The most bytes in an explanation or a list of hints. Longer text is cut.
pub const MAX_TEXT: usize = 1024;
/// Large messages that one side may be sending at once.
pub const LANES: usize = 4;

/// Bytes that no correct node sends.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("protocol violation: {0}")]
pub struct Malformed(pub &'static str);

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Malformed {
        Malformed("a truncated field")
    }
}

impl From<Malformed> for Error {
    fn from(malformed: Malformed) -> Error {
        Error::refused(malformed)
    }
}

/// A value with one encoding.
pub trait Field<'a>: Sized {
    /// Appends the encoding.
    fn put(&self, out: &mut Vec<u8>);
    /// Reads one value from the front of `input`.
    fn take(input: &mut &'a [u8]) -> Result<Self, Malformed>;
}

macro_rules! integers {
    ($($int:ty)*) => {$(
        impl Field<'_> for $int {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&self.to_le_bytes());
            }
            #[inline]
            fn take(input: &mut &[u8]) -> Result<Self, Malformed> {
                Field::take(input).map(<$int>::from_le_bytes)
            }
        }
    )*};
}
integers!(u8 u16 u32 u64 u128);

/// A struct is its fields in order.
macro_rules! record {
    ($(#[$meta:meta])* $vis:vis struct $name:ident $(<$a:lifetime>)? { $($(#[$doc:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Debug, PartialEq, Eq)]
        $vis struct $name $(<$a>)? { $($(#[$doc])* pub $field: $type,)* }

        impl<'a> $crate::wire::Field<'a> for $name $(<$a>)? {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                $($crate::wire::Field::put(&self.$field, out);)*
            }
            #[inline]
            fn take(input: &mut &'a [u8]) -> Result<Self, $crate::wire::Malformed> {
                Ok($name { $($field: $crate::wire::Field::take(input)?,)* })
            }
        }
    };
}
pub(crate) use record;

/// An enum is a tag byte and then the variant's fields in order.
macro_rules! choice {
    ($(#[$meta:meta])* pub enum $name:ident $(<$a:lifetime>)? {
        $($(#[$doc:meta])* $tag:literal => $variant:ident $({ $($field:ident: $type:ty),* })?,)*
    }) => {
        $(#[$meta])*
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum $name $(<$a>)? { $($(#[$doc])* $variant $({ $($field: $type),* })?,)* }

        impl<'a> Field<'a> for $name $(<$a>)? {
            #[inline(always)]
            fn put(&self, out: &mut Vec<u8>) {
                match self {$($name::$variant $({ $($field),* })? => {
                    out.push($tag);
                    $($($field.put(out);)*)?
                })*}
            }
            #[inline(always)]
            fn take(input: &mut &'a [u8]) -> Result<Self, Malformed> {
                match input.try_get_u8()? {
                    $($tag => Ok($name::$variant $({ $($field: Field::take(input)?),* })?),)*
                    _ => Err(Malformed(concat!("an unknown kind of ", stringify!($name)))),
                }
            }
        }
    };
}

/// A value that is encoded as another.
macro_rules! encoded_as {
    ($name:ty, $inner:ty, $to:expr, $from:expr) => {
        impl Field<'_> for $name {
            #[inline]
            fn put(&self, out: &mut Vec<u8>) {
                let to: fn(&$name) -> $inner = $to;
                to(self).put(out);
            }
            #[inline]
            fn take(input: &mut &[u8]) -> Result<Self, Malformed> {
                <$inner>::take(input).map($from)
            }
        }
    };
}
encoded_as!(bool, u8, |flag| (*flag).into(), |byte| byte != 0);
encoded_as!(Id, u64, |id| id.0, Id);
encoded_as!(Time, u64, |time| time.0, Time);
encoded_as!(Duration, u64, |span| span.as_nanos() as u64, Duration::from_nanos);
encoded_as!(PublicKey, [u8; 32], |key| key.0, PublicKey);

impl<const N: usize> Field<'_> for [u8; N] {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }
    #[inline]
    fn take(input: &mut &[u8]) -> Result<Self, Malformed> {
        let (bytes, rest) = input.split_first_chunk().ok_or(Malformed("a truncated field"))?;
        *input = rest;
        Ok(*bytes)
    }
}

impl<'a> Field<'a> for &'a [u8] {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        out.put_u32_le(self.len() as u32);
        out.extend_from_slice(self);
    }
    #[inline]
    fn take(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        let len = u32::take(input)? as usize;
        input.split_off(..len).ok_or(Malformed("a length beyond the end"))
    }
}

impl<'a> Field<'a> for &'a str {
    fn put(&self, out: &mut Vec<u8>) {
        (&self.as_bytes()[..self.floor_char_boundary(MAX_TEXT)]).put(out);
    }
    fn take(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        let text = str::from_utf8(Field::take(input)?).ok();
        text.filter(|text| text.len() <= MAX_TEXT).ok_or(Malformed("text that is too long or not UTF-8"))
    }
}

impl<'a, T: Field<'a>> Field<'a> for Option<T> {
    #[inline]
    fn put(&self, out: &mut Vec<u8>) {
        self.is_some().put(out);
        self.iter().for_each(|value| value.put(out));
    }
    #[inline]
    fn take(input: &mut &'a [u8]) -> Result<Self, Malformed> {
        bool::take(input)?.then(|| T::take(input)).transpose()
    }
}

impl Field<'_> for Error {
    fn put(&self, out: &mut Vec<u8>) {
        out.push(self.kind() as u8);
        self.message().put(out);
    }
    fn take(input: &mut &[u8]) -> Result<Self, Malformed> {
        let kind =
            ErrorKind::ALL.get(usize::from(u8::take(input)?)).ok_or(Malformed("an unknown kind of error"))?;
        Ok(Error::new(*kind, <&str>::take(input)?))
    }
}

/// One side's random name for a link. Zero stands for none.
pub type Nonce = u128;

/// An export, question or promise, numbered by the side that made it. Never issued twice in a link's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);

impl Id {
    /// The export that every session starts with: the other peer's root object.
    pub const ROOT: Id = Id(0);
}

record! {
    /// The first thing that each side sends on a connection.
    pub struct Hello<'a> {
        /// Always first, in every version.
        version: u16,
        /// The sender's name for the link, or zero to refuse it.
        nonce: Nonce,
        /// The receiver's name for the link, if the sender knows it.
        knows: Nonce,
        /// The last batch that the sender accepted.
        received: u64,
        /// The sender's clock.
        stamp: Time,
        /// How long after an echoed stamp the sender goes on delivering.
        lease: Duration,
        /// How long certificates for the sender's objects last.
        cert_ttl: Duration,
        /// Where the sender listens, separated by spaces.
        hints: &'a str,
    }
}

record! {
    /// A batch's number, and a hash that covers it and so every batch before it.
    #[derive(Copy, Default)]
    pub struct Mark {
        /// Counted from one.
        number: u64,
        /// XXH3-64 of the whole batch.
        hash: u64,
    }
}

choice! {
    /// What a connection carries after the hellos.
    pub enum Batch<'a> {
        /// The next part of the link's stream. `certificates` go with the gifts in `frames`, in order.
        0 => Frames {
            previous: Mark, acknowledged: Mark, stamp: Time, echo: Time,
            certificates: &'a [u8], signature: Option<Signature>, frames: &'a [u8]
        },
        /// The sender will deliver nothing more from this link.
        1 => Goodbye { reason: &'a str },
    }
}

record! {
    /// A session, as two indexes into the names that the sender has announced.
    #[derive(Copy, PartialOrd, Ord, Hash)]
    pub struct Pair {
        /// The peer on the sender's node.
        local: u32,
        /// The peer on the receiver's node.
        remote: u32,
    }
}

record! {
    /// A call's wish for a reply.
    #[derive(Copy)]
    pub struct Asked {
        /// What the reply will quote.
        question: Id,
        /// Later calls may target the answer.
        pipelined: bool,
        /// The call is the first use of a new reference, so its reply should not wait for company.
        urgent: bool,
    }
}

choice! {
    /// What a call is addressed to.
    #[derive(Copy)]
    pub enum Target {
        /// An object that the receiver exported in this session.
        0 => Export { id: Id },
        /// The result of an earlier question.
        1 => Answer { id: Id },
        /// The receiver itself: the body is a certificate with its proof.
        2 => Redeem,
    }
}

choice! {
    /// Where a message's bytes are.
    #[derive(Copy)]
    pub enum Body<'a> {
        /// Here.
        0 => Inline { bytes: &'a [u8] },
        /// In the chunks sent ahead on this lane.
        1 => Chunked { lane: u8 },
    }
}

choice! {
    /// A reference in a message.
    pub enum Descriptor<'a> {
        /// A new export of an object on the sender's node.
        0 => Export { session: Pair, id: Id, object: u64 },
        /// An export of the receiver's, usable once that many messages have arrived on it.
        1 => Home { session: Pair, id: Id, barrier: Option<u32> },
        /// An object on a third node, described by the batch's next certificate.
        2 => Gift { node: PublicKey, hints: &'a str, host: PublicKey },
        /// A promise that a later frame resolves.
        3 => Promise { id: Id, identity: Option<[u8; 24]> },
        /// A broken reference.
        4 => Broken { error: Error },
    }
}

choice! {
    /// One step of the protocol. `references` is a run of [`Descriptor`]s.
    pub enum Frame<'a> {
        /// A message.
        0 => Call { session: Pair, target: Target, asked: Option<Asked>, references: &'a [u8], body: Body<'a> },
        /// A result. Unless `adopted`, every message piped to this answer was declined.
        1 => Return { question: Id, adopted: bool, references: &'a [u8], body: Body<'a> },
        /// A failed call. Every message piped to it was declined.
        2 => Fail { question: Id, error: Error },
        /// What an exported promise settled on.
        3 => Resolve { promise: Id, references: &'a [u8] },
        /// A run of export identifiers that the sender has finished with.
        4 => Release { exports: &'a [u8] },
        /// The sender has taken this much of the session's calls off its queues.
        5 => Credit { session: Pair, amount: u32 },
        /// Part of a large message.
        6 => Chunk { lane: u8, first: bool, bytes: &'a [u8] },
        /// Adds a peer's key to the sender's names.
        7 => Name { key: PublicKey },
        /// The named peer's signature that the sender speaks for it.
        8 => Vouch { name: u32, signature: Signature },
        /// The session is over, and the sender will deliver nothing more from it.
        9 => Break { session: Pair, reason: &'a str },
        /// The same holds for the sender of this reply to a break.
        10 => Broken { session: Pair },
        /// Asks to be told when a gate on this export closes.
        11 => Watch { export: Id },
        /// One has.
        12 => Gone { export: Id, error: Error },
        /// The sender's messages wait long for this peer, so one-way sends should stop for a moment.
        13 => Behind { session: Pair },
    }
}

/// Each value in a run that fills `input`.
pub fn run<'a, T: Field<'a>>(mut input: &'a [u8]) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || (!input.is_empty()).then(|| T::take(&mut input).inspect_err(|_| input = &[])))
}

/// The encoding of one value.
pub fn encode<'a>(value: &impl Field<'a>) -> Vec<u8> {
    let mut out = Vec::with_capacity(128);
    value.put(&mut out);
    out
}
