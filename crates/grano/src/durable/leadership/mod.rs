//! Which node serves a ledger's tenants, what it keeps in memory while it does, and how it hands them on.

pub(super) mod admission;
pub(super) mod bootstrap;
pub(super) mod group;
pub(super) mod hand_over;
pub(super) mod leading;
pub(super) mod loans;
pub(super) mod node_bootstrap;
pub(super) mod operations;
pub(super) mod peers;
pub(super) mod quorum;
pub(super) mod removal;
pub(super) mod stays;
pub(super) mod sweep;
pub(super) mod tenancy;
pub(super) mod term;
pub(super) mod vigil;
