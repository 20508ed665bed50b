//! Finding out which node listens at an address. Datagrams need its key beforehand, and TLS does not.

use std::io::{self, Read, Write};
use std::net::{IpAddr, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use grano_vat::{PublicKey, Reach, SecretKey};

use super::tls::{Tls, proven_key};

pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// Strangers choose the hints, and each takes a thread.
const AT_ONCE: usize = 16;

/// Asks who is there, under a key that is used for nothing else.
pub struct Identifier(Arc<dyn Fn(IpAddr, Reach) -> bool + Send + Sync>);

impl Identifier {
    /// It dials only the addresses that pass `may_dial`, which may block.
    pub fn new(may_dial: impl Fn(IpAddr, Reach) -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(may_dial))
    }

    /// Calls `found` from another thread, or drops it if no node answers.
    pub fn identify(&self, hint: String, reach: Reach, found: impl FnOnce(PublicKey) + Send + 'static) {
        let may_dial = self.0.clone();
        if Arc::strong_count(&may_dial) <= AT_ONCE + 1 {
            let work = move || identify(&hint, &|ip| may_dial(ip, reach)).map(found);
            let _ = std::thread::Builder::new().name("grano-identify".into()).spawn(work);
        }
    }
}

fn identify(hint: &str, may_dial: &dyn Fn(IpAddr) -> bool) -> Option<PublicKey> {
    let mut addresses = hint.to_socket_addrs().ok()?.filter(|it| may_dial(it.ip())).take(2);
    let stream = addresses.find_map(|address| TcpStream::connect_timeout(&address, PATIENCE).ok())?;
    let mut connection = Tls::new(&SecretKey::from_seed(rand::random())).ok()?.client().ok()?;
    connection.complete_io(&mut Until(stream, Instant::now() + PATIENCE)).ok()?;
    proven_key(&connection)
}

/// A stream that cannot be read after a deadline. What a handshake writes fits its buffer.
pub(super) struct Until(pub TcpStream, pub Instant);

impl Read for Until {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // A timeout of zero is an error.
        self.0.set_read_timeout(Some(self.1.saturating_duration_since(Instant::now())))?;
        self.0.read(buffer)
    }
}

impl Write for Until {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
