//! Fields that mean something only in saved state.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use super::shape::Shape;
use super::{Fault, Mode, Read, Reader, Result, Writer};

/// The fields that a newer program saved in this struct. They move, and are cloned and dropped, with it.
///
/// Only a load fills it and only a save writes it, so a caller can neither plant nor read them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rest(pub(super) Vec<Box<[u8]>>);

impl Rest {
    #[doc(hidden)]
    pub fn write(&self, to: &mut Writer<'_>, own: &Shape) -> Result<usize> {
        let entries = if to.is_save { &self.0[..] } else { &[] };
        for entry in entries {
            if own.count(Reader::new(entry, Mode::Load).name()?) > 0 {
                return Err(Fault::new("this `Rest` was taken from a struct of another type"));
            }
            to.out.extend_from_slice(entry);
        }
        Ok(entries.len())
    }
}

/// A field that is never saved or sent.
///
/// It is at its default after each load: after idling, a restart, a takeover or a panic.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unsaved<T>(pub T);

impl<T> Deref for Unsaved<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Unsaved<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

/// A field whose saved `T` a migration drops. It holds nothing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Removed<T>(PhantomData<fn() -> T>);

impl<T> Default for Removed<T> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<'de, T: Read<'de>> Removed<T> {
    #[doc(hidden)]
    pub fn pass(from: &mut Reader<'de>) -> Result<bool> {
        match from.mode {
            Mode::Load => Err(Fault::new("a removed field has a value: raise the type's version")),
            _ => T::read(from).map(|_| true),
        }
    }
}
