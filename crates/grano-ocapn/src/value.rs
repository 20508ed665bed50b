//! What OCapN does with a [`Value`] besides passing it: taking a part, and rejecting with one.

use grano::{Error, ErrorKind, Result, Value};
use grano_vat::Cap;

use crate::{op::Selector, portable};

/// The core's errors are text. A symbol given as a reason is kept behind these words, to come out as it went in.
const SYMBOL_REASON: &str = "rejected with the symbol ";

/// Longer reasons are cut, so that a rejection always fits in a message.
const MAX_REASON: usize = 1 << 20;

/// What is logged or repeated of a peer's own text, and what a promise keeps of an error.
const MAX_ECHO: usize = 1024;

pub(crate) fn clip(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_ECHO)]
}

/// What a promise that has failed resolves to. Nothing could refund a long error, so it is cut short.
pub(crate) fn broken(error: &Error) -> Cap {
    Cap::broken(Error::new(error.kind(), clip(error.message())))
}

pub(crate) fn invalid(problem: impl Into<String>) -> Error {
    Error::new(ErrorKind::Invalid, problem.into())
}

pub(crate) fn select(whole: Value, selector: &Selector) -> Result<Value> {
    match (whole, selector) {
        (Value::Map(fields), Selector::Field(name)) => fields
            .into_iter()
            .find_map(|(key, value)| matches!(key, Value::Text(key) if key == *name).then_some(value))
            .ok_or_else(|| invalid(format!("the struct has no field {:?}", clip(name)))),
        (Value::List(items), Selector::Index(index)) => usize::try_from(*index)
            .ok()
            .and_then(|index| items.into_iter().nth(index))
            .ok_or_else(|| invalid(format!("the list has no item {index}"))),
        (Value::Tagged(tag, value), Selector::Tag(wanted)) if tag == *wanted => Ok(*value),
        (_, Selector::Field(_)) => Err(invalid("the value is not a struct")),
        (_, Selector::Index(_)) => Err(invalid("the value is not a list")),
        (_, Selector::Tag(wanted)) => Err(invalid(format!("the value is not tagged {:?}", clip(wanted)))),
    }
}

/// The error of a promise that was broken with this reason.
pub(crate) fn rejection(reason: Value) -> Error {
    Error::failed(match reason {
        Value::Error(text) | Value::Text(text) => text,
        Value::Symbol(name) => format!("{SYMBOL_REASON}{name}"),
        other => format!("rejected with {other:?}"),
    })
}

/// What to break a foreign promise with.
pub(crate) fn reason(error: &Error) -> Value {
    let symbol = error.message().strip_prefix(SYMBOL_REASON).filter(|name| name.len() <= MAX_REASON);
    symbol.map(Value::symbol).filter(|symbol| portable::check(symbol).is_ok()).unwrap_or_else(|| {
        let text = error.to_string();
        Value::Error(text[..text.floor_char_boundary(MAX_REASON)].into())
    })
}
