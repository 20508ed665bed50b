//! The ledger as its users see it: real folders, real threads and the real clock.

mod bounds;
mod cluster;
mod damage;
mod files;
mod flushes;
mod folder;
mod group;
mod panics;
mod records;
mod repair;
mod rows;
mod sweep;
