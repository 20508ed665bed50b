//! Links on crowded and unkind networks, through the public API.

mod crowds;
mod machine;
mod names;
mod nameserver;
mod routes;
mod support;
#[cfg(feature = "ledger")]
mod tickets;
