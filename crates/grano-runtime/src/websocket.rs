//! Datagrams over WebSocket, one in each binary message, for callers that cannot use UDP.
//!
//! The node only accepts these. Noise protects what they carry, and nothing is granted to a connection as such, so
//! any path and any origin will do.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use grano_transport::Address;
use grano_vat::Time;
use mio::Token;
use socket2::Socket;
use tracing::debug;
use tungstenite::handshake::MidHandshake;
use tungstenite::handshake::server::{NoCallback, ServerHandshake};
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{Error, HandshakeError, Message, WebSocket};

use crate::stats::Counters;

const MAX_DATAGRAM: usize = 64 << 10;
/// Datagrams beyond this are dropped, as by a router, so that the transport slows down.
const MAX_QUEUED: usize = 256 << 10;
const READ_SIZE: usize = 8 << 10;
/// What one turn reads from one connection. Each message counts for a little besides.
const TURN_BYTES: usize = 128 << 10;
const MESSAGE_COST: usize = 1 << 10;
/// How long a connection stays: until it first carries a link, and in silence after that.
const UNPROVEN: Duration = Duration::from_secs(20);
const SILENT: Duration = Duration::from_secs(90);

pub(crate) struct WebSockets {
    connections: HashMap<Token, Box<Connection>>,
    tokens: HashMap<SocketAddr, Token>,
    /// Those that have yet to carry a link, oldest first.
    unproven: BTreeSet<Token>,
    /// Those that may have input or room.
    ready: BTreeSet<Token>,
    counters: Arc<Counters>,
}

struct Connection {
    remote: SocketAddr,
    /// It is `None` only after a failure.
    phase: Option<Phase>,
    deadline: Time,
}

enum Phase {
    Upgrading(MidHandshake<ServerHandshake<Stream, NoCallback>>),
    Open(WebSocket<Stream>),
}

/// A connection to the node's port that began with an HTTP request. It is still registered under its token.
pub(crate) struct Upgrade {
    pub(crate) token: Token,
    pub(crate) socket: Socket,
    pub(crate) remote: SocketAddr,
}

impl WebSockets {
    pub(crate) fn new(counters: Arc<Counters>) -> Self {
        let (connections, tokens, unproven, ready) = Default::default();
        Self { connections, tokens, unproven, ready, counters }
    }

    pub(crate) fn len(&self) -> usize {
        self.connections.len()
    }

    /// Beyond `most` connections the oldest unproven one goes, so idlers cannot lock others out.
    pub(crate) fn add(&mut self, now: Time, Upgrade { token, socket, remote }: Upgrade, most: Room) {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_SIZE)
            .write_buffer_size(MAX_DATAGRAM)
            .max_write_buffer_size(MAX_QUEUED)
            .max_message_size(Some(MAX_DATAGRAM))
            .max_frame_size(Some(MAX_DATAGRAM));
        let stream = Stream { socket, allowance: 0 };
        let phase = Some(Phase::Upgrading(ServerHandshake::start(stream, NoCallback, Some(config))));
        if let Some(&earlier) = self.tokens.get(&remote) {
            self.close(earlier, "its address has connected again");
        }
        self.connections.insert(token, Connection { remote, phase, deadline: now + UNPROVEN }.into());
        self.tokens.insert(remote, token);
        self.unproven.insert(token);
        self.ready.insert(token);
        if self.len() > most.connections || self.unproven.len() > most.unproven {
            self.close(*self.unproven.first().expect("one was just added"), "too many connections at once");
        }
    }

    /// Notes an event. Returns whether it was for one of these connections.
    pub(crate) fn notice(&mut self, token: Token) -> bool {
        let is_ours = self.connections.contains_key(&token);
        self.ready.extend(is_ours.then_some(token));
        is_ours
    }

    pub(crate) fn has_input(&self) -> bool {
        !self.ready.is_empty()
    }

    /// The connections to [`Self::serve`] in this turn.
    pub(crate) fn take_ready(&mut self) -> BTreeSet<Token> {
        std::mem::take(&mut self.ready)
    }

    /// Writes what has waited for room, and reads for one turn.
    pub(crate) fn serve(&mut self, now: Time, token: Token) -> Option<(Address, Vec<Vec<u8>>)> {
        let (connection, mut datagrams) = (self.connections.get_mut(&token)?, Vec::new());
        let (result, remote) = (connection.serve(&mut datagrams), connection.remote);
        if !datagrams.is_empty() && !self.unproven.contains(&token) {
            connection.deadline = now + SILENT;
        }
        match result {
            Ok(has_more) => self.ready.extend(has_more.then_some(token)),
            Err(error) => self.close(token, &error.to_string()),
        }
        self.counters.received(datagrams.len(), datagrams.iter().map(Vec::len).sum());
        Some((Address::of_websocket(remote), datagrams))
    }

    /// Notes that a connection has brought data for a link.
    pub(crate) fn prove(&mut self, now: Time, token: Token) {
        if let Some(connection) = self.connections.get_mut(&token).filter(|_| self.unproven.remove(&token)) {
            connection.deadline = now + SILENT;
        }
    }

    /// Sends `bytes` as datagrams of `size`. They may be lost.
    pub(crate) fn send(&mut self, remote: SocketAddr, bytes: &[u8], size: usize) {
        let Some(&token) = self.tokens.get(&remote) else { return };
        let Some(Phase::Open(socket)) = self.connections.get_mut(&token).and_then(|it| it.phase.as_mut())
        else {
            return;
        };
        // Reading finds out why a write has failed, if it was for more than a lack of room.
        for datagram in bytes.chunks(size).filter(|it| it.len() <= grano_transport::WEBSOCKET_SIZE) {
            if !matches!(socket.write(Message::binary(datagram.to_vec())), Err(Error::WriteBufferFull(_))) {
                self.counters.sent(1, datagram.len());
            }
        }
        let _ = socket.flush();
    }

    /// Closes those that are past their deadline.
    pub(crate) fn tidy(&mut self, now: Time) {
        let late = self.connections.iter().filter(|(_, it)| it.deadline <= now).map(|(token, _)| *token);
        late.collect::<Vec<_>>().into_iter().for_each(|token| self.close(token, "it carries no link"));
    }

    fn close(&mut self, token: Token, why: &str) {
        let Some(connection) = self.connections.remove(&token) else { return };
        debug!(address = %connection.remote, why, "connection over WebSocket ended");
        self.counters.handshakes_failed.add(usize::from(!matches!(connection.phase, Some(Phase::Open(_)))));
        self.tokens.remove(&connection.remote);
        self.unproven.remove(&token);
        self.ready.remove(&token);
    }
}

/// How many connections there may be: in all, and that have yet to carry a link.
pub(crate) struct Room {
    pub(crate) connections: usize,
    pub(crate) unproven: usize,
}

impl Connection {
    /// Returns whether it may have more input. What came before an error is still good.
    fn serve(&mut self, datagrams: &mut Vec<Vec<u8>>) -> Result<bool, Error> {
        if let Some(Phase::Upgrading(mut handshake)) =
            self.phase.take_if(|it| matches!(it, Phase::Upgrading(_)))
        {
            // The library limits a request to half of this.
            handshake.get_mut().get_mut().allowance = TURN_BYTES;
            self.phase = Some(match handshake.handshake() {
                Ok(socket) => Phase::Open(socket),
                Err(HandshakeError::Interrupted(handshake)) => Phase::Upgrading(handshake),
                Err(HandshakeError::Failure(error)) => return Err(error),
            });
        }
        let Some(Phase::Open(socket)) = &mut self.phase else { return Ok(false) };
        let _ = socket.flush();
        socket.get_mut().allowance = TURN_BYTES;
        loop {
            match socket.read() {
                Ok(Message::Binary(datagram)) => datagrams.push(datagram.into()),
                Ok(_) => {}
                Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok(socket.get_ref().allowance == 0);
                }
                Err(error) => return Err(error),
            }
            socket.get_mut().spend(MESSAGE_COST);
        }
    }
}

/// A socket that reads no more than its allowance, since the library reads on until a message is whole.
struct Stream {
    socket: Socket,
    allowance: usize,
}

impl Stream {
    fn spend(&mut self, bytes: usize) {
        self.allowance = self.allowance.saturating_sub(bytes);
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.allowance == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.socket.read(buffer).inspect(|&length| self.spend(length))
    }
}

impl Write for Stream {
    /// The program around this library may not ignore `SIGPIPE`.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.send_with_flags(bytes, libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
