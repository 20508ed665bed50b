//! A node's QUIC endpoint: its connections, their routes and timers, and the limits on making more.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use foldhash::HashMap;
use grano_vat::{LinkId, PublicKey, SecretKey, Vat};
use quinn_proto::{
    ConnectionHandle as Handle, DatagramEvent, Endpoint, EndpointEvent, Incoming, Transmit, VarInt,
};
use tracing::debug;

use super::claim;
use super::connection::{Connection, not_needed};
use super::outbound::Wire;
use super::route::{Route, Step};
use super::settings::Settings;
use super::socket::{Arrival, Socket, payload_limit};
use crate::address_book::Resolver;
use crate::stats::Counters;

/// Accepted connections that have not opened yet. Beyond a quarter of this, a dialler must prove its address first.
const MAX_ANSWERING: usize = 1024;
const MAX_DIALLING: usize = 1024;
/// A handshake step costs as much as hundreds of messages, so a turn takes only a few.
const HANDSHAKES_PER_TURN: usize = 2;
const READS_PER_TURN: usize = 4;

pub(crate) struct QuicTransport {
    vat: Arc<Vat>,
    counters: Arc<Counters>,
    settings: Settings,
    endpoint: Endpoint,
    wire: Wire,
    resolver: Resolver,
    connections: HashMap<Handle, Box<Connection>>,
    routes: HashMap<LinkId, Route>,
    /// The connections that have not opened yet, and the first packets of those that have yet to be made.
    answering: BTreeSet<Handle>,
    dialling: BTreeSet<Handle>,
    incoming: VecDeque<Incoming>,
    /// Connections that may have something to send. It waits for the methods, whose output can take it along.
    listed: Vec<Handle>,
    /// An entry counts only while it is its connection's `armed`.
    timers: BinaryHeap<Reverse<(Instant, Handle)>>,
    is_readable: bool,
    /// A connection stopped writing to let others go.
    is_writable: bool,
    arrivals: Vec<Arrival>,
}

impl QuicTransport {
    pub(crate) fn new(
        key: &SecretKey,
        vat: Arc<Vat>,
        socket: Socket,
        resolver: Resolver,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let settings = Settings::new(key).map_err(io::Error::other)?;
        Ok(Self {
            vat,
            counters,
            endpoint: settings.endpoint(),
            settings,
            wire: Wire { socket, scratch: Vec::new(), may_repeat: true, repeats: 0 },
            resolver,
            connections: HashMap::default(),
            routes: HashMap::default(),
            answering: BTreeSet::new(),
            dialling: BTreeSet::new(),
            incoming: VecDeque::new(),
            listed: Vec::new(),
            timers: BinaryHeap::new(),
            is_readable: false,
            is_writable: false,
            arrivals: Vec::new(),
        })
    }

    /// Whether it has something to do without waiting.
    pub(crate) fn has_work(&self) -> bool {
        self.is_readable || self.is_writable || !self.incoming.is_empty() || self.resolver.has_answers()
    }

    /// Notes that packets may have come.
    pub(crate) fn expect_input(&mut self) {
        self.is_readable = true;
    }

    /// Reads the socket, and reports each link that was heard.
    pub(crate) fn receive(&mut self, mut heard: impl FnMut(LinkId)) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        for _ in 0..READS_PER_TURN {
            if !self.is_readable {
                break;
            }
            self.is_readable = self.wire.socket.read(&mut arrivals);
            let now = Instant::now();
            for (packet, remote, local) in arrivals.drain(..) {
                self.wire.scratch.clear();
                match self.endpoint.handle(now, remote, local, None, packet, &mut self.wire.scratch) {
                    Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                        self.serve(handle, |connection| connection.quic.handle_event(event)).map(&mut heard);
                    }
                    Some(DatagramEvent::NewConnection(incoming)) if local.is_none() => {
                        self.endpoint.ignore(incoming)
                    }
                    Some(DatagramEvent::NewConnection(incoming)) => self.incoming.push_back(incoming),
                    Some(DatagramEvent::Response(response)) => self.respond(&response),
                    None => {}
                }
            }
        }
        self.arrivals = arrivals;
    }

    /// Fires timers, starts a few handshakes, and dials the names that have been looked up.
    pub(crate) fn advance(&mut self, now: Instant) {
        while self.timers.peek().is_some_and(|Reverse((at, _))| *at <= now)
            && self.deadline().is_some_and(|at| at <= now)
        {
            let Some(Reverse((_, handle))) = self.timers.pop() else { break };
            self.serve(handle, |connection| {
                connection.armed = None;
                connection.quic.handle_timeout(now);
            });
        }
        for _ in 0..HANDSHAKES_PER_TURN {
            let Some(incoming) = self.incoming.pop_front() else { break };
            self.accept(incoming);
        }
        while let Some((link, addresses)) = self.resolver.next_answer() {
            if let Some(route) = self.routes.get_mut(&link) {
                route.resolved(addresses, Instant::now());
                self.maintain(link);
            }
        }
    }

    /// When the next timer fires. Most are put off by every packet, so they are moved only once they come first.
    pub(crate) fn deadline(&mut self) -> Option<Instant> {
        loop {
            let &Reverse((at, handle)) = self.timers.peek()?;
            if let Some(connection) = self.connections.get_mut(&handle).filter(|it| it.armed == Some(at)) {
                let deadline = connection.deadline();
                if deadline.is_some_and(|deadline| deadline <= at) {
                    return Some(at);
                }
                connection.armed = deadline;
                self.timers.extend(deadline.map(|deadline| Reverse((deadline, handle))));
            }
            self.timers.pop();
        }
    }

    /// Gives a connection some input and acts on the outcome. Returns its link if that was heard.
    fn serve(&mut self, handle: Handle, input: impl FnOnce(&mut Connection)) -> Option<LinkId> {
        let connection = self.connections.get_mut(&handle)?;
        input(connection);
        // quinn would free the handle for another connection, which only `close` may do.
        while !connection.quic.is_drained()
            && let Some(event) = connection.quic.poll_endpoint_events()
        {
            if let Some(event) = self.endpoint.handle_event(handle, event) {
                connection.quic.handle_event(event);
            }
        }
        let had_opened = connection.has_opened;
        let outcome = connection.read(&self.vat);
        if matches!(outcome, Ok(true)) && connection.can_wait() {
            self.timers.extend(connection.rearm().map(|at| Reverse((at, handle))));
        } else if !std::mem::replace(&mut connection.is_listed, true) {
            self.listed.push(handle);
        }
        let (link, has_opened) = (connection.link(), connection.has_opened);
        let has_heard = outcome.map_err(|error| self.close(handle, &error)).ok()?;
        if !had_opened && has_opened {
            self.attach(handle, link?);
        }
        link.filter(|_| has_heard)
    }

    fn attach(&mut self, handle: Handle, link: LinkId) {
        self.answering.remove(&handle);
        self.dialling.remove(&handle);
        self.counters.handshakes.add(1);
        let (Some(status), now) = (self.vat.links().status(link), Instant::now()) else {
            return self.close(handle, &not_needed());
        };
        debug!(node = %status.remote, address = %self.connections[&handle].quic.remote_address(), "connected");
        let route = self.routes.entry(link).or_insert_with(|| Route::new(&status, now));
        for surplus in route.attach(handle, self.vat.key(), now) {
            self.close(surplus, &not_needed());
        }
    }

    /// Sends a link's output, dials it or closes it, as it needs.
    pub(crate) fn flush(&mut self, link: LinkId) {
        let Some(route) = self.routes.get(&link).filter(|route| !route.open.is_empty()) else {
            return self.maintain(link);
        };
        for handle in route.open.clone() {
            self.write(handle, true);
        }
    }

    /// Sends what no link's output has taken along: acknowledgements, parity and whatever the window held back.
    pub(crate) fn send_rest(&mut self) {
        self.is_writable = false;
        for index in 0..self.listed.len() {
            let handle = self.listed[index];
            if self.connections.get(&handle).is_some_and(|connection| connection.is_listed) {
                self.write(handle, false);
            }
        }
        self.listed.retain(|handle| self.connections.get(handle).is_some_and(|it| it.is_listed));
        self.listed.dedup();
    }

    fn write(&mut self, handle: Handle, has_output: bool) {
        let Some(connection) = self.connections.get_mut(&handle) else { return };
        connection.has_output |= has_output;
        let has_more = match connection.write(&self.vat, &mut self.wire, Instant::now()) {
            Ok(has_more) => has_more,
            Err(error) => return self.close(handle, &error),
        };
        self.is_writable |= has_more;
        if !std::mem::replace(&mut connection.is_listed, has_more) && has_more {
            self.listed.push(handle);
        }
        self.timers.extend(connection.rearm().map(|at| Reverse((at, handle))));
    }

    /// Does whatever a link needs apart from sending: a dial, giving up, or closing.
    pub(crate) fn maintain(&mut self, link: LinkId) {
        let status = self.vat.links().status(link);
        let Some(status) = status.filter(|status| !status.is_closed) else {
            for handle in self.routes.remove(&link).into_iter().flat_map(Route::connections) {
                self.step(handle, Connection::finish);
            }
            return;
        };
        loop {
            let now = Instant::now();
            let route = self.routes.entry(link).or_insert_with(|| Route::new(&status, now));
            match route.next_step(&status, now, (self.dialling.len(), MAX_DIALLING)) {
                None => return,
                Some(Step::Resolve) => {
                    let Some(contact) = self.vat.links().contact(link) else { return };
                    let Some(addresses) = self.resolver.resolve(link, contact) else { return };
                    route.resolved(addresses, now);
                }
                Some(Step::Dial(address)) => {
                    self.counters.dials.add(1);
                    let dialled = self.dial(link, status.remote, address, now);
                    let route = self.routes.get_mut(&link).expect("it asked for this dial");
                    match dialled {
                        Ok(handle) => {
                            route.dialled(handle, address);
                            self.write(handle, false);
                        }
                        Err(error) => route.failed(address, &error, now),
                    }
                }
                Some(Step::GiveUp(refusal)) => {
                    debug!(node = %route.remote, refusal, "cannot reach a node");
                    let why = format!("cannot reach node {}: {refusal}", route.remote);
                    return self.vat.links().abandon(link, &why);
                }
            }
        }
    }

    fn dial(
        &mut self,
        link: LinkId,
        node: PublicKey,
        address: SocketAddr,
        now: Instant,
    ) -> io::Result<Handle> {
        self.wire.socket.prepare(address)?;
        let (config, path) = self.settings.client(now, payload_limit(address)?);
        let hello = self.vat.links().hello(link).ok_or_else(not_needed)?;
        let name = claim::to_name(self.vat.key(), &hello, node);
        let (handle, quic) = self.endpoint.connect(now, config, address, &name).map_err(io::Error::other)?;
        self.add(handle, Connection::new(quic, path, Some((link, node)), now));
        Ok(handle)
    }

    fn accept(&mut self, incoming: Incoming) {
        let (now, limit) = (Instant::now(), payload_limit(incoming.remote_address()));
        self.wire.scratch.clear();
        let Some(limit) = limit.ok().filter(|_| self.answering.len() < MAX_ANSWERING) else {
            return self.endpoint.ignore(incoming);
        };
        if self.answering.len() >= MAX_ANSWERING / 4 && incoming.may_retry() {
            let retry = self.endpoint.retry(incoming, &mut self.wire.scratch).expect("it may be retried");
            return self.respond(&retry);
        }
        let (config, path) = self.settings.server(now, limit);
        match self.endpoint.accept(incoming, now, &mut self.wire.scratch, Some(config)) {
            Ok((handle, quic)) => {
                self.add(handle, Connection::new(quic, path, None, now));
                self.serve(handle, |_| {});
                self.write(handle, false);
            }
            Err(error) => {
                self.counters.handshakes_failed.add(1);
                error.response.inspect(|response| self.respond(response));
            }
        }
    }

    fn add(&mut self, handle: Handle, connection: Connection) {
        if connection.dialled { &mut self.dialling } else { &mut self.answering }.insert(handle);
        self.connections.insert(handle, connection.into());
        self.counters.connections.set(self.connections.len());
    }

    /// Sends what quinn has written to the scratch buffer.
    fn respond(&mut self, response: &Transmit) {
        self.wire.socket.queue(response, &self.wire.scratch[..response.size]);
        self.wire.socket.flush();
    }

    /// Runs `action` and writes, unless the connection has closed, and closes it if that fails.
    fn step(&mut self, handle: Handle, action: fn(&mut Connection, &Vat, Instant) -> io::Result<()>) {
        match self.connections.get_mut(&handle).map(|it| action(it, &self.vat, Instant::now())) {
            Some(Err(error)) => self.close(handle, &error),
            _ => self.write(handle, false),
        }
    }

    /// If the packet that says so is lost, the other end's next one gets a stateless reset.
    fn close(&mut self, handle: Handle, error: &io::Error) {
        let Some(mut connection) = self.connections.remove(&handle) else { return };
        let Connection { dialled, has_opened, .. } = *connection;
        let (address, now) = (connection.quic.remote_address(), Instant::now());
        debug!(%address, dialled, %error, "connection ended");
        connection.quic.close(now, VarInt::from_u32(0), Bytes::new());
        self.wire.scratch.clear();
        connection.quic.poll_transmit(now, 1, &mut self.wire.scratch).inspect(|last| self.respond(last));
        self.endpoint.handle_event(handle, EndpointEvent::drained());
        self.answering.remove(&handle);
        self.dialling.remove(&handle);
        self.counters.connections.set(self.connections.len());
        self.counters.handshakes_failed.add((!has_opened && error.kind() != ErrorKind::Interrupted).into());
        if let Some(link) = connection.link()
            && let Some(route) = self.routes.get_mut(&link)
        {
            route.detach(handle, !dialled, now);
            if !has_opened {
                route.failed(address, error, now);
            }
            self.maintain(link);
        }
    }

    /// Enforces deadlines and redials. Nothing is sent twice unless `may_repeat`.
    pub(crate) fn tick(&mut self, now: Instant, may_repeat: bool) {
        self.wire.may_repeat = may_repeat;
        self.counters.repeats.add(std::mem::take(&mut self.wire.repeats));
        let mut troubled = Vec::new();
        for (&handle, connection) in &mut self.connections {
            self.counters.packets_lost.add(std::mem::take(&mut connection.outbound.path.state().losses));
            if connection.check(&self.vat, now).is_err() || connection.has_output {
                troubled.push(handle);
            }
        }
        troubled.into_iter().for_each(|handle| self.step(handle, Connection::check));
        let due = self.routes.iter().filter(|(_, route)| route.healthy_until <= now).map(|(link, _)| *link);
        due.collect::<Vec<_>>().into_iter().for_each(|link| self.maintain(link));
    }
}

impl Drop for QuicTransport {
    fn drop(&mut self) {
        self.incoming.drain(..).for_each(|incoming| self.endpoint.ignore(incoming));
    }
}
