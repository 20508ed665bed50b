//! A node's connections and routes, and the limits on making more.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use foldhash::HashMap;
use grano_core::{Core, Link, PublicKey};
use parking_lot::{Mutex, RwLock};
use rustix::process::{Resource, getrlimit};
use socket2::Socket;
use tracing::warn;

use crate::connection::Connection;
use crate::dial::AddressBook;
use crate::env::Machine;
use crate::loss::NodeLoss;
use crate::poller::{self, Event, Token};
use crate::route::Route;
use crate::stats::{Counters, NetStats};
use crate::stream::Stream;
use crate::tcp;
use crate::tls::{Lane, Tls};

/// Accepted connections that have not opened yet. One more ends the oldest, so idlers cannot lock others out.
const MAX_ANSWERING: usize = 1024;
/// Accepted connections leave this many descriptors, or half of a small limit, to the rest of the process.
const RESERVED_DESCRIPTORS: usize = 1024;
/// Dials under way. Retries get only half, so unreachable nodes cannot keep a reachable one waiting.
const MAX_DIALLING: usize = 1024;
/// A node that meets loss wants a spare on every link at once, and none of them is pressing.
const MAX_DIALLING_FOR_SPARE: usize = 16;
/// A handshake step costs as much as hundreds of messages, so a turn takes only a few.
const HANDSHAKES_PER_TURN: usize = 2;
/// Ticks between two looks at one connection's losses and deadlines. Dials are looked at on every tick.
const CHECK_TICKS: u64 = 5;

pub(crate) struct Network {
    pub(crate) core: Arc<Core>,
    pub(crate) key: PublicKey,
    pub(crate) machine: Arc<Machine>,
    pub(crate) addresses: AddressBook,
    pub(crate) counters: Counters,
    pub(crate) loss: NodeLoss,
    pub(crate) is_swamped: AtomicBool,
    /// The process's limit on open files. Strangers' connections must leave some for the ledger.
    descriptors: usize,
    ticks: AtomicU64,
    tls: Tls,
    /// `None` once the node has stopped.
    listener: Mutex<Option<Socket>>,
    next_token: AtomicU64,
    connections: RwLock<HashMap<Token, Arc<Connection>>>,
    routes: RwLock<HashMap<u64, Arc<Route>>>,
    handshakes: Mutex<Handshakes>,
}

/// The connections that have not opened yet.
#[derive(Default)]
struct Handshakes {
    answering: BTreeSet<Token>,
    dialling: BTreeSet<Token>,
    ready: VecDeque<Event>,
}

impl Network {
    pub(crate) fn new(
        core: Arc<Core>,
        machine: Arc<Machine>,
        tls: Tls,
        listener: Socket,
        addresses: AddressBook,
    ) -> io::Result<Self> {
        machine.poller.watch_reads(&listener, poller::LISTENER)?;
        Ok(Self {
            key: core.key(),
            core,
            machine,
            addresses,
            counters: Counters::default(),
            loss: NodeLoss::default(),
            is_swamped: false.into(),
            descriptors: getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize),
            ticks: 0.into(),
            tls,
            listener: Mutex::new(Some(listener)),
            next_token: poller::FIRST_CONNECTION.into(),
            connections: RwLock::default(),
            routes: RwLock::default(),
            handshakes: Mutex::default(),
        })
    }

    pub(crate) fn stats(&self) -> NetStats {
        self.counters.snapshot(self.connections.read().len())
    }

    fn connection(&self, token: Token) -> Option<Arc<Connection>> {
        self.connections.read().get(&token).cloned()
    }

    pub(crate) fn route(&self, link: &Arc<Link>) -> Arc<Route> {
        if let Some(route) = self.routes.read().get(&link.id()) {
            return route.clone();
        }
        let route = Arc::new(Route::new(link.clone()));
        self.routes.write().entry(link.id()).or_insert(route).clone()
    }

    pub(crate) fn forget_route(&self, route: &Route) {
        self.routes.write().remove(&route.link.id());
    }

    /// Handles one event, except that a handshake is left for [`Self::advance_handshakes`].
    pub(crate) fn serve(self: &Arc<Self>, event: Event, scratch: &mut [u8]) {
        match event.token {
            poller::WAKE => {}
            poller::LISTENER => self.accept(),
            token => match self.connection(token) {
                Some(connection) if connection.has_opened() => connection.serve(self, event.hung_up, scratch),
                Some(_) => self.handshakes.lock().ready.push_back(event),
                None => {}
            },
        }
    }

    /// Takes a few handshakes a step further. Returns whether more are ready.
    pub(crate) fn advance_handshakes(self: &Arc<Self>, scratch: &mut [u8]) -> bool {
        for _ in 0..HANDSHAKES_PER_TURN {
            let Some(event) = self.handshakes.lock().ready.pop_front() else { return false };
            if let Some(connection) = self.connection(event.token) {
                connection.serve(self, event.hung_up, scratch);
            }
        }
        true
    }

    fn accept(self: &Arc<Self>) {
        for _ in 0..MAX_ANSWERING {
            let Some(accepted) = self.listener.lock().as_ref().map(tcp::accept) else { return };
            let added = accepted.and_then(|(socket, address)| self.add(socket, address, None));
            match added {
                Ok(connection) => connection.watch(self),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Out of descriptors, most likely. The next tick tries again.
                Err(error) => return warn!(%error, "cannot accept a connection"),
            }
            let most_connections = self.descriptors - RESERVED_DESCRIPTORS.min(self.descriptors / 2);
            let is_full = self.connections.read().len() > most_connections;
            let mut handshakes = self.handshakes.lock();
            let is_crowded = handshakes.answering.len() > MAX_ANSWERING.min(self.descriptors / 4);
            let oldest = (is_full || is_crowded).then(|| handshakes.answering.pop_first());
            drop(handshakes);
            if let Some(oldest) = oldest.flatten().and_then(|token| self.connection(token)) {
                oldest.close(self, "too many connections at once");
            }
        }
    }

    pub(crate) fn may_dial(&self, lane: Lane, is_retry: bool) -> bool {
        let most = MAX_DIALLING.min(self.descriptors / 8);
        let limit = match lane {
            Lane::Spare => MAX_DIALLING_FOR_SPARE,
            Lane::Main if is_retry => most / 2,
            Lane::Main => most,
        };
        self.handshakes.lock().dialling.len() < limit && self.listener.lock().is_some()
    }

    /// Starts a connection for `route`. Nothing happens on it until it is watched.
    pub(crate) fn dial(
        &self,
        address: SocketAddr,
        route: &Arc<Route>,
        lane: Lane,
    ) -> io::Result<Arc<Connection>> {
        self.counters.dials.add(1);
        self.add(tcp::connect(address)?, address, Some((route.clone(), lane)))
    }

    fn add(
        &self,
        socket: Socket,
        address: SocketAddr,
        dialled_for: Option<(Arc<Route>, Lane)>,
    ) -> io::Result<Arc<Connection>> {
        let (route, lane) = dialled_for.unzip();
        let tls = lane.map_or_else(|| self.tls.server(), |lane| self.tls.client(lane));
        let stream = Stream::new(socket, tls.map_err(io::Error::other)?);
        let token = self.next_token.fetch_add(1, Relaxed);
        let connection = Arc::new(Connection::new(token, address, stream, route));
        self.handshakes.lock().of(&connection).insert(token);
        self.connections.write().insert(token, connection.clone());
        Ok(connection)
    }

    /// Stops counting a connection against the limits on handshakes.
    pub(crate) fn settle(&self, connection: &Connection) {
        self.handshakes.lock().of(connection).remove(&connection.token);
    }

    pub(crate) fn forget(&self, connection: &Connection) {
        self.settle(connection);
        self.connections.write().remove(&connection.token);
    }

    /// Enforces deadlines and redials.
    pub(crate) fn tick(self: &Arc<Self>, now: Instant) {
        self.accept();
        let tick = self.ticks.fetch_add(1, Relaxed);
        let mut due: Vec<_> = self.handshakes.lock().dialling.iter().copied().collect();
        due.extend(
            self.connections.read().keys().filter(|&token| (token + tick).is_multiple_of(CHECK_TICKS)),
        );
        for connection in due.into_iter().filter_map(|token| self.connection(token)) {
            connection.enforce_deadline(self, now);
            connection.measure(self);
        }
        let routes: Vec<_> = self.routes.read().values().filter(|route| route.is_due(now)).cloned().collect();
        routes.iter().for_each(|route| route.tick(self, now));
    }

    /// Frees the port, and ends dialling.
    pub(crate) fn stop_listening(&self) {
        self.listener.lock().take();
    }

    pub(crate) fn close_all(self: &Arc<Self>) {
        let connections = std::mem::take(&mut *self.connections.write());
        connections.values().for_each(|connection| connection.close(self, "the node has stopped"));
        self.routes.write().clear();
    }
}

impl Handshakes {
    fn of(&mut self, connection: &Connection) -> &mut BTreeSet<Token> {
        if connection.dialled { &mut self.dialling } else { &mut self.answering }
    }
}
