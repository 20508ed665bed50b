//! The table of references for the value that this thread is encoding or decoding.
//!
//! Serde passes no context down to a field, so the table is lent to a thread-local for the duration.

use std::cell::Cell;
use std::ptr::NonNull;

use grano_vat::Cap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_bytes::ByteArray;

use super::head::REFERENCE;

const OUTSIDE_A_CALL: &str = "a reference can only travel in a call; to store one, mint a ticket";

thread_local! {
    /// Only a pointer is swapped, because most values hold no reference and should not pay for a table.
    static TABLE: Cell<Option<NonNull<Vec<Cap>>>> = const { Cell::new(None) };
}

/// The name is [`EXTENSION`](super::head::EXTENSION).
#[derive(Serialize, Deserialize)]
#[serde(rename = "_ExtStruct", expecting = "a reference")]
struct Extension(Parts);

type Parts = (i8, ByteArray<4>);

/// Runs `work` with `caps` as this thread's table.
#[inline]
pub fn lend<R>(caps: &mut Vec<Cap>, work: impl FnOnce() -> R) -> R {
    /// Restores the outer table, even on a panic, so that no reference strays into another message.
    struct Loan(Option<NonNull<Vec<Cap>>>);
    impl Drop for Loan {
        #[inline]
        fn drop(&mut self) {
            TABLE.set(self.0);
        }
    }
    let _loan = Loan(TABLE.replace(Some(caps.into())));
    work()
}

fn with_table<R>(work: impl FnOnce(&mut Vec<Cap>) -> R) -> Option<R> {
    let mut table = TABLE.take()?;
    // SAFETY: the pointer is in `TABLE` only while `lend` holds the exclusive borrow that it came from, and
    // taking it out keeps `work` from getting a second one.
    let result = work(unsafe { table.as_mut() });
    TABLE.set(Some(table));
    Some(result)
}

/// Whether an extension that holds a `T` is a reference. Every other holds a slice.
#[cfg(feature = "ledger")]
pub fn is_reference<T: ?Sized>() -> bool {
    typeid::of::<T>() == typeid::of::<Parts>()
}

pub fn serialize<S: Serializer>(cap: &Cap, serializer: S) -> Result<S::Ok, S::Error> {
    let index = with_table(|table| {
        table.push(cap.clone());
        table.len() as u32 - 1
    });
    let index = index.ok_or_else(|| ser::Error::custom(OUTSIDE_A_CALL))?;
    Extension((REFERENCE, ByteArray::new(index.to_be_bytes()))).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Cap, D::Error> {
    let Extension(parts) = Extension::deserialize(deserializer)
        .map_err(|error| de::Error::custom(format_args!("expected a reference ({error})")))?;
    look_up(parts)
}

/// The reference that an extension's type and data name.
pub fn look_up<E: de::Error>((kind, index): Parts) -> Result<Cap, E> {
    if kind != REFERENCE {
        return Err(E::custom(format_args!("unknown extension type {kind}")));
    }
    with_table(|table| table.get(u32::from_be_bytes(*index) as usize).cloned())
        .ok_or_else(|| E::custom(OUTSIDE_A_CALL))?
        .ok_or_else(|| E::custom("it names a reference that did not come with the message"))
}
