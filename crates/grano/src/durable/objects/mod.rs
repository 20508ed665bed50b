//! Saved objects: finding them, running their methods, and holding their output until it is saved.

pub(super) mod finding;
pub(super) mod foundations;
pub(super) mod hearing;
pub(super) mod instances;
pub(super) mod kinds;
pub(super) mod late;
pub(super) mod log;
pub(super) mod order;
pub(super) mod outbox;
pub(super) mod parcel;
mod retiring;
pub(super) mod saved;
pub(super) mod serving;
pub(super) mod table;
pub(super) mod turns;
pub(super) mod updates;
pub(super) mod visitors;
pub(super) mod warmth;
pub(super) mod watch;
