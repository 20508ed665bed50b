//! Carries links over TLS on TCP.

mod connection;
mod framing;
mod listener;
pub(crate) mod loss;
mod randomness;
mod route;
pub(crate) mod socket;
mod stream;
mod tls;
mod transport;

pub(crate) use self::listener::Listener;
pub(crate) use self::transport::TcpTransport;
