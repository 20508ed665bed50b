//! Syrup, OCapN's serialisation.
//!
//! Signatures cover encoded bytes, so the decoder accepts only one spelling of each value:
//! whatever [`decode`] returns, [`Syrup::to_bytes`] turns back into the very same bytes.

mod decode;
mod skim;

use std::{borrow::Cow, cmp::Ordering, fmt::Display, io::Write};

pub use decode::{DecodeError, MAX_DEPTH, MAX_DIGITS, MAX_VALUES, decode, decode_prefix};
use num_bigint::{BigInt, Sign};
pub(crate) use skim::{SKIPPED, Skimmer, decode_message};

const CANONICAL_NAN: u64 = 0x7ff8 << 48;

/// A Syrup value, before OCapN gives any meaning to its records.
#[derive(Clone, Debug, PartialEq)]
pub enum Syrup {
    Bool(bool),
    Int(BigInt),
    Float(f64),
    Bytes(Vec<u8>),
    String(String),
    Symbol(Cow<'static, str>),
    List(Vec<Syrup>),
    /// Entries in wire order. [`Syrup::structure`] sorts them.
    Dict(Vec<(Syrup, Syrup)>),
    /// Members in the order of their encodings.
    Set(Vec<Syrup>),
    /// A label and its fields.
    Record(Box<Syrup>, Vec<Syrup>),
}

impl Syrup {
    /// How many values it is made of.
    pub(crate) fn parts(&self) -> usize {
        1 + match self {
            Self::List(items) | Self::Set(items) => items.iter().map(Self::parts).sum(),
            Self::Dict(entries) => entries.iter().map(|(key, value)| key.parts() + value.parts()).sum(),
            Self::Record(label, fields) => label.parts() + fields.iter().map(Self::parts).sum::<usize>(),
            _ => 0,
        }
    }

    /// Whether it has no record in it, and so no reference.
    pub(crate) fn is_plain(&self) -> bool {
        match self {
            Self::List(items) | Self::Set(items) => items.iter().all(Self::is_plain),
            Self::Dict(entries) => entries.iter().all(|(key, value)| key.is_plain() && value.is_plain()),
            other => !matches!(other, Self::Record(..)),
        }
    }

    pub fn symbol(name: impl Into<Cow<'static, str>>) -> Self {
        Self::Symbol(name.into())
    }

    pub fn int(number: impl Into<BigInt>) -> Self {
        Self::Int(number.into())
    }

    pub fn record(label: &'static str, fields: impl Into<Vec<Syrup>>) -> Self {
        Self::Record(Box::new(Self::symbol(label)), fields.into())
    }

    /// A dictionary with distinct text keys, in the only order that Endo accepts.
    pub fn structure(fields: impl IntoIterator<Item = (String, Syrup)>) -> Self {
        let mut fields: Vec<_> = fields.into_iter().collect();
        fields.sort_by(|(a, _), (b, _)| javascript_order(a, b));
        Self::Dict(fields.into_iter().map(|(key, value)| (Self::String(key), value)).collect())
    }

    pub fn as_symbol(&self) -> Option<&str> {
        if let Self::Symbol(name) = self { Some(name) } else { None }
    }

    pub fn as_str(&self) -> Option<&str> {
        if let Self::String(text) = self { Some(text) } else { None }
    }

    pub fn as_bytes(&self) -> Option<&[u8]> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }

    pub fn as_u64(&self) -> Option<u64> {
        if let Self::Int(number) = self { number.try_into().ok() } else { None }
    }

    pub fn as_list(&self) -> Option<&[Syrup]> {
        if let Self::List(items) = self { Some(items) } else { None }
    }

    /// The fields of a record with this label and exactly `N` of them.
    pub fn fields<const N: usize>(&self, label: &str) -> Option<&[Syrup; N]> {
        match self {
            Self::Record(found, fields) if found.as_symbol() == Some(label) => fields[..].try_into().ok(),
            _ => None,
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(128);
        self.write(&mut out);
        out
    }

    fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Bool(truth) => out.push(if *truth { b't' } else { b'f' }),
            Self::Int(number) => {
                let sign = if number.sign() == Sign::Minus { b'-' } else { b'+' };
                match u64::try_from(number.magnitude()) {
                    Ok(small) => write_number(out, small, sign),
                    Err(_) => write_number(out, number.magnitude(), sign),
                }
            }
            Self::Float(number) => {
                out.push(b'D');
                out.extend(if number.is_nan() { CANONICAL_NAN } else { number.to_bits() }.to_be_bytes());
            }
            Self::Bytes(bytes) => write_sized(out, b':', bytes),
            Self::String(text) => write_sized(out, b'"', text.as_bytes()),
            Self::Symbol(name) => write_sized(out, b'\'', name.as_bytes()),
            Self::List(items) => write_between(out, b"[]", items),
            Self::Dict(entries) => write_between(out, b"{}", entries.iter().flat_map(|(k, v)| [k, v])),
            Self::Set(members) => write_between(out, b"#$", members),
            Self::Record(label, fields) => write_between(out, b"<>", [&**label].into_iter().chain(fields)),
        }
    }
}

/// How JavaScript compares strings.
fn javascript_order(a: &str, b: &str) -> Ordering {
    a.encode_utf16().cmp(b.encode_utf16())
}

fn write_number(out: &mut Vec<u8>, number: impl Display, mark: u8) {
    write!(out, "{number}").expect("writing to a vector cannot fail");
    out.push(mark);
}

fn write_sized(out: &mut Vec<u8>, mark: u8, bytes: &[u8]) {
    write_number(out, bytes.len(), mark);
    out.extend_from_slice(bytes);
}

fn write_between<'a>(out: &mut Vec<u8>, brackets: &[u8; 2], items: impl IntoIterator<Item = &'a Syrup>) {
    out.push(brackets[0]);
    items.into_iter().for_each(|item| item.write(out));
    out.push(brackets[1]);
}
