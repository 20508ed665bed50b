//! References, and the objects that they lead to.

pub(crate) mod cycles;
pub(crate) mod dead;
pub(crate) mod holder;
pub(crate) mod hollow;
pub(crate) mod object;
pub(crate) mod once_arc;
pub(crate) mod reference;
pub(crate) mod watch;
