//! Calls whose method and types are only known at run time.

use std::fmt;

use bytes::Bytes;
use ref_cast::RefCast;
use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

use crate::codec::{self, table};
use crate::glue::{Outgoing, Target};
use crate::{Description, Interface, Promise, Ref, Reply, Result, Trace};

/// The interface of an object whose type is unknown. A `Ref<Any>` has the methods of [`AnyClient`].
pub enum Any {}

/// Any value that a call can carry. Structs are maps with text keys.
#[derive(Clone, Debug, Default, PartialEq, Trace)]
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
    /// A reference.
    Ref(Ref<Any>),
}

/// Calls methods by name.
#[derive(RefCast)]
#[repr(transparent)]
pub struct AnyClient(Target);

/// Sends to methods by name.
#[derive(RefCast)]
#[repr(transparent)]
pub struct AnyOneway(Target);

impl AnyClient {
    /// Calls a method.
    pub fn call(&self, method: &str, arguments: &[Value]) -> Reply<Value> {
        outgoing(method, arguments).call(&self.0)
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

fn outgoing(method: &str, arguments: &[Value]) -> Outgoing {
    arguments
        .iter()
        .fold(Outgoing::new(method, arguments.len() as u32), |call, value| call.arg::<Value>(value))
}

impl Interface for Any {
    type Client = AnyClient;
    type Oneway = AnyOneway;

    const NAME: &'static str = "Any";

    fn client(target: &Target) -> &AnyClient {
        AnyClient::ref_cast(target)
    }

    fn oneway_client(target: &Target) -> &AnyOneway {
        AnyOneway::ref_cast(target)
    }

    fn description() -> Description {
        Description { name: "Any".into(), doc: String::new(), methods: Vec::new() }
    }
}

impl Value {
    /// Any serde value as it would be sent, references included.
    pub fn of<T: Serialize + ?Sized>(value: &T) -> Result<Self> {
        codec::decode(codec::encode(value)?)
    }

    /// This value as a `T`, read as an argument of that type would be.
    pub fn to<T: de::DeserializeOwned>(&self) -> Result<T> {
        codec::decode(codec::encode(self)?)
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
            Self::Float(value) => serializer.serialize_f64(*value),
            Self::Text(text) => serializer.serialize_str(text),
            Self::Bytes(bytes) => serializer.serialize_bytes(bytes),
            Self::List(items) => serializer.collect_seq(items),
            Self::Map(pairs) => serializer.collect_map(pairs.iter().map(|(key, value)| (key, value))),
            Self::Ref(reference) => reference.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ValueVisitor)
    }
}

struct ValueVisitor;

macro_rules! scalars {
    ($($visit:ident($ty:ty);)*) => {$(
        fn $visit<E>(self, value: $ty) -> Result<Value, E> {
            Ok(value.into())
        }
    )*};
}

impl<'de> Visitor<'de> for ValueVisitor {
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

    fn visit_u128<E: de::Error>(self, number: u128) -> Result<Value, E> {
        number.try_into().map(Value::Int).map_err(|_| E::custom("the integer does not fit in an `i128`"))
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Value, E> {
        Ok(Bytes::copy_from_slice(bytes).into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| items.next_element().transpose()).collect::<Result<_, _>>().map(Value::List)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut pairs: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| pairs.next_entry().transpose()).collect::<Result<_, _>>().map(Value::Map)
    }

    /// The decoder presents an extension this way.
    fn visit_newtype_struct<D: Deserializer<'de>>(self, parts: D) -> Result<Value, D::Error> {
        table::look_up(Deserialize::deserialize(parts)?).map(|cap| Value::Ref(Ref::from_cap(cap)))
    }
}
