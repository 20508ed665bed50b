//! The node's port. Any thread may close it, so that it is free as soon as the node stops.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use parking_lot::Mutex;
use socket2::Socket;

use super::socket;
use crate::wakeup::WAKE;

pub(super) const LISTENER: Token = Token(WAKE.0 + 1);

pub(crate) struct Listener {
    socket: Mutex<Option<Socket>>,
    pub(crate) address: SocketAddr,
}

impl Listener {
    pub(crate) fn bind(address: SocketAddr, registry: &Registry) -> io::Result<Self> {
        let socket = socket::listen(address)?;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), LISTENER, Interest::READABLE)?;
        let address = socket.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { socket: Mutex::new(Some(socket)), address })
    }

    pub(super) fn accept(&self) -> io::Result<(Socket, SocketAddr)> {
        socket::accept(self.socket.lock().as_ref().ok_or(io::ErrorKind::WouldBlock)?)
    }

    pub(crate) fn close(&self) {
        self.socket.lock().take();
    }
}
