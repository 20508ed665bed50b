//! Finds an untagged enum that would be read as an earlier variant. serde takes the first that fits.

use std::any::type_name;
use std::cell::Cell;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::mem::discriminant;

use grano_vat::Payload;
use serde::de::{DeserializeOwned, Deserializer, Visitor};

use super::{decode, invalid};
use crate::Result;

/// Refuses a value that its encoding does not bring back as the same variant. Only such an enum is read to find out.
#[inline]
pub fn check<T: DeserializeOwned>(value: &T, encode: impl FnOnce() -> Result<Payload>) -> Result<()> {
    if !is_later_variant(value) || !tries_its_variants::<T>() {
        return Ok(());
    }
    // If it cannot be read at all, its host says so.
    match decode::<T>(encode()?) {
        Ok(copy) if discriminant(&copy) != discriminant(value) => Err(invalid(format!(
            "a `{}` would arrive as an earlier variant that looks the same: give the enum a tag",
            type_name::<T>()
        ))),
        _ => Ok(()),
    }
}

/// It is false for all but enums, and known to be so at compile time.
#[inline]
fn is_later_variant<T>(value: &T) -> bool {
    struct AnyBit(bool);
    impl Hasher for AnyBit {
        #[inline]
        fn write(&mut self, bytes: &[u8]) {
            self.0 |= bytes.iter().any(|byte| *byte != 0);
        }

        fn finish(&self) -> u64 {
            self.0.into()
        }
    }
    let mut bits = AnyBit(false);
    discriminant(value).hash(&mut bits);
    bits.0
}

/// Such a type begins by asking for serde's private buffer.
#[inline]
fn tries_its_variants<T: DeserializeOwned>() -> bool {
    let asked_for = Cell::new("");
    let _ = T::deserialize(FirstRequest(&asked_for));
    asked_for.get().starts_with("serde") && asked_for.get().contains("::Content")
}

/// Notes the type that is asked for, and gives nothing.
struct FirstRequest<'a>(&'a Cell<&'static str>);

impl<'de> Deserializer<'de> for FirstRequest<'_> {
    type Error = Nothing;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Nothing> {
        self.0.set(type_name::<V::Value>());
        Err(Nothing)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// An error that costs no allocation.
#[derive(Debug)]
struct Nothing;

impl fmt::Display for Nothing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("there is nothing to read")
    }
}

impl std::error::Error for Nothing {}

impl serde::de::Error for Nothing {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Self
    }
}
