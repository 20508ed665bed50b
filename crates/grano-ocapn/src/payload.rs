//! OCapN's values as grano's MessagePack payloads.
//!
//! What MessagePack lacks travels as extension types, so it crosses the native wire unchanged.

use grano_vat::{Cap, Payload, Result};
use num_bigint::BigInt;
use rmp::{Marker, decode, encode};
use rmpv::Value as Scalar;

use crate::{
    MAX_MESSAGE, Value,
    syrup::{self, MAX_DEPTH, MAX_DIGITS, MAX_VALUES},
    value::invalid,
};

/// The method name of a call that has none, as when JavaScript applies a function.
pub const APPLY: &str = "";

/// A big-endian `u32` index into the payload's references.
const REFERENCE: i8 = 0;
/// UTF-8.
const SYMBOL: i8 = 1;
/// Big-endian two's complement, for what exceeds 64 bits.
const BIG_INTEGER: i8 = 2;
/// A MessagePack string, then a MessagePack value.
const TAGGED: i8 = 3;
/// UTF-8.
const ERROR: i8 = 4;
/// Syrup.
const STURDY_REF: i8 = 5;

/// Leaves room in Syrup's limit for the operation around a value, and for a certificate at the bottom of it.
const MAX_NESTING: usize = MAX_DEPTH - 10;
/// Some values become two in Syrup, and the operation needs a few of its own.
const MAX_PARTS: usize = MAX_VALUES / 2 - 16;
/// A reference may become a whole certificate.
const REFERENCE_PARTS: usize = 64;
/// The most by which a part is longer in Syrup than in MessagePack.
const PART_GROWTH: usize = 24;

pub(crate) fn from_value(value: Value) -> Payload {
    append(Payload::default(), value)
}

/// A leading symbol becomes the method's name.
pub(crate) fn from_args(mut args: Vec<Value>) -> Payload {
    let payload = match args.first() {
        Some(Value::Symbol(method)) if method != APPLY => {
            let payload = Payload::call(method);
            args.remove(0);
            payload
        }
        _ => Payload::call(APPLY),
    };
    append(payload, Value::List(args))
}

pub(crate) fn to_value(payload: &Payload) -> Result<Value> {
    Unpacker::new(payload).read(&mut &payload.bytes[..], 0)
}

pub(crate) fn to_args(payload: &Payload) -> Result<Vec<Value>> {
    let (method, mut args) = payload.split_call().ok_or_else(|| invalid("the call has no method name"))?;
    let Value::List(mut args) = Unpacker::new(payload).read(&mut args, 0)? else {
        return Err(invalid("the arguments are not a list"));
    };
    if method != APPLY {
        args.insert(0, Value::symbol(method));
    }
    Ok(args)
}

fn append(mut payload: Payload, value: Value) -> Payload {
    let mut bytes = std::mem::take(&mut payload.bytes);
    pack(value, &mut bytes, &mut payload).expect("writing to a vector cannot fail");
    Payload { bytes, ..payload }
}

fn pack(value: Value, out: &mut Vec<u8>, references: &mut Payload) -> Result<(), encode::ValueWriteError> {
    let scalar = match value {
        Value::List(items) => {
            encode::write_array_len(out, items.len() as u32)?;
            return items.into_iter().try_for_each(|item| pack(item, out, references));
        }
        Value::Struct(fields) => {
            encode::write_map_len(out, fields.len() as u32)?;
            return fields.into_iter().try_for_each(|(name, value)| {
                encode::write_str(out, &name)?;
                pack(value, out, references)
            });
        }
        Value::Tagged(tag, value) => {
            let mut bytes = Vec::new();
            encode::write_str(&mut bytes, &tag)?;
            pack(*value, &mut bytes, references)?;
            Scalar::Ext(TAGGED, bytes)
        }
        Value::Null => Scalar::Nil,
        Value::Bool(truth) => truth.into(),
        Value::Int(number) => match (u64::try_from(&number), i64::try_from(&number)) {
            (Ok(small), _) => small.into(),
            (_, Ok(small)) => small.into(),
            _ => Scalar::Ext(BIG_INTEGER, number.to_signed_bytes_be()),
        },
        Value::Float(number) => number.into(),
        Value::String(text) => text.into(),
        Value::Symbol(name) => Scalar::Ext(SYMBOL, name.into()),
        Value::Bytes(bytes) => Scalar::Binary(bytes),
        Value::Error(text) => Scalar::Ext(ERROR, text.into()),
        Value::Sturdy(sturdy) => Scalar::Ext(STURDY_REF, sturdy.to_syrup().to_bytes()),
        Value::Ref(object) => {
            references.caps.push(object.into_cap());
            references.compared = true;
            Scalar::Ext(REFERENCE, (references.caps.len() as u32 - 1).to_be_bytes().into())
        }
    };
    rmpv::encode::write_value(out, &scalar)
}

fn malformed<E>(_: E) -> grano::Error {
    invalid("the value is not well-formed MessagePack")
}

/// Refuses whatever would make a foreign peer end the session, so that only the one call fails.
struct Unpacker<'a> {
    caps: &'a [Cap],
    bytes: usize,
    parts: usize,
}

impl<'a> Unpacker<'a> {
    fn new(payload: &'a Payload) -> Self {
        Self { caps: &payload.caps, bytes: payload.bytes.len(), parts: 0 }
    }

    fn count(&mut self, parts: usize) -> Result<()> {
        self.parts += parts;
        if self.parts > MAX_PARTS || self.bytes + (self.parts + REFERENCE_PARTS) * PART_GROWTH > MAX_MESSAGE {
            return Err(invalid("the value is too large for OCapN"));
        }
        Ok(())
    }

    fn read(&mut self, bytes: &mut &[u8], depth: usize) -> Result<Value> {
        if depth > MAX_NESTING {
            return Err(invalid("the value is nested too deeply for OCapN"));
        }
        self.count(1)?;
        match bytes.first().map(|byte| Marker::from_u8(*byte)) {
            Some(Marker::FixArray(_) | Marker::Array16 | Marker::Array32) => {
                let items = 0..decode::read_array_len(bytes).map_err(malformed)?;
                items.map(|_| self.read(bytes, depth + 1)).collect::<Result<_>>().map(Value::List)
            }
            Some(Marker::FixMap(_) | Marker::Map16 | Marker::Map32) => {
                let entries = 0..decode::read_map_len(bytes).map_err(malformed)?;
                let fields = entries.map(|_| match self.read(bytes, depth + 1)? {
                    Value::String(name) => Ok((name, self.read(bytes, depth + 1)?)),
                    _ => Err(invalid("a map can go over OCapN only if its keys are strings")),
                });
                fields.collect::<Result<_>>().map(Value::Struct)
            }
            _ => self.scalar(rmpv::decode::read_value(bytes).map_err(malformed)?, depth),
        }
    }

    fn scalar(&mut self, scalar: Scalar, depth: usize) -> Result<Value> {
        Ok(match scalar {
            Scalar::Nil => Value::Null,
            Scalar::Boolean(truth) => Value::Bool(truth),
            Scalar::Integer(number) => match number.as_u64() {
                Some(number) => Value::int(number),
                None => Value::int(number.as_i64().expect("an integer fits one of the two")),
            },
            Scalar::F32(number) => Value::Float(number.into()),
            Scalar::F64(number) => Value::Float(number),
            Scalar::String(string) => Value::String(text(string.into_bytes())?),
            Scalar::Binary(bytes) => Value::Bytes(bytes),
            Scalar::Ext(kind, bytes) => self.extension(kind, bytes, depth)?,
            Scalar::Array(_) | Scalar::Map(_) => unreachable!("containers are read item by item"),
        })
    }

    fn extension(&mut self, kind: i8, bytes: Vec<u8>, depth: usize) -> Result<Value> {
        let value = match kind {
            REFERENCE => {
                self.count(REFERENCE_PARTS)?;
                let cap =
                    bytes.try_into().ok().and_then(|index| self.caps.get(u32::from_be_bytes(index) as usize));
                cap.map(|cap| Value::Ref(grano::Ref::from_cap(cap.clone())))
            }
            SYMBOL => Some(Value::Symbol(text(bytes)?)),
            BIG_INTEGER => {
                let number = BigInt::from_signed_bytes_be(&bytes);
                // Three bits a digit errs on the safe side.
                if number.bits() > 3 * MAX_DIGITS as u64 {
                    return Err(invalid("the integer is too large for OCapN"));
                }
                self.count(bytes.len() / 8)?;
                Some(Value::Int(number))
            }
            TAGGED => {
                let rest = &mut &bytes[..];
                match self.read(rest, depth + 1)? {
                    Value::String(tag) => Some(Value::Tagged(tag, self.read(rest, depth + 1)?.into())),
                    _ => None,
                }
            }
            ERROR => Some(Value::Error(text(bytes)?)),
            STURDY_REF => {
                self.count(bytes.len() / 2)?;
                let sturdy =
                    syrup::decode(&bytes).ok().and_then(|value| crate::SturdyRef::from_syrup(&value));
                sturdy.map(|sturdy| Value::Sturdy(sturdy.into()))
            }
            _ => None,
        };
        value.ok_or_else(|| invalid(format!("a MessagePack extension of type {kind} cannot go over OCapN")))
    }
}

fn text(bytes: Vec<u8>) -> Result<String> {
    String::from_utf8(bytes).map_err(|_| invalid("a string is not UTF-8"))
}
