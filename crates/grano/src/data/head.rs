//! MessagePack one piece at a time: a scalar, or the start of an array or a map.
//!
//! Inlining is forced only where it is optimised. Elsewhere each copy takes kilobytes of a recursive reader's stack.

use std::fmt;

use rmp::Marker;

use super::Fault;

/// The one byte of a nil.
pub const NIL: u8 = 0xc0;

pub const REFERENCE: i8 = 0;
pub const SYMBOL: i8 = 1;
pub const BIG_INTEGER: i8 = 2;
pub const TAG: i8 = 3;
pub const ERROR: i8 = 4;
pub const STURDY: i8 = 5;
pub const SOME: i8 = 6;
pub const TABLE: i8 = 16;
#[cfg(feature = "ledger")]
pub const SAVED_REF: i8 = 17;
pub const COMPACT: i8 = 18;
pub const FILE: i8 = 19;

#[derive(Clone, Copy, PartialEq)]
pub enum Head<'a> {
    Nil,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    F32(f32),
    F64(f64),
    Text(&'a [u8]),
    Bytes(&'a [u8]),
    Extension(i8, &'a [u8]),
    /// So many items follow.
    List(usize),
    /// So many keys follow, each with its value.
    Map(usize),
}

/// Writes a short head in one step, where rmp takes a call and a check for each byte.
#[cfg_attr(not(debug_assertions), inline(always))]
fn put<const N: usize>(out: &mut Vec<u8>, head: [u8; N]) -> bool {
    out.extend_from_slice(&head);
    true
}

/// Most long strings are nearly all of their message. A new buffer is then quicker than growing the old one, and a
/// little room is left so that what follows does not double it.
#[inline(never)]
fn make_room(out: &mut Vec<u8>, len: usize) {
    if len > out.len() {
        let mut larger = Vec::with_capacity((out.len() + len + 64).max(2 * out.capacity()));
        larger.extend_from_slice(out);
        *out = larger;
    }
}

impl<'a> Head<'a> {
    #[cfg_attr(not(debug_assertions), inline(always))]
    pub fn read(input: &mut &'a [u8]) -> Result<Self, Fault> {
        Self::take(input).ok_or_else(Fault::cut_short)
    }

    /// Passes over so many whole values, and says how many heads that took.
    pub fn skip(input: &mut &'a [u8], mut values: usize) -> Result<usize, Fault> {
        let mut heads = 0;
        while values > 0 {
            heads += 1;
            values = (values - 1).saturating_add(Self::read(input)?.parts());
        }
        Ok(heads)
    }

    /// The fault of finding this in the place of something else. It never quotes text, which may be a secret.
    #[cold]
    pub fn is_not(self, expected: impl fmt::Display) -> Fault {
        let found = match self {
            Self::Nil => "nil".into(),
            Self::Bool(truth) => truth.to_string(),
            Self::Unsigned(number) => number.to_string(),
            Self::Signed(number) => number.to_string(),
            Self::F32(number) => format!("{number:?}"),
            Self::F64(number) => format!("{number:?}"),
            Self::Text(_) => "text".into(),
            Self::Bytes(_) => "bytes".into(),
            Self::List(items) => format!("a list of {items}"),
            Self::Map(_) => "a map".into(),
            Self::Extension(REFERENCE, _) => "a reference".into(),
            Self::Extension(SYMBOL, _) => "a symbol".into(),
            Self::Extension(BIG_INTEGER, _) => "an integer of over 64 bits".into(),
            Self::Extension(TABLE, _) => "a table".into(),
            Self::Extension(FILE, _) => "a file".into(),
            Self::Extension(kind, _) => format!("an extension of type {kind}"),
        };
        Fault::new(format_args!("expected {expected}, found {found}"))
    }

    /// How many items, or keys and values, follow it.
    #[cfg_attr(not(debug_assertions), inline(always))]
    pub fn parts(self) -> usize {
        match self {
            Self::List(items) => items,
            Self::Map(pairs) => pairs.saturating_mul(2),
            _ => 0,
        }
    }

    #[cfg_attr(not(debug_assertions), inline(always))]
    fn take(input: &mut &'a [u8]) -> Option<Self> {
        macro_rules! number {
            ($ty:ty) => {{
                let (bytes, rest) = input.split_first_chunk()?;
                *input = rest;
                <$ty>::from_be_bytes(*bytes)
            }};
        }
        macro_rules! bytes {
            ($length:expr) => {{
                let length = $length as usize;
                input.split_off(..length)?
            }};
        }
        macro_rules! extension {
            ($length:expr) => {{
                let length = $length;
                Self::Extension(number!(i8), bytes!(length))
            }};
        }
        Some(match Marker::from_u8(number!(u8)) {
            Marker::Null => Self::Nil,
            Marker::True => Self::Bool(true),
            Marker::False => Self::Bool(false),
            Marker::FixPos(number) => Self::Unsigned(number.into()),
            Marker::U8 => Self::Unsigned(number!(u8).into()),
            Marker::U16 => Self::Unsigned(number!(u16).into()),
            Marker::U32 => Self::Unsigned(number!(u32).into()),
            Marker::U64 => Self::Unsigned(number!(u64)),
            Marker::FixNeg(number) => Self::Signed(number.into()),
            Marker::I8 => Self::Signed(number!(i8).into()),
            Marker::I16 => Self::Signed(number!(i16).into()),
            Marker::I32 => Self::Signed(number!(i32).into()),
            Marker::I64 => Self::Signed(number!(i64)),
            Marker::F32 => Self::F32(number!(f32)),
            Marker::F64 => Self::F64(number!(f64)),
            Marker::FixStr(length) => Self::Text(bytes!(length)),
            Marker::Str8 => Self::Text(bytes!(number!(u8))),
            Marker::Str16 => Self::Text(bytes!(number!(u16))),
            Marker::Str32 => Self::Text(bytes!(number!(u32))),
            Marker::Bin8 => Self::Bytes(bytes!(number!(u8))),
            Marker::Bin16 => Self::Bytes(bytes!(number!(u16))),
            Marker::Bin32 => Self::Bytes(bytes!(number!(u32))),
            Marker::FixExt1 => extension!(1),
            Marker::FixExt2 => extension!(2),
            Marker::FixExt4 => extension!(4),
            Marker::FixExt8 => extension!(8),
            Marker::FixExt16 => extension!(16),
            Marker::Ext8 => extension!(number!(u8)),
            Marker::Ext16 => extension!(number!(u16)),
            Marker::Ext32 => extension!(number!(u32)),
            Marker::FixArray(items) => Self::List(items.into()),
            Marker::Array16 => Self::List(number!(u16).into()),
            Marker::Array32 => Self::List(number!(u32) as usize),
            Marker::FixMap(pairs) => Self::Map(pairs.into()),
            Marker::Map16 => Self::Map(number!(u16).into()),
            Marker::Map32 => Self::Map(number!(u32) as usize),
            Marker::Reserved => return None,
        })
    }

    /// Lengths past 32 bits are cut, but nothing that long fits in a message or a record.
    #[cfg_attr(not(debug_assertions), inline(always))]
    pub fn write(self, out: &mut Vec<u8>) {
        use rmp::encode as rmp;
        let written = match self {
            Self::Unsigned(number @ 0..128) => put(out, [number as u8]),
            Self::Text(text) if text.len() < 32 => put(out, [Marker::FixStr(text.len() as u8).to_u8()]),
            Self::Bytes(bytes) if bytes.len() < 256 => put(out, [Marker::Bin8.to_u8(), bytes.len() as u8]),
            Self::List(items @ 0..16) => put(out, [Marker::FixArray(items as u8).to_u8()]),
            Self::Map(pairs @ 0..16) => put(out, [Marker::FixMap(pairs as u8).to_u8()]),
            Self::Extension(kind, [_, _, _, _]) => put(out, [Marker::FixExt4.to_u8(), kind as u8]),
            Self::Nil => rmp::write_nil(out).is_ok(),
            Self::Bool(truth) => rmp::write_bool(out, truth).is_ok(),
            Self::Unsigned(number) => rmp::write_uint(out, number).is_ok(),
            Self::Signed(number) => rmp::write_sint(out, number).is_ok(),
            Self::F32(number) => rmp::write_f32(out, number).is_ok(),
            Self::F64(number) => rmp::write_f64(out, number).is_ok(),
            Self::Text(text) => rmp::write_str_len(out, text.len() as u32).is_ok(),
            Self::Bytes(bytes) => rmp::write_bin_len(out, bytes.len() as u32).is_ok(),
            Self::Extension(kind, data) => rmp::write_ext_meta(out, data.len() as u32, kind).is_ok(),
            Self::List(items) => rmp::write_array_len(out, items as u32).is_ok(),
            Self::Map(pairs) => rmp::write_map_len(out, pairs as u32).is_ok(),
        };
        debug_assert!(written, "writing to memory cannot fail");
        if let Self::Text(data) | Self::Bytes(data) | Self::Extension(_, data) = self {
            if out.capacity() - out.len() < data.len() {
                make_room(out, data.len());
            }
            out.extend_from_slice(data);
        }
    }
}

/// What a [`SOME`] holds, which is one nil or one more of itself.
///
/// Clients pass it on unopened, so a reference in there would name one in the message of whoever did that.
pub fn inside_some(inner: &[u8]) -> Result<Head<'_>, Fault> {
    let mut rest = inner;
    match Head::take(&mut rest) {
        Some(head @ (Head::Nil | Head::Extension(SOME, _))) if rest.is_empty() => Ok(head),
        _ => Err(Fault::new("an extension of type 6 may hold only nil, or another of its type")),
    }
}

/// The number in a [`BIG_INTEGER`], if it fits.
pub fn big_integer<T: TryFrom<u128> + TryFrom<i128>>(digits: &[u8]) -> Option<T> {
    let sign = if *digits.first()? >= 0x80 { 0xff } else { 0 };
    let (high, low) = digits.split_at(digits.len().saturating_sub(16));
    let mut bytes = [sign; 16];
    bytes[16 - low.len()..].copy_from_slice(low);
    match i128::from_be_bytes(bytes) {
        _ if high.iter().any(|byte| *byte != sign) => None,
        number if sign == 0 => (number as u128).try_into().ok(),
        number => number.try_into().ok().filter(|_| number < 0),
    }
}
