//! Runs a [`grano_core::Core`] on worker threads, and carries its links over mutually authenticated TLS 1.3.
//!
//! Programs use this crate through `grano::Node`. It needs Linux. `docs/network.md` describes the transport,
//! the dial policy and the limits.

mod address;
mod config;
mod connection;
mod crew;
mod demand;
mod dial;
mod driver;
mod env;
mod framing;
mod jam;
mod loss;
mod nap;
mod network;
mod pacing;
mod poller;
mod randomness;
mod route;
mod seat;
mod stats;
mod strain;
mod stream;
mod tcp;
#[cfg(test)]
mod tests;
mod timers;
mod tls;
mod worker;

pub use address::DialPolicy;
pub use config::NetConfig;
pub use driver::Driver;
pub use stats::NetStats;
pub use timers::Sleep;
