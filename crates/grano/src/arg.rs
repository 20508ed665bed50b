//! What a caller may pass for a parameter.

use bytes::Bytes;
use serde::{Serialize, Serializer};

use crate::codec::untagged::Arrival;
use crate::{Promise, Ref};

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
/// | [`Ref<T>`] | [`Promise<T>`] too |
/// | [`Promise<T>`] | [`Ref<T>`] too |
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be passed for a parameter of type `{T}`",
    note = "pass a `{T}` or a reference to one; the type must implement `serde::Serialize`"
)]
pub trait Arg<T> {
    /// Writes what a `T` of the same value would write.
    fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error>;

    /// Refuses it if that is another value.
    #[doc(hidden)]
    fn compare(&self, _: Arrival) -> crate::Result<()> {
        Ok(())
    }
}

macro_rules! args {
    ($([$($params:tt)*] $given:ty => $wanted:ty, |$value:ident| $written:expr;)*) => {$(
        impl<$($params)*> Arg<$wanted> for $given {
            #[inline]
            fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let $value = self;
                Serialize::serialize(&$written, serializer)
            }

            fn compare(&self, arrival: Arrival) -> crate::Result<()> {
                let $value = self;
                arrival.compare(&$written)
            }
        }
    )*};
}

args! {
    [T: Serialize] T => T, |value| value;
    [T: Serialize] &T => T, |value| *value;
    [] &str => String, |text| text;
    [T: Serialize] &[T] => Vec<T>, |items| items;
    [T: Serialize, const N: usize] [T; N] => Vec<T>, |items| items[..];
    [T: Serialize, const N: usize] &[T; N] => Vec<T>, |items| items[..];
    [] &[u8] => Bytes, |bytes| serde_bytes::Bytes::new(bytes);
    [] Vec<u8> => Bytes, |bytes| serde_bytes::Bytes::new(bytes);
    [] &Vec<u8> => Bytes, |bytes| serde_bytes::Bytes::new(bytes);
    [const N: usize] [u8; N] => Bytes, |bytes| serde_bytes::Bytes::new(bytes);
    [const N: usize] &[u8; N] => Bytes, |bytes| serde_bytes::Bytes::new(&bytes[..]);
    [T: ?Sized] Promise<T> => Ref<T>, |promise| (**promise);
    [T: ?Sized] &Promise<T> => Ref<T>, |promise| (***promise);
    [T: ?Sized] Ref<T> => Promise<T>, |reference| reference;
    [T: ?Sized] &Ref<T> => Promise<T>, |reference| reference;
}
