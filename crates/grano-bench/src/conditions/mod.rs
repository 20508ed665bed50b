//! Delay, loss and cuts between node processes, applied beneath any transport.
//!
//! Each node gets a network namespace whose only way out is a TUN device. Threads of this process
//! carry IP packets between the devices. The namespaces have no name and the devices are not
//! persistent, so the kernel removes them with the last process, however it ends.

mod namespace;
mod relay;
mod rules;
mod stats;
mod testing;
#[cfg(test)]
mod tests;

use std::ffi::OsStr;
use std::io;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

use namespace::Namespace;
use relay::Relay;
pub use rules::Cut;
use rules::Rules;
pub use stats::Stats;
pub use testing::with_namespaces;

/// Node addresses are loopback addresses, so that even a process left outside its namespace
/// cannot send anything off this machine.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);

/// What a workload asks of the network.
#[derive(Clone, Debug, Default)]
pub struct Spec {
    pub nodes: usize,
    /// Round trips between sites. Node n is in site n mod the number of rows.
    pub rtt_ms: Vec<Vec<f64>>,
    pub loss_percent: f64,
    /// Whether the run has a `partition` or `mute` fault.
    pub cuts: bool,
    pub seed: u64,
}

impl Spec {
    /// The workload keys that plain loopback cannot honour.
    fn keys(&self) -> Vec<&'static str> {
        let delayed = self.rtt_ms.iter().flatten().any(|&rtt| rtt > 0.0);
        [(delayed, "`rtt_ms`"), (self.loss_percent > 0.0, "`loss_percent`"), (self.cuts, "`faults`")]
            .into_iter()
            .filter_map(|(used, key)| used.then_some(key))
            .collect()
    }

    fn cannot_honour(&self, cause: io::Error) -> io::Error {
        let keys = self.keys().join(", ");
        let needs = "Linux network namespaces and access to /dev/net/tun";
        io::Error::new(cause.kind(), format!("cannot honour {keys} here (needs {needs}): {cause}"))
    }
}

/// Restarts this program as the root of a new user namespace, if it is not root and `spec` needs
/// network namespaces. Call it before doing anything else.
pub fn gain_privileges(spec: &Spec) -> io::Result<()> {
    if spec.keys().is_empty() || rustix::process::geteuid().is_root() {
        return Ok(());
    }
    // A refusal after `exec` could no longer name the key, so ask first.
    may_become_root().map_err(|error| spec.cannot_honour(error))?;
    Err(spec.cannot_honour(as_root(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec()))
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
    /// Absent when the workload asks for nothing, and nodes talk over plain loopback.
    relay: Option<Relay>,
}

impl Network {
    pub fn start(spec: &Spec) -> io::Result<Self> {
        let rules = Arc::new(Rules::new(spec)?);
        if spec.keys().is_empty() {
            return Ok(Self { rules, relay: None });
        }
        // With offloads one "packet" is up to 64 KiB of segments, which must not be lost together.
        let offload_segments = spec.loss_percent == 0.0;
        let relay = (0..spec.nodes)
            .map(|node| Namespace::create(address_of(node), offload_segments))
            .collect::<io::Result<_>>()
            .and_then(|namespaces| Relay::start(namespaces, rules.clone(), spec.seed))
            .map_err(|error| spec.cannot_honour(error))?;
        Ok(Self { rules, relay: Some(relay) })
    }

    /// The address on which `node` listens, and at which the others reach it.
    pub fn ip(&self, node: usize) -> Ipv4Addr {
        address_of(node)
    }

    /// Makes `command` start its process as `node`.
    pub fn attach(&self, node: usize, command: &mut Command) {
        if let Some(relay) = &self.relay {
            let namespace = relay.namespace(node).clone();
            // SAFETY: the closure makes one system call and neither allocates nor locks.
            unsafe { command.pre_exec(move || namespace.enter()) };
        }
    }

    /// Begins losing packets. Until then none is lost, so that setup is not slowed.
    pub fn start_loss(&self) {
        self.rules.start_loss();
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
        self.relay.as_ref().map(Relay::stats).unwrap_or_default()
    }
}

fn address_of(node: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + node as u32)
}

/// The inverse of [`address_of`]. Other addresses give a number beyond any node's.
fn node_at(address: Ipv4Addr) -> usize {
    address.to_bits().wrapping_sub(FIRST_ADDRESS.to_bits()) as usize
}
