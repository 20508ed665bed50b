//! MessagePack one piece at a time: a scalar, or the start of an array or a map.

use rmp::Marker;

use super::Fault;

pub const REFERENCE: i8 = 0;
pub const SYMBOL: i8 = 1;
pub const BIG_INTEGER: i8 = 2;
pub const TAG: i8 = 3;
pub const ERROR: i8 = 4;
pub const STURDY: i8 = 5;
pub const SOME: i8 = 6;

/// A newtype of this name around `(i8, bytes)` is an extension, as it is for rmp-serde.
pub const EXTENSION: &str = "_ExtStruct";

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

impl<'a> Head<'a> {
    #[inline(always)]
    pub fn read(input: &mut &'a [u8]) -> Result<Self, Fault> {
        Self::take(input).ok_or_else(|| Fault::new("the value is cut short or malformed"))
    }

    /// Passes over so many values, or over all that is left if one is malformed.
    #[cold]
    pub fn skip(input: &mut &'a [u8], mut values: usize) {
        while values > 0 {
            let Some(head) = Self::take(input) else { return *input = &[] };
            values = (values - 1).saturating_add(head.parts());
        }
    }

    /// How many items, or keys and values, follow it.
    #[inline(always)]
    pub fn parts(self) -> usize {
        match self {
            Self::List(items) => items,
            Self::Map(pairs) => pairs.saturating_mul(2),
            _ => 0,
        }
    }

    #[inline(always)]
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
    #[inline(always)]
    pub fn write(self, out: &mut Vec<u8>) {
        use rmp::encode as rmp;
        let written = match self {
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
            out.extend_from_slice(data);
        }
    }
}
