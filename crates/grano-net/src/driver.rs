//! Starting and stopping a node.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Once};
use std::thread::Builder;
use std::time::{Duration, Instant};

use grano_core::{Config, Contact, Core, SecretKey};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing::{debug, info};

use crate::dial::AddressBook;
use crate::env::Machine;
use crate::network::Network;
use crate::tls::Tls;
use crate::worker::Runtime;
use crate::{NetConfig, NetStats, Sleep, address, tcp};

/// How long a shutdown blocks its caller, and how long it waits for running methods to return.
const GRACE: Duration = Duration::from_secs(1);

/// A running node: a core, its threads and its sockets. Dropping it shuts it down.
pub struct Driver {
    pub(crate) runtime: Arc<Runtime>,
    local_addr: SocketAddr,
    shutdown: Once,
}

impl Driver {
    /// Listens, and starts to run a new core. If this is called within a tokio runtime, methods and tasks
    /// can use that runtime's timers and sockets.
    ///
    /// Each link takes a file descriptor, so this raises the process's soft limit on them to the hard one.
    pub fn start(net: NetConfig, config: Config, key: SecretKey) -> io::Result<Self> {
        let invalid = |problem: String| io::Error::new(io::ErrorKind::InvalidInput, problem);
        config.validate().map_err(|error| invalid(error.to_string()))?;
        if net.threads == 0 {
            return Err(invalid("threads must be at least 1".into()));
        }
        let maximum = getrlimit(Resource::Nofile).maximum;
        if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
            debug!(%error, "cannot raise the limit on open files");
        }

        let listener = tcp::listen(net.listen).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {}: {error}", net.listen))
        })?;
        let local_addr = listener.local_addr()?.as_socket().ok_or(io::ErrorKind::InvalidData)?;
        let hints = address::own_hints(&net.advertise, local_addr)?;
        let addresses = AddressBook::new(net.dial_policy, &hints);
        net.trusted.into_iter().for_each(|contact| addresses.trust(contact));
        let tls = Tls::new(&key).map_err(io::Error::other)?;
        info!(node = %key.public(), address = %local_addr, ?hints, "listening");

        let machine = Arc::new(Machine::new()?);
        let core = Core::new(config, key, hints, machine.clone());
        let runtime = Runtime::start(Network::new(core, machine, tls, listener, addresses)?, net.threads)?;
        Ok(Self { runtime, local_addr, shutdown: Once::new() })
    }

    /// The core that this runs.
    pub fn core(&self) -> &Arc<Core> {
        &self.runtime.network.core
    }

    /// The address that the node listens on, with its real port.
    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// Exempts a contact that the operator supplied from the dial policy, as [`NetConfig::trusted`] does.
    pub fn trust(&self, contact: Contact) {
        self.runtime.network.addresses.trust(contact);
    }

    /// What the driver has done so far.
    pub fn stats(&self) -> NetStats {
        self.runtime.network.stats()
    }

    /// A timer that is precise to microseconds. A task of this node wakes from it with no switch of thread.
    pub fn sleep_until(&self, deadline: Instant) -> Sleep {
        Sleep::new(self.runtime.network.machine.clone(), deadline)
    }

    /// Frees the port, says goodbye on every link and stops the threads. Blocks for a round trip, and for
    /// a second at most. If some node does not answer, the calls to it may not fail before its lease
    /// has run out, so the rest then happens in the background.
    pub fn shutdown(&self) {
        self.shutdown.call_once(|| {
            let runtime = self.runtime.clone();
            runtime.network.stop_listening();
            runtime.network.core.close();
            let closer = Builder::new().name("grano-shutdown".into()).spawn(move || wind_down(&runtime));
            match closer {
                // It waits for this very thread.
                Ok(_) if self.runtime.network.machine.on_worker() => {}
                Ok(closer) => wait_for(|| closer.is_finished()),
                Err(_) => wind_down(&self.runtime),
            }
        });
    }
}

fn wind_down(runtime: &Runtime) {
    let Runtime { network, crew, .. } = runtime;
    // A fence always comes within a lease.
    while !network.core.is_fenced() {
        wait_for(|| network.core.is_fenced());
    }
    wait_for(|| network.stats().connections == 0);
    runtime.stop();
    wait_for(|| crew.workers() == 0);
    network.close_all();
    network.core.halt();
    network.machine.timers.clear();
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.shutdown();
    }
}

fn wait_for(done: impl Fn() -> bool) {
    let deadline = Instant::now() + GRACE;
    while !done() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(1));
    }
}
