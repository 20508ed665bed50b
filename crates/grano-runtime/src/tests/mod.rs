//! Real nodes on loopback.

mod connections;
mod datagrams;
mod driver;
mod pool;
mod relay;
mod support;
mod threads;
