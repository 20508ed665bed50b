//! Starting and stopping a node.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Once};
use std::thread::Builder;
use std::time::{Duration, Instant};

use grano_transport::relay::Switchboard;
use grano_transport::{NodeName, Transport};
use grano_vat::{Config, Contact, Reach, SecretKey, Vat};
use mio::Poll;
use parking_lot::Mutex;
use tracing::info;

use crate::address::own_hints;
use crate::address_book::{AddressBook, Resolver};
use crate::config::NetConfig;
use crate::crew::{Crew, FIRST, Spreading};
use crate::env::SystemEnv;
use crate::greeters::Greeters;
use crate::network::Network;
use crate::pool::WorkerPool;
use crate::port::Port;
use crate::shard::Shard;
use crate::stats::{Counters, NetStats};
use crate::timers::Sleep;
use crate::trace::{Trace, WorkerTrace};
use crate::websocket::Usher;
use crate::worker::Runtime;

/// How long closing blocks its caller, and how long it waits for running methods to return.
const GRACE: Duration = Duration::from_secs(1);

/// A running node: a vat, its threads and its sockets. Dropping it [closes](Self::close) it.
pub struct Driver {
    pub(crate) runtime: Arc<Runtime>,
    port: Arc<Port>,
    addresses: Arc<AddressBook>,
    pub(crate) crew: Arc<Crew>,
    switchboard: Arc<Mutex<Switchboard>>,
    stopping: Once,
}

fn trusting(vat: &Arc<Vat>, addresses: &Arc<AddressBook>) -> impl Fn(Contact) + Send + Sync + use<> {
    let (vat, addresses) = (Arc::downgrade(vat), addresses.clone());
    move |contact| {
        vat.upgrade().inspect(|vat| vat.links().keep_room_for(contact.key));
        addresses.trust(contact)
    }
}

impl Driver {
    /// Listens, and starts to run a new vat. If this is called within a tokio runtime, methods and tasks
    /// can use that runtime's timers and sockets.
    ///
    /// A link that falls back to TCP takes a file descriptor, and the process's limit on them is left as it is.
    pub fn start(net: NetConfig, config: Config, key: SecretKey) -> io::Result<Self> {
        let invalid = |problem: String| io::Error::new(io::ErrorKind::InvalidInput, problem);
        config.validate().map_err(|error| invalid(error.to_string()))?;
        if net.threads == 0 {
            return Err(invalid("threads must be at least 1".into()));
        }
        let (poll, counters) = (Poll::new()?, Arc::new(Counters::default()));
        let port = Arc::new(Port::bind(net.listen, poll.registry()).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {}: {error}", net.listen))
        })?);
        let hints = own_hints(&net.advertise, port.address)?;
        let addresses = Arc::new(AddressBook::new(net.dial_policy, &hints));
        info!(node = %key.public(), address = %port.address, ?hints, "listening");

        let env = Arc::new(SystemEnv::new(poll.registry(), WorkerPool::new(net.threads, counters.clone())?)?);
        let vat = Vat::new(config, key.clone(), hints, env.clone());
        net.trusted.into_iter().for_each(trusting(&vat, &addresses));
        let crew = Crew::new(vat.clone(), key.clone(), port.clone(), env.clone());
        let spreading = Spreading::new(crew.clone(), net.has_restless_workers);
        let resolver = Resolver::new(addresses.clone(), counters.clone(), env.wakeup.clone());
        let datagrams = Transport::new(vat.clone(), &key, rand::random()).with_relays(net.relays);
        let datagrams = if net.threads > 1 { datagrams.keep_first_datagrams() } else { datagrams };
        let switchboard = datagrams.switchboard().clone();
        let usher = Usher::new(NodeName::of(key.public()), addresses.clone());
        let network = Network::new(
            &key,
            vat.clone(),
            datagrams,
            poll.registry(),
            port.clone(),
            (resolver, spreading, Greeters::new(vat.clone(), env.wakeup.clone(), net.threads), usher),
            counters.clone(),
        )?;
        let runtime = Runtime::new(vat.clone(), env.clone(), FIRST);
        *runtime.shard.lock() = Some(Shard::new(vat, env, poll, Box::new(network))?);
        runtime.start()?;
        Ok(Self { runtime, port, addresses, crew, switchboard, stopping: Once::new() })
    }

    /// The vat that this runs.
    pub fn vat(&self) -> &Arc<Vat> {
        &self.runtime.vat
    }

    /// The address that the node listens on, with its real port.
    pub fn local_addr(&self) -> SocketAddr {
        self.port.address
    }

    /// A function that exempts a contact from the dial policy and the limit on links, as [`NetConfig::trusted`] does.
    pub fn trusting(&self) -> impl Fn(Contact) + Send + Sync + use<> {
        trusting(self.vat(), &self.addresses)
    }

    /// A function that says whether the dial policy allows an address that a stranger has named.
    pub fn policy(&self) -> impl Fn(IpAddr, Reach) -> bool + Send + Sync + use<> {
        let addresses = self.addresses.clone();
        move |ip, reach| addresses.allows_for(ip, reach)
    }

    /// The guests for which this node is a relay.
    pub fn switchboard(&self) -> &Arc<Mutex<Switchboard>> {
        &self.switchboard
    }

    /// What the driver has done so far.
    pub fn stats(&self) -> NetStats {
        self.crew.stats()
    }

    /// For benchmarks: what the node has done since the last call. The first call starts the measuring.
    pub fn take_trace(&self) -> Trace {
        let vat = self.vat();
        let workers = self.crew.envs().zip(vat.queues());
        let workers = workers.map(|(env, queues)| WorkerTrace { queues, ..env.tracer.take() }).collect();
        Trace { workers, standstills: vat.take_standstills(), links: vat.link_stats() }
    }

    /// For benchmarks: from now on, each packet that is sent or received holds the node up for this long.
    pub fn set_packet_cost(&self, cost: Duration) {
        self.crew.envs().for_each(|env| env.counters.toll.set_price(cost));
    }

    /// A timer that is precise to microseconds. A task of this node wakes from it with no switch of thread.
    pub fn sleep_until(&self, deadline: Instant) -> Sleep {
        Sleep::new(self.crew.env_for_timer().timers.clone(), deadline)
    }

    /// Blocks until the sends and replies that the node has accepted have arrived or their links have
    /// broken, and its objects have been dropped. Then it [closes](Self::close) the node. Called by one of
    /// the node's own methods, it returns at once.
    pub fn shutdown(&self) {
        self.stop(true);
    }

    /// Frees the port, says goodbye on every link and stops the threads. Blocks for a round trip, and for
    /// a second at most. If some node does not answer, the calls to it may not fail before its lease
    /// has run out, so the rest then happens in the background.
    pub fn close(&self) {
        self.stop(false);
    }

    fn stop(&self, is_orderly: bool) {
        self.stopping.call_once(|| {
            let (runtime, port) = (self.runtime.clone(), self.port.clone());
            // A worker cannot wait for its own job to end.
            let may_block = !runtime.is_on_worker();
            if is_orderly {
                runtime.vat.leave();
                if may_block {
                    clear_out(&runtime, &port);
                }
            } else {
                port.free();
                runtime.vat.close();
            }
            let crew = self.crew.clone();
            let finish = move || wind_down(&runtime, &port, &crew);
            match Builder::new().name("grano-shutdown".into()).spawn(finish.clone()) {
                Ok(closer) => wait_briefly_until(|| !may_block || closer.is_finished()),
                Err(_) => finish(),
            }
        });
    }
}

fn clear_out(runtime: &Runtime, port: &Port) {
    wait_until(|| runtime.vat.has_left());
    port.free();
    wait_until(runtime.vat.clear_out());
}

fn wind_down(runtime: &Runtime, port: &Port, crew: &Crew) {
    clear_out(runtime, port);
    // A fence always comes within a lease.
    wait_until(|| runtime.vat.is_fenced());
    wait_briefly_until(|| crew.stats().connections == 0);
    runtime.stop();
    crew.stop();
    wait_briefly_until(|| crew.envs().all(|env| env.pool.threads() == 0));
    runtime.shard.lock().take();
    crew.others().for_each(|other| drop(other.shard.lock().take()));
    crew.envs().for_each(|env| env.counters.connections.set(0));
    runtime.vat.halt();
    crew.envs().for_each(|env| env.timers.clear());
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.close();
    }
}

fn wait_until(mut done: impl FnMut() -> bool) {
    while !done() {
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn wait_briefly_until(done: impl Fn() -> bool) {
    let deadline = Instant::now() + GRACE;
    wait_until(|| done() || Instant::now() >= deadline);
}
