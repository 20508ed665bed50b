//! Roles and expiries as a record holds them.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use grano_vat::{Gates, Limit, Result, Role, Vat};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::open::unknown;

/// All the limits of a set of gates, its ancestors' too.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::durable) struct SavedLimits {
    pub roles: Vec<Role>,
    /// Milliseconds since 1970.
    pub until: Option<u64>,
}

impl SavedLimits {
    pub fn of(gates: &Gates, vat: &Vat) -> Self {
        let mut saved = Self::default();
        for limit in gates.limits() {
            match limit {
                Limit::Role(role) => saved.roles.push(role),
                Limit::Until(end) => {
                    // In this order, so that a thread which is held up can only make it earlier.
                    let date = vat.date().duration_since(UNIX_EPOCH).unwrap_or_default();
                    saved.until = Some((date + (end - vat.now())).as_millis().try_into().unwrap_or(u64::MAX));
                }
            }
        }
        saved
    }

    pub fn is_empty(&self) -> bool {
        self.roles.is_empty() && self.until.is_none()
    }

    /// `gates` under these too. It is refused, as an expired grant is, once the date has come.
    pub fn put_on(&self, gates: Gates, vat: &Arc<Vat>) -> Result<Gates> {
        if self.is_empty() {
            return Ok(gates);
        }
        let mut limits = Vec::from_iter(self.roles.iter().copied().map(Limit::Role));
        if let Some(until) = self.until {
            let (now, end): (_, SystemTime) = (vat.now(), UNIX_EPOCH + Duration::from_millis(until));
            limits.push(Limit::Until(now + end.duration_since(vat.date()).map_err(|_| unknown())?));
        }
        gates.limited(&limits, vat)
    }
}

/// Reads the last field of a record, which those before format 7 lack. Only the end of the record stands for none: to
/// take damaged limits for that would widen the grant.
pub(in crate::durable) fn unless_record_ends<'de, D: Deserializer<'de>>(
    rest: D,
) -> Result<Option<SavedLimits>, D::Error> {
    struct Tagged;
    impl<'de> Visitor<'de> for Tagged {
        type Value = Option<SavedLimits>;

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
    rest.deserialize_tuple(2, Tagged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Record(u8, #[serde(deserialize_with = "unless_record_ends")] Option<SavedLimits>);

    #[test]
    fn only_a_record_that_has_ended_has_no_limits() -> Result<()> {
        let limits = Some(SavedLimits { roles: vec![Role::named("viewer")?], until: Some(7) });
        let bytes = postcard::to_allocvec(&Record(9, limits.clone())).unwrap();
        let read = |bytes: &[u8]| postcard::from_bytes::<Record>(bytes).ok().map(|it| it.1);
        assert!(read(&bytes) == Some(limits) && read(&bytes[..1]) == Some(None));
        assert!((2..bytes.len()).all(|len| read(&bytes[..len]).is_none()));
        assert!(read(&[9, 2]).is_none());
        Ok(())
    }
}
