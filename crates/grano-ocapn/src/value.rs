//! OCapN's data model.

use std::collections::BTreeMap;

use grano::{Any, Error, ErrorKind, Ref, Result};
use num_bigint::BigInt;

use crate::{SturdyRef, op::Selector, portable};

/// Anything that can be passed over OCapN.
#[derive(Clone, Debug, PartialEq, grano::Trace)]
pub enum Value {
    /// JavaScript's `null` and `undefined` alike.
    Null,
    Bool(bool),
    /// A JavaScript `bigint`.
    Int(BigInt),
    /// A JavaScript `number`.
    Float(f64),
    String(String),
    /// As a call's first argument, the method's name.
    Symbol(String),
    Bytes(Vec<u8>),
    List(Vec<Value>),
    Struct(BTreeMap<String, Value>),
    Tagged(String, Box<Value>),
    /// An error passed as data.
    Error(String),
    Sturdy(Box<SturdyRef>),
    /// An object or a promise.
    Ref(Ref<Any>),
}

/// The core's errors are text. A symbol given as a reason is kept behind these words, to come out as it went in.
const SYMBOL_REASON: &str = "rejected with the symbol ";

/// Longer reasons are cut, so that a rejection always fits in a message.
const MAX_REASON: usize = 1 << 20;

pub(crate) fn invalid(problem: impl Into<String>) -> Error {
    Error::new(ErrorKind::Invalid, problem.into())
}

impl Value {
    pub fn symbol(name: impl Into<String>) -> Self {
        Self::Symbol(name.into())
    }

    pub fn int(number: impl Into<BigInt>) -> Self {
        Self::Int(number.into())
    }

    pub(crate) fn select(self, selector: &Selector) -> Result<Self> {
        match (self, selector) {
            (Self::Struct(mut fields), Selector::Field(name)) => {
                fields.remove(name).ok_or_else(|| invalid(format!("the struct has no field {name:?}")))
            }
            (Self::List(items), Selector::Index(index)) => usize::try_from(*index)
                .ok()
                .and_then(|index| items.into_iter().nth(index))
                .ok_or_else(|| invalid(format!("the list has no item {index}"))),
            (Self::Tagged(tag, value), Selector::Tag(wanted)) if tag == *wanted => Ok(*value),
            (_, Selector::Field(_)) => Err(invalid("the value is not a struct")),
            (_, Selector::Index(_)) => Err(invalid("the value is not a list")),
            (_, Selector::Tag(wanted)) => Err(invalid(format!("the value is not tagged {wanted:?}"))),
        }
    }

    /// The error of a promise that was broken with this reason.
    pub(crate) fn into_error(self) -> Error {
        Error::failed(match self {
            Self::Error(text) | Self::String(text) => text,
            Self::Symbol(name) => format!("{SYMBOL_REASON}{name}"),
            other => format!("rejected with {other:?}"),
        })
    }

    pub(crate) fn from_error(error: &Error) -> Self {
        let symbol = error.message().strip_prefix(SYMBOL_REASON).filter(|name| name.len() <= MAX_REASON);
        symbol.map(Self::symbol).filter(|symbol| portable::check(symbol).is_ok()).unwrap_or_else(|| {
            let text = error.to_string();
            Self::Error(text[..text.floor_char_boundary(MAX_REASON)].into())
        })
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::String(text.into())
    }
}

impl<T: ?Sized> From<Ref<T>> for Value {
    fn from(reference: Ref<T>) -> Self {
        Self::Ref(reference.cast())
    }
}
