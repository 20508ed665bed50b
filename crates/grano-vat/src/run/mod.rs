//! Choosing jobs, and running them.

pub(crate) mod commands;
pub(crate) mod cores;
pub(crate) mod invoke;
pub(crate) mod jobs;
pub(crate) mod last_check;
pub(crate) mod schedule;
pub(crate) mod spawn;
pub(crate) mod tasks;
pub(crate) mod timers;
