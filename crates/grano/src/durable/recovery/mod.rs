//! Backups, and what a restore or a salvage must close or set aside.

pub(super) mod backup;
pub(super) mod closings;
pub(super) mod salvage;
