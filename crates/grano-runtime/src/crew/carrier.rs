//! The links of a worker other than the first.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use grano_transport::{Address, Totals, Transport};
use grano_vat::{LinkId, Time, Vat};
use mio::{Events, Registry, Token};

use crate::desk::{Letter, Traffic};
use crate::env::SystemEnv;
use crate::port::Port;
use crate::shard::Wires;
use crate::udp::{DedicatedSockets, Inbox};

struct Carried {
    address: Address,
    socket: Token,
    traffic: Traffic,
}

pub(super) struct Carrier {
    vat: Arc<Vat>,
    env: Arc<SystemEnv>,
    first: Arc<SystemEnv>,
    port: Arc<Port>,
    datagrams: Transport,
    sockets: DedicatedSockets,
    inbox: Inbox,
    links: HashMap<LinkId, Carried>,
    /// Those that go back to the first worker.
    leaving: BTreeSet<LinkId>,
    reported: Totals,
}

impl Carrier {
    pub(super) fn new(
        vat: Arc<Vat>,
        env: Arc<SystemEnv>,
        first: Arc<SystemEnv>,
        port: Arc<Port>,
        datagrams: Transport,
        registry: &Registry,
    ) -> io::Result<Self> {
        let (inbox, links, leaving, reported) = Default::default();
        let sockets = DedicatedSockets::new(registry, env.counters.clone())?;
        Ok(Self { vat, env, first, port, datagrams, sockets, inbox, links, leaving, reported })
    }

    fn read_letters(&mut self) {
        for _ in 0..self.env.desk.letters.len() {
            match self.env.desk.letters.pop() {
                Some(Letter::Carry(connections, socket, traffic)) => {
                    let (link, address) = (connections.link, socket.address);
                    let (socket, is_watched) = self.sockets.add(socket);
                    self.links.insert(link, Carried { address, socket, traffic });
                    self.leaving.extend((!is_watched).then_some(link));
                    self.datagrams.attach(connections);
                    self.vat.links().carry(link);
                }
                Some(Letter::GiveBack(link)) if self.links.contains_key(&link) => {
                    _ = self.leaving.insert(link)
                }
                Some(Letter::Datagram(address, mut bytes)) if self.datagrams.knows(&bytes) => {
                    self.datagrams.receive(&mut self.sockets, self.vat.now(), address, &mut bytes);
                }
                _ => {}
            }
        }
    }
}

impl Wires for Carrier {
    fn receive(&mut self, events: &Events, heard: &mut dyn FnMut(LinkId)) {
        self.read_letters();
        events.iter().for_each(|event| self.sockets.notice(event.token()));
        self.sockets.read(&mut self.inbox, |sockets, address, datagram| {
            if !self.datagrams.knows(datagram) {
                self.first.leave(Letter::Datagram(address, datagram.to_vec()));
            } else if let Some(link) = self.datagrams.receive(sockets, self.vat.now(), address, datagram) {
                self.links[&link].traffic.count(datagram.len());
                heard(link);
            }
        });
    }

    fn has_input(&self) -> bool {
        self.sockets.has_input()
    }

    fn has_work(&self) -> bool {
        self.sockets.has_input() || !self.env.desk.letters.is_empty()
    }

    fn deadline(&mut self) -> Time {
        self.datagrams.deadline()
    }

    fn datagrams(&self) -> &Transport {
        &self.datagrams
    }

    fn flush(&mut self, link: LinkId, is_urgent: bool) {
        let Some(carried) = self.links.get(&link) else { return self.first.leave(Letter::Unknown(link)) };
        carried.traffic.count(0);
        self.datagrams.flush(&mut self.sockets, self.vat.now(), link, is_urgent);
    }

    fn maintain(&mut self, link: LinkId) {
        // Its goodbye does not wait for the move.
        self.flush(link, true);
        self.leaving.extend(self.links.contains_key(&link).then_some(link));
    }

    fn finish_turn(&mut self) {
        self.datagrams.send_as_sibling(&mut self.sockets, self.vat.now());
        self.leaving.extend(std::iter::from_fn(|| self.datagrams.next_changed()));
        // A link must not wait for threads that are all held up in methods.
        if !self.leaving.is_empty() && (!self.vat.has_results() || !self.env.pool.has_room()) {
            for link in std::mem::take(&mut self.leaving) {
                if let Some(Carried { socket, .. }) = self.links.remove(&link) {
                    self.first
                        .leave(Letter::Returned(self.datagrams.detach(link), self.sockets.remove(socket)));
                }
            }
        }
        self.env.counters.report(self.datagrams.totals(), &mut self.reported, 0);
    }

    fn tick(&mut self, _: Instant, lag: Duration) {
        self.datagrams.set_lag(lag);
        self.env.counters.ticks_behind.add((!lag.is_zero()).into());
        // A socket that outlived the port would take its next owner's datagrams.
        let is_free = self.port.is_free();
        for (&link, carried) in &self.links {
            let is_well =
                self.vat.links().status(link).is_some_and(|it| !it.is_closed && !it.until_overdue.is_zero());
            if is_free || !is_well || self.datagrams.steady_address(link) != Some(carried.address) {
                self.leaving.insert(link);
            }
        }
    }
}
