//! Calls whose method and types are only known at run time.

mod coding;
mod comparing;

use std::fmt;

use bytes::Bytes;
use num_bigint::BigInt;
use ref_cast::RefCast;
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};
use serde_bytes::{ByteArray, ByteBuf};

use crate::codec::head::{BIG_INTEGER, ERROR, EXTENSION, REFERENCE, STURDY, SYMBOL, TAG};
use crate::codec::table;
use crate::glue::{Outgoing, Target};
use crate::{Data, Description, Forward, Interface, OwnedData, Promise, Ref, Reply, Result, Trace, data};

/// The interface of an object whose type is unknown. A `Ref<Any>` has the methods of [`AnyClient`].
pub enum Any {}

/// Any value that a call can carry, on the native wire or over OCapN. Structs are maps with text keys.
///
/// It has no `==`, which could not wait to learn where a reference leads. Use [`same`](Self::same), or compare plain
/// data after [`to`](Self::to).
#[derive(Clone, Debug, Default, Trace)]
#[non_exhaustive]
pub enum Value {
    /// `()` or `None`.
    #[default]
    Null,
    /// A `Some` around `Null` or around another of these. Any other `Some(x)` is just `x`.
    Some(Box<Value>),
    /// True or false.
    Bool(bool),
    /// An integer.
    Int(i128),
    /// An integer that does not fit in `Int`. [`Value::int`] chooses between the two.
    BigInt(BigInt),
    /// A floating-point number.
    Float(f64),
    /// Text.
    Text(String),
    /// A byte string.
    Bytes(Bytes),
    /// A list or a tuple.
    List(Vec<Value>),
    /// A map or a struct, in the order sent.
    Map(Vec<(Value, Value)>),
    /// A reference, to an object or a promise.
    Ref(Ref<Any>),
    /// A name that is not text. As the first argument of an OCapN call, it names the method.
    Symbol(String),
    /// A value with a tag that says what it means.
    Tagged(String, Box<Value>),
    /// An error that is passed as data.
    Error(String),
    /// An OCapN sturdy reference.
    Sturdy(Sturdy),
}

/// An OCapN sturdy reference in its encoding, which `grano_ocapn::SturdyRef` reads and writes.
///
/// Whoever knows it can use the object, so `Debug` leaves it out.
#[derive(Clone, PartialEq, Eq)]
pub struct Sturdy(pub Bytes);

impl fmt::Debug for Sturdy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

/// Calls methods by name.
#[derive(RefCast)]
#[repr(transparent)]
pub struct AnyClient(Target);

/// Sends to methods by name.
#[derive(RefCast)]
#[repr(transparent)]
pub struct AnyOneway(Target);

/// Forwards to methods by name.
#[derive(RefCast)]
#[repr(transparent)]
pub struct AnyForwarder(Target);

impl AnyClient {
    /// The methods as forwards, for a facet's method to return.
    pub fn forward(&self) -> &AnyForwarder {
        AnyForwarder::ref_cast(&self.0)
    }

    /// Calls a method. If its whole result is a promise, the reply waits for that, and fails with it.
    pub fn call(&self, method: &str, arguments: &[Value]) -> Reply<Value> {
        outgoing(method, arguments).call(&self.0).by_name()
    }

    /// Calls a method that returns a reference, which can be used before it arrives.
    pub fn call_for_ref(&self, method: &str, arguments: &[Value]) -> Promise<Any> {
        outgoing(method, arguments).call_for_ref(&self.0)
    }
}

impl AnyOneway {
    /// Sends to a method, with no reply.
    pub fn call(&self, method: &str, arguments: &[Value]) -> Result<()> {
        outgoing(method, arguments).send(&self.0)
    }
}

impl AnyForwarder {
    /// Passes the message being served on to a method.
    pub fn call(&self, method: &str, arguments: &[Value]) -> Forward<Value> {
        outgoing(method, arguments).forward(&self.0)
    }
}

fn outgoing(method: &str, arguments: &[Value]) -> Outgoing {
    arguments.iter().fold(Outgoing::new(method, arguments.len() as u32), Outgoing::arg::<Value>)
}

impl Interface for Any {
    type Client = AnyClient;
    type Oneway = AnyOneway;
    type Forwarder = AnyForwarder;

    const NAME: &'static str = "Any";

    fn client(target: &Target) -> &AnyClient {
        AnyClient::ref_cast(target)
    }

    fn forwarder(target: &Target) -> &AnyForwarder {
        AnyForwarder::ref_cast(target)
    }

    fn oneway_client(target: &Target) -> &AnyOneway {
        AnyOneway::ref_cast(target)
    }

    fn description() -> Description {
        Description { name: "Any".into(), doc: String::new(), methods: Vec::new() }
    }
}

impl Value {
    /// An integer of any size.
    pub fn int(number: impl Into<BigInt>) -> Self {
        let number = number.into();
        i128::try_from(&number).map_or(Self::BigInt(number), Self::Int)
    }

    /// The symbol with this name.
    pub fn symbol(name: impl Into<String>) -> Self {
        Self::Symbol(name.into())
    }

    /// Any data as it would be sent, references included.
    pub fn of<T: Data + ?Sized>(value: &T) -> Result<Self> {
        data::decode(data::encode(value)?)
    }

    /// This value as a `T`, read as an argument of that type would be.
    pub fn to<T: OwnedData>(&self) -> Result<T> {
        data::decode(data::encode(self)?)
    }
}

macro_rules! conversions {
    ($($variant:ident: $($ty:ty),*;)*) => {$($(
        impl From<$ty> for Value {
            fn from(value: $ty) -> Self {
                Self::$variant(value.into())
            }
        }
    )*)*};
}

conversions! {
    Bool: bool;
    Int: i32, i64, i128, u32, u64;
    Float: f64;
    Text: &str, String;
    Bytes: Bytes;
    List: Vec<Value>;
}

impl<T: ?Sized> From<Ref<T>> for Value {
    fn from(reference: Ref<T>) -> Self {
        Self::Ref(reference.cast())
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Null => serializer.serialize_unit(),
            Self::Some(value) if matches!(**value, Self::Null | Self::Some(_)) => {
                serializer.serialize_some(value)
            }
            Self::Some(_) => Err(ser::Error::custom("`Value::Some` holds only `Null` or another `Some`")),
            Self::Bool(value) => serializer.serialize_bool(*value),
            Self::Int(value) => match (u64::try_from(*value), i64::try_from(*value)) {
                (Ok(value), _) => serializer.serialize_u64(value),
                (_, Ok(value)) => serializer.serialize_i64(value),
                _ => serializer.serialize_i128(*value),
            },
            Self::BigInt(value) if i128::try_from(value).is_ok() => {
                Err(ser::Error::custom("`Value::BigInt` holds only what does not fit in `Value::Int`"))
            }
            Self::BigInt(value) => Extension(BIG_INTEGER, &value.to_signed_bytes_be()).serialize(serializer),
            Self::Float(value) => serializer.serialize_f64(*value),
            Self::Text(text) => serializer.serialize_str(text),
            Self::Bytes(bytes) => serializer.serialize_bytes(bytes),
            Self::List(items) => serializer.collect_seq(items),
            Self::Map(pairs) => serializer.collect_map(pairs.iter().map(|(key, value)| (key, value))),
            Self::Ref(reference) => reference.serialize(serializer),
            Self::Symbol(name) => Extension(SYMBOL, name.as_bytes()).serialize(serializer),
            // As a map, so that it counts against the limit on nesting.
            Self::Tagged(tag, value) => serializer.collect_map([(Extension(TAG, tag.as_bytes()), value)]),
            Self::Error(text) => Extension(ERROR, text.as_bytes()).serialize(serializer),
            Self::Sturdy(Sturdy(bytes)) => Extension(STURDY, bytes).serialize(serializer),
        }
    }
}

struct Extension<'a>(i8, &'a [u8]);

impl Serialize for Extension<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_struct(EXTENSION, &(self.0, serde_bytes::Bytes::new(self.1)))
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ValueVisitor::default())
    }
}

#[derive(Default)]
struct ValueVisitor<'a> {
    /// Where a tag goes, if this is the first key of a map.
    tag: Option<&'a mut Option<String>>,
    /// Where an extension's type goes, if this is the first item of a list.
    kind: Option<&'a mut Option<i8>>,
}

impl<'de> DeserializeSeed<'de> for ValueVisitor<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! scalars {
    ($($visit:ident($ty:ty);)*) => {$(
        fn $visit<E>(self, value: $ty) -> Result<Value, E> {
            Ok(value.into())
        }
    )*};
}

impl<'de> Visitor<'de> for ValueVisitor<'_> {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any value")
    }

    scalars! {
        visit_bool(bool);
        visit_i64(i64);
        visit_u64(u64);
        visit_i128(i128);
        visit_f64(f64);
        visit_str(&str);
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_none<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_some<D: Deserializer<'de>>(self, inner: D) -> Result<Value, D::Error> {
        Ok(match Value::deserialize(inner)? {
            inner @ (Value::Null | Value::Some(_)) => Value::Some(inner.into()),
            inner => inner,
        })
    }

    fn visit_u128<E>(self, number: u128) -> Result<Value, E> {
        Ok(Value::int(number))
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Value, E> {
        Ok(Bytes::copy_from_slice(bytes).into())
    }

    /// The decoder gives an `i8` only for an extension's type.
    fn visit_i8<E>(self, number: i8) -> Result<Value, E> {
        self.kind.into_iter().for_each(|kind| *kind = Some(number));
        Ok(Value::Int(number.into()))
    }

    /// In a type that serde buffers, a newtype around this value takes an extension's wrapper for its own.
    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let mut kind = None;
        let Some(first) = items.next_element_seed(ValueVisitor { tag: None, kind: Some(&mut kind) })? else {
            return Ok(Value::List(Vec::new()));
        };
        let others = std::iter::from_fn(|| items.next_element().transpose());
        let items: Vec<_> = std::iter::once(Ok(first)).chain(others).collect::<Result<_, _>>()?;
        match (kind, &items[..]) {
            (Some(kind), [_, Value::Bytes(data)]) => self.extension(kind, data.to_vec()),
            _ => Ok(Value::List(items)),
        }
    }

    fn visit_map<A: MapAccess<'de>>(self, mut pairs: A) -> Result<Value, A::Error> {
        let mut tag = None;
        let Some(key) = pairs.next_key_seed(ValueVisitor { tag: Some(&mut tag), kind: None })? else {
            return Ok(Value::Map(Vec::new()));
        };
        let value = pairs.next_value()?;
        if let Some(tag) = tag {
            // The decoder refuses a map that has entries left unread.
            return Ok(Value::Tagged(tag, Box::new(value)));
        }
        let others = std::iter::from_fn(|| pairs.next_entry().transpose());
        std::iter::once(Ok((key, value))).chain(others).collect::<Result<_, _>>().map(Value::Map)
    }

    /// The decoder presents an extension this way.
    fn visit_newtype_struct<D: Deserializer<'de>>(self, parts: D) -> Result<Value, D::Error> {
        let (kind, data): (i8, ByteBuf) = Deserialize::deserialize(parts)?;
        self.extension(kind, data.into_vec())
    }
}

impl ValueVisitor<'_> {
    fn extension<E: de::Error>(self, kind: i8, data: Vec<u8>) -> Result<Value, E> {
        let text = |data| String::from_utf8(data).map_err(de::Error::custom);
        Ok(match (kind, self.tag) {
            (REFERENCE, _) => {
                let index =
                    data[..].try_into().map_err(|_| de::Error::custom("a reference has four bytes"))?;
                Value::Ref(Ref::from_cap(table::look_up((kind, ByteArray::new(index)))?))
            }
            (SYMBOL, _) => Value::Symbol(text(data)?),
            (BIG_INTEGER, _) => Value::int(BigInt::from_signed_bytes_be(&data)),
            (TAG, Some(tag)) => {
                *tag = Some(text(data)?);
                Value::Null
            }
            (ERROR, _) => Value::Error(text(data)?),
            (STURDY, _) => Value::Sturdy(Sturdy(data.into())),
            _ => return Err(de::Error::custom(format_args!("unknown extension type {kind}"))),
        })
    }
}
