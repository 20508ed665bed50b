//! Serde reads a tagged, untagged or flattened type into a buffer of its own, and goes on from there.
//!
//! None of grano's code runs then, so nothing can stop a type that recurs without reading from overflowing the stack.
//! A message may therefore be buffered only where the program has said so.

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::{Comparable, With};
use crate::data::shape::Shape;
use crate::data::{Data, Fault, Read, Reader, Result, Writer};

/// The name of the newtype by which a [`Buffered`] makes itself known to the decoder.
pub(super) const NAME: &str = "$grano::Buffered";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Buffering {
    Forbidden,
    Allowed,
    /// It was asked for all the same. A lenient type must not hide that, and arrive as its default.
    Refused,
}

/// Serde makes no other sign of it.
pub(super) fn is_buffer<V>() -> bool {
    let name = std::any::type_name::<V>();
    name.starts_with("serde") && name.split('<').next().is_some_and(|it| it.ends_with("ContentVisitor"))
}

pub(super) fn refusal() -> Fault {
    Fault::new(
        "serde may not read a tagged, untagged or flattened type in a call: derive `grano::Data` for it, or else wrap it \
         in `grano::Buffered` or mark it `#[data(serde, buffered)]`",
    )
}

/// Like [`Serde`](super::Serde), for a type that serde buffers: one that is tagged, untagged or flattened, or holds such.
///
/// By using it you vouch that nothing in `T` holds itself through options, boxes and newtypes alone, as
/// `struct Chain(Option<Box<Chain>>)` does. Otherwise one bad message can overflow the stack, which ends the process.
/// It also works inside other serde types.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(transparent)]
#[repr(transparent)]
pub struct Buffered<T>(pub T);

impl<T> Deref for Buffered<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Buffered<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Buffered<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_newtype_struct(NAME, Inner(PhantomData)).map(Self)
    }
}

struct Inner<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Inner<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(std::any::type_name::<T>())
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<T, D::Error> {
        T::deserialize(from)
    }
}

impl<T: Serialize + DeserializeOwned> With<T> {
    pub fn buffered() -> Self {
        Self { deserialize: |from| Buffered::deserialize(from).map(|it| it.0), ..Self::own() }
    }
}

impl<T: Serialize + DeserializeOwned + Comparable> Data for Buffered<T> {
    const SHAPE: &'static Shape = Shape::OPAQUE;

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        With::buffered().write(&this.0, to)
    }
}

impl<'de, T: Serialize + DeserializeOwned + Comparable> Read<'de> for Buffered<T> {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        With::buffered().read(from).map(Self)
    }
}
