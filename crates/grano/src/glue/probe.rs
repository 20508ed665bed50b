//! Chooses, at compile time, between tracing a type and requiring that it holds no references.
//!
//! Stable Rust has no auto trait of our own to ask, so [`Ref`](crate::Ref) opts out of two standard ones.
//! `UnwindSafe` sees through boxes and collections, and `Unpin` through mutexes.

use std::marker::PhantomData;
use std::panic::UnwindSafe;

use crate::{Trace, Tracer};

pub struct Probe<T: ?Sized>(PhantomData<T>);
pub struct Traced;
pub struct Untraced;

impl<T: ?Sized> Probe<T> {
    pub const NEW: Self = Self(PhantomData);
}

/// Rust prefers this inherent method when its bound holds, and otherwise finds [`Untraceable`]'s.
impl<T: Trace + ?Sized> Probe<T> {
    pub fn strategy(&self) -> Traced {
        Traced
    }
}

pub trait Untraceable {
    fn strategy(&self) -> Untraced {
        Untraced
    }
}

impl<T: ?Sized> Untraceable for Probe<T> {}

impl Traced {
    pub fn object_holds_references<T: Trace>(self) -> bool {
        T::holds_references()
    }

    pub fn trace_object<T: Trace>(self, object: &T, tracer: &mut Tracer<'_>) {
        object.trace(tracer);
    }

    /// Does not ask `holds_references`, which would never return for a recursive type.
    pub fn field_holds_references<T: Trace + ?Sized>(self) -> bool {
        !T::PLAIN
    }

    pub fn trace_field<T: Trace + ?Sized>(self, field: &T, tracer: &mut Tracer<'_>) {
        field.trace(tracer);
    }
}

impl Untraced {
    pub fn object_holds_references<T>(self) -> bool {
        false
    }

    pub fn trace_object<T: PlainObject>(self, _: &T, _: &mut Tracer<'_>) {}

    pub fn field_holds_references<T: ?Sized>(self) -> bool {
        false
    }

    pub fn trace_field<T: PlainField + ?Sized>(self, _: &T, _: &mut Tracer<'_>) {}
}

#[diagnostic::on_unimplemented(
    message = "`{Self}` may hold references: put `#[derive(grano::Trace)]` on it",
    label = "grano cannot see what this object holds",
    note = "without it, objects that refer to each other would never be freed"
)]
pub trait PlainObject {}

#[diagnostic::do_not_recommend]
impl<T: UnwindSafe + Unpin> PlainObject for T {}

#[diagnostic::on_unimplemented(
    message = "`{Self}` may hold references: derive `grano::Trace` for it, or mark the field `#[trace(skip)]`",
    label = "grano cannot see what this holds",
    note = "skipping is always safe, but a cycle of references through a skipped field is never freed"
)]
pub trait PlainField {}

#[diagnostic::do_not_recommend]
impl<T: UnwindSafe + Unpin + ?Sized> PlainField for T {}
