//! Real nodes on loopback.

mod connections;
mod crew;
mod datagrams;
mod driver;
mod relay;
mod starved;
mod streams;
pub(crate) mod support;
mod threads;
mod vigils;
mod websockets;
