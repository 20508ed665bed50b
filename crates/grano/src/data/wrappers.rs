//! Pointers, `Option`, `Result` and tuples. Locks, cells and atomics are left out on purpose.

use std::borrow::Cow;
use std::sync::Arc;

use super::head::{self, Head, SOME};
use super::shape::{LIST, MAP, NIL, Part, Shape};
use super::{Data, Fault, Fields, Read, ReadFields, Reader, Result, Writer, places};
use crate::Tracer;

macro_rules! pointers {
    ($($ty:ty $(where T: $bound:ident)?, |$it:pat_param, $tracer:ident| $show:expr;)*) => {$(
        #[diagnostic::do_not_recommend]
        impl<T: Data + ?Sized $(+ $bound)?> Data for $ty {
            const SHAPE: &'static Shape = T::SHAPE;
            const HAS_BLANK: bool = T::HAS_BLANK;
            const IS_OPTION: bool = T::IS_OPTION;
            fn refuse_plain_refs<Saved>() {
                T::refuse_plain_refs::<Saved>();
            }
            fn is_blank(this: &Self) -> bool {
                let _inside = places::matters::<T>().then(|| places::enter_item::<_, T>(this, &[], this));
                T::is_blank(this)
            }
            #[inline]
            fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
                let _inside = places::matters::<T>().then(|| places::enter_item::<_, T>(this, &[], this));
                T::write(this, to)
            }
            fn show_references(this: &Self, $tracer: &mut Tracer<'_>) {
                let $it = this;
                $show
            }
        }

        #[diagnostic::do_not_recommend]
        impl<T: Fields + ?Sized $(+ $bound)?> Fields for $ty {
            fn write_fields(&self, to: &mut Writer<'_>) -> Result<usize> {
                let _inside = places::enter_item::<_, T>(self, &[], self);
                T::write_fields(self, to)
            }
        }
    )*};
}

// Showing the collector a reference that others share could get a live object collected.
pointers! {
    Box<T>, |it, tracer| T::show_references(it, tracer);
    &T, |_, tracer| shared::<T>(tracer);
    Arc<T>, |_, tracer| shared::<T>(tracer);
    Cow<'_, T> where T: ToOwned, |_, tracer| shared::<T>(tracer);
}

fn shared<T: Data + ?Sized>(tracer: &mut Tracer<'_>) {
    if !T::SHAPE.is_scalar() {
        tracer.skip();
    }
}

macro_rules! boxes {
    ($($ty:ident)*) => {$(
        impl<'de, T: Read<'de>> Read<'de> for $ty<T> {
            fn read(from: &mut Reader<'de>) -> Result<Self> {
                from.take_room(1, size_of::<T>())?;
                T::read(from).map(Self::new)
            }

            fn absent() -> Option<Self> {
                T::absent().map(Self::new)
            }
        }

        impl<'de, T: ReadFields<'de>> ReadFields<'de> for $ty<T> {
            fn read_fields(from: &mut Reader<'de>, whole: Option<&Shape>) -> Result<Self> {
                from.take_room(1, size_of::<T>())?;
                T::read_fields(from, whole).map(Self::new)
            }
        }

        impl<'de, T: Read<'de>> Read<'de> for $ty<[T]> {
            fn read(from: &mut Reader<'de>) -> Result<Self> {
                Vec::read(from).map(Self::from)
            }
        }
    )*};
}

boxes!(Box Arc);

impl<'de, T: Data + ToOwned<Owned: Read<'de>> + ?Sized> Read<'de> for Cow<'_, T> {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        T::Owned::read(from).map(Cow::Owned)
    }

    fn absent() -> Option<Self> {
        T::Owned::absent().map(Cow::Owned)
    }
}

impl<T: Data> Data for Option<T> {
    const SHAPE: &'static Shape = &Shape::new("option", NIL | T::SHAPE.heads, &[Part::of::<T>("some")]);
    const IS_OPTION: bool = true;
    const HAS_BLANK: bool = true;
    fn refuse_plain_refs<Saved>() {
        T::refuse_plain_refs::<Saved>();
    }

    fn is_blank(this: &Self) -> bool {
        this.is_none()
    }

    #[inline]
    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        let Some(value) = this else { return to.put(Head::Nil) };
        let start = to.out.len();
        Data::write(value, to)?;
        if T::SHAPE.heads & NIL != 0 {
            Writer::mark_some(to.out, start);
        }
        Ok(())
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        this.iter().for_each(|value| Data::show_references(value, tracer));
    }
}

impl<'de, T: Read<'de>> Read<'de> for Option<T> {
    #[inline]
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        match from.input {
            [head::NIL, rest @ ..] => {
                from.input = rest;
                Ok(None)
            }
            _ => match from.some() {
                Some(inner) => head::inside_some(inner).and_then(|_| from.at(inner, T::read)).map(Some),
                None => T::read(from).map(Some),
            },
        }
    }

    fn absent() -> Option<Self> {
        Some(None)
    }
}

impl<'de> Reader<'de> {
    /// Takes the wrapper of a `Some`, if one comes next.
    #[inline]
    pub(super) fn some(&mut self) -> Option<&'de [u8]> {
        if !matches!(self.input, [0xc7..=0xc9 | 0xd4..=0xd8, ..]) {
            return None;
        }
        let mut rest = self.input;
        let Ok(Head::Extension(SOME, inner)) = Head::read(&mut rest) else { return None };
        self.input = rest;
        Some(inner)
    }
}

impl<T: Data, E: Data> Data for Result<T, E> {
    const SHAPE: &'static Shape = &Shape::new("result", MAP, &[Part::of::<T>("Ok"), Part::of::<E>("Err")]);
    fn refuse_plain_refs<Saved>() {
        T::refuse_plain_refs::<Saved>();
        E::refuse_plain_refs::<Saved>();
    }

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        to.within(Head::Map(1), |to| match this {
            Ok(value) => to.name("Ok").and_then(|()| Data::write(value, to)),
            Err(error) => to.name("Err").and_then(|()| Data::write(error, to)),
        })
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        match this {
            Ok(value) => Data::show_references(value, tracer),
            Err(error) => Data::show_references(error, tracer),
        }
    }
}

impl<'de, T: Read<'de>, E: Read<'de>> Read<'de> for Result<T, E> {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        match from.head()? {
            Head::Map(1) => from.within(1, |from| match from.name()? {
                b"Ok" => T::read(from).map(Ok),
                b"Err" => E::read(from).map(Err),
                name => Err(Fault::unknown("variant", name)),
            }),
            other => Err(other.is_not("`Ok` or `Err`")),
        }
    }
}

macro_rules! tuples {
    ([$($at:tt $ty:ident)*]) => {};
    ([$($at:tt $ty:ident)*] $last_at:tt $last:ident $($more:tt)*) => {
        impl<$($ty: Data,)* $last: Data> Data for ($($ty,)* $last,) {
            const SHAPE: &'static Shape = &Shape::new(
                "tuple",
                LIST,
                &[$(Part::of::<$ty>(stringify!($at)),)* Part::of::<$last>(stringify!($last_at))],
            );
            fn refuse_plain_refs<Saved>() {
                $($ty::refuse_plain_refs::<Saved>();)*
                $last::refuse_plain_refs::<Saved>();
            }
            #[inline]
            fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
                to.within(Head::List($last_at + 1), |to| {
                    $(Data::write(&this.$at, to)?;)*
                    Data::write(&this.$last_at, to)
                })
            }
            fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
                $(Data::show_references(&this.$at, tracer);)*
                Data::show_references(&this.$last_at, tracer);
            }
        }

        impl<'de, $($ty: Read<'de>,)* $last: Read<'de>> Read<'de> for ($($ty,)* $last,) {
            #[inline]
            fn read(from: &mut Reader<'de>) -> Result<Self> {
                from.tuple($last_at + 1, |from| Ok(($($ty::read(from)?,)* $last::read(from)?,)))
            }
        }

        tuples!([$($at $ty)* $last_at $last] $($more)*);
    };
}

tuples!([] 0 A 1 B 2 C 3 D 4 E 5 F 6 G 7 H 8 I 9 J 10 K 11 L 12 M 13 N 14 O 15 P);
