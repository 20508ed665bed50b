//! Carries links over TLS on TCP, where datagrams do not get through.

mod cipher;
mod connection;
mod flight;
mod framing;
mod identify;
mod pauses;
mod portion;
mod randomness;
mod stream;
mod tls;
mod transport;
mod travel;
mod vigil;

pub use self::identify::Identifier;
pub(crate) use self::transport::{Change, TcpTransport};
pub(crate) use self::travel::{LentStreams, Travelling};
pub use self::vigil::{Vigil, VigilOutcome};
