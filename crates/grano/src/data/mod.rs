//! Values in messages and in saved state: MessagePack, with references in a table beside the bytes.
//!
//! What MessagePack lacks is written as an extension:
//!
//! | Type | Holds |
//! |---|---|
//! | 0 | A reference: its big-endian `u32` index in that table. |
//! | 1 | A symbol, in UTF-8. |
//! | 2 | An integer beyond 64 bits, in big-endian two's complement. |
//! | 3 | A tag, in UTF-8. A tagged value is a map with this as its only key. |
//! | 4 | The text of an error that is passed as data. |
//! | 5 | A sturdy reference, in Syrup. |
//! | 6 | The `x` of a `Some(x)` that would otherwise be read as `None`. |
//! | 16 | Only in the ledger: a table's id. |
//! | 17 | Only in the ledger: a saved reference's id. |
//! | 18 | Only in the ledger: nothing. It is the only key of a map around a carried value that version 0.1.0 wrote. |
//! | 19 | Only in the ledger: a file's id, and its size as a big-endian `u64`. |
//!
//! What is public here is for the derive's output. It may change in any release.

mod collections;
mod fault;
mod foreign;
pub(crate) mod head;
#[cfg(feature = "serde_json")]
mod json;
#[cfg(feature = "ledger")]
pub(crate) mod marks;
pub(crate) mod places;
mod reader;
mod saved;
mod scalars;
pub mod serde;
pub mod shape;
mod wrappers;
mod writer;

use grano_vat::Payload;

pub use self::fault::Fault;
pub use self::head::Head;
pub use self::reader::{Mode, Reader};
pub(crate) use self::saved::refuse_hidden_ref;
pub use self::saved::{Removed, Rest, Unsaved, UntilRestart};
use self::shape::Shape;
pub use self::writer::Writer;
use crate::Tracer;

/// How deeply lists and maps, and so structs and enums, may nest in one value.
pub const MAX_DEPTH: usize = 128;

pub type Result<T, E = Fault> = std::result::Result<T, E>;

/// A value that can be sent or saved. Derive it.
///
/// ```
/// #[derive(grano::Data)]
/// struct Comment {
///     text: String,
///     replies: Vec<Comment>,
/// }
/// ```
///
/// It comes back as it went in, or is refused with an error. `docs/values.md` has the rules.
///
/// An untagged enum's variants must differ in their sort of value or in their required fields. A `start..=end` that
/// has been iterated to its end is refused. A wider number is rounded for an `f32`, and refused if it would become
/// infinite.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be sent or saved",
    label = "this is not `grano::Data`",
    note = "for a type of your own, add `#[derive(grano::Data)]`",
    note = "for another crate's serde type, mark the field or the parameter `#[data(serde)]`, or wrap the type in `grano::Serde`",
    note = "a lock or an atomic is not data: take it out, and change the value in a `&mut self` method"
)]
pub trait Data {
    // No function takes `self`, which on a `Ref` would hide the object's method of that name.
    #[doc(hidden)]
    const SHAPE: &'static Shape;
    /// Its `Default` is fixed for ever, as `None`, 0 and an empty list are.
    #[doc(hidden)]
    const HAS_BLANK: bool = false;
    /// Asking the shape would be a cycle, for a type that holds itself.
    #[doc(hidden)]
    const IS_OPTION: bool = false;

    #[doc(hidden)]
    fn is_blank(_: &Self) -> bool {
        false
    }

    #[doc(hidden)]
    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()>;

    /// As [`Trace::trace`](crate::Trace::trace).
    #[doc(hidden)]
    fn show_references(_: &Self, _: &mut Tracer<'_>) {}

    /// Does not compile if a save would write a plain `Ref`. It names its parts' own, and is never run.
    ///
    /// A constant or a bound would be a cycle, for a type that holds itself. `Saved` keeps it from being compiled for
    /// types that are only sent, and puts the saved type in the error.
    #[doc(hidden)]
    fn refuse_plain_refs<Saved>() {}
}

/// Data that can also be read, perhaps by borrowing.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be received or loaded",
    label = "this is not `grano::Data` that can be read",
    note = "for a type of your own, add `#[derive(grano::Data)]`; for a type parameter, write `T: grano::OwnedData`",
    note = "for another crate's serde type, mark the field or the parameter `#[data(serde)]`, or wrap the type in `grano::Serde`",
    note = "only `&str`, `&[u8]` and `Cow` can borrow from a message"
)]
pub trait Read<'de>: Data + Sized {
    const VERSION: u32 = 1;
    /// The oldest version whose fields mean what this one's do.
    const SINCE: u32 = Self::VERSION;

    fn read(from: &mut Reader<'de>) -> Result<Self>;

    /// Reads a state that was saved at an earlier version.
    fn migrate(from: &mut Reader<'de>, _version: u32) -> Result<Self> {
        Self::read(from)
    }

    /// The versions of the earlier types that [`Self::migrate`] converts from, oldest first.
    fn conversions() -> Vec<u32> {
        Vec::new()
    }

    /// The shape that [`Self::migrate`] reads that version as, or `None` if it has no declared way to read it.
    fn shape_at(version: u32) -> Option<&'static Shape> {
        own_shape_at::<Self>(version)
    }

    /// Only an `Option` can be made from nothing.
    fn absent() -> Option<Self> {
        None
    }

    /// A byte string will do for a list of numbers.
    fn from_bytes(bytes: &[u8]) -> Result<Vec<Self>> {
        static NUMBERS: [[u8; 2]; 256] = {
            let (mut numbers, mut byte) = ([[0xcc, 0]; 256], 0);
            while byte < 256 {
                numbers[byte][1] = byte as u8;
                byte += 1;
            }
            numbers
        };
        bytes
            .iter()
            .map(|&byte| Self::read(&mut Reader::new(&NUMBERS[usize::from(byte)], Mode::Call)))
            .collect()
    }
}

/// A type's own shape, if it reads that version with no conversion. Earlier releases' version 0 counts as 1.
pub fn own_shape_at<'de, T: Read<'de>>(version: u32) -> Option<&'static Shape> {
    (T::SINCE..=T::VERSION).contains(&version.max(1)).then_some(T::SHAPE)
}

/// [`Data`] that borrows nothing, so that it can be a result or be saved. Use it as a bound in generic code.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be received or loaded",
    note = "for a type of your own, add `#[derive(grano::Data)]`; for a type parameter, write `T: grano::OwnedData`",
    note = "for another crate's serde type, wrap it in `grano::Serde`"
)]
pub trait OwnedData: for<'de> Read<'de> {}

impl<T: for<'de> Read<'de>> OwnedData for T {}

/// A struct whose fields can share a map with a tag, or with another struct's.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be flattened or take a tag, since it is not a struct that derives `grano::Data`",
    note = "to leave this to serde, derive `PartialEq` and `Debug` for the outer type, and mark it `#[data(serde)]`"
)]
pub trait Fields: Data {
    /// Returns how many it wrote.
    fn write_fields(&self, to: &mut Writer<'_>) -> Result<usize>;
}

#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be flattened or take a tag, since it is not a struct that derives `grano::Data`",
    note = "to leave this to serde, derive `PartialEq` and `Debug` for the outer type, and mark it `#[data(serde)]`"
)]
pub trait ReadFields<'de>: Fields + Sized {
    /// `whole` names every field of the map. With none, another reader answers for the unknown ones.
    fn read_fields(from: &mut Reader<'de>, whole: Option<&Shape>) -> Result<Self>;
}

/// A field that the derive knows by the name of its type.
#[diagnostic::on_unimplemented(
    message = "the derive takes `{Self}` for grano's own type of that name",
    note = "rename your type, or write an alias of it here"
)]
pub trait Marker {}

impl Marker for Rest {}
impl<T> Marker for Removed<T> {}
impl<T> Marker for Unsaved<T> {}

pub fn require_marker<T: Marker>() {}

/// Encodes a value for a message.
#[inline]
pub fn encode<T: Data + ?Sized>(value: &T) -> crate::Result<Payload> {
    let mut payload = Payload::of_bytes(grano_vat::wire::buffer(0));
    encode_into(value, &mut payload)?;
    Ok(payload)
}

/// Appends a value to a payload.
#[inline]
pub fn encode_into<T: Data + ?Sized>(value: &T, payload: &mut Payload) -> crate::Result<()> {
    T::write(value, &mut Writer::for_call(payload)).map_err(Fault::not_encoded)
}

/// Decodes a payload that holds one value.
#[inline]
pub fn decode<T: OwnedData>(Payload { bytes, caps }: Payload) -> crate::Result<T> {
    T::read(&mut Reader::for_call(&bytes, caps)).map_err(Fault::not_decoded)
}
