//! OCapN's calls and results as grano's payloads, and the limits that keep them readable by a foreign peer.

use std::collections::HashSet;

use grano::{
    Value,
    internals::{Codec, decode},
};
use grano_vat::untyped::Encode;
use grano_vat::{Payload, Result};
use rmp::{Marker, decode};
use rmpv::ValueRef;

use crate::{
    MAX_MESSAGE, SturdyRef,
    syrup::{MAX_DEPTH, MAX_DIGITS, MAX_VALUES},
    value::invalid,
};

/// The method name of a call that has none, as when JavaScript applies a function.
pub const APPLY: &str = "";

/// Leaves room in Syrup's limit for the operation around a value, and for a certificate at the bottom of it.
const MAX_NESTING: usize = MAX_DEPTH - 10;
/// Some values become two in Syrup, and the operation needs a few of its own.
const MAX_PARTS: usize = MAX_VALUES / 2 - 16;
/// A reference may become a whole certificate.
const REFERENCE_PARTS: usize = 64;
/// The most by which a part is longer in Syrup than in MessagePack.
const PART_GROWTH: usize = 24;
/// The codec's extension for `Value::Some`.
const SOME: i8 = 6;

pub(crate) fn null() -> Payload {
    Payload::of_bytes(vec![Marker::Null.to_u8()])
}

pub(crate) fn from_value(value: Value) -> Result<Payload> {
    Codec::encode(&value)
}

/// A leading symbol becomes the method's name.
pub(crate) fn from_args(args: Vec<Value>) -> Result<Payload> {
    let (method, args) = match &args[..] {
        [Value::Symbol(method), rest @ ..] if method != APPLY => (&method[..], rest),
        all => (APPLY, all),
    };
    let mut payload = Payload::call(method);
    Codec::encode_into(args, &mut payload).map(|()| payload)
}

/// Refuses whatever would make a foreign peer end the session, so that only the one call fails.
pub(crate) fn to_value(payload: Payload) -> Result<Value> {
    let mut size = Size::of(&payload.bytes)?;
    let value = decode(payload)?;
    size.check(&value, 0).map(|()| value)
}

pub(crate) fn to_args(mut payload: Payload) -> Result<Vec<Value>> {
    let (method, args) = payload.split_call().ok_or_else(|| invalid("the call has no method name"))?;
    let (method, start) = (method.to_owned(), payload.bytes.len() - args.len());
    payload.bytes.drain(..start);
    let Value::List(mut args) = to_value(payload)? else {
        return Err(invalid("the arguments are not a list"));
    };
    if method != APPLY {
        args.insert(0, Value::Symbol(method));
    }
    Ok(args)
}

/// What a value will take in Syrup, at most.
struct Size {
    bytes: usize,
    parts: usize,
}

impl Size {
    /// Counts the parts before they are decoded, since each then takes dozens of times the room.
    fn of(mut bytes: &[u8]) -> Result<Self> {
        let mut size = Self { bytes: bytes.len(), parts: 0 };
        while let Some(&first) = bytes.first() {
            size.add(1)?;
            let is_read = match Marker::from_u8(first) {
                Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => {
                    decode::read_array_len(&mut bytes).is_ok()
                }
                Marker::FixMap(_) | Marker::Map16 | Marker::Map32 => decode::read_map_len(&mut bytes).is_ok(),
                _ => match rmpv::decode::read_value_ref(&mut bytes) {
                    Ok(ValueRef::Ext(SOME, _)) => {
                        return Err(invalid("a nested `Some` cannot go over OCapN"));
                    }
                    scalar => scalar.is_ok(),
                },
            };
            if !is_read {
                return Err(invalid("the value is not well-formed MessagePack"));
            }
        }
        Ok(size)
    }

    fn add(&mut self, parts: usize) -> Result<()> {
        self.parts += parts;
        if self.parts > MAX_PARTS || self.bytes + (self.parts + REFERENCE_PARTS) * PART_GROWTH > MAX_MESSAGE {
            return Err(invalid("the value is too large for OCapN"));
        }
        Ok(())
    }

    /// Adds what grows in Syrup, and refuses what OCapN does not have.
    fn check(&mut self, value: &Value, depth: usize) -> Result<()> {
        if depth > MAX_NESTING {
            return Err(invalid("the value is nested too deeply for OCapN"));
        }
        match value {
            Value::Null | Value::Bool(_) | Value::Int(_) | Value::Float(_) | Value::Bytes(_) => Ok(()),
            Value::Text(_) | Value::Symbol(_) | Value::Error(_) => Ok(()),
            // Three bits a digit errs on the safe side.
            Value::BigInt(number) if number.bits() > 3 * MAX_DIGITS as u64 => {
                Err(invalid("the integer is too large for OCapN"))
            }
            Value::BigInt(number) => self.add(number.bits() as usize / 64),
            Value::Ref(_) => self.add(REFERENCE_PARTS),
            Value::Sturdy(sturdy) => {
                self.add(sturdy.0.len() / 2)?;
                SturdyRef::from_value(value)
                    .map(drop)
                    .ok_or_else(|| invalid("a sturdy reference is malformed"))
            }
            Value::Tagged(_, value) => self.check(value, depth + 1),
            Value::List(items) => items.iter().try_for_each(|item| self.check(item, depth + 1)),
            Value::Map(fields) => {
                let mut names = HashSet::new();
                fields.iter().try_for_each(|(key, value)| match key {
                    Value::Text(name) if names.insert(name) => self.check(value, depth + 1),
                    _ => Err(invalid("a map can go over OCapN only if its keys are strings, all different")),
                })
            }
            _ => Err(invalid("this kind of value cannot go over OCapN")),
        }
    }
}
