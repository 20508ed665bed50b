//! Values that Endo cannot read. It drops such a message without a word, or reads other text than was
//! sent, so the one call fails here instead.

use grano::{Error, ErrorKind, Result};

use crate::{Locator, SturdyRef, Value};

/// Endo assigns each field to a plain object, which fails for what that inherits from its frozen
/// prototype. Only `toString` and `valueOf` can be overridden.
const INHERITED: [&str; 10] = [
    "__defineGetter__",
    "__defineSetter__",
    "__lookupGetter__",
    "__lookupSetter__",
    "__proto__",
    "constructor",
    "hasOwnProperty",
    "isPrototypeOf",
    "propertyIsEnumerable",
    "toLocaleString",
];

pub(crate) fn check(value: &Value) -> Result<()> {
    match value {
        Value::Text(text) | Value::Error(text) => check_text(text),
        Value::Symbol(name) if name.starts_with("@@") => refuse("a symbol that starts with @@"),
        Value::Symbol(name) => check_text(name),
        Value::Float(number) if *number == 0.0 && number.is_sign_negative() => refuse("a negative zero"),
        Value::List(items) => items.iter().try_for_each(check),
        Value::Map(fields) => fields.iter().try_for_each(|(key, value)| match key {
            Value::Text(key) => check_key(key).and(check(value)),
            _ => check(value),
        }),
        Value::Tagged(tag, value) => check_text(tag).and(check(value)),
        _ => SturdyRef::from_value(value).map_or(Ok(()), |sturdy| check_locator(&sturdy.peer)),
    }
}

pub(crate) fn check_locator(Locator { designator, transport, hints }: &Locator) -> Result<()> {
    check_text(designator)?;
    check_text(transport)?;
    hints.iter().try_for_each(|(key, value)| check_key(key).and(check_text(value)))
}

fn check_key(key: &str) -> Result<()> {
    if INHERITED.contains(&key) { refuse(&format!("the key `{key}`")) } else { check_text(key) }
}

/// JavaScript's decoder takes a leading U+FEFF for a byte order mark, and removes it.
fn check_text(text: &str) -> Result<()> {
    if text.starts_with('\u{feff}') { refuse("text that starts with U+FEFF") } else { Ok(()) }
}

fn refuse(what: &str) -> Result<()> {
    Err(Error::new(
        ErrorKind::Invalid,
        format!("{what} cannot go over OCapN, because JavaScript peers misread it"),
    ))
}
