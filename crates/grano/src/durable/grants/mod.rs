//! Grants: minting, opening, listing and revoking them.
//!
//! A grant records only the grants that it was minted under, its *parents*. It stands while they all do, so a
//! revocation is one write however many descendants it has.

mod access;
mod away;
mod facets;
mod listing;
mod mint;
mod open;
mod parents;
mod reopen;
mod revoke;
mod tree;
mod upgrade;

pub use self::access::{Access, access};
pub(super) use self::facets::{deleted, resume_deletions};
pub use self::listing::GrantInfo;
pub use self::mint::{Decided, Grant, Mint, Undecided};
pub use self::tree::{GrantTree, GrantTreeEntry};
pub(super) use self::upgrade::bring_up_to_date;
