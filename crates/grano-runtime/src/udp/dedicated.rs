//! A socket for one other node, at the port of a shared one. The kernel gives it all that this node sends there.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use grano_transport::Address;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::bound::{Bound, Inbox, Train};
use crate::port::FIRST_CROWD_TOKEN;
use crate::stats::Counters;

/// The longest that one turn reads for.
const TURN_TIME: Duration = Duration::from_millis(2);

pub(crate) struct Dedicated {
    pub(crate) address: Address,
    /// It is registered only while it is among [`DedicatedSockets`].
    pub(super) bound: Bound,
    /// The shared socket whose port it has.
    pub(super) shared: usize,
}

/// One worker's.
pub(crate) struct DedicatedSockets {
    sockets: HashMap<Token, Dedicated>,
    by_remote: HashMap<SocketAddr, Token>,
    /// Those that may have input.
    ready: VecDeque<Token>,
    last_token: Token,
    registry: Registry,
    counters: Arc<Counters>,
}

impl DedicatedSockets {
    pub(crate) fn new(registry: &Registry, counters: Arc<Counters>) -> io::Result<Self> {
        let (sockets, by_remote, ready) = Default::default();
        Ok(Self {
            sockets,
            by_remote,
            ready,
            last_token: FIRST_CROWD_TOKEN,
            registry: registry.try_clone()?,
            counters,
        })
    }

    /// Also returns whether its input will be noticed.
    pub(crate) fn add(&mut self, socket: Dedicated) -> (Token, bool) {
        self.last_token.0 += 1;
        let (token, descriptor) = (self.last_token, socket.bound.socket.as_raw_fd());
        self.by_remote.insert(socket.address.remote, token);
        self.sockets.insert(token, socket);
        self.ready.push_back(token);
        (token, self.registry.register(&mut SourceFd(&descriptor), token, Interest::READABLE).is_ok())
    }

    pub(crate) fn remove(&mut self, token: Token) -> Dedicated {
        let socket = self.sockets.remove(&token).expect("it has been added");
        self.by_remote.remove(&socket.address.remote);
        self.ready.retain(|it| *it != token);
        let _ = self.registry.deregister(&mut SourceFd(&socket.bound.socket.as_raw_fd()));
        socket
    }

    pub(crate) fn notice(&mut self, token: Token) {
        if let Some(socket) = self.sockets.get_mut(&token)
            && !std::mem::replace(&mut socket.bound.may_have_input, true)
        {
            self.ready.push_back(token);
        }
    }

    pub(crate) fn has_input(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Reads the sockets in turn. `take` gets them back, so that it can reply.
    pub(crate) fn read(&mut self, inbox: &mut Inbox, mut take: impl FnMut(&mut Self, Address, &mut [u8])) {
        let end = Instant::now() + TURN_TIME;
        while let Some(token) = self.ready.pop_front() {
            let Dedicated { bound, shared, .. } = self.sockets.get_mut(&token).expect("one with input stays");
            bound.read(inbox);
            self.ready.extend(bound.may_have_input.then_some(token));
            let listens = *shared == 0;
            for Train { from, to, bytes, size } in inbox.trains() {
                let address = Address { remote: from, local: to.filter(|_| listens) };
                self.counters.received(bytes.len().div_ceil(size), bytes.len());
                bytes.chunks_mut(size).for_each(|datagram| take(self, address, datagram));
            }
            if Instant::now() > end {
                return;
            }
        }
    }

    /// Returns whether it has a socket for that address.
    pub(crate) fn send(&mut self, address: Address, bytes: &[u8], size: usize) -> bool {
        let socket = self.by_remote.get(&address.remote).map(|token| &self.sockets[token]);
        let Some(socket) = socket.filter(|it| it.address == address) else { return false };
        if socket.bound.send(address.remote, None, bytes, size).is_ok() {
            self.counters.sent(bytes.len().div_ceil(size), bytes.len());
        }
        true
    }
}
