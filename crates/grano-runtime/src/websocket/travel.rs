//! Connections that go to another worker with their links, or on to another node.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use grano_transport::Address;
use grano_vat::Time;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use tracing::warn;

use super::WebSockets;
use super::connection::Connection;
use crate::stats::Counters;

/// Another worker, which sends datagrams of `size` for this one.
pub(crate) trait Writer: Send + Sync {
    fn write(&self, address: Address, bytes: &[u8], size: usize);
}

/// A connection between two workers.
pub(crate) struct Travelling {
    pub(crate) remote: SocketAddr,
    pub(crate) token: Token,
    /// Absent if it has closed meanwhile.
    connection: Option<Box<Connection>>,
}

impl WebSockets {
    /// For a further worker.
    pub(crate) fn sibling(&self, registry: &Registry, counters: Arc<Counters>) -> io::Result<Self> {
        Ok(Self { buffered: self.buffered.clone(), ..Self::new(registry, None, counters)? })
    }

    /// Takes out the connection from there, if this worker has it. Its output goes to `worker` until it is back.
    pub(crate) fn send_away(
        &mut self,
        now: Time,
        remote: SocketAddr,
        worker: Arc<dyn Writer>,
    ) -> Option<Travelling> {
        let token = *self.tokens.get(&remote)?;
        self.prove(now, token);
        self.away.insert(remote, (token, worker));
        Some(self.give_up(remote, token))
    }

    pub(crate) fn give_up(&mut self, remote: SocketAddr, token: Token) -> Travelling {
        let connection = self.remove(token);
        connection.iter().for_each(|it| _ = self.registry.deregister(&mut SourceFd(&it.socket.as_raw_fd())));
        Travelling { remote, token, connection }
    }

    /// Returns whether it is still open.
    pub(crate) fn adopt(&mut self, Travelling { remote, token, connection }: Travelling) -> bool {
        if self.away.get(&remote).is_some_and(|it| it.0 == token) {
            self.away.remove(&remote);
        }
        // If its address has connected again, the later one is the live one.
        match self.tokens.get(&remote) {
            Some(&earlier) if earlier < token => self.close(earlier, "its address has connected again"),
            Some(_) => return false,
            None => {}
        }
        let (Some(connection), interest) = (connection, Interest::READABLE | Interest::WRITABLE) else {
            return false;
        };
        // That reports any input and room that it has now.
        if self.registry.register(&mut SourceFd(&connection.socket.as_raw_fd()), token, interest).is_err() {
            return false;
        }
        self.buffered.change(0, connection.bytes());
        self.deadlines.insert((connection.listed, token));
        self.tokens.insert(remote, token);
        self.connections.insert(token, connection);
        true
    }

    /// At a further worker: those that have closed since the last call.
    pub(crate) fn take_closed(&mut self) -> impl Iterator<Item = Token> {
        self.closed.drain(..)
    }

    pub(super) fn pass_on(&mut self, token: Token, addresses: Vec<String>) {
        let Travelling { connection, .. } = self.give_up(self.connections[&token].remote, token);
        if let Some((connection, usher)) = connection.zip(self.usher.as_mut())
            && let Err(error) = usher.pass_on(connection.socket, &connection.input, addresses)
        {
            warn!(%error, "cannot pass a WebSocket on to its node");
        }
    }
}
