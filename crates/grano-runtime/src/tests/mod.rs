//! Real nodes on loopback.

mod connections;
mod driver;
mod relay;
mod support;
mod threads;
