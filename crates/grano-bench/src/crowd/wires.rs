//! The sockets of one thread's clients.

use std::collections::HashMap;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use grano_client::seam::Place;
use mio::net::{TcpStream, UdpSocket};
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use tungstenite::handshake::MidHandshake;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientHandshake, Error, HandshakeError, Message, WebSocket};

/// The first client's address. Each has its own, so one socket serves them all.
const FIRST_ADDRESS: u32 = Ipv4Addr::new(127, 1, 0, 1).to_bits();
pub const MOST_CLIENTS: u32 = 1 << 23;
const READS: usize = 16;
/// What a WebSocket keeps while it opens.
const EARLY_DATAGRAMS: usize = 4;

/// The kernel takes milliseconds to find a port once half of an address's are in use.
const WEBSOCKETS_AT_ADDRESS: u32 = 4096;

/// Takes a client's number, where a datagram came from, and its bytes.
pub type Take<'a> = &'a mut dyn FnMut(u32, Place, &[u8]);

pub trait Wires {
    /// Where a hint leads, if it is for these.
    fn resolve(&self, hint: &str) -> Option<Place>;
    /// It may be lost.
    fn send(&mut self, client: u32, to: Place, datagram: Vec<u8>);
    fn read(&mut self, token: Token, take: Take<'_>);
}

pub struct Udp {
    socket: UdpSocket,
    state: UdpSocketState,
    buffer: Vec<u8>,
}

impl Udp {
    pub fn new(registry: &Registry) -> io::Result<Self> {
        let mut socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), 64 << 20)?;
        registry.register(&mut socket, Token(0), Interest::READABLE)?;
        Ok(Self { socket, state, buffer: vec![0; READS << 16] })
    }
}

impl Wires for Udp {
    fn resolve(&self, hint: &str) -> Option<Place> {
        hint.parse().ok().map(|address: SocketAddr| (address.ip().to_string(), address.port()))
    }

    fn send(&mut self, client: u32, (host, port): Place, datagram: Vec<u8>) {
        let Ok(ip) = host.parse() else { return };
        let (destination, src_ip) =
            (SocketAddr::new(ip, port), Some(Ipv4Addr::from_bits(FIRST_ADDRESS + client).into()));
        let transmit = Transmit { destination, ecn: None, contents: &datagram, segment_size: None, src_ip };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
    }

    fn read(&mut self, _: Token, take: Take<'_>) {
        let mut reads = [RecvMeta::default(); READS];
        loop {
            let mut buffers: Vec<_> = self.buffer.chunks_mut(1 << 16).map(IoSliceMut::new).collect();
            let Ok(count) = self.state.recv((&self.socket).into(), &mut buffers, &mut reads) else { return };
            for (buffer, read) in buffers.iter().zip(&reads[..count]) {
                let Some(IpAddr::V4(to)) = read.dst_ip.filter(IpAddr::is_loopback) else { continue };
                for datagram in buffer[..read.len].chunks(read.stride.max(1)) {
                    let from = (read.addr.ip().to_string(), read.addr.port());
                    take(to.to_bits().wrapping_sub(FIRST_ADDRESS), from, datagram);
                }
            }
        }
    }
}

pub struct WebSockets {
    registry: Registry,
    tokens: HashMap<(u32, String), Token>,
    connections: HashMap<Token, Connection>,
    last_token: Token,
}

struct Connection {
    client: u32,
    url: String,
    /// It is `None` only after a failure.
    phase: Option<Phase>,
    early: Vec<Vec<u8>>,
}

enum Phase {
    Connecting(TcpStream),
    Upgrading(MidHandshake<ClientHandshake<TcpStream>>),
    Open(WebSocket<TcpStream>),
}

impl WebSockets {
    pub fn new(registry: Registry) -> Self {
        Self { registry, tokens: HashMap::new(), connections: HashMap::new(), last_token: Token(0) }
    }

    fn dial(&mut self, client: u32, url: String) -> Option<Token> {
        let mut stream = connect(client, url.strip_prefix("ws://")?.split('/').next()?.parse().ok()?).ok()?;
        stream.set_nodelay(true).ok()?;
        self.last_token.0 += 1;
        self.registry.register(&mut stream, self.last_token, Interest::READABLE | Interest::WRITABLE).ok()?;
        self.tokens.insert((client, url.clone()), self.last_token);
        let connection =
            Connection { client, url, phase: Some(Phase::Connecting(stream)), early: Vec::new() };
        self.connections.insert(self.last_token, connection);
        Some(self.last_token)
    }
}

/// Many share an address, as behind a proxy.
fn connect(client: u32, to: SocketAddr) -> io::Result<TcpStream> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None)?;
    let own = Ipv4Addr::from_bits(FIRST_ADDRESS + client / WEBSOCKETS_AT_ADDRESS);
    net::bind(&socket, &SocketAddr::from((own, 0)))?;
    match net::connect(&socket, &to) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(TcpStream::from_std(socket.into())),
        Err(error) => Err(error.into()),
    }
}

impl Wires for WebSockets {
    fn resolve(&self, hint: &str) -> Option<Place> {
        hint.starts_with("ws://").then(|| (hint.into(), 0))
    }

    fn send(&mut self, client: u32, (url, _): Place, datagram: Vec<u8>) {
        let key = (client, url);
        let token = self.tokens.get(&key).copied().or_else(|| self.dial(client, key.1));
        let Some(connection) = token.and_then(|token| self.connections.get_mut(&token)) else { return };
        if let Some(Phase::Open(socket)) = &mut connection.phase {
            let _ = socket.send(Message::binary(datagram));
        } else {
            connection.early.push(datagram);
            connection.early.drain(..connection.early.len().saturating_sub(EARLY_DATAGRAMS));
        }
    }

    fn read(&mut self, token: Token, take: Take<'_>) {
        if self.connections.get_mut(&token).is_some_and(|it| it.serve(take).is_none()) {
            self.connections.remove(&token).map(|it| self.tokens.remove(&(it.client, it.url)));
        }
    }
}

impl Connection {
    /// Returns `None` once it has ended.
    fn serve(&mut self, take: Take<'_>) -> Option<()> {
        let config = WebSocketConfig::default().read_buffer_size(2 << 10);
        let socket = match self.phase.take()? {
            Phase::Connecting(stream) => {
                tungstenite::client::client_with_config(&self.url, stream, Some(config)).map(|it| it.0)
            }
            Phase::Upgrading(handshake) => handshake.handshake().map(|it| it.0),
            Phase::Open(socket) => Ok(socket),
        };
        let mut socket = match socket {
            Ok(socket) => socket,
            Err(HandshakeError::Interrupted(it)) => return Some(_ = self.phase.insert(Phase::Upgrading(it))),
            Err(HandshakeError::Failure(_)) => return None,
        };
        std::mem::take(&mut self.early).into_iter().for_each(|it| _ = socket.write(Message::binary(it)));
        let _ = socket.flush();
        loop {
            match socket.read() {
                Ok(Message::Binary(datagram)) => take(self.client, (self.url.clone(), 0), &datagram),
                Ok(_) => {}
                Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => break,
                Err(_) => return None,
            }
        }
        self.phase = Some(Phase::Open(socket));
        Some(())
    }
}
