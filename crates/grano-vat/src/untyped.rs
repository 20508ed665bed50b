//! The ways from `grano`'s typed values to this crate's, which lead to every tenant's references.
//!
//! They are traits of this crate so that only a crate that depends on it can call them. A cargo feature would not
//! do, since one dependency that asks for a feature turns it on for the whole program.

use crate::call::Payload;
use crate::cap::Cap;

/// A node or a peer.
pub trait Raw {
    /// Its type here.
    type Raw;

    /// The same one, untyped.
    fn raw(&self) -> &Self::Raw;
}

/// What holds one reference.
pub trait AsCap {
    /// The untyped reference.
    fn as_cap(&self) -> &Cap;
}

/// A reference.
pub trait IntoCap {
    /// The untyped reference.
    fn into_cap(self) -> Cap;
}

/// Writes values, with their references, into payloads.
pub trait Encode<T: ?Sized> {
    /// A payload of one value.
    fn encode(value: &T) -> crate::Result<Payload>;

    /// Appends a value to a payload.
    fn encode_into(value: &T, payload: &mut Payload) -> crate::Result<()>;
}
