//! Workloads, fault injection, the checker and microbenchmarks for grano.

pub mod conditions;
pub mod micro;
