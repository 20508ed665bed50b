//! Whether two values are the same.

use std::iter::zip;

use super::{Any, Value};
use crate::Ref;

type Pair<'a> = [&'a Ref<Any>; 2];

/// No type has this. It makes `==` an error that names its cure.
#[diagnostic::on_unimplemented(
    message = "a `Value` has no `==`, which could not wait for a reference in it: use `one.same(&other).await?`",
    note = "compare plain data after `to::<T>()`, and use `grano::testing::assert_same` in a test"
)]
pub trait NeverCompared {}

// With no impl at all, the compiler would give up before it came to the message.
#[diagnostic::do_not_recommend]
impl<T: NeverCompared> NeverCompared for Option<T> {}

#[doc(hidden)]
impl<T> PartialEq<T> for Value
where
    Option<T>: NeverCompared,
{
    fn eq(&self, _: &T) -> bool {
        unreachable!("no type has the bound")
    }
}

impl Value {
    /// Whether both are the same data, and their references lead to the same objects.
    ///
    /// It waits for the [identity](Ref::identity) of any reference that the answer depends on. A promise that has
    /// failed is the same only as its own copies.
    ///
    /// # Errors
    ///
    /// With [`TimedOut`](crate::ErrorKind::TimedOut), if such a reference does not settle.
    #[cfg(target_os = "linux")]
    pub async fn same(&self, other: &Self) -> crate::Result<bool> {
        let mut unsettled = Vec::new();
        if !self.may_equal(other, &mut unsettled) {
            return Ok(false);
        }
        for pair in unsettled {
            for reference in pair {
                if let Err(error) = Ref::identity(reference).await
                    && error.kind() == crate::ErrorKind::TimedOut
                    && Ref::failure(reference).is_none()
                {
                    return Err(error);
                }
            }
            if lead_to_one(pair) != Some(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// As [`same`](Self::same), without waiting. It is `None` if the answer depends on a reference that has yet to settle.
    pub fn equals(&self, other: &Self) -> Option<bool> {
        let mut unsettled = Vec::new();
        let may_equal = self.may_equal(other, &mut unsettled);
        (!may_equal || unsettled.is_empty()).then_some(may_equal)
    }

    /// False if a part is known to differ. It lists the pairs of references that cannot be compared yet.
    fn may_equal<'a>(&'a self, other: &'a Self, unsettled: &mut Vec<Pair<'a>>) -> bool {
        match (self, other) {
            (Self::Null, Self::Null) => true,
            (Self::Some(one), Self::Some(other)) => one.may_equal(other, unsettled),
            (Self::Bool(one), Self::Bool(other)) => one == other,
            (Self::Int(one), Self::Int(other)) => one == other,
            (Self::BigInt(one), Self::BigInt(other)) => one == other,
            (Self::Float(one), Self::Float(other)) => one == other,
            (Self::Text(one), Self::Text(other))
            | (Self::Symbol(one), Self::Symbol(other))
            | (Self::Error(one), Self::Error(other)) => one == other,
            (Self::Bytes(one), Self::Bytes(other)) => one == other,
            (Self::List(one), Self::List(other)) => {
                one.len() == other.len()
                    && zip(one, other).all(|(one, other)| one.may_equal(other, unsettled))
            }
            (Self::Map(one), Self::Map(other)) => {
                let mut parts =
                    zip(one, other).flat_map(|(one, other)| [(&one.0, &other.0), (&one.1, &other.1)]);
                one.len() == other.len() && parts.all(|(one, other)| one.may_equal(other, unsettled))
            }
            (Self::Tagged(tag, one), Self::Tagged(other_tag, other)) => {
                tag == other_tag && one.may_equal(other, unsettled)
            }
            (Self::Sturdy(one), Self::Sturdy(other)) => one == other,
            (Self::Ref(one), Self::Ref(other)) => lead_to_one([one, other]).unwrap_or_else(|| {
                unsettled.push([one, other]);
                true
            }),
            _ => false,
        }
    }
}

fn lead_to_one(pair @ [one, other]: Pair<'_>) -> Option<bool> {
    match pair.map(Ref::try_identity) {
        _ if one.as_cap().address() == other.as_cap().address() => Some(true),
        [Ok(one), Ok(other)] => Some(one? == other?),
        // It has failed or has no host, so only its own copies lead where it does.
        _ => Some(false),
    }
}
