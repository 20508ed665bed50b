//! The listening socket as a further worker has it: only to write to.

use std::sync::Arc;

use grano_transport::Address;

use super::bound::Bound;
use crate::port::Port;
use crate::stats::Counters;

pub(crate) struct Outlet {
    port: Arc<Port>,
    bound: Option<Bound>,
    counters: Arc<Counters>,
}

impl Outlet {
    pub(crate) fn new(port: Arc<Port>, counters: Arc<Counters>) -> Self {
        Self { port, bound: None, counters }
    }

    /// Call it each tick. A copy would keep the socket open after it has been replaced, or the port freed.
    pub(crate) fn let_go(&mut self) {
        self.bound = None;
    }

    /// Returns whether it has left. If not, the first worker has other sockets, and can replace a full one.
    pub(crate) fn send(&mut self, Address { remote, local }: Address, bytes: &[u8], size: usize) -> bool {
        if local.is_none() && !self.port.can_dial(remote) {
            return false;
        }
        if self.bound.is_none() {
            self.bound = self.port.datagrams().and_then(Bound::unregistered).ok();
        }
        let from = local.filter(|_| self.port.address.ip().is_unspecified());
        let has_left = self.bound.as_ref().is_some_and(|it| it.send(remote, from, bytes, size).is_ok());
        if has_left {
            self.counters.sent(bytes.len().div_ceil(size), bytes.len());
        }
        has_left
    }
}
