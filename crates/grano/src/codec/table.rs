//! The table of references for the value that this thread is encoding or decoding.
//!
//! Serde passes no context down to a field, so the table is lent to a thread-local for the duration.

use std::cell::RefCell;

use grano_core::{Cap, Payload};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_bytes::ByteArray;

const EXTENSION_TYPE: i8 = 0;
const OUTSIDE_A_CALL: &str = "a reference can only travel in a call; to store one, mint a ticket";

thread_local! {
    static TABLE: RefCell<Option<Vec<Cap>>> = const { RefCell::new(None) };
}

/// The name tells rmp-serde to write a MessagePack extension.
#[derive(Serialize, Deserialize)]
#[serde(rename = "_ExtStruct", expecting = "a reference")]
struct Extension((i8, ByteArray<4>));

/// Runs `work` with `caps` as this thread's table.
#[inline]
pub fn lend<R>(caps: &mut Vec<Cap>, work: impl FnOnce() -> R) -> R {
    /// Restores the outer table, even on a panic, so that no reference strays into another message.
    struct Loan<'a> {
        owner: &'a mut Vec<Cap>,
        outer: Option<Vec<Cap>>,
    }
    impl Drop for Loan<'_> {
        #[inline]
        fn drop(&mut self) {
            *self.owner = TABLE.replace(self.outer.take()).unwrap_or_default();
        }
    }
    let outer = TABLE.replace(Some(std::mem::take(caps)));
    let _loan = Loan { owner: caps, outer };
    work()
}

pub fn serialize<S: Serializer>(cap: &Cap, serializer: S) -> Result<S::Ok, S::Error> {
    let index = TABLE.with_borrow_mut(|table| {
        let table = table.as_mut()?;
        // `push_cap` adds the gates that an object's reference to itself must keep.
        let mut payload = Payload { bytes: Vec::new(), caps: std::mem::take(table) };
        let index = payload.push_cap(cap.clone());
        *table = payload.caps;
        Some(index)
    });
    let index = index.ok_or_else(|| ser::Error::custom(OUTSIDE_A_CALL))?;
    Extension((EXTENSION_TYPE, ByteArray::new(index.to_be_bytes()))).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Cap, D::Error> {
    let Extension(parts) = Extension::deserialize(deserializer)
        .map_err(|error| de::Error::custom(format_args!("expected a reference ({error})")))?;
    look_up(parts)
}

/// The reference that an extension's type and data name.
pub fn look_up<E: de::Error>((kind, index): (i8, ByteArray<4>)) -> Result<Cap, E> {
    if kind != EXTENSION_TYPE {
        return Err(E::custom(format_args!("unknown extension type {kind}")));
    }
    TABLE.with_borrow(|table| {
        let table = table.as_ref().ok_or_else(|| E::custom(OUTSIDE_A_CALL))?;
        let cap = table.get(u32::from_be_bytes(*index) as usize);
        cap.cloned().ok_or_else(|| E::custom("it names a reference that did not come with the message"))
    })
}
