//! Gates, which every message through a reference must find open, and the sets of them that references share.
//!
//! A set is a counted row: one gate, added to a smaller set. The row sums up what all its gates say, and closing
//! a gate is pushed down to every row that has it. So a message looks at one row however many gates there are,
//! and a revocation visits rows, not references.

mod claims;
pub(crate) mod expiry;
mod failure;
mod few;
pub(crate) mod holding;
pub(crate) mod lending;
pub(crate) mod limit;
mod lineage;
mod login;
mod model;
mod places;
mod route;
mod row;
pub(crate) mod served;
mod set;
mod single;
pub(crate) mod tenure;
pub(crate) mod term;
#[cfg(test)]
mod tests;

pub use grano_wire::MAX_GATES;

pub use self::claims::{Proof, Proven};
pub(crate) use self::failure::Excused;
pub use self::limit::LastingExpiry;
pub use self::login::Account;
pub use self::model::{Gate, GateSpec, Gates};
pub(crate) use self::model::{Held, expired, moment};
pub(crate) use self::places::{Entered, Lent, OnItsWay};
pub use self::route::Route;
pub use self::set::WeakGates;
pub(crate) use self::set::too_many_roles;
