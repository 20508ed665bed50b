//! Numbers, text and bytes.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::marker::PhantomData;
use std::num::{NonZero, Saturating, Wrapping};
use std::sync::Arc;

use bytes::Bytes;

use super::head::{BIG_INTEGER, Head, big_integer};
use super::shape::{BOOL, BYTES, FLOAT, INTEGER, NIL, Shape, TEXT};
use super::{Data, Fault, Mode, Read, Reader, Result, Writer};

macro_rules! write {
    ($ty:ty, $form:expr, $heads:expr, |$it:ident| $head:expr, $is_blank:expr) => {
        impl Data for $ty {
            const SHAPE: &'static Shape = &Shape::new($form, $heads, &[]);
            const HAS_BLANK: bool = true;
            #[inline]
            fn is_blank(this: &Self) -> bool {
                let $it = this;
                $is_blank
            }
            #[inline]
            fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
                let $it = this;
                to.put($head)
            }
        }
    };
}

macro_rules! read {
    ($ty:ty, |$from:ident| $body:expr) => {
        impl<'de> Read<'de> for $ty {
            #[inline]
            fn read($from: &mut Reader<'de>) -> Result<Self> {
                $body
            }
        }
    };
}

write!((), "nil", NIL, |_it| Head::Nil, true);
write!(bool, "bool", BOOL, |it| Head::Bool(*it), !it);
write!(f32, "f32", FLOAT, |it| Head::F32(*it), it.to_bits() == 0);
write!(f64, "f64", FLOAT, |it| Head::F64(*it), it.to_bits() == 0);
write!(char, "char", TEXT, |it| Head::Text(it.encode_utf8(&mut [0; 4]).as_bytes()), *it == '\0');
write!(str, "text", TEXT, |it| Head::Text(it.as_bytes()), it.is_empty());
write!(String, "text", TEXT, |it| Head::Text(it.as_bytes()), it.is_empty());
write!(Bytes, "bytes", BYTES, |it| Head::Bytes(it), it.is_empty());

read!((), |from| match from.head()? {
    // Version 0.1.0 wrote a unit struct as an empty list.
    Head::Nil | Head::List(0) => Ok(()),
    other => Err(other.is_not("nil")),
});
read!(bool, |from| match from.head()? {
    Head::Bool(truth) => Ok(truth),
    other => Err(other.is_not("a boolean")),
});
read!(String, |from| <&str>::read(from).map(Self::from));
read!(Box<str>, |from| <&str>::read(from).map(Self::from));
read!(Arc<str>, |from| <&str>::read(from).map(Self::from));
read!(char, |from| <&str>::read(from)?.parse().map_err(|_| Fault::new("expected one character")));
read!(Bytes, |from| from.bytes().map(|bytes| bytes.into_owned().into()));
read!(f64, |from| match from.head()? {
    Head::F64(number) => Ok(number),
    Head::F32(number) => Ok(number.into()),
    Head::Unsigned(number) if from.converts() || number <= EXACT => Ok(number as f64),
    Head::Signed(number) if from.converts() || number.unsigned_abs() <= EXACT => Ok(number as f64),
    other => Err(other.is_not("a float")),
});
read!(f32, |from| {
    if let Head::F32(number) = from.peek()? {
        return from.head().map(|_| number);
    }
    let wide = f64::read(from)?;
    let narrow = wide as f32;
    match !wide.is_finite() || f64::from(narrow) == wide || from.converts() && narrow.is_finite() {
        true => Ok(narrow),
        false => Err(Fault::new(format_args!("{wide:e} does not fit in an f32"))),
    }
});

/// An `f64` stands for one whole number up to here.
const EXACT: u64 = (1 << 53) - 1;

impl<'de: 'a, 'a> Read<'de> for &'a str {
    #[inline]
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        match from.head()? {
            Head::Text(text) | Head::Bytes(text) => str::from_utf8(text).map_err(Fault::new),
            other => Err(other.is_not("text")),
        }
    }
}

impl<'de: 'a, 'a> Read<'de> for &'a [u8] {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        match (from.bytes()?, from.spare) {
            (Cow::Borrowed(bytes), _) => Ok(bytes),
            (Cow::Owned(bytes), Some(spare)) => Ok(spare.alloc_slice_copy(&bytes)),
            (Cow::Owned(_), None) => Err(Fault::new("a list of numbers cannot be borrowed here")),
        }
    }
}

impl<'de> Reader<'de> {
    /// Text or a list of numbers will do for a byte string.
    #[inline]
    pub fn bytes(&mut self) -> Result<Cow<'de, [u8]>> {
        let start = self.input;
        match self.head()? {
            Head::Bytes(bytes) | Head::Text(bytes) => Ok(bytes.into()),
            Head::List(_) => {
                self.input = start;
                Vec::read(self).map(Cow::Owned)
            }
            other => Err(other.is_not("bytes")),
        }
    }
}

macro_rules! integers {
    ($($ty:ident $({ $($more:tt)* })?)*) => {$(
        #[allow(unused_comparisons, irrefutable_let_patterns)]
        impl Data for $ty {
            const SHAPE: &'static Shape = &Shape::new(stringify!($ty), INTEGER, &[]);
            const HAS_BLANK: bool = true;
            #[inline]
            fn is_blank(this: &Self) -> bool {
                *this == 0
            }
            #[inline]
            fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
                if let Ok(number) = u64::try_from(*this) {
                    to.put(Head::Unsigned(number))
                } else if let Ok(number) = i64::try_from(*this) {
                    to.put(Head::Signed(number))
                } else {
                    let sign = if *this < 0 { 0xff } else { 0 };
                    to.put(Head::Extension(BIG_INTEGER, &[&[sign], &this.to_be_bytes()[..]].concat()))
                }
            }
        }

        impl<'de> Read<'de> for $ty {
            #[inline]
            fn read(from: &mut Reader<'de>) -> Result<Self> {
                let head = from.head()?;
                let number = match head {
                    Head::Unsigned(number) => number.try_into().ok(),
                    Head::Signed(number) => number.try_into().ok(),
                    Head::Extension(BIG_INTEGER, digits) => big_integer(digits),
                    // Version 0.1.0 wrote every 128-bit integer as its 16 bytes.
                    Head::Bytes(bytes) if Self::BITS == 128 && from.mode != Mode::Call => {
                        bytes.try_into().ok().map(Self::from_be_bytes)
                    }
                    _ => None,
                };
                number.ok_or_else(|| head.is_not(stringify!($ty)))
            }
            $($($more)*)?
        }

        impl Data for NonZero<$ty> {
            const SHAPE: &'static Shape = &Shape::new(concat!("nonzero ", stringify!($ty)), INTEGER, &[]);
            fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
                Data::write(&this.get(), to)
            }
        }

        read!(NonZero<$ty>, |from| {
            Self::new($ty::read(from)?).ok_or_else(|| Fault::new("expected a number other than 0"))
        });
    )*};
}

integers! {
    u8 {
        fn from_bytes(bytes: &[u8]) -> Result<Vec<u8>> {
            Ok(bytes.to_vec())
        }
    }
    u16 u32 u64 u128 usize i8 i16 i32 i64 i128 isize
}

macro_rules! newtypes {
    ($($ty:ident)*) => {$(
        impl<T: Data> Data for $ty<T> {
            const SHAPE: &'static Shape = T::SHAPE;
            fn refuse_plain_refs<Saved>() {
                T::refuse_plain_refs::<Saved>();
            }
            fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
                Data::write(&this.0, to)
            }
            fn show_references(this: &Self, tracer: &mut crate::Tracer<'_>) {
                Data::show_references(&this.0, tracer);
            }
        }

        impl<'de, T: Read<'de>> Read<'de> for $ty<T> {
            fn read(from: &mut Reader<'de>) -> Result<Self> {
                T::read(from).map(Self)
            }
        }
    )*};
}

newtypes!(Reverse Saturating Wrapping);

impl<T: ?Sized> Data for PhantomData<T> {
    const SHAPE: &'static Shape = <()>::SHAPE;

    fn write(_: &Self, to: &mut Writer<'_>) -> Result<()> {
        to.put(Head::Nil)
    }
}

impl<'de, T: ?Sized> Read<'de> for PhantomData<T> {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        <()>::read(from).map(|()| Self)
    }
}
