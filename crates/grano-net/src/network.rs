//! A node's connections and routes, and the limits on making more.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use foldhash::HashMap;
use grano_core::{Core, Link, PublicKey};
use parking_lot::{Mutex, RwLock};

use crate::connection::Connection;
use crate::dial::AddressBook;
use crate::env::Machine;
use crate::poller::{self, Event, Token};
use crate::quic::{Fresh, Hub};
use crate::route::Route;
use crate::stats::{Counters, NetStats};
use crate::stream::Stream;

/// Accepted connections that have not opened yet.
const MAX_ANSWERING: usize = 1024;
/// Dials under way. Retries get only half, so unreachable nodes cannot keep a reachable one waiting.
const MAX_DIALLING: usize = 1024;
/// A handshake step costs as much as hundreds of messages, so a turn takes only a few.
const HANDSHAKES_PER_TURN: usize = 2;

pub(crate) struct Network {
    pub(crate) core: Arc<Core>,
    pub(crate) key: PublicKey,
    pub(crate) machine: Arc<Machine>,
    pub(crate) addresses: AddressBook,
    pub(crate) counters: Counters,
    pub(crate) hub: Arc<Hub>,
    stopped: AtomicBool,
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
    ready: VecDeque<Token>,
}

impl Network {
    pub(crate) fn new(
        core: Arc<Core>,
        machine: Arc<Machine>,
        hub: Hub,
        addresses: AddressBook,
    ) -> io::Result<Self> {
        machine.poller.watch_reads(&hub.socket, poller::LISTENER)?;
        Ok(Self {
            key: core.key(),
            core,
            machine,
            addresses,
            counters: Counters::default(),
            hub: Arc::new(hub),
            stopped: false.into(),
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

    pub(crate) fn serve(self: &Arc<Self>, event: Event) {
        if event.token == poller::LISTENER {
            let (owners, fresh) = self.hub.receive(&self.counters);
            owners.into_iter().for_each(|token| self.serve_connection(token));
            fresh.into_iter().for_each(|fresh| self.accept(fresh));
        }
    }

    /// A handshake is left for [`Self::advance_handshakes`].
    pub(crate) fn serve_connection(self: &Arc<Self>, token: Token) {
        match self.connection(token) {
            Some(connection) if connection.has_opened() => connection.serve(self),
            Some(_) => self.handshakes.lock().ready.push_back(token),
            None => {}
        }
    }

    /// Takes a few handshakes a step further. Returns whether more are ready.
    pub(crate) fn advance_handshakes(self: &Arc<Self>) -> bool {
        for _ in 0..HANDSHAKES_PER_TURN {
            let Some(token) = self.handshakes.lock().ready.pop_front() else { return false };
            if let Some(connection) = self.connection(token) {
                connection.serve(self);
            }
        }
        true
    }

    fn accept(self: &Arc<Self>, fresh: Fresh) {
        if !self.stopped.load(Relaxed) && self.handshakes.lock().answering.len() < MAX_ANSWERING {
            self.add(fresh, None).watch(self);
        }
    }

    pub(crate) fn may_dial(&self, is_retry: bool) -> bool {
        let limit = if is_retry { MAX_DIALLING / 2 } else { MAX_DIALLING };
        self.handshakes.lock().dialling.len() < limit && !self.stopped.load(Relaxed)
    }

    /// Starts a connection for `route`. Nothing happens on it until it is watched.
    pub(crate) fn dial(&self, address: SocketAddr, route: &Arc<Route>) -> io::Result<Arc<Connection>> {
        self.counters.dials.add(1);
        Ok(self.add(self.hub.connect(address)?, Some(route.clone())))
    }

    fn add(&self, fresh: Fresh, route: Option<Arc<Route>>) -> Arc<Connection> {
        let (token, address) = (self.next_token.fetch_add(1, Relaxed), fresh.1.remote_address());
        let stream = Stream::new(self.hub.clone(), token, fresh);
        let connection = Arc::new(Connection::new(token, address, stream, route));
        self.handshakes.lock().of(&connection).insert(token);
        self.connections.write().insert(token, connection.clone());
        connection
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
        let connections: Vec<_> = self.connections.read().values().cloned().collect();
        connections.iter().for_each(|connection| connection.enforce_deadline(self, now));
        let routes: Vec<_> = self.routes.read().values().cloned().collect();
        routes.iter().for_each(|route| route.maintain(self, now));
    }

    /// Ends accepting and dialling.
    pub(crate) fn stop_listening(&self) {
        self.stopped.store(true, Relaxed);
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
