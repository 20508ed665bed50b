//! A node's connections and routes, and the limits on making more.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use grano_vat::{LinkId, PublicKey, SecretKey, Vat};
use mio::event::Event;
use mio::{Registry, Token};
use rustix::process::{Resource, getrlimit};
use socket2::Socket;
use tracing::{debug, warn};

use super::connection::{Batches, Connection, Context, not_needed};
use super::listener::{LISTENER, Listener};
use super::loss::NodeLoss;
use super::route::{Route, Step};
use super::socket;
use super::stream::Stream;
use super::tls::{Lane, Tls};
use crate::address_book::Resolver;
use crate::stats::Counters;

/// Accepted connections that have not opened yet. One more ends the oldest, so idlers cannot lock others out.
const MAX_ANSWERING: usize = 1024;
const MAX_DIALLING: usize = 1024;
/// Accepted connections leave this many descriptors, or half of a small limit, to the rest of the process.
const RESERVED_DESCRIPTORS: usize = 1024;
/// A handshake step costs as much as hundreds of messages, so a turn takes only a few.
const HANDSHAKES_PER_TURN: usize = 2;
/// Ticks between two looks at one connection's losses and deadlines. Dials are looked at on every tick.
const CHECK_TICKS: usize = 5;
/// What one read may take from a socket before the others get their turn.
const READ_SIZE: usize = 64 * 1024;
/// The most that one repeat may copy. More is bulk, which doubling would only slow down.
const REPEAT_LIMIT: usize = 16 * 1024;

pub(crate) struct TcpTransport {
    context: Context,
    tls: Tls,
    listener: Arc<Listener>,
    resolver: Resolver,
    pub(crate) loss: NodeLoss,
    connections: HashMap<Token, Box<Connection>>,
    routes: HashMap<LinkId, Route>,
    /// The connections that have not opened yet.
    answering: BTreeSet<Token>,
    dialling: BTreeSet<Token>,
    /// Those of them that are ready, and whether each has hung up.
    handshakes: VecDeque<(Token, bool)>,
    /// The process's limit on open files. Strangers' connections must leave some for the ledger.
    descriptors: usize,
    /// Tokens are never reused, so a late event cannot reach the wrong connection.
    last_token: Token,
    ticks: usize,
    may_repeat: bool,
    scratch: Vec<u8>,
}

impl TcpTransport {
    pub(crate) fn new(
        key: &SecretKey,
        vat: Arc<Vat>,
        registry: &Registry,
        listener: Arc<Listener>,
        resolver: Resolver,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        Ok(Self {
            context: Context { vat, registry: registry.try_clone()?, counters },
            tls: Tls::new(key).map_err(io::Error::other)?,
            listener,
            resolver,
            loss: NodeLoss::default(),
            connections: HashMap::default(),
            routes: HashMap::default(),
            answering: BTreeSet::new(),
            dialling: BTreeSet::new(),
            handshakes: VecDeque::new(),
            descriptors: getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize),
            last_token: LISTENER,
            ticks: 0,
            may_repeat: true,
            scratch: vec![0; READ_SIZE],
        })
    }

    /// Handles one event, except that a handshake is left for [`Self::advance`]. Returns the link that was heard.
    pub(crate) fn serve(&mut self, event: &Event) -> Option<LinkId> {
        let (token, hung_up) = (event.token(), event.is_read_closed() || event.is_error());
        if token == LISTENER {
            self.accept();
        } else if self.connections.get(&token)?.has_opened {
            return self.read_and_write(token, hung_up);
        } else {
            self.handshakes.push_back((token, hung_up));
        }
        None
    }

    /// Whether [`Self::advance`] has something to do.
    pub(crate) fn has_work(&self) -> bool {
        !self.handshakes.is_empty() || self.resolver.has_answers()
    }

    /// Takes a few handshakes a step further, and dials the names that have been looked up.
    pub(crate) fn advance(&mut self) {
        for _ in 0..HANDSHAKES_PER_TURN {
            self.handshakes.pop_front().map(|(token, hung_up)| self.read_and_write(token, hung_up));
        }
        while let Some((link, addresses)) = self.resolver.next_answer() {
            if let Some(route) = self.routes.get_mut(&link) {
                route.resolved(addresses, Instant::now());
                self.maintain(link);
            }
        }
    }

    fn read_and_write(&mut self, token: Token, hung_up: bool) -> Option<LinkId> {
        let connection = self.connections.get_mut(&token)?;
        let (had_opened, mut hand_offs) = (connection.has_opened, Batches::new());
        let result = connection.read(&self.context, hung_up, &mut self.scratch).and_then(|has_heard| {
            if connection.wants_write() {
                connection.write(&self.context, &mut hand_offs)?;
            }
            Ok(has_heard)
        });
        let (link, lane, has_opened) = (connection.link(), connection.lane, connection.has_opened);
        let has_heard = result.map_err(|error| self.close(token, &error)).ok()?;
        if !had_opened && has_opened {
            self.attach(token, link?, lane);
        }
        self.repeat(link?, &hand_offs);
        link.filter(|_| has_heard)
    }

    fn attach(&mut self, token: Token, link: LinkId, lane: Lane) {
        self.answering.remove(&token);
        self.dialling.remove(&token);
        self.context.counters.handshakes.add(1);
        let (Some(status), now) = (self.context.vat.links().status(link), Instant::now()) else {
            return self.close(token, &not_needed());
        };
        debug!(node = %status.remote, address = %self.connections[&token].address, ?lane, "connected");
        let route = self.routes.entry(link).or_insert_with(|| Route::new(&status, now));
        for surplus in route.attach(token, lane, self.context.vat.key(), now) {
            self.with(surplus, |surplus, _| if surplus.awaits_hello() { Ok(()) } else { Err(not_needed()) });
        }
    }

    /// Sends a link's output, dials it or closes it, as it needs.
    pub(crate) fn flush(&mut self, link: LinkId) {
        let Some(route) = self.routes.get(&link).filter(|route| !route.mains.is_empty()) else {
            return self.maintain(link);
        };
        let mut hand_offs = Batches::new();
        for main in route.mains.clone() {
            self.with(main, |main, context| main.flush(context, &mut hand_offs));
        }
        self.repeat(link, &hand_offs);
    }

    /// Sends hand-offs again on the link's spare, if the path is losing packets.
    fn repeat(&mut self, link: LinkId, hand_offs: &Batches) {
        let size: usize = hand_offs.iter().map(|batch| batch.bytes.len()).sum();
        if !(1..=REPEAT_LIMIT).contains(&size) || !self.may_repeat || !self.loss.is_lossy() {
            return;
        }
        let Some(route) = self.routes.get_mut(&link) else { return };
        if route.mains.iter().any(|main| self.connections[main].meter.is_clean()) {
            return;
        }
        match route.spares.last().copied() {
            Some(spare) => _ = self.with(spare, |spare, context| spare.repeat(context, hand_offs)),
            None => route.want_spare(),
        }
    }

    /// Does whatever a link needs apart from sending: a dial, giving up, or closing.
    pub(crate) fn maintain(&mut self, link: LinkId) {
        let status = self.context.vat.links().status(link);
        let Some(status) = status.filter(|status| !status.is_closed) else {
            for token in self.routes.remove(&link).into_iter().flat_map(Route::connections) {
                self.with(token, Connection::finish);
            }
            return;
        };
        loop {
            let now = Instant::now();
            let route = self.routes.entry(link).or_insert_with(|| Route::new(&status, now));
            let is_connected = |token| self.connections[&token].is_connected();
            let dialling = (self.dialling.len(), MAX_DIALLING.min(self.descriptors / 8));
            match route.next_step(&status, now, dialling, is_connected) {
                None => return,
                Some(Step::Resolve) => {
                    let Some(contact) = self.context.vat.links().contact(link) else { return };
                    let Some(addresses) = self.resolver.resolve(link, contact) else { return };
                    route.resolved(addresses, now);
                }
                Some(Step::Dial(address, lane)) => {
                    self.context.counters.dials.add(1);
                    let dialled = socket::connect(address)
                        .and_then(|socket| self.add(socket, address, Some((link, status.remote, lane))));
                    let route = self.routes.get_mut(&link).expect("it asked for this dial");
                    match dialled {
                        Ok(token) => route.dialled(token, address, status.is_bound, now),
                        Err(error) => route.failed(address, &error, now),
                    }
                }
                Some(Step::GiveUp(refusal)) => {
                    debug!(node = %route.remote, refusal, "cannot reach a node");
                    let why = format!("cannot reach node {}: {refusal}", route.remote);
                    return self.context.vat.links().abandon(link, &why);
                }
            }
        }
    }

    fn accept(&mut self) {
        for _ in 0..MAX_ANSWERING {
            match self.listener.accept().and_then(|(socket, address)| self.add(socket, address, None)) {
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Out of descriptors, most likely. The next tick tries again.
                Err(error) => return warn!(%error, "cannot accept a connection"),
            }
            let is_full =
                self.connections.len() > self.descriptors - RESERVED_DESCRIPTORS.min(self.descriptors / 2);
            let is_crowded = self.answering.len() > MAX_ANSWERING.min(self.descriptors / 4);
            if let Some(&oldest) = self.answering.first().filter(|_| is_full || is_crowded) {
                self.close(oldest, &io::Error::other("too many connections at once"));
            }
        }
    }

    fn add(
        &mut self,
        socket: Socket,
        address: SocketAddr,
        dialled_for: Option<(LinkId, PublicKey, Lane)>,
    ) -> io::Result<Token> {
        let tls = dialled_for.map_or_else(|| self.tls.server(), |(.., lane)| self.tls.client(lane));
        let stream = Stream::new(socket, tls.map_err(io::Error::other)?);
        self.last_token.0 += 1;
        let (token, dialled_for) = (self.last_token, dialled_for.map(|(link, remote, _)| (link, remote)));
        self.connections
            .insert(token, Connection::new(&self.context, token, address, stream, dialled_for)?.into());
        self.context.counters.connections.set(self.connections.len());
        if dialled_for.is_some() { &mut self.dialling } else { &mut self.answering }.insert(token);
        Ok(token)
    }

    /// Runs `action` unless the connection has closed, and closes it if that fails.
    fn with<T>(
        &mut self,
        token: Token,
        action: impl FnOnce(&mut Connection, &Context) -> io::Result<T>,
    ) -> Option<T> {
        action(self.connections.get_mut(&token)?, &self.context)
            .map_err(|error| self.close(token, &error))
            .ok()
    }

    fn close(&mut self, token: Token, error: &io::Error) {
        let Some(connection) = self.connections.remove(&token) else { return };
        let Connection { address, dialled, has_opened, .. } = *connection;
        debug!(%address, dialled, %error, "connection ended");
        self.answering.remove(&token);
        self.dialling.remove(&token);
        self.context.counters.connections.set(self.connections.len());
        self.context
            .counters
            .handshakes_failed
            .add((!has_opened && error.kind() != ErrorKind::Interrupted).into());
        if let Some(link) = connection.link()
            && let Some(route) = self.routes.get_mut(&link)
        {
            let now = Instant::now();
            route.detach(token, !dialled, now);
            if !has_opened {
                route.failed(address, error, now);
            }
            self.maintain(link);
        }
    }

    /// Enforces deadlines, measures loss and redials. Hand-offs are not repeated unless `may_repeat`.
    pub(crate) fn tick(&mut self, now: Instant, may_repeat: bool) {
        (self.ticks, self.may_repeat) = (self.ticks + 1, may_repeat);
        self.accept();
        let in_turn =
            self.connections.keys().filter(|token| (token.0 + self.ticks).is_multiple_of(CHECK_TICKS));
        for token in in_turn.chain(&self.dialling).copied().collect::<Vec<_>>() {
            let news = self.with(token, |connection, context| {
                connection.check_deadline(now)?;
                let Some(news) = connection.measure()? else { return Ok(None) };
                let status = connection.link().and_then(|link| context.vat.links().status(link));
                let is_overdue = status.is_none_or(|status| status.until_overdue.is_zero());
                // Neither an outage nor a busy clean link says anything about the node's other paths.
                Ok((!news.is_outage() && !is_overdue && !connection.meter.is_clean()).then_some(news))
            });
            if let Some(news) = news.flatten() {
                self.context.counters.packets_lost.add(news.lost as usize);
                self.loss.record(news);
            }
        }
        let due = self.routes.iter().filter(|(_, route)| route.healthy_until <= now).map(|(link, _)| *link);
        due.collect::<Vec<_>>().into_iter().for_each(|link| self.maintain(link));
    }
}
