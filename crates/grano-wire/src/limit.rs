//! Roles and expiries, which any holder can put on a reference and only its host checks.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::error::{Error, ErrorKind, Result};
use crate::time::Time;

/// The most roles that one reference can be narrowed to.
pub const MAX_ROLES: usize = 16;
/// The longest name of a role.
pub const MAX_ROLE_BYTES: usize = 32;

/// The name of a role: up to 32 ASCII letters, digits and underscores. Each type says what it allows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Role {
    bytes: [u8; MAX_ROLE_BYTES],
    len: u8,
}

impl Role {
    /// A role whose name is known only at run time. It allows nothing on a type that has not declared it.
    pub fn named(name: &str) -> Result<Role> {
        let why = "a role's name is 1 to 32 ASCII letters, digits and underscores";
        Role::checked(name).ok_or_else(|| Error::new(ErrorKind::Invalid, why))
    }

    #[doc(hidden)]
    pub const fn checked(name: &str) -> Option<Role> {
        let (name, mut bytes, mut len) = (name.as_bytes(), [0; MAX_ROLE_BYTES], 0);
        while len < name.len() {
            if len == MAX_ROLE_BYTES || !(name[len].is_ascii_alphanumeric() || name[len] == b'_') {
                return None;
            }
            bytes[len] = name[len];
            len += 1;
        }
        if len == 0 { None } else { Some(Role { bytes, len: len as u8 }) }
    }

    /// Its name.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.len.into()]).expect("it is ASCII")
    }
}

impl std::str::FromStr for Role {
    type Err = Error;

    fn from_str(name: &str) -> Result<Role> {
        Role::named(name)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl Serialize for Role {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.as_str())
    }
}

impl<'de> Deserialize<'de> for Role {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Role, D::Error> {
        struct Name;
        impl de::Visitor<'_> for Name {
            type Value = Role;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a role's name")
            }

            fn visit_str<E: de::Error>(self, name: &str) -> Result<Role, E> {
                Role::named(name).map_err(|error| E::custom(error.message()))
            }
        }
        from.deserialize_str(Name)
    }
}

/// What narrows a reference. It is a plain value, so no node has to be asked about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    /// Only the methods that this role allows may start.
    Role(Role),
    /// Nothing starts from this time on. In a crossing it is on the host's clock, and elsewhere on this node's.
    Until(Time),
}
