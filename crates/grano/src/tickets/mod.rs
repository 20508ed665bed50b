//! Tickets, and opening them. This is all that a client needs, so none of it uses the ledger.

mod open;
#[cfg(feature = "internals")]
pub(crate) mod redact;
pub(crate) mod requests;
mod ticket;

pub(crate) use self::open::install_routes;
#[cfg(feature = "ledger")]
pub(crate) use self::ticket::Secret;
pub use self::ticket::{GrantId, Ticket};
