//! Delay, loss, cuts and middleboxes between node processes, applied beneath any transport.
//!
//! Each node gets a network namespace whose only way out is a TUN device. Threads of this process
//! carry IP packets between the devices. The namespaces have no name and the devices are not
//! persistent, so the kernel removes them with the last process, however it ends.

mod namespace;
mod nat;
mod packet;
mod relay;
mod rules;
mod spec;
mod stats;
mod testing;
#[cfg(test)]
mod tests;
mod traffic;
mod uplink;

use std::ffi::OsStr;
use std::io;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

use namespace::{Namespace, on_own_thread};
use relay::Relay;
pub use rules::Cut;
use rules::Rules;
pub use spec::Spec;
pub use stats::Stats;
pub use testing::with_namespaces;
pub use traffic::Traffic;

/// Node addresses are loopback addresses, so that even a process left outside its namespace
/// cannot send anything off this machine.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);

fn cannot_honour(spec: &Spec, cause: io::Error) -> io::Error {
    let keys = spec.keys().join(", ");
    let needs = "Linux network namespaces and access to /dev/net/tun";
    io::Error::new(cause.kind(), format!("cannot honour {keys} here (needs {needs}): {cause}"))
}

/// Restarts this program as the root of a new user namespace, if it is not root. That may fail only if
/// `spec` can do without network namespaces. Call it before doing anything else.
pub fn gain_privileges(spec: &Spec) -> io::Result<()> {
    if rustix::process::geteuid().is_root() {
        return Ok(());
    }
    // A refusal after `exec` could no longer name the key, so ask first.
    let error = match may_become_root() {
        Ok(()) => as_root(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec(),
        Err(error) => error,
    };
    if spec.keys().is_empty() { Ok(()) } else { Err(cannot_honour(spec, error)) }
}

/// Runs `program` as the root of a new user namespace.
fn as_root(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--user", "--map-root-user"]).arg(program);
    command
}

fn may_become_root() -> io::Result<()> {
    let trial = as_root("true").output()?;
    match trial.status.success() {
        true => Ok(()),
        false => Err(io::Error::other(String::from_utf8_lossy(&trial.stderr).trim())),
    }
}

/// The network of one run. Dropping it stops all traffic between namespaces.
pub struct Network {
    rules: Arc<Rules>,
    /// One for each node. On plain loopback, one for all so that their packets can be counted, or none.
    namespaces: Vec<Arc<Namespace>>,
    /// Absent when the workload asks for nothing, and nodes talk over plain loopback.
    relay: Option<Relay>,
}

impl Network {
    pub fn start(spec: &Spec) -> io::Result<Self> {
        spec.check().map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error))?;
        let rules = Arc::new(Rules::new(spec));
        if spec.keys().is_empty() {
            let namespaces = Namespace::closed().into_iter().map(Arc::new).collect();
            return Ok(Self { rules, namespaces, relay: None });
        }
        let relayed = || {
            let (namespaces, devices): (Vec<_>, _) = (0..spec.nodes)
                .map(|node| Namespace::with_device(address_of(node), spec.carries_trains()))
                .collect::<io::Result<_>>()?;
            let relay = Some(Relay::start(devices, rules.clone())?);
            Ok(Self { rules, namespaces: namespaces.into_iter().map(Arc::new).collect(), relay })
        };
        relayed().map_err(|error| cannot_honour(spec, error))
    }

    fn namespace(&self, node: usize) -> Option<&Arc<Namespace>> {
        self.namespaces.get(if self.relay.is_some() { node } else { 0 })
    }

    /// The address on which `node` listens, and at which the others reach it.
    pub fn ip(&self, node: usize) -> Ipv4Addr {
        address_of(node)
    }

    /// Makes `command` start its process as `node`.
    pub fn attach(&self, node: usize, command: &mut Command) {
        if let Some(namespace) = self.namespace(node).cloned() {
            // SAFETY: the closure makes one system call and neither allocates nor locks.
            unsafe { command.pre_exec(move || namespace.enter()) };
        }
    }

    /// Makes the calling thread, and those that it starts, part of `node`.
    pub fn enter(&self, node: usize) -> io::Result<()> {
        self.namespace(node).map_or(Ok(()), |namespace| namespace.enter())
    }

    /// Runs `work` as `node`. A socket stays in the namespace in which it was made.
    pub fn on<T: Send>(&self, node: usize, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        on_own_thread(|| self.enter(node).and_then(|()| work()))
    }

    /// Until this, nothing is lost by chance, jittered or queued, so that setup is not slowed.
    pub fn begin_load(&self) {
        self.rules.begin_load();
    }

    /// Silently loses everything between `nodes` and the rest, until the cut is dropped.
    pub fn partition(&self, nodes: &[usize]) -> Cut {
        self.cut(|from, to| nodes.contains(&from) != nodes.contains(&to))
    }

    /// Silently loses what `nodes` send to the rest, until the cut is dropped.
    pub fn mute(&self, nodes: &[usize]) -> Cut {
        self.cut(|from, to| nodes.contains(&from) && !nodes.contains(&to))
    }

    fn cut(&self, severs: impl Fn(usize, usize) -> bool) -> Cut {
        assert!(self.relay.is_some(), "a network that will be cut must be started with `cuts`");
        self.rules.cut(severs)
    }

    pub fn stats(&self) -> Stats {
        let overflowed = self.namespaces.iter().map(|namespace| namespace.counts.overflowed()).sum();
        self.relay.as_ref().map(|relay| relay.stats(overflowed)).unwrap_or_default()
    }

    /// All that the nodes have sent, unless they share the machine's own loopback.
    pub fn traffic(&self) -> Option<Traffic> {
        self.namespaces.iter().map(|namespace| namespace.counts.traffic()).reduce(Traffic::plus)
    }
}

fn address_of(node: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + node as u32)
}

/// The inverse of [`address_of`]. Other addresses give a number beyond any node's.
fn node_at(address: Ipv4Addr) -> usize {
    address.to_bits().wrapping_sub(FIRST_ADDRESS.to_bits()) as usize
}
