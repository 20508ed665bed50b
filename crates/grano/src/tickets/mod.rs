//! Tickets, and opening them. This is all that a client needs, so none of it uses the ledger.

pub(crate) mod address;
pub(crate) mod follow;
mod open;
pub(crate) mod rebind;
#[cfg(feature = "internals")]
pub(crate) mod redact;
pub(crate) mod requests;
mod routes;
mod succession;
mod ticket;
mod turnstile;
pub(crate) mod vacancy;

pub(crate) use self::routes::{Routes, install_routes};
#[cfg(feature = "ledger")]
pub(crate) use self::ticket::Secret;
pub use self::ticket::{GrantId, Ticket};
