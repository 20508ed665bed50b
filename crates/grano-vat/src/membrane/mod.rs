//! What happens to references that cross a membrane, in either direction.

pub(crate) mod borrow;
pub(crate) mod crossing;
pub(crate) mod exit;
pub(crate) mod guard;
pub(crate) mod inherit;
pub(crate) mod offer;
pub(crate) mod passing;
pub(crate) mod restore;
pub(crate) mod stall;
