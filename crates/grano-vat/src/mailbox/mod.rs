//! Messages that wait for their turn.

pub(crate) mod backlogs;
pub(crate) mod handed;
pub(crate) mod parking;
pub(crate) mod queue;
pub(crate) mod sweep;
