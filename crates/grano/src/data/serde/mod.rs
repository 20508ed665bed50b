//! Values that serde writes. grano cannot see into one, so it is read back, and compared by its own `==`.
//!
//! Locks, atomics and references have no `==`, and so cannot get in this way.

mod buffered;
mod decoder;
mod encoder;
mod entries;
mod merging;
pub mod unused;

use std::fmt::Debug;
use std::ops::{Deref, DerefMut};

use ref_cast::RefCast;
use serde::de::DeserializeOwned;
pub use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::buffered::Buffered;
pub(crate) use self::buffered::Buffering;
pub use self::decoder::Decoder;
pub use self::encoder::Encoder;
pub(crate) use self::merging::Survey;
use super::shape::Shape;
use super::{Data, Fault, Head, Mode, Read, Reader, Result, Writer};

/// `Some` and newtypes take no bytes, but they take stack, and a type can recur through them alone.
const MAX_WRAPPERS: u32 = 512;

/// Sends or saves another crate's serde type, where `#[data(serde)]` does not fit: in a result, or inside a
/// collection that also holds references.
///
/// Each value is read back when it is written, and refused unless `==` finds the copy equal.
///
/// What is read is also written back, and a map or a set is refused if two of its keys were taken for one. That
/// check tries up to 256 keys or items that did not come back, and fewer in a value of over 128 KiB. A message with
/// more is refused.
///
/// The ledger cannot see a change of shape inside such a value, and finds that only when an object fails to load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, RefCast)]
#[repr(transparent)]
pub struct Serde<T>(pub T);

impl<T> Deref for Serde<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Serde<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T: Serialize + DeserializeOwned + Comparable> Data for Serde<T> {
    const SHAPE: &'static Shape = Shape::OPAQUE;

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        With::own().write(&this.0, to)
    }
}

impl<'de, T: Serialize + DeserializeOwned + Comparable> Read<'de> for Serde<T> {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        With::own().read(from).map(Self)
    }
}

#[diagnostic::on_unimplemented(
    message = "grano cannot tell whether a `{Self}` that serde writes comes back the same",
    note = "derive `PartialEq` and `Debug` for it",
    note = "references, locks and atomics have no `==`: keep them outside what `#[data(serde)]` or `with` covers"
)]
pub trait Comparable {
    fn is_same(&self, copy: &Self) -> bool;
}

#[diagnostic::do_not_recommend]
impl<T: PartialEq + Debug> Comparable for T {
    #[expect(clippy::eq_op)]
    fn is_same(&self, copy: &Self) -> bool {
        // Sorted, since any part may be a hash table.
        let lines = |value: &T| {
            let mut lines = Vec::from_iter(format!("{value:#?}").lines().map(String::from));
            lines.sort();
            lines
        };
        // What holds a NaN is not equal even to itself.
        self == copy || self != self && lines(self) == lines(copy)
    }
}

/// A type's own serde code, or a field's `with`.
pub struct With<T> {
    pub serialize: fn(&T, &mut Encoder<'_>) -> Result<()>,
    pub deserialize: fn(Decoder<'_, '_>) -> Result<T>,
}

impl<T: Serialize + DeserializeOwned> With<T> {
    pub fn own() -> Self {
        Self { serialize: |value, to| value.serialize(to), deserialize: |from| T::deserialize(from) }
    }
}

impl<T: Comparable> With<T> {
    pub fn write(&self, value: &T, to: &mut Writer<'_>) -> Result<()> {
        let start = to.out.len();
        (self.serialize)(value, &mut Encoder::new(to.out, false, to.levels))?;
        let (bytes, name) = (&to.out[start..], std::any::type_name::<T>());
        // A save also makes the check that its load will.
        let copy = self.read(&mut Reader::new(bytes, if to.is_save { Mode::Load } else { Mode::Call }));
        match copy
            .map_err(|fault| Fault::new(format_args!("this `{name}` could not be read back: {fault}")))?
        {
            copy if value.is_same(&copy) => Ok(()),
            _ => Err(Fault::new(format_args!("this `{name}` would come back as another"))),
        }
    }

    pub fn read(&self, from: &mut Reader<'_>) -> Result<T> {
        let start = from.input;
        #[cfg(feature = "ledger")]
        if let Some(loading) = from.loading.filter(|_| from.mode != Mode::Load) {
            if let Some(whole) = loading.borrow_mut().with_rows_in_place(from.skip()?)? {
                return self
                    .read(&mut Reader { is_compact: from.is_compact, ..Reader::new(&whole, from.mode) });
            }
            from.input = start;
        }
        let value = (self.deserialize)(Decoder::new(from));
        if std::mem::replace(&mut from.buffering, Buffering::Forbidden) == Buffering::Refused {
            return Err(buffered::refusal());
        }
        let value = value?;
        let bytes = from.since(start);
        let written = |value: &T| {
            let mut again = Vec::new();
            (self.serialize)(value, &mut Encoder::new(&mut again, from.is_compact, u32::MAX)).map(|()| again)
        };
        let again = || written(&value);
        let rewrite = |other: &[u8]| {
            let from = &mut Reader { is_compact: from.is_compact, ..Reader::new(other, from.mode) };
            written(&(self.deserialize)(Decoder::new(from))?)
        };
        let survey = || {
            let from = &mut Reader { survey: Some(Box::default()), ..Reader::new(bytes, from.mode) };
            let _ = (self.deserialize)(Decoder::new(from));
            *from.survey.take().unwrap_or_default()
        };
        if !from.converts() {
            let again = again()?;
            if again != bytes && unordered(&mut &again[..])? != unordered(&mut { bytes })? {
                return Err(Fault::new("its `Deserialize` changes what was saved: raise the type's version"));
            }
        } else if from.mode != Mode::Call
            && !from.is_compact
            && !entries::are_kept(bytes, &again()?, rewrite)?
        {
            return Err(Fault::new(
                "its `Deserialize` drops or merges saved fields, keys or items: do that in a migration `from` a type \
                 that reads them all",
            ));
        } else if from.mode == Mode::Call
            && heads(bytes).any(|head| matches!(head, Head::List(2..) | Head::Map(2..)))
            && let Ok(again) = again()
            && let Some(fault) =
                merging::find(bytes, &again, |other| unordered(&mut &rewrite(other).ok()?[..]).ok(), survey)
        {
            return Err(fault);
        } else if let wide @ 1.. = count(bytes, is_too_wide) {
            // Serde narrows what it has buffered by a cast, out of the decoder's sight.
            let again = again()?;
            let is_infinite = |head: Head<'_>| matches!(head, Head::F32(number) if number.is_infinite());
            let infinite = count(&again, is_infinite);
            let were_infinite =
                || rewrite(&narrowed(bytes)).is_ok_and(|again| count(&again, is_infinite) == infinite);
            if count(&again, is_too_wide) < wide && infinite > 0 && !were_infinite() {
                return Err(Fault::new("a number does not fit in an f32"));
            }
        }
        Ok(value)
    }
}

fn is_too_wide(head: Head<'_>) -> bool {
    matches!(head, Head::F64(number) if number.is_finite() && (number as f32).is_infinite())
}

/// The same value, with the nearest `f32` for each number that is too wide for one.
fn narrowed(bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(bytes.len());
    heads(bytes).for_each(|head| match head {
        Head::F64(number) if is_too_wide(head) => {
            Head::F64(f64::from(f32::MAX).copysign(number)).write(&mut out)
        }
        _ => head.write(&mut out),
    });
    out
}

fn heads(mut bytes: &[u8]) -> impl Iterator<Item = Head<'_>> {
    std::iter::from_fn(move || (!bytes.is_empty()).then(|| Head::read(&mut bytes).ok())?)
}

fn count(bytes: &[u8], wanted: fn(Head<'_>) -> bool) -> usize {
    heads(bytes).filter(|&head| wanted(head)).count()
}

/// The value with its lists and maps sorted, since any of them may be a hash table.
fn unordered(input: &mut &[u8]) -> Result<Vec<u8>> {
    let (head, mut out) = (Head::read(input)?, Vec::new());
    head.write(&mut out);
    let parts = (0..head.parts()).map(|_| unordered(input)).collect::<Result<Vec<_>>>()?;
    let mut members = Vec::from_iter(parts.chunks(if let Head::Map(_) = head { 2 } else { 1 }));
    members.sort();
    members.into_iter().flatten().for_each(|part| out.extend(part));
    Ok(out)
}

/// For types whose serde code is known to give back what it was given, so that nothing is read back.
macro_rules! trusted {
    ($($ty:ty: $form:literal, $heads:ident;)*) => {$(
        impl $crate::data::Data for $ty {
            const SHAPE: &'static $crate::data::shape::Shape = &$crate::data::shape::Shape::new($form, $crate::data::shape::$heads, &[]);
            fn write(this: &Self, to: &mut $crate::data::Writer<'_>) -> $crate::data::Result<()> {
                ::serde::Serialize::serialize(this, &mut $crate::data::serde::Encoder::new(to.out, false, to.levels))
            }
        }

        impl<'de> $crate::data::Read<'de> for $ty {
            fn read(from: &mut $crate::data::Reader<'de>) -> $crate::data::Result<Self> {
                ::serde::Deserialize::deserialize($crate::data::serde::Decoder::new(from))
            }
        }
    )*};
}

pub(crate) use trusted;

/// No type has this. It makes serde's derive on a type with a reference an error that names its cure.
#[diagnostic::on_unimplemented(
    message = "serde cannot write or read what may hold a reference: derive `grano::Data` in place of `Serialize` and `Deserialize`",
    note = "to store a reference outside grano, mint a ticket"
)]
pub trait Never<'a> {}

macro_rules! never {
    ([$($params:tt)*] $ty:ty) => {
        #[doc(hidden)]
        impl<$($params)*> ::serde::Serialize for $ty where for<'a> (): $crate::data::serde::Never<'a> {
            fn serialize<S: ::serde::Serializer>(&self, _: S) -> ::std::result::Result<S::Ok, S::Error> {
                unreachable!("no type has the bound")
            }
        }

        #[doc(hidden)]
        impl<'de, $($params)*> ::serde::Deserialize<'de> for $ty where for<'a> (): $crate::data::serde::Never<'a> {
            fn deserialize<D: ::serde::Deserializer<'de>>(_: D) -> ::std::result::Result<Self, D::Error> {
                unreachable!("no type has the bound")
            }
        }
    };
}

pub(crate) use never;
