//! The sockets of a worker other than the first.

use std::io;
use std::sync::Arc;

use grano_transport::Address;
use grano_vat::{LinkId, Time, Vat};
use mio::event::Event;
use mio::{Registry, Token};

use crate::desk::{Berth, Letter};
use crate::env::SystemEnv;
use crate::port::Port;
use crate::socket;
use crate::tcp::LentStreams;
use crate::udp::{DedicatedSockets, Inbox, Outlet};
use crate::websocket::WebSockets;

/// Where [`Berths`] has put one.
#[derive(Clone, Copy)]
pub(super) enum Mooring {
    Udp(Token),
    Web(Address, Token),
    Tcp(Token),
    Shared,
}

pub(super) struct Berths {
    udp: DedicatedSockets,
    pub(super) web: WebSockets,
    pub(super) tcp: LentStreams,
    outlet: Outlet,
    inbox: Inbox,
    first: Arc<SystemEnv>,
}

impl Berths {
    pub(super) fn new(
        vat: Arc<Vat>,
        env: &SystemEnv,
        first: Arc<SystemEnv>,
        port: Arc<Port>,
        web: &WebSockets,
        registry: &Registry,
    ) -> io::Result<Self> {
        Ok(Self {
            udp: DedicatedSockets::new(registry, env.counters.clone())?,
            web: web.sibling(registry, env.counters.clone())?,
            tcp: LentStreams::new(vat, registry, env.counters.clone())?,
            outlet: Outlet::new(port, env.counters.clone()),
            inbox: Inbox::default(),
            first,
        })
    }

    /// Also returns whether its input will be noticed.
    pub(super) fn add(&mut self, berth: Berth) -> (Mooring, bool) {
        match berth {
            Berth::Udp(socket) => {
                let (token, is_watched) = self.udp.add(socket);
                (Mooring::Udp(token), is_watched)
            }
            Berth::Web(socket) => {
                (Mooring::Web(Address::of_websocket(socket.remote), socket.token), self.web.adopt(socket))
            }
            Berth::Tcp(stream) => (Mooring::Tcp(self.tcp.add(stream)), true),
            Berth::Shared => (Mooring::Shared, true),
        }
    }

    pub(super) fn remove(&mut self, mooring: Mooring) -> Berth {
        match mooring {
            Mooring::Udp(token) => Berth::Udp(self.udp.remove(token)),
            Mooring::Web(address, token) => Berth::Web(self.web.give_up(address.remote, token)),
            Mooring::Tcp(token) => Berth::Tcp(self.tcp.remove(token)),
            Mooring::Shared => Berth::Shared,
        }
    }

    /// A TCP connection is read at once. Returns the link that was heard so, and the bytes that came.
    pub(super) fn notice(&mut self, event: &Event) -> Option<(LinkId, usize)> {
        if !self.web.notice(event.token(), socket::has_hung_up(event)) {
            self.udp.notice(event.token());
        }
        self.tcp.serve(event)
    }

    pub(super) fn has_input(&self) -> bool {
        self.udp.has_input() || self.web.has_input()
    }

    /// Reads for one turn. `take` gets the sockets back, so that it can reply.
    pub(super) fn read(&mut self, now: Time, mut take: impl FnMut(&mut Writer<'_>, Address, &mut [u8])) {
        let Self { udp, web, outlet, inbox, first, .. } = self;
        udp.read(inbox, |udp, address, datagram| {
            take(&mut Writer { udp, web, outlet, first }, address, datagram)
        });
        for token in web.take_ready() {
            let Some((address, datagrams)) = web.serve(now, token) else { continue };
            for mut datagram in datagrams {
                take(&mut Writer { udp, web, outlet, first }, address, &mut datagram);
            }
        }
    }

    pub(super) fn writer(&mut self) -> Writer<'_> {
        Writer { udp: &mut self.udp, web: &mut self.web, outlet: &mut self.outlet, first: &self.first }
    }

    pub(super) fn tidy(&mut self, now: Time) {
        self.outlet.let_go();
        self.web.tidy(now);
    }
}

pub(super) struct Writer<'a> {
    udp: &'a mut DedicatedSockets,
    web: &'a mut WebSockets,
    outlet: &'a mut Outlet,
    first: &'a SystemEnv,
}

impl grano_transport::Socket for Writer<'_> {
    fn send(&mut self, address: Address, bytes: &[u8], size: usize) {
        let is_taken = match address.is_websocket() {
            true => self.web.send(address.remote, bytes, size),
            false => self.udp.send(address, bytes, size) || self.outlet.send(address, bytes, size),
        };
        if !is_taken {
            self.first.leave(Letter::Output(address, bytes.to_vec(), size));
        }
    }
}
