//! Starting and stopping a node.

#[cfg(feature = "ledger")]
mod drill;
#[cfg(feature = "ledger")]
mod ledger;
#[cfg(feature = "ledger")]
mod port;
mod relays;
#[cfg(feature = "ledger")]
mod scout;
mod stop;
#[cfg(feature = "ledger")]
mod storage;
#[cfg(feature = "ledger")]
mod twin;
#[cfg(feature = "ledger")]
mod witness;

use std::fmt;
use std::net::SocketAddr;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::Arc;
use std::time::{Duration, Instant};

use grano_runtime::{DialPolicy, Driver, NetConfig, NetStats};
use grano_vat::{Config, Contact, Error, ErrorKind, LinkStats, PublicKey, Quotas, SecretKey, Stats, Vat};
use tokio::net::ToSocketAddrs;

#[cfg(feature = "ledger")]
use crate::durable::{Durable, Folder, Settings};
use crate::memory::Port;
use crate::relay::Relays;
use crate::{Peer, Result, tickets};

/// The longest that dropping a node blocks.
#[cfg(feature = "ledger")]
const LONGEST_DROP: Duration = Duration::from_secs(1);

/// A process on the network: a key, a port, threads, and any number of [`Peer`]s.
///
/// Clones are handles to one node. It runs until [`shutdown`](Self::shutdown), or until the last handle is
/// dropped. Either way, references to its objects break at once.
#[derive(Clone)]
pub struct Node(Arc<Running>);

struct Running {
    #[cfg(feature = "ledger")]
    durable: Arc<Durable>,
    /// The peer that speaks for the node itself, under the node's key.
    system: Arc<grano_vat::Peer>,
    transport: Transport,
    relays: Relays,
    /// The data folder's next holder says Goodbye for this node, so this goes only after the links.
    #[cfg(feature = "ledger")]
    lock: parking_lot::Mutex<Option<Arc<grano_ledger::Lock>>>,
}

#[cfg(feature = "ledger")]
impl Drop for Running {
    /// The runtime may be gone, and the program may open the folder again at once.
    fn drop(&mut self) {
        let (deadline, mut closing) =
            (Instant::now() + LONGEST_DROP, std::pin::pin!(self.durable.shutdown()));
        let mut is_closed =
            || futures_util::FutureExt::now_or_never(tokio::task::unconstrained(closing.as_mut())).is_some();
        let mut was_closed = is_closed();
        if let Transport::Sockets(driver) = &self.transport {
            driver.close();
        }
        while !was_closed && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
            was_closed = is_closed();
        }
    }
}

/// What runs the core and carries its links.
pub(crate) enum Transport {
    Sockets(Driver),
    Memory(Port),
}

impl Transport {
    fn vat(&self) -> &Arc<Vat> {
        match self {
            Self::Sockets(driver) => driver.vat(),
            Self::Memory(port) => port.vat(),
        }
    }
}

/// The settings for a [`Node`], from [`Node::builder`].
#[derive(Default)]
#[must_use = "finish with `.listen(address).await` or `.start().await`"]
pub struct NodeBuilder {
    key: Option<SecretKey>,
    config: Config,
    is_budget_given: bool,
    net: NetConfig,
    seeds: Vec<Contact>,
    relaying: relays::Settings,
    #[cfg(feature = "ledger")]
    durable: Settings,
}

impl NodeBuilder {
    /// Sets the node's identity. By default it is kept in the data folder, or is random without one.
    /// A node with keepers needs this or a key file.
    pub fn key(mut self, key: SecretKey) -> Self {
        self.key = Some(key);
        self
    }

    /// Sets how long another node may stay silent before references to it break. The default is 10 s.
    pub fn lease(mut self, lease: Duration) -> Self {
        self.config.lease = lease;
        self
    }

    /// Sets how long the recipient of a hand-off has to redeem it here. The default is 30 s.
    pub fn cert_ttl(mut self, ttl: Duration) -> Self {
        self.config.cert_ttl = ttl;
        self
    }

    /// Sets how long a stop or a drain waits for the one-way messages that the node has accepted. The default is 45 s.
    ///
    /// The node serves meanwhile. After that a stop drops what is left and says so, and a drain gives up.
    pub fn grace(mut self, grace: Duration) -> Self {
        self.config.grace = grace;
        self
    }

    /// Sets the limits that apply to each peer.
    pub fn quotas(mut self, quotas: Quotas) -> Self {
        self.config.quotas = quotas;
        self
    }

    /// Sets the bytes that all peers' tables and queued messages may use together. The default is 2 GiB, or half
    /// the memory limit of the process's cgroup if that is less.
    ///
    /// No peer gets more than a quarter of it, and a full node still leaves room for a newcomer.
    pub fn memory_budget(mut self, bytes: usize) -> Self {
        (self.config.memory_budget, self.is_budget_given) = (bytes, true);
        self
    }

    /// Replaces all protocol settings: the lease, the certificate lifetime, the quotas and the rest.
    pub fn config(mut self, config: Config) -> Self {
        (self.config, self.is_budget_given) = (config, true);
        self
    }

    /// Sets the most threads that the node keeps busy. The default is one for each core.
    pub fn threads(mut self, threads: usize) -> Self {
        self.net.threads = threads;
        self
    }

    /// Adds a `host:port` at which others can reach this node. The default is the address it listens on.
    ///
    /// The node tells this to its keepers and seeds when it starts, so it can change while their settings stay.
    pub fn advertise(mut self, address: impl fmt::Display) -> Self {
        self.net.advertise.push(address.to_string());
        self
    }

    /// Adds nodes to ask when a ticket's host is not where the ticket says. They are never shown a secret.
    pub fn seeds(mut self, seeds: impl IntoIterator<Item = Contact>) -> Self {
        self.seeds.extend(seeds.into_iter().inspect(|seed| self.net.trusted.push(seed.clone())));
        self
    }

    /// Sets which addresses this node agrees to dial when a stranger names them.
    pub fn dial_policy(mut self, policy: DialPolicy) -> Self {
        self.net.dial_policy = policy;
        self
    }

    /// Changes any network setting.
    pub fn net(mut self, change: impl FnOnce(&mut NetConfig)) -> Self {
        change(&mut self.net);
        self
    }

    /// Starts the node on an address such as `"0.0.0.0:7400"`. Port 0 picks a free port, which a node
    /// with a data folder then keeps.
    ///
    /// Call this within a tokio runtime. Methods can then use that runtime's timers and sockets.
    pub async fn listen(mut self, address: impl ToSocketAddrs) -> Result<Node> {
        let unusable = |problem: String| {
            Error::new(ErrorKind::Invalid, format!("the address to listen on must be HOST:PORT: {problem}"))
        };
        let mut found =
            tokio::net::lookup_host(address).await.map_err(|error| unusable(error.to_string()))?;
        self.net.listen = found.next().ok_or_else(|| unusable("the host has no address".into()))?;
        self.start().await
    }

    /// Starts a node that other machines need not dial, such as a client's.
    ///
    /// It listens on a free loopback port. The nodes that it dials can call its objects over the same link,
    /// and others can if it has a [relay](Self::relay).
    pub async fn start(mut self) -> Result<Node> {
        #[cfg(feature = "ledger")]
        self.isolate_if_drill()?;
        self.relaying.apply(&mut self.net)?;
        if let Some(limit) = grano_runtime::Limits::read().memory.filter(|_| !self.is_budget_given) {
            self.config.memory_budget = (limit / 2).min(self.config.memory_budget as u64) as usize;
        }
        #[cfg(feature = "ledger")]
        self.durable.refuse_twin(self.key.as_ref(), &self.net).await?;
        #[cfg(feature = "ledger")]
        let saved_port = port::SavedPort::of(&self.durable, &self.net);
        let policy = self.net.dial_policy;
        let node = self.start_on(|net, config, key| {
            #[cfg(feature = "ledger")]
            let net = match &saved_port {
                Some(port) => NetConfig { listen: port.address(net.listen)?, ..net },
                None => net,
            };
            let driver = Driver::start(net, config, key).map_err(|error| Error::failed(error.to_string()))?;
            Ok(Transport::Sockets(driver))
        });
        let node = node.await?;
        node.install_identifier(policy);
        #[cfg(feature = "ledger")]
        saved_port.map_or(Ok(()), |port| port.save(node.local_addr().port()))?;
        Ok(node)
    }

    pub(crate) async fn start_on(
        self,
        transport: impl FnOnce(NetConfig, Config, SecretKey) -> Result<Transport>,
    ) -> Result<Node> {
        #[cfg(feature = "ledger")]
        let settings = self.durable.with_a_witness()?;
        #[cfg(feature = "ledger")]
        let (folder, key) = Folder::open(&settings, self.key)?;
        #[cfg(not(feature = "ledger"))]
        let key = self.key.unwrap_or_else(random_key);
        #[cfg(feature = "ledger")]
        let (lock, process) = (folder.lock().into(), folder.process());
        #[cfg(not(feature = "ledger"))]
        let process = None;
        #[cfg(feature = "ledger")]
        let settings = settings.advertising(&self.net.advertise);
        let transport = transport(self.net, Config { process, ..self.config }, key.clone())?;
        #[cfg(feature = "ledger")]
        let settings = match &transport {
            Transport::Sockets(driver) => {
                self.relaying.premises.open(driver);
                settings
                    .trusting(Arc::new(driver.trusting()))
                    .keeping(crate::durable::vigils_over_tcp(key.clone()))
            }
            Transport::Memory(port) => settings.keeping(port.vigils()),
        };
        #[cfg(feature = "ledger")]
        let bed = match &transport {
            Transport::Sockets(_) => None,
            Transport::Memory(port) => Some(port.test_bed(settings.data_dir().is_some())),
        };
        transport.vat().note_founder();
        let system = transport.vat().add_peer(key);
        system.set_the_nodes();
        tickets::install_routes(&system);
        *tickets::Routes::of(system.vat()).given_seeds.write() = self.seeds;
        Ok(Node(Arc::new(Running {
            #[cfg(feature = "ledger")]
            durable: Durable::start(settings, folder, system.clone(), bed).await?,
            relays: Relays::attach(&Peer::from_raw(system.clone()), self.relaying.tickets),
            system,
            transport,
            #[cfg(feature = "ledger")]
            lock,
        })))
    }
}

impl Node {
    /// Begins to configure a node.
    pub fn builder() -> NodeBuilder {
        NodeBuilder::default()
    }

    /// Adds a peer with a new random key that is never saved. It can open tickets, but not mint them.
    ///
    /// It is freed along with its last handle, object, task and reference.
    pub fn transient_peer(&self) -> Peer {
        Peer::from_raw(self.raw().add_peer(random_key()))
    }

    /// Removes a transient peer now, and breaks every reference to and from it.
    ///
    /// None of its methods starts once this has returned.
    ///
    /// # Errors
    ///
    /// If the peer is on another node, or is a named peer, which `remove_peer` removes.
    pub async fn remove_transient_peer(&self, peer: &Peer) -> Result<()> {
        if !Arc::ptr_eq(peer.raw().vat(), self.raw()) || !peer.is_transient() {
            return Err(Error::new(ErrorKind::Invalid, "that is not a transient peer of this node"));
        }
        self.raw().remove_peer(peer.raw());
        peer.raw().removed().await;
        peer.raw().drained().await;
        Ok(())
    }

    /// The node's identity.
    pub fn key(&self) -> PublicKey {
        self.raw().key()
    }

    /// The node's key, and the addresses that it gives to others.
    pub fn contact(&self) -> Contact {
        self.raw().contact()
    }

    /// The address that the node listens on. It is `0.0.0.0:0` on a [test network](crate::testing).
    pub fn local_addr(&self) -> SocketAddr {
        self.driver().map_or(SocketAddr::from(([0; 4], 0)), Driver::local_addr)
    }

    /// The sizes of the node's tables, and its totals since it started.
    pub fn stats(&self) -> Stats {
        self.raw().stats()
    }

    /// How long each method's messages have waited and run, and how they have ended.
    pub fn call_stats(&self) -> crate::CallStats {
        self.raw().call_stats()
    }

    /// Records a [`Span`](crate::Span) for each method that serves a sampled [trace](crate::CallOptions::trace), from now on.
    ///
    /// With `begin_every`, the node also begins a trace that often, at a message that has none. A later call gives the
    /// same spans, and changes nothing.
    pub fn record_spans(&self, begin_every: Option<std::time::Duration>) -> std::sync::Arc<crate::Spans> {
        self.raw().record_spans(begin_every)
    }

    /// The state of each link to another node.
    pub fn link_stats(&self) -> Vec<LinkStats> {
        self.raw().link_stats()
    }

    /// What the node's sockets have done so far.
    pub fn net_stats(&self) -> NetStats {
        self.driver().map(Driver::stats).unwrap_or_default()
    }

    /// A timer that is precise to microseconds, where tokio's is to milliseconds.
    pub fn sleep_until(&self, deadline: Instant) -> impl Future<Output = ()> + Send + use<> {
        let precise = self.driver().map(|driver| driver.sleep_until(deadline));
        async move {
            match precise {
                Some(sleep) => sleep.await,
                None => tokio::time::sleep_until(deadline.into()).await,
            }
        }
    }

    /// Lets its opens ask whoever has inherited an address.
    fn install_identifier(&self, policy: DialPolicy) {
        let own = self.contact().hints;
        let identifier = grano_runtime::Identifier::new(move |ip, reach| {
            policy.filter(&own)(ip) && policy.lends(reach, ip)
        });
        let _ = tickets::Routes::of(self.raw()).identify.set(Box::new(move |hint, reach| {
            let (found, key) = tokio::sync::oneshot::channel();
            identifier.identify(hint.to_owned(), reach, |key| _ = found.send(key));
            Box::pin(async { key.await.ok() })
        }));
    }

    /// The node in the untyped runtime.
    pub(crate) fn raw(&self) -> &Arc<Vat> {
        self.0.system.vat()
    }

    #[cfg(feature = "ledger")]
    pub(crate) fn durable(&self) -> &Durable {
        &self.0.durable
    }

    /// The node's threads and sockets. A node on a [test network](crate::testing) has none.
    pub(crate) fn driver(&self) -> Option<&Driver> {
        match &self.0.transport {
            Transport::Sockets(driver) => Some(driver),
            Transport::Memory(_) => None,
        }
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Node({})", self.key())
    }
}

// An object may hold a node without deriving `Trace`.
impl UnwindSafe for Node {}
impl RefUnwindSafe for Node {}

pub(crate) fn random_key() -> SecretKey {
    SecretKey::from_seed(rand::random())
}
