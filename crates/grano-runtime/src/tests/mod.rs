//! Real nodes on loopback.

mod connections;
mod crew;
mod datagrams;
mod driver;
mod relay;
pub(crate) mod support;
mod threads;
mod vigils;
mod websockets;
