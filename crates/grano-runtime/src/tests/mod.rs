//! Real nodes on loopback.

mod connections;
mod datagrams;
mod driver;
mod relay;
mod support;
mod threads;
mod websockets;
