//! Grants: minting, opening, listing and revoking them.
//!
//! A grant records only the grants that it was minted under, its *parents*. It stands while they all do, so a
//! revocation is one write however many descendants it has. A parent may be in [another ledger](remote).

mod access;
mod away;
mod bars;
mod ending;
mod facets;
pub(super) mod gates;
mod guests;
mod hidden;
mod holders;
mod inquiry;
mod limits;
mod listing;
mod logins;
mod mint;
mod offshoots;
mod open;
mod parents;
mod path;
mod quota;
pub(super) mod record;
mod remote;
mod reopen;
mod reshares;
mod revoke;
mod saved_access;
pub(super) mod sharers;
mod stubs;
mod survey;
mod suspension;
mod tree;
mod upgrade;

pub use self::access::{Access, access};
pub(super) use self::facets::{deleted, resume_deletions};
pub(super) use self::guests::Guests;
pub(super) use self::hidden::{OneMethod, ended_as_revoked, offer_of_host};
pub use self::holders::Holder;
pub use self::inquiry::Share;
pub(super) use self::limits::{SavedLimits, unless_record_ends};
pub use self::listing::GrantInfo;
use self::listing::Stored;
pub use self::mint::{Decided, Grant, Mint, Undecided};
pub(super) use self::parents::Parents;
pub(super) use self::quota::Root;
pub(super) use self::remote::{
    RemoteParent, Signet, TenantsNotary, answer_holder, has_ended, reach_of_caller,
};
pub(super) use self::reshares::{Wanted, all_reshares, reshares};
pub(super) use self::saved_access::{OldAccess, SavedAccess};
pub(super) use self::suspension::suspended;
pub use self::tree::{GrantTree, GrantTreeEntry};
pub(super) use self::upgrade::bring_up_to_date;
use super::slots::Slots;
use crate::GrantId;

/// What a tenant's grants keep in memory during a term, besides their gates.
#[derive(Default)]
pub(super) struct Shares {
    held: remote::HeldParents,
    /// Each hidden grant that has been offered and not yet written holds its lock.
    offers: Slots<GrantId, ()>,
    /// The tenant's signature of this node's key, for its vouchers.
    vouch: std::sync::OnceLock<grano_vat::Signature>,
}

impl Shares {
    pub async fn sweep(&self) {
        self.held.sweep();
        self.offers.sweep(|()| false).await;
    }
}
