//! Carries links over QUIC.
//!
//! `transport` has the endpoint and its routes, and `connection` one connection's life. A small batch travels
//! in datagrams, as `pieces` that parity protects. A large one, or one that was lost, gets a stream of its own.

mod claim;
mod congestion;
mod connection;
mod inbound;
mod outbound;
mod pieces;
mod randomness;
mod route;
mod settings;
mod socket;
mod tls;
mod transport;

pub(crate) use self::socket::Socket;
pub(crate) use self::transport::QuicTransport;
