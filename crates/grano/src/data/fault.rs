//! Why a value could not be written or read.

use std::fmt;

use grano_vat::{Error, ErrorKind};

use super::MAX_DEPTH;

/// One pointer wide, because every step of writing and reading returns it.
#[derive(Debug, PartialEq)]
#[expect(clippy::box_collection)]
pub struct Fault(Box<String>);

impl Fault {
    #[cold]
    pub fn new(why: impl fmt::Display) -> Self {
        Self(Box::new(why.to_string()))
    }

    #[cold]
    pub fn missing(name: &str) -> Self {
        Self::new(format_args!("missing field `{name}`"))
    }

    #[cold]
    pub fn unknown(what: &str, name: &[u8]) -> Self {
        let shown = &name[..name.len().min(100)];
        Self::new(format_args!("unknown {what} `{}`", String::from_utf8_lossy(shown).escape_debug()))
    }

    #[cold]
    pub fn in_field(self, name: &str) -> Self {
        Self::new(format_args!("`{name}`: {self}"))
    }

    #[cold]
    pub(crate) fn merged_keys() -> Self {
        Self::new(
            "this program takes two saved keys for one: merge them in a migration `from` a type that tells them apart",
        )
    }

    #[cold]
    pub(crate) fn too_deep() -> Self {
        Self::new(format_args!("the value is nested more than {MAX_DEPTH} deep"))
    }

    #[cold]
    pub(crate) fn cut_short() -> Self {
        Self::new("the value is cut short or malformed")
    }

    #[cold]
    pub(crate) fn not_encoded(self) -> Error {
        Error::new(ErrorKind::Invalid, format_args!("a value could not be encoded: {self}"))
    }

    #[cold]
    pub(crate) fn not_decoded(self) -> Error {
        Error::new(ErrorKind::Invalid, format_args!("the value is not of the expected type: {self}"))
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Fault {}

impl serde::ser::Error for Fault {
    fn custom<T: fmt::Display>(why: T) -> Self {
        Self::new(why)
    }
}

impl serde::de::Error for Fault {
    fn custom<T: fmt::Display>(why: T) -> Self {
        Self::new(why)
    }
}
