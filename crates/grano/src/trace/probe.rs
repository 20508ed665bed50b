//! Chooses, at compile time, between tracing a type and requiring that it holds no references.
//!
//! Stable Rust has no auto trait of our own to ask, so two standard ones stand in. `Send` sees through every
//! container, and a [`Ref`](crate::Ref) lacks it within the functions that the macros write for asking.
//! `UnwindSafe` turns away closures and trait objects, whose contents no trait can see.

use std::marker::PhantomData;
use std::panic::UnwindSafe;

use super::{Trace, Tracer};

pub struct Probe<T: ?Sized>(PhantomData<T>);
pub struct Traced;
pub struct TracedAsData;
pub struct Untraced;

impl<T: ?Sized> Probe<T> {
    pub const NEW: Self = Self(PhantomData);
}

/// Rust prefers this inherent method when its bound holds, then [`DerivedData`]'s, and last [`Untraceable`]'s.
impl<T: Trace + ?Sized> Probe<T> {
    pub fn strategy(self) -> Traced {
        Traced
    }
}

/// A type with `#[derive(Data)]`, which then needs no `Trace`.
pub trait Derived {
    fn holds_references() -> bool {
        true
    }

    fn show(&self, tracer: &mut Tracer<'_>);
}

pub trait DerivedData: Sized {
    fn strategy(self) -> TracedAsData {
        TracedAsData
    }
}

impl<T: Derived + ?Sized> DerivedData for Probe<T> {}

pub trait Untraceable {
    fn strategy(&self) -> Untraced {
        Untraced
    }
}

impl<T: ?Sized> Untraceable for Probe<T> {}

impl Traced {
    pub fn unseen_in_object<T>(self) {}

    pub fn unseen_in_field<T: ?Sized>(self) {}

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

impl TracedAsData {
    pub fn unseen_in_object<T>(self) {}

    pub fn unseen_in_field<T: ?Sized>(self) {}

    pub fn object_holds_references<T: Derived>(self) -> bool {
        T::holds_references()
    }

    pub fn trace_object<T: Derived>(self, object: &T, tracer: &mut Tracer<'_>) {
        object.show(tracer);
    }

    pub fn field_holds_references<T: Derived + ?Sized>(self) -> bool {
        T::holds_references()
    }

    pub fn trace_field<T: Derived + ?Sized>(self, field: &T, tracer: &mut Tracer<'_>) {
        field.show(tracer);
    }
}

impl Untraced {
    pub fn unseen_in_object<T: PlainObject>(self) -> PhantomData<T> {
        PhantomData
    }

    pub fn unseen_in_field<T: PlainField + ?Sized>(self) -> PhantomData<T> {
        PhantomData
    }

    pub fn object_holds_references<T>(self) -> bool {
        false
    }

    pub fn trace_object<T>(self, _: &T, _: &mut Tracer<'_>) {}

    pub fn field_holds_references<T: ?Sized>(self) -> bool {
        false
    }

    pub fn trace_field<T: ?Sized>(self, _: &T, _: &mut Tracer<'_>) {}
}

#[diagnostic::on_unimplemented(
    message = "`{Self}` may hold references: put `#[derive(grano::Trace)]` on it",
    label = "grano cannot see what this object holds",
    note = "without it, objects that refer to each other would never be freed"
)]
pub trait PlainObject {}

#[diagnostic::do_not_recommend]
impl<T: UnwindSafe> PlainObject for T {}

#[diagnostic::on_unimplemented(
    message = "`{Self}` may hold references: derive `grano::Trace` for it, or mark the field `#[trace(skip)]`",
    label = "grano cannot see what this holds",
    note = "skipping is always safe, but a cycle of references through a skipped field is never freed"
)]
pub trait PlainField {}

#[diagnostic::do_not_recommend]
impl<T: UnwindSafe + ?Sized> PlainField for T {}

/// Part of every reference. It is `Send` and `Sync` everywhere but in a function with the bound
/// `Code: Purpose<Is = P>`, which hides the one impl of [`Purpose`] behind an unknown `P`.
pub struct Noticed(PhantomData<*const ()>);

// SAFETY: it holds no data.
unsafe impl Send for Noticed where <Code as Purpose>::Is: MayHoldReferences {}
// SAFETY: it holds no data.
unsafe impl Sync for Noticed where <Code as Purpose>::Is: MayHoldReferences {}

pub struct Code;
pub struct Ordinary;

pub trait Purpose {
    type Is;
}

impl Purpose for Code {
    type Is = Ordinary;
}

#[diagnostic::on_unimplemented(
    message = "a type here hides references from grano: put `#[derive(grano::Trace)]` on it, or mark the field `#[trace(skip)]`",
    label = "objects that refer to each other through this would never be freed",
    note = "the collector cannot look into shared state, such as an `Arc` or a channel"
)]
pub trait MayHoldReferences {}

impl MayHoldReferences for Ordinary {}

pub fn require_no_references(_unseen: impl Send) {}
