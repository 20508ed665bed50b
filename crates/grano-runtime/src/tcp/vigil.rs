//! A *vigil* tells one node that another's process has ended. It is a TCP connection on which nothing is sent.
//!
//! Refusals cannot tell that, since a firewall gives the same. But a firewall rejects only what is sent, and then with
//! a reset. An orderly close comes from the kernel of the other end, as it frees a process's sockets. A node that
//! merely drops a vigil resets it. A proxy closes in an orderly way too, so no vigil is kept through one.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use grano_vat::{Contact, PublicKey, SecretKey, Vat};
use parking_lot::Mutex;
use socket2::Socket;

use super::framing;
use super::identify::{PATIENCE, Until};
use super::tls::{Tls, proven_key};

/// It stands in place of a hello. The answer adds the port that the connection is seen to come from.
pub(super) const VIGIL: &[u8] = b"vigil";
/// A router may forget a connection that has been idle for longer.
const LONGEST: Duration = Duration::from_secs(120);

pub(super) fn answer(from: SocketAddr) -> Vec<u8> {
    [VIGIL, &from.port().to_be_bytes()].concat()
}

/// The vigils that other nodes keep over this one: one each, for as long as they have a link.
#[derive(Default)]
pub(super) struct Watchers(HashMap<PublicKey, Socket>);

impl Watchers {
    pub(super) fn add(&mut self, node: PublicKey, socket: Socket) {
        self.0.insert(node, socket).into_iter().for_each(reset);
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn tidy(&mut self, vat: &Vat) {
        // A node that shuts down ends its links before it closes its sockets.
        let is_unwanted = |node: &PublicKey| {
            let has_link = vat.links().open_link(node).is_some();
            !has_link && !vat.links().is_closing()
        };
        self.0.extract_if(|node, _| is_unwanted(node)).for_each(|(_, it)| reset(it));
    }
}

fn reset(socket: Socket) {
    let _ = socket.set_linger(Some(Duration::ZERO));
}

/// How a vigil has turned out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VigilOutcome {
    /// The node's process has ended, or has shut the node down.
    Ended,
    /// It was kept for a while, and says nothing of the node.
    Over,
    /// TCP does not get through, or only by a proxy.
    Impossible,
}

/// A vigil on a thread of its own. Dropping it ends that.
pub struct Vigil(Arc<Mutex<Option<TcpStream>>>);

impl Vigil {
    /// It dials the node's addresses regardless of the dial policy, so that node must be a trusted one.
    pub fn keep(key: SecretKey, node: Contact, done: impl FnOnce(VigilOutcome) + Send + 'static) -> Self {
        let shared = Arc::new(Mutex::new(None));
        let handle = Arc::downgrade(&shared);
        let watch = move || {
            let direct = node.hints.iter().filter(|hint| !hint.starts_with("via:") && !hint.contains("://"));
            let mut addresses = direct.filter_map(|hint| hint.to_socket_addrs().ok()).flatten().take(8);
            let mut stream = addresses.find_map(|address| begin(&key, node.key, address).ok())?;
            *handle.upgrade()?.lock() = Some(stream.try_clone().ok()?);
            stream.set_read_timeout(Some(LONGEST)).ok()?;
            let is_closed =
                stream.read_exact(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::UnexpectedEof);
            // The drop below looks the same.
            Some(if is_closed && handle.strong_count() > 0 {
                VigilOutcome::Ended
            } else {
                VigilOutcome::Over
            })
        };
        let work = move || done(watch().unwrap_or(VigilOutcome::Impossible));
        let _ = std::thread::Builder::new().name("grano-vigil".into()).spawn(work);
        Self(shared)
    }
}

impl Drop for Vigil {
    fn drop(&mut self) {
        let stream = std::mem::take(&mut self.0).lock().take();
        stream.map(|stream| stream.shutdown(Shutdown::Both));
    }
}

fn begin(key: &SecretKey, node: PublicKey, address: SocketAddr) -> io::Result<TcpStream> {
    let mut socket = Until(TcpStream::connect_timeout(&address, PATIENCE)?, Instant::now() + PATIENCE);
    let mut tls = Tls::new(key).and_then(|tls| tls.client()).map_err(io::Error::other)?;
    tls.complete_io(&mut socket)?;
    let rustls::Connection::Client(tls) =
        (proven_key(&tls) == Some(node)).then_some(&mut tls).ok_or(ErrorKind::InvalidData)?
    else {
        unreachable!("it was made as a client")
    };
    let record = |bytes: &[u8]| [&framing::prefix(bytes.len()), bytes].concat();
    // A proxy dials from a port of its own.
    let expected = record(&answer(socket.0.local_addr()?));
    let (mut stream, mut answered) = (rustls::Stream::new(tls, &mut socket), vec![0; expected.len()]);
    stream.write_all(&record(VIGIL))?;
    stream.read_exact(&mut answered)?;
    if answered == expected { Ok(socket.0) } else { Err(ErrorKind::InvalidData.into()) }
}
