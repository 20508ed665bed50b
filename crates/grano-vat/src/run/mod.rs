//! Choosing jobs, and running them.

pub(crate) mod commands;
pub(crate) mod cores;
pub(crate) mod ending;
pub(crate) mod invoke;
pub(crate) mod jobs;
pub(crate) mod last_check;
pub(crate) mod schedule;
pub(crate) mod shifts;
pub(crate) mod spawn;
pub(crate) mod tasks;
pub(crate) mod throttle;
pub(crate) mod timers;
pub(crate) mod visits;

pub(crate) use self::commands::Command;
pub(crate) use self::cores::Cores;
pub(crate) use self::jobs::Effect;
pub(crate) use self::schedule::Tenant;
