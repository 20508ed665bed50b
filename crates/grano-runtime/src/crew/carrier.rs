//! The links of a worker other than the first.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use grano_transport::{Address, Totals, Transport};
use grano_vat::{LinkId, Time, Vat};
use mio::{Events, Token};

use super::berths::{Berths, Mooring};
use super::lodgers;
use crate::desk::{Letter, Tenancy};
use crate::env::SystemEnv;
use crate::port::Port;
use crate::shard::Wires;

/// Datagrams that have been passed on are read in turns of about the length that a socket's are.
const LETTERS_PER_TURN: usize = 128;

struct Carried {
    tenancy: Tenancy,
    mooring: Mooring,
    /// When it is next looked at.
    due: Time,
}

pub(super) struct Carrier {
    vat: Arc<Vat>,
    env: Arc<SystemEnv>,
    first: Arc<SystemEnv>,
    port: Arc<Port>,
    datagrams: Transport,
    sockets: Berths,
    links: HashMap<LinkId, Carried>,
    by_websocket: HashMap<Token, LinkId>,
    agenda: BTreeSet<(Time, LinkId)>,
    /// Those that go back to the first worker.
    leaving: BTreeSet<LinkId>,
    lodgers: usize,
    departed: Vec<LinkId>,
    reported: Totals,
}

impl Carrier {
    pub(super) fn new(
        vat: Arc<Vat>,
        env: Arc<SystemEnv>,
        first: Arc<SystemEnv>,
        port: Arc<Port>,
        datagrams: Transport,
        sockets: Berths,
    ) -> Self {
        let (links, by_websocket, agenda, leaving, lodgers, departed, reported) = Default::default();
        Self {
            vat,
            env,
            first,
            port,
            datagrams,
            sockets,
            links,
            by_websocket,
            agenda,
            leaving,
            lodgers,
            departed,
            reported,
        }
    }

    fn read_letters(&mut self, heard: &mut dyn FnMut(LinkId)) {
        for _ in 0..self.env.desk.letters.len().min(LETTERS_PER_TURN) {
            match self.env.desk.letters.pop() {
                Some(Letter::Carry(connections, berth, tenancy)) => {
                    let (link, (mooring, is_watched)) = (connections.link, self.sockets.add(berth));
                    if let Mooring::Web(_, token) = mooring {
                        self.by_websocket.insert(token, link);
                    }
                    self.lodgers += usize::from(tenancy.is_lodger);
                    self.links.insert(link, Carried { tenancy, mooring, due: Time(0) });
                    self.agenda.insert((Time(0), link));
                    self.leaving.extend((!is_watched).then_some(link));
                    self.datagrams.attach(connections);
                    self.vat.links().carry(link);
                }
                Some(Letter::GiveBack(link)) if self.links.contains_key(&link) => {
                    _ = self.leaving.insert(link)
                }
                Some(Letter::Datagram(address, mut bytes)) if self.datagrams.knows(&bytes) => {
                    let (socket, now) = (&mut self.sockets.writer(), self.vat.now());
                    if let Some(link) = self.datagrams.receive(socket, now, address, &mut bytes) {
                        self.links[&link].tenancy.traffic.count(bytes.len());
                        heard(link);
                    }
                }
                Some(Letter::Output(Address { remote, .. }, bytes, size)) => {
                    self.sockets.web.send(remote, &bytes, size);
                }
                _ => {}
            }
        }
    }

    /// When to look at a link again, unless it must go back.
    fn review(&self, link: LinkId, now: Time) -> Option<Time> {
        let Tenancy { address, traffic, is_lodger } = &self.links[&link].tenancy;
        let status =
            self.vat.links().status(link).filter(|it| !it.is_closed && !it.until_overdue.is_zero())?;
        (self.datagrams.steady_address(link) == *address).then_some(())?;
        match is_lodger {
            true if traffic.peek() > lodgers::HEAVY_BETWEEN_LOOKS => None,
            true => {
                traffic.take();
                Some(now + status.until_overdue)
            }
            false => Some(now),
        }
    }

    fn give_back(&mut self, link: LinkId) {
        let Some(Carried { mooring, due, tenancy }) = self.links.remove(&link) else { return };
        self.agenda.remove(&(due, link));
        self.lodgers -= usize::from(tenancy.is_lodger);
        self.departed.push(link);
        if let Mooring::Web(_, token) = mooring {
            self.by_websocket.remove(&token);
        }
        self.first.leave(Letter::Returned(
            self.datagrams.detach(link),
            self.sockets.remove(mooring),
            tenancy,
        ));
    }
}

impl Wires for Carrier {
    fn receive(&mut self, events: &Events, heard: &mut dyn FnMut(LinkId)) {
        self.read_letters(heard);
        for (link, bytes) in events.iter().filter_map(|event| self.sockets.notice(event)) {
            self.links[&link].tenancy.traffic.count(bytes);
            heard(link);
        }
        self.sockets.read(self.vat.now(), |sockets, address, datagram| {
            if !self.datagrams.knows(datagram) {
                self.first.leave(Letter::Datagram(address, datagram.to_vec()));
            } else if let Some(link) = self.datagrams.receive(sockets, self.vat.now(), address, datagram) {
                self.links[&link].tenancy.traffic.count(datagram.len());
                heard(link);
            }
        });
    }

    fn has_input(&self) -> bool {
        self.sockets.has_input()
    }

    fn has_work(&self) -> bool {
        self.sockets.has_input() || !self.env.desk.letters.is_empty() || self.sockets.tcp.has_trouble()
    }

    fn deadline(&mut self) -> Time {
        self.datagrams.deadline()
    }

    fn datagrams(&self) -> &Transport {
        &self.datagrams
    }

    fn flush(&mut self, link: LinkId, is_urgent: bool) {
        let Some(carried) = self.links.get(&link) else { return self.first.leave(Letter::Unknown(link)) };
        carried.tenancy.traffic.count(0);
        self.datagrams.flush(&mut self.sockets.writer(), self.vat.now(), link, is_urgent);
        if let Mooring::Tcp(token) = carried.mooring {
            self.sockets.tcp.flush(token);
        }
    }

    fn maintain(&mut self, link: LinkId) {
        // Its goodbye does not wait for the move.
        self.flush(link, true);
        self.leaving.extend(self.links.contains_key(&link).then_some(link));
    }

    fn finish_turn(&mut self) {
        self.datagrams.send_as_sibling(&mut self.sockets.writer(), self.vat.now());
        self.leaving.extend(std::iter::from_fn(|| self.datagrams.next_changed()));
        self.leaving.extend(self.sockets.web.take_closed().filter_map(|token| self.by_websocket.get(&token)));
        self.leaving.extend(self.sockets.tcp.take_troubled());
        // A link must not wait for threads that are all held up in methods.
        if !self.leaving.is_empty() && (!self.vat.has_results() || !self.env.pool.has_room()) {
            std::mem::take(&mut self.leaving).into_iter().for_each(|link| self.give_back(link));
        }
        self.env.counters.report(self.datagrams.totals(), &mut self.reported, 0);
    }

    fn has_crowd(&self) -> bool {
        self.lodgers > 0
    }

    fn next_departed(&mut self) -> Option<LinkId> {
        self.departed.pop()
    }

    fn tick(&mut self, instant: Instant, lag: Duration) {
        let now = self.vat.now();
        self.sockets.tcp.tick(instant);
        self.datagrams.set_lag(lag);
        self.env.counters.ticks_behind.add((!lag.is_zero()).into());
        self.sockets.tidy(now);
        // A socket that outlived the port would take its next owner's datagrams.
        if self.port.is_free() {
            return self.leaving.extend(self.links.keys());
        }
        while let Some(&(_, link)) = self.agenda.first().filter(|(due, _)| *due < now) {
            self.agenda.pop_first();
            match self.review(link, now) {
                Some(due) => {
                    self.links.get_mut(&link).expect("a listed link is carried").due = due;
                    self.agenda.insert((due, link));
                }
                None => _ = self.leaving.insert(link),
            }
        }
    }
}
