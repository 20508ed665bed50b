//! Carries links over TLS on TCP, where datagrams do not get through.

mod cipher;
mod connection;
mod flight;
mod framing;
mod identify;
mod portion;
mod randomness;
mod stream;
mod tls;
mod transport;

pub use self::identify::Identifier;
pub(crate) use self::transport::{Change, TcpTransport};
