//! Calls whose method and types are only known at run time.

mod coding;
mod comparing;

use std::fmt;

use bytes::Bytes;
use num_bigint::BigInt;
use ref_cast::RefCast;

use crate::glue::{Outgoing, Target};
use crate::post::{Addressee, Post};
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

/// Posts to methods by name.
pub struct AnyPoster(Addressee);

impl AnyPoster {
    /// A post to a method.
    pub fn call(&self, method: &str, arguments: &[Value]) -> Post {
        outgoing(method, arguments).post(&self.0)
    }
}

impl AnyClient {
    /// The methods as forwards, for a facet's method to return.
    pub fn forward(&self) -> &AnyForwarder {
        AnyForwarder::ref_cast(&self.0)
    }

    /// See [`Ref::narrow`].
    pub fn narrow(&self, role: crate::Role) -> Ref<Any> {
        Ref::narrow(&self.0.typed(), role)
    }

    /// See [`Ref::expires_in`].
    pub fn expires_in(&self, lifetime: std::time::Duration) -> Ref<Any> {
        Ref::expires_in(&self.0.typed(), lifetime)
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
    type Poster = AnyPoster;

    const NAME: &'static str = "Any";

    fn client(target: &Target) -> &AnyClient {
        AnyClient::ref_cast(target)
    }

    fn forwarder(target: &Target) -> &AnyForwarder {
        AnyForwarder::ref_cast(target)
    }

    fn poster(to: Addressee) -> AnyPoster {
        AnyPoster(to)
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

data::serde::never!([] Value);
