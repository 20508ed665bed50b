//! The key of a call that runs once.

#[cfg(feature = "ledger")]
mod owners;

use std::fmt;

use crate::data::shape::Shape;
use crate::data::{Data, Read, Reader, Result, Writer};

/// Names a call, so that a method with a [`#[once]`](macro@crate::object) parameter runs only once for it.
///
/// It travels as text. A method that receives one through a ticket gets it with that ticket's grant in front, as in
/// `3f…9c/rent`, and with those of any other tenants' folders that the reference came through.
/// So two holders' keys never meet, however they are passed on, and whenever.
///
/// A facet takes its caller's key as a `CallKey` too. One that it makes from her text is its own, and the same for all callers.
///
/// Guests of another tenant's folder must repeat a call through the same folders. What came out of a first-contact
/// ticket, or was given outright, has come through no ticket, so its callers must draw their keys at random. Whoever
/// holds another tenant's facet's own reference can spell its callers' keys, so give that facet a ticket of its own.
///
/// A used key with other arguments is `Invalid`. A repeat may come from any language, with its maps and sets in any order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct CallKey(String);

impl CallKey {
    /// A key of the running code's own choice.
    pub fn new(name: impl Into<String>) -> Self {
        Self(name.into())
    }

    /// Its text, with the grants that it has come through.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for CallKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl Data for CallKey {
    const SHAPE: &'static Shape = String::SHAPE;

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        Data::write(&this.0, to)
    }
}

impl<'de> Read<'de> for CallKey {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        #[cfg(feature = "ledger")]
        if from.is_for_arguments() {
            let (text, key) = (from.input, Self(Read::read(from)?).with_owner());
            crate::data::marks::note(text, || Some(crate::data::marks::Mark::Key(key.0.clone())));
            return Ok(key);
        }
        Read::read(from).map(Self)
    }
}
