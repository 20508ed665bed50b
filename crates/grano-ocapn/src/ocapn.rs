//! One OCapN peer: its listeners, its sturdy references and its lifetime.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use data_encoding::BASE64URL_NOPAD;
use grano::{Any, Peer, Promise, Ref, Result, Ticket};
use grano_vat::untyped::{AsCap, Raw};
use grano_vat::{self, Cap, Responder};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::{
    runtime,
    sync::{Semaphore, oneshot},
};
use tokio_util::{
    sync::{CancellationToken, DropGuard},
    task::TaskTracker,
};

use crate::{
    Config, Locator, SturdyRef, Value,
    dynamic::{Function, ResolverObject},
    endpoint::Endpoint,
    gifts::{Gifts, Holding},
    handle::Command,
    keys::{KeyPair, double_sha256, random_bytes},
    netlayer::{problem, testing_tcp::TestingTcp, websocket::WebSocket},
    objects::Objects,
    op::{BOOTSTRAP, Target},
    payload,
    session::Netlayer,
};

/// A grano peer's presence on OCapN. Dropping the last clone ends its sessions at once.
#[derive(Clone)]
pub struct Ocapn {
    pub(crate) endpoint: Arc<Endpoint>,
    _stop: Arc<DropGuard>,
}

/// Objects may keep an endpoint. What it has published is shared, so it is not theirs to show the collector.
impl grano::Trace for Ocapn {
    const PLAIN: bool = true;

    fn trace(&self, _: &mut grano::Tracer<'_>) {}
}

/// What an endpoint holds now, over all its sessions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, grano::Data)]
pub struct Stats {
    pub sessions: usize,
    /// Our objects, promises and resolvers that foreign peers hold.
    pub exports: usize,
    /// Foreign objects that we hold.
    pub imports: usize,
    /// Results kept for foreign peers to pipeline on.
    pub answers: usize,
    /// Objects deposited for a hand-off and not yet withdrawn.
    pub gifts: usize,
    /// What counts against `total_bytes`.
    pub bytes: usize,
}

impl Ocapn {
    /// Starts an endpoint that acts as `peer`: foreign objects' proxies live there, under its quotas.
    ///
    /// Its designator derives from the peer's key, so its locators last as long as the peer does.
    pub async fn start(peer: &Peer, mut config: Config) -> io::Result<Self> {
        if !(1..=1 << 20).contains(&config.max_connections) {
            return Err(problem("max_connections must be between 1 and 1048576"));
        }
        // The two directions together leave most descriptors to the node's links and its ledger.
        let affordable = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize / 8);
        if affordable < config.max_connections {
            tracing::warn!(
                affordable,
                "the limit on open files allows fewer OCapN connections than max_connections"
            );
            config.max_connections = affordable;
        }
        let peer = peer.raw().clone();
        let key = KeyPair::from_seed(&peer.derive_secret("grano OCapN designator"));
        let (websocket, websocket_listener) =
            WebSocket::bind(&config, key, peer.vat().contact().hints).await?;
        let (testing_tcp, tcp_listener) = match config.testing_tcp {
            Some(address) => Some(
                TestingTcp::bind(address, config.testing_framing, websocket.locator.designator.clone())
                    .await?,
            ),
            None => None,
        }
        .unzip();
        let endpoint = Arc::new(Endpoint {
            objects: Objects::new(peer.clone()),
            gifts: Gifts::new(peer.vat().clone()),
            websocket,
            testing_tcp,
            directory: Mutex::default(),
            inbound_slots: Semaphore::new(config.max_connections).into(),
            outbound_slots: Semaphore::new(config.max_connections).into(),
            bytes_used: Arc::default(),
            flushing: CancellationToken::new(),
            closing: CancellationToken::new(),
            stop: CancellationToken::new(),
            unsent: TaskTracker::new(),
            sessions: TaskTracker::new(),
            tasks: TaskTracker::new(),
            runtime: runtime::Handle::current(),
            published: Mutex::default(),
            peer,
            config,
        });
        for (listener, netlayer) in
            [(websocket_listener, Netlayer::WebSocket), (tcp_listener, Netlayer::TestingTcp)]
        {
            if let Some(listener) = listener {
                let listen = endpoint.clone().listen(listener, netlayer);
                endpoint.spawn(endpoint.closing.clone().run_until_cancelled_owned(listen));
            }
        }
        endpoint.spawn(endpoint.clone().sweep());
        endpoint.spawn(endpoint.clone().stop_with_node());
        endpoint.join_moves();
        Ok(Self { _stop: endpoint.stop.clone().drop_guard().into(), endpoint })
    }

    /// Where others find this endpoint: on the testing netlayer if only that listens, else on WebSocket.
    pub fn locator(&self) -> &Locator {
        match &self.endpoint.testing_tcp {
            Some(tcp) if self.endpoint.config.listen.is_none() => &tcp.locator,
            _ => &self.endpoint.websocket.locator,
        }
    }

    /// A ticket of any peer on this node, for foreign peers. It stands and falls with the ticket's grant.
    pub fn sturdy_ref(&self, ticket: &Ticket) -> SturdyRef {
        SturdyRef::of_ticket(self.locator().clone(), ticket)
    }

    /// Offers a live object under a fresh Swiss number, until it is withdrawn or this endpoint ends.
    pub fn publish<T: ?Sized>(&self, object: &Ref<T>) -> SturdyRef {
        self.publish_as(BASE64URL_NOPAD.encode(&random_bytes()), object)
    }

    /// Like [`publish`](Self::publish). Whoever can guess `swiss` gets the object.
    pub fn publish_as<T: ?Sized>(&self, swiss: impl Into<Vec<u8>>, object: &Ref<T>) -> SturdyRef {
        let swiss = swiss.into();
        let object = self.endpoint.peer.receive(object.as_cap().clone());
        self.endpoint.published.lock().insert(double_sha256(&swiss), object);
        SturdyRef { peer: self.locator().clone(), swiss }
    }

    /// Stops offering a published object. References already fetched keep working.
    pub fn unpublish(&self, sturdy: &SturdyRef) {
        self.endpoint.published.lock().remove(&double_sha256(&sturdy.swiss));
    }

    /// Fetches the object behind a sturdy reference. Calls on the promise follow the fetch at once, in order.
    pub fn open<T: ?Sized>(&self, sturdy: &SturdyRef) -> Promise<T> {
        let (endpoint, sturdy) = (self.endpoint.clone(), sturdy.clone());
        if endpoint.is_us(&sturdy.peer) {
            return Promise::from_cap(endpoint.fetch(&sturdy.swiss));
        }
        let (promise, resolver) = endpoint.promise();
        self.endpoint.spawn(self.endpoint.unsent.track_future(async move {
            let ready = async {
                let session = endpoint.session_with(&sturdy.peer, grano_vat::Reach::Loopback).await?;
                // We have chosen this peer, even if it was the one that dialled.
                session.admit(true);
                Ok((session.room(sturdy.swiss.len()).await?, session))
            };
            match ready.await {
                Ok((room, session)) => {
                    let args = vec![Value::symbol("fetch"), Value::Bytes(sturdy.swiss.into())];
                    let (to, responder) = (Target::Export(BOOTSTRAP), resolver.into());
                    session.command(Command::Call {
                        to,
                        args,
                        responder,
                        room,
                        passage: None,
                        undecided: None,
                    });
                }
                Err(error) => resolver.resolve(Cap::broken(error)),
            }
        }));
        Promise::from_cap(promise)
    }

    pub fn stats(&self) -> Stats {
        let endpoint = &self.endpoint;
        let mut stats = Stats {
            gifts: endpoint.gifts.waiting(),
            bytes: endpoint.bytes_used.load(Relaxed),
            ..Stats::default()
        };
        for session in endpoint.directory.lock().sessions.values() {
            stats.sessions += 1;
            stats.exports += session.sizes.exports.load(Relaxed);
            stats.imports += session.sizes.imports.load(Relaxed);
            stats.answers += session.sizes.answers.load(Relaxed);
        }
        stats
    }

    /// What foreign peers keep alive. Sessions are asked one by one, so this is not of one instant.
    pub async fn holdings(&self) -> Vec<Holding> {
        let sessions: Vec<_> = self.endpoint.directory.lock().sessions.values().cloned().collect();
        let mut holdings = self.endpoint.gifts.holdings();
        for session in sessions {
            let (asker, answer) = oneshot::channel();
            session.command(Command::ListHeld(asker));
            let holder = Arc::new(session.locator.clone());
            // A session that has ended holds nothing.
            let held = answer.await.unwrap_or_default().into_iter();
            holdings.extend(held.map(|target| Holding { holder: holder.clone(), target, is_gift: false }));
        }
        holdings
    }

    /// Delivers the messages that were accepted, ends every session, and lets go of everything published.
    ///
    /// It waits 30 s at most for them to leave, and as long for peers to read them. The node's own shutdown does
    /// the same, after its methods have ended, so there is no need to call this before that.
    pub async fn shutdown(&self) {
        self.endpoint.shutdown().await;
    }

    /// Hosts an object that takes any arguments. To answer later, return a promise.
    pub fn function(&self, body: impl Fn(Vec<Value>) -> Result<Value> + Send + Sync + 'static) -> Ref<Any> {
        Ref::from_cap(self.endpoint.peer.host(Box::new(Function(body))))
    }

    /// A promise that may resolve to any value, and the object that resolves it with `fulfill` or `break`.
    pub fn promise(&self) -> (Ref<Any>, Ref<Any>) {
        let (promise, resolver) = Cap::promise();
        let objects = self.endpoint.objects.clone();
        let responder = Responder::callback(move |outcome| {
            resolver.resolve(outcome.map_or_else(Cap::broken, |value| objects.promised(value, None)));
        });
        let resolver = self.endpoint.peer.host(ResolverObject::new(responder).into_servant());
        (Ref::from_cap(promise), Ref::from_cap(resolver))
    }

    /// Waits for the value of a promise, which on this wire may be data as well as an object.
    pub async fn settle<T: ?Sized>(&self, promise: &Ref<T>) -> Result<Value> {
        payload::to_value(self.endpoint.objects.clone().settle(promise.as_cap().clone()).await?)
    }
}
