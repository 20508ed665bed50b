//! Datagrams over WebSocket, one in each binary message, for callers that cannot use UDP.
//!
//! The node only accepts these. Noise protects what they carry, and nothing is granted to a connection as such, so
//! any path and any origin will do.

mod connection;
mod frames;
mod travel;
mod upgrade;
mod usher;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use grano_transport::Address;
use grano_vat::Time;
use mio::{Registry, Token};
use socket2::Socket;
use tracing::debug;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use self::connection::{Connection, End};
pub(crate) use self::travel::{Travelling, Writer};
pub(crate) use self::usher::Usher;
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
    /// Those that further workers have.
    away: HashMap<SocketAddr, (Token, Arc<dyn Writer>)>,
    /// Those that have closed at this one, if it is a further one.
    closed: Vec<Token>,
    /// The first worker's.
    usher: Option<Usher>,
    buffered: Buffered,
    registry: Registry,
    scratch: Vec<u8>,
    frames: Vec<u8>,
    counters: Arc<Counters>,
}

/// What the buffers of every worker's connections take.
#[derive(Clone, Default)]
struct Buffered(Arc<AtomicUsize>);

impl Buffered {
    fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    fn change(&self, before: usize, after: usize) {
        if before != after {
            self.0.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }
}

/// A connection to the node's port that began with an HTTP request. It is still registered under its token.
pub(crate) struct Upgrade {
    pub(crate) token: Token,
    pub(crate) socket: Socket,
    pub(crate) remote: SocketAddr,
}

impl WebSockets {
    pub(crate) fn new(
        registry: &Registry,
        usher: Option<Usher>,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let (connections, tokens, unproven, ready, deadlines, room, away, closed, buffered, frames) =
            Default::default();
        let (registry, scratch) = (registry.try_clone()?, vec![0; TURN_BYTES]);
        Ok(Self {
            connections,
            tokens,
            unproven,
            ready,
            deadlines,
            room,
            away,
            closed,
            usher,
            buffered,
            registry,
            scratch,
            frames,
            counters,
        })
    }

    /// The node's sockets for WebSockets.
    pub(crate) fn len(&self) -> usize {
        self.connections.len() + self.away.len() + self.usher.as_ref().map_or(0, Usher::sockets)
    }

    /// At the first worker: whether any worker has a connection from there.
    pub(crate) fn has(&self, remote: SocketAddr) -> bool {
        self.tokens.contains_key(&remote) || self.away.contains_key(&remote)
    }

    /// What they take, here and in the kernel.
    pub(crate) fn bytes(&self) -> usize {
        self.len() * SOCKET_BYTES + self.buffered.get()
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
        let mut doorman = |wanted: Option<_>| {
            let usher = self.usher.as_mut().filter(|_| may_open).ok_or(upgrade::FULL)?;
            match wanted.and_then(|wanted| usher.find(wanted)) {
                // Under an even load they take less, and the rest is kept for this node's own pages.
                Some(_) if usher.sockets() > self.room / 3 * 2 => Err(upgrade::FULL),
                addresses => Ok(addresses),
            }
        };
        let (before, remote) = (connection.bytes(), connection.remote);
        let result = connection.serve(&mut self.scratch, &mut doorman, &mut datagrams);
        self.buffered.change(before, connection.bytes());
        let is_unproven = self.unproven.contains(&token);
        if !datagrams.is_empty() && !is_unproven {
            connection.deadline = now + SILENT;
        }
        match result {
            Ok(_) if is_unproven && connection.bytes() > 0 && self.buffered.get() > MAX_BUFFERED => {
                self.close(token, "too much has come in part")
            }
            Ok(has_more) => self.ready.extend(has_more.then_some(token)),
            Err(End::Closed(why)) => self.close(token, &why),
            Err(End::Misdirected(addresses)) => self.pass_on(token, addresses),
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

    /// Sends `bytes` as datagrams of `size`. They may be lost. Returns whether it knows where that connection is.
    pub(crate) fn send(&mut self, remote: SocketAddr, bytes: &[u8], size: usize) -> bool {
        let Some(connection) = self.tokens.get(&remote).and_then(|token| self.connections.get_mut(token))
        else {
            return self
                .away
                .get(&remote)
                .map(|(_, worker)| worker.write(Address::of_websocket(remote), bytes, size))
                .is_some();
        };
        if !connection.is_open() || !connection.has_room(self.buffered.get() > MAX_BUFFERED) {
            return true;
        }
        self.frames.clear();
        for datagram in bytes.chunks(size).filter(|it| it.len() <= grano_transport::WEBSOCKET_SIZE) {
            frames::write(OpCode::Data(Data::Binary), datagram, &mut self.frames);
            self.counters.sent(1, datagram.len());
        }
        let before = connection.bytes();
        connection.write(&self.frames);
        self.buffered.change(before, connection.bytes());
        true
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
        let Some(connection) = self.remove(token) else { return };
        debug!(address = %connection.remote, why, "connection over WebSocket ended");
        self.counters.handshakes_failed.add(usize::from(!connection.is_open()));
        self.closed.extend(self.usher.is_none().then_some(token));
    }

    fn remove(&mut self, token: Token) -> Option<Box<Connection>> {
        let connection = self.connections.remove(&token)?;
        self.buffered.change(connection.bytes(), 0);
        self.deadlines.remove(&(connection.listed, token));
        self.tokens.remove(&connection.remote);
        self.unproven.remove(&token);
        self.ready.remove(&token);
        Some(connection)
    }
}
