//! Passing messages on for parties on another wire.

pub(crate) mod party;
pub(crate) mod screen;
