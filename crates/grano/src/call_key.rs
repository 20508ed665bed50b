//! The key of a call that runs once.

use std::fmt;

use grano_vat::turn;

#[cfg(feature = "ledger")]
use crate::GrantId;
use crate::data::shape::Shape;
use crate::data::{Data, Fault, Read, Reader, Result, Writer};

/// Names a call, so that a method with a [`#[once]`](macro@crate::object) parameter runs only once for it.
///
/// It travels as text. A method that receives one through a ticket gets it with that ticket's grant in front, as in
/// `3f…9c/rent`. So two holders' keys never meet, however they are passed on, and whenever.
/// Through another tenant's folder or a revocable reference, only a [random](Self::random) key is accepted.
///
/// A facet takes its caller's key as a `CallKey` too. One that it makes from her text is its own, and the same for all callers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct CallKey(String);

impl CallKey {
    /// A key of the running code's own choice.
    pub fn new(name: impl Into<String>) -> Self {
        Self(name.into())
    }

    /// A key that nobody else has. Make it once, and give the same to each attempt.
    pub fn random() -> Self {
        Self(format!("{:032x}", rand::random::<u128>()))
    }

    /// Whether it holds a UUID, or a grant's id.
    fn is_unique(&self) -> bool {
        self.0.replace('-', "").split(|it: char| !it.is_ascii_hexdigit()).any(|digits| digits.len() >= 32)
    }

    /// Its text, with the grants that it has come through.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The last that it has come through.
    #[cfg(feature = "ledger")]
    pub(crate) fn grant(&self) -> Option<GrantId> {
        self.0.split_once('/')?.0.parse().ok()
    }

    /// A forward brings its facet's grant a second time. An empty key stays empty, to be refused.
    #[cfg(feature = "ledger")]
    fn through(self, grant: GrantId) -> Self {
        let front = format!("{grant}/");
        if self.0.is_empty() || self.0.starts_with(&front) { self } else { Self(front + &self.0) }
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
        let key = Self(Read::read(from)?);
        if from.is_for_arguments() && turn::is_from_nameless_guest() && !key.is_unique() {
            let why = "this call came through a share whose guests the host cannot tell apart, so its key must hold a \
                       UUID: use `CallKey::random()`, `crypto.randomUUID()` or `uuid4()`";
            if turn::is_one_way() && !turn::break_session(why) {
                tracing::warn!("a one-way message was dropped: {why}");
            }
            return Err(Fault::new(why));
        }
        // Only this tenant's grant has a name that no restart or move changes, and that is known here.
        #[cfg(feature = "ledger")]
        if from.is_for_arguments()
            && let Some(grant) = crate::grant()
        {
            return Ok(key.through(grant));
        }
        Ok(key)
    }
}
