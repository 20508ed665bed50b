//! Saved types whose shape changes from one program to the next.

pub(super) mod load_check;
pub(super) mod migration;
pub(super) mod orphans;
pub(super) mod range;
