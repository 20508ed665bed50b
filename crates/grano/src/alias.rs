//! Sees through the aliases of the types that a shell reads specially.

use std::any::type_name;

use crate::{Bytes, CallKey, Ticket};

/// A caller with no types of its own goes by these names, and could not see through an alias.
pub fn without_alias<T>(spelling: &'static str) -> &'static str {
    let known = [
        (type_name::<String>(), "String"),
        (type_name::<Option<String>>(), "Option<String>"),
        (type_name::<CallKey>(), "CallKey"),
        (type_name::<Bytes>(), "Bytes"),
        (type_name::<Option<Bytes>>(), "Option<Bytes>"),
        (type_name::<Ticket>(), "Ticket"),
        (type_name::<Option<Ticket>>(), "Option<Ticket>"),
    ];
    known.into_iter().find(|(name, _)| *name == type_name::<T>()).map_or(spelling, |(_, plain)| plain)
}
