//! What a node does when it is given more than it can do.

pub(crate) mod brake;
pub(crate) mod fullness;
pub(crate) mod meter;
pub(crate) mod overdraft;
pub(crate) mod rationing;
pub(crate) mod running;
