//! Runs the expected failure of each known issue. This crate's README says how to add and remove one.

pub mod list;
pub mod sandbox;
