//! Fields that mean something only in saved state.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use super::shape::Shape;
use super::{Fault, Mode, Read, Reader, Result, Writer};

/// The fields that a newer program saved in this struct. They move, and are cloned and dropped, with it.
///
/// Only a load fills it and only a save writes it, so a caller can neither plant nor read them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rest(Vec<Entry>);

/// A field's name, followed by its value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    bytes: Box<[u8]>,
    /// They keep the files and saved references that it names, also while no saved object holds it.
    #[cfg(feature = "ledger")]
    pins: Box<[crate::durable::SharedPin]>,
}

impl Rest {
    pub(super) fn add(&mut self, from: &Reader<'_>, name: &[u8], value: &[u8]) {
        self.0.push(Entry {
            bytes: from.carry(name, value).into(),
            #[cfg(feature = "ledger")]
            pins: crate::durable::SharedPin::all_in(from, value),
        });
    }

    #[doc(hidden)]
    pub fn write(&self, to: &mut Writer<'_>, own: &Shape) -> Result<usize> {
        let entries = if to.is_save { &self.0[..] } else { &[] };
        for Entry { bytes, .. } in entries {
            if own.count(Reader::new(bytes, Mode::Load).name()?) > 0 {
                return Err(Fault::new("this `Rest` was taken from a struct of another type"));
            }
            to.out.extend_from_slice(bytes);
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

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::Data;

    #[derive(Data)]
    struct Older {
        rest: Rest,
    }

    #[derive(Data)]
    struct Newer {
        host: Ipv4Addr,
    }

    #[test]
    fn a_rest_remembers_that_a_field_has_the_compact_form_of_version_0_1() -> Result<()> {
        let stored = Reader::new(b"\x81\xa4host\x94\x7f\x00\x00\x01", Mode::Migrate { converts: false });
        let older = Older::read(&mut Reader { is_compact: true, ..stored })?;
        let mut saved = grano_vat::Payload::default();
        Data::write(&older, &mut Writer { is_save: true, ..Writer::for_call(&mut saved) })?;
        assert_eq!(Newer::read(&mut Reader::new(&saved.bytes, Mode::Load))?.host, Ipv4Addr::LOCALHOST);
        Ok(())
    }
}
