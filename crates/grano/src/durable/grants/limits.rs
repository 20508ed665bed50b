//! Roles and expiries as a record holds them.

use std::fmt;
use std::marker::PhantomData;

use grano_vat::Role;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// All the limits of a set of gates, its ancestors' too.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::durable) struct SavedLimits {
    pub roles: Vec<Role>,
    /// Milliseconds since 1970.
    pub until: Option<u64>,
}

impl SavedLimits {
    pub fn is_empty(&self) -> bool {
        self.roles.is_empty() && self.until.is_none()
    }
}

/// Reads a field that restricts, and which earlier formats lack. Only the end of the record stands for none: to take
/// a damaged field for that would widen the access.
pub(in crate::durable) fn unless_record_ends<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    rest: D,
) -> Result<Option<T>, D::Error> {
    struct Tagged<T>(PhantomData<T>);
    impl<'de, T: Deserialize<'de>> Visitor<'de> for Tagged<T> {
        type Value = Option<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a grant's limits")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
            // Any byte can be read as an option's tag, so this fails only at the end.
            match parts.next_element::<u8>() {
                Err(_) | Ok(None | Some(0)) => Ok(None),
                Ok(Some(1)) => parts.next_element(),
                Ok(Some(_)) => Err(de::Error::custom("a grant's limits are damaged")),
            }
        }
    }
    rest.deserialize_tuple(2, Tagged(PhantomData))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Record(u8, #[serde(deserialize_with = "unless_record_ends")] Option<SavedLimits>);

    #[test]
    fn only_a_record_that_has_ended_has_no_limits() -> crate::Result<()> {
        let limits = Some(SavedLimits { roles: vec![Role::named("viewer")?], until: Some(7) });
        let bytes = postcard::to_allocvec(&Record(9, limits.clone())).unwrap();
        let read = |bytes: &[u8]| postcard::from_bytes::<Record>(bytes).ok().map(|it| it.1);
        assert!(read(&bytes) == Some(limits) && read(&bytes[..1]) == Some(None));
        assert!((2..bytes.len()).all(|len| read(&bytes[..len]).is_none()));
        assert!(read(&[9, 2]).is_none());
        Ok(())
    }
}
