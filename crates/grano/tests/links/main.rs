//! Links on crowded and unkind networks, through the public API.

mod crowds;
mod full;
mod machine;
mod names;
mod nameserver;
#[cfg(feature = "ledger")]
mod nat;
#[cfg(feature = "ledger")]
mod reach;
#[cfg(feature = "ledger")]
mod relays;
mod routes;
mod support;
#[cfg(feature = "ledger")]
mod tickets;
#[cfg(feature = "ledger")]
mod vigils;
