//! Datagrams over WebSocket, one in each binary message, for callers that cannot use UDP.
//!
//! The node only accepts these. Noise protects what they carry, and nothing is granted to a connection as such, so
//! any path and any origin will do.

mod connection;
mod frames;
mod upgrade;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use grano_transport::Address;
use grano_vat::Time;
use mio::Token;
use socket2::Socket;
use tracing::debug;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use self::connection::Connection;
use crate::stats::Counters;

/// What one turn reads from one connection. The shortest message takes 6 of these.
const TURN_BYTES: usize = 32 << 10;
/// About what the kernel keeps for a quiet connection.
const SOCKET_BYTES: usize = 4 << 10;
/// While all their buffers take this much, none queues more, and those that carry no link make room.
const MAX_BUFFERED: usize = 64 << 20;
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
    /// Each, by a time that is not after its deadline.
    deadlines: BTreeSet<(Time, Token)>,
    /// How many there may be.
    room: usize,
    buffered: usize,
    scratch: Vec<u8>,
    frames: Vec<u8>,
    counters: Arc<Counters>,
}

/// A connection to the node's port that began with an HTTP request. It is still registered under its token.
pub(crate) struct Upgrade {
    pub(crate) token: Token,
    pub(crate) socket: Socket,
    pub(crate) remote: SocketAddr,
}

impl WebSockets {
    pub(crate) fn new(counters: Arc<Counters>) -> Self {
        let (connections, tokens, unproven, ready, deadlines, room, buffered, frames) = Default::default();
        let scratch = vec![0; TURN_BYTES];
        Self { connections, tokens, unproven, ready, deadlines, room, buffered, scratch, frames, counters }
    }

    pub(crate) fn len(&self) -> usize {
        self.connections.len()
    }

    /// What they take, here and in the kernel.
    pub(crate) fn bytes(&self) -> usize {
        self.len() * SOCKET_BYTES + self.buffered
    }

    /// Beyond `room` connections the oldest unproven one goes, so idlers cannot lock others out.
    pub(crate) fn add(&mut self, now: Time, Upgrade { token, socket, remote }: Upgrade, room: usize) {
        if let Some(&earlier) = self.tokens.get(&remote) {
            self.close(earlier, "its address has connected again");
        }
        self.room = room;
        if let Some(&oldest) = self.unproven.first().filter(|_| self.len() >= room) {
            self.close(oldest, "too many connections at once");
        }
        self.connections.insert(token, Connection::new(socket, remote, now + UNPROVEN).into());
        self.deadlines.insert((now + UNPROVEN, token));
        self.tokens.insert(remote, token);
        self.unproven.insert(token);
        self.ready.insert(token);
    }

    /// Notes an event. Returns whether it was for one of these connections.
    pub(crate) fn notice(&mut self, token: Token, has_hung_up: bool) -> bool {
        let Some(connection) = self.connections.get_mut(&token) else { return false };
        connection.has_hung_up |= has_hung_up;
        self.ready.insert(token);
        true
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
        let may_open = self.len() <= self.room;
        let (connection, mut datagrams) = (self.connections.get_mut(&token)?, Vec::new());
        self.buffered -= connection.bytes();
        let (result, remote) =
            (connection.serve(&mut self.scratch, may_open, &mut datagrams), connection.remote);
        self.buffered += connection.bytes();
        let is_unproven = self.unproven.contains(&token);
        if !datagrams.is_empty() && !is_unproven {
            connection.deadline = now + SILENT;
        }
        match result {
            Ok(_) if is_unproven && connection.bytes() > 0 && self.buffered > MAX_BUFFERED => {
                self.close(token, "too much has come in part")
            }
            Ok(has_more) => self.ready.extend(has_more.then_some(token)),
            Err(why) => self.close(token, &why),
        }
        self.counters.received(datagrams.len(), datagrams.iter().map(Vec::len).sum());
        Some((Address::of_websocket(remote), datagrams))
    }

    /// Notes that a connection has brought data for a link.
    pub(crate) fn prove(&mut self, now: Time, token: Token) {
        if self.unproven.remove(&token) {
            self.connections.get_mut(&token).into_iter().for_each(|it| it.deadline = now + SILENT);
        }
    }

    /// Sends `bytes` as datagrams of `size`. They may be lost.
    pub(crate) fn send(&mut self, remote: SocketAddr, bytes: &[u8], size: usize) {
        let connection = self.tokens.get(&remote).and_then(|token| self.connections.get_mut(token));
        let is_short = self.buffered > MAX_BUFFERED;
        let Some(connection) = connection.filter(|it| it.is_open() && it.has_room(is_short)) else { return };
        self.frames.clear();
        for datagram in bytes.chunks(size).filter(|it| it.len() <= grano_transport::WEBSOCKET_SIZE) {
            frames::write(OpCode::Data(Data::Binary), datagram, &mut self.frames);
            self.counters.sent(1, datagram.len());
        }
        self.buffered -= connection.bytes();
        connection.write(&self.frames);
        self.buffered += connection.bytes();
    }

    /// Closes those that are past their deadline.
    pub(crate) fn tidy(&mut self, now: Time) {
        while let Some(&(_, token)) = self.deadlines.first().filter(|(listed, _)| *listed <= now) {
            self.deadlines.pop_first();
            let connection = self.connections.get_mut(&token).expect("a listed connection exists");
            if connection.deadline <= now {
                self.close(token, "it carries no link");
            } else {
                connection.listed = connection.deadline;
                self.deadlines.insert((connection.listed, token));
            }
        }
    }

    fn close(&mut self, token: Token, why: &str) {
        let Some(connection) = self.connections.remove(&token) else { return };
        debug!(address = %connection.remote, why, "connection over WebSocket ended");
        self.counters.handshakes_failed.add(usize::from(!connection.is_open()));
        self.buffered -= connection.bytes();
        self.deadlines.remove(&(connection.listed, token));
        self.tokens.remove(&connection.remote);
        self.unproven.remove(&token);
        self.ready.remove(&token);
    }
}
