//! What a caller may pass for a parameter.

use bytes::Bytes;

use crate::data::{Data, Head, Result, Writer};
use crate::{Position, Promise, Ref};

/// A value that can be sent for a parameter of type `T`.
///
/// Arguments are encoded when the call is made, so borrowing one is enough:
///
/// | Parameter | Accepts |
/// |---|---|
/// | any `T` | `T`, `&T` |
/// | `String`, `&str` | `&str` too |
/// | `Vec<T>`, `&[T]` | slices and arrays too |
/// | [`Bytes`], `Vec<u8>`, `&[u8]` | any of these, and byte arrays |
/// | [`Position`] | `u64` too |
/// | [`Ref<T>`] | [`Promise<T>`] too |
/// | [`Promise<T>`] | [`Ref<T>`] too |
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be passed for a parameter of type `{T}`",
    note = "pass a `{T}` or a reference to one; a type of your own needs `#[derive(grano::Data)]`",
    note = "to pass a caller's key on, take it as a `grano::CallKey`, which remembers whose it is"
)]
pub trait Arg<T> {
    /// Writes what a `T` of the same value would write.
    #[doc(hidden)]
    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()>;
}

macro_rules! args {
    ($([$($params:tt)*] $given:ty => $wanted:ty, |$value:ident, $to:ident| $write:expr;)*) => {$(
        impl<$($params)*> Arg<$wanted> for $given {
            #[inline]
            fn write(this: &Self, $to: &mut Writer<'_>) -> Result<()> {
                let $value = this;
                $write
            }
        }
    )*};
}

args! {
    [T: Data] T => T, |value, to| Data::write(value, to);
    [T: Data] &T => T, |value, to| Data::write(*value, to);
    [] u64 => Position, |number, to| Data::write(number, to);
    [] &str => String, |text, to| Data::write(*text, to);
    [T: Data] &[T] => Vec<T>, |items, to| Data::write(*items, to);
    [T: Data, const N: usize] [T; N] => Vec<T>, |items, to| Data::write(&items[..], to);
    [T: Data, const N: usize] &[T; N] => Vec<T>, |items, to| Data::write(&items[..], to);
    [] &[u8] => Bytes, |bytes, to| to.put(Head::Bytes(&bytes[..]));
    [] Vec<u8> => Bytes, |bytes, to| to.put(Head::Bytes(&bytes[..]));
    [] &Vec<u8> => Bytes, |bytes, to| to.put(Head::Bytes(&bytes[..]));
    [const N: usize] [u8; N] => Bytes, |bytes, to| to.put(Head::Bytes(&bytes[..]));
    [const N: usize] &[u8; N] => Bytes, |bytes, to| to.put(Head::Bytes(&bytes[..]));
    [T: ?Sized] Promise<T> => Ref<T>, |promise, to| Data::write(&**promise, to);
    [T: ?Sized] &Promise<T> => Ref<T>, |promise, to| Data::write(&***promise, to);
    [T: ?Sized] Ref<T> => Promise<T>, |reference, to| Data::write(reference, to);
    [T: ?Sized] &Ref<T> => Promise<T>, |reference, to| Data::write(reference, to);
}
