//! Relays, which make a node reachable that nobody can dial. The transport does the forwarding.

mod guest;
#[cfg(feature = "ledger")]
mod object;

pub use self::guest::Relays;
#[cfg(feature = "ledger")]
pub(crate) use self::object::Premises;
#[cfg(feature = "ledger")]
pub use self::object::Relay;
