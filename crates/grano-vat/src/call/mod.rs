//! A message on its way, and the result on its way back.

pub(crate) mod control;
pub(crate) mod duty;
pub(crate) mod follow;
pub(crate) mod held;
pub(crate) mod promise;
pub(crate) mod reply;
pub(crate) mod send;
pub(crate) mod slot;
