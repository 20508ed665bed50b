//! The object that admits a relay's guests.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use grano_runtime::Driver;
use grano_transport::relay::{Limits, Pass, Switchboard};
use grano_vat::{Error, PublicKey, Reach, turn};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{Peer, Result, Trace};

/// Of a node's hints, and of the addresses that they lead to, only this many are tried.
const MAX_ADDRESSES: usize = 4;
/// Each takes one of tokio's threads.
const LOOKUPS: usize = 32;
/// A new guest's address is awaited for 1 ms and then ever twice as long, 4 s in all. A link that began over TCP
/// has tried datagrams twice more by then.
const WAITS: u32 = 12;

/// Makes the nodes that hold its ticket reachable, by forwarding their encrypted datagrams. They are its *guests*.
///
/// The name in the ticket is its quotas: `default`, or some of `guests=N,bytes_per_second=N,paths=N,dials_per_second=N`.
/// `docs/network.md` explains them. Nothing is forwarded for a ticket once it has been revoked or has expired.
///
/// ```
/// use grano::{Node, Relay};
///
/// # #[tokio::main] async fn main() -> grano::Result<()> {
/// let server = Node::builder().temporary().serve_relays().listen("127.0.0.1:0").await?;
/// let grant = server.peer("operator").await?.mint::<Relay>("guests=10").outright().await?;
///
/// let laptop = Node::builder().relay(grant.ticket()).start().await?;
/// laptop.relayed().await?;
/// # Ok(()) }
/// ```
#[derive(Trace)]
pub struct Relay {
    #[trace(skip)]
    peer: Peer,
    #[trace(skip)]
    limits: Limits,
    #[trace(skip)]
    network: Arc<Network>,
}

/// What all of a node's relays share. It is filled in once the node has sockets.
#[derive(Clone, Default)]
pub(crate) struct Premises(Arc<OnceLock<Arc<Network>>>);

struct Network {
    switchboard: Arc<Mutex<Switchboard>>,
    may_dial: Box<dyn Fn(IpAddr, Reach) -> bool + Send + Sync>,
    lookups: Arc<Semaphore>,
}

impl Premises {
    pub fn open(&self, driver: &Driver) {
        let (switchboard, may_dial) = (driver.switchboard().clone(), Box::new(driver.policy()));
        self.0.get_or_init(|| {
            Network { switchboard, may_dial, lookups: Semaphore::new(LOOKUPS).into() }.into()
        });
    }

    pub fn relay(&self, peer: Peer, quotas: &str) -> Result<Relay> {
        let network =
            self.0.get().ok_or_else(|| Error::failed("a node without sockets cannot be a relay"))?;
        Ok(Relay { peer, limits: quotas.parse()?, network: network.clone() })
    }
}

/// Makes the nodes that hold its ticket reachable. Pass the ticket to a node or a client as one of its relays.
#[crate::object]
impl Relay {
    /// Makes a guest of the caller's node while its link lasts, and returns the key of the relay's own.
    ///
    /// It fails while the relay cannot send datagrams to that node.
    pub async fn attach_guest(&self) -> Result<[u8; 32]> {
        let (guest, vat) = (calling_node()?, self.peer.raw().vat());
        let link =
            vat.links().open_link(&guest).ok_or_else(|| Error::failed("the caller has no link here"))?;
        let grant = crate::grant().ok_or_else(|| Error::failed("a relay admits only by ticket"))?;
        let host = Arc::downgrade(self.peer.raw());
        let pass = Pass { ticket: grant.to_string(), limits: self.limits, gates: turn::gates(), host };
        self.network.switchboard.lock().attach(vat.now(), guest, link, pass)?;
        let mut waits = (0..WAITS).map(|step| Duration::from_millis(1 << step));
        while !self.network.switchboard.lock().is_located(guest) {
            let why = "no datagram has come straight from this node, so its UDP may be blocked";
            tokio::time::sleep(waits.next().ok_or_else(|| Error::failed(why))?).await;
        }
        Ok(vat.key().0)
    }

    /// Gives the caller's node a path to each address of another node, and returns their labels.
    pub async fn dial(&self, node: [u8; 32], hints: Vec<String>) -> Result<Vec<[u8; 16]>> {
        let (guest, mut labels) = (calling_node()?, Vec::new());
        let reach = self.peer.raw().vat().links().reach_of_node(guest);
        let mut problem = Error::failed("the node has no address");
        let found =
            join_all(hints.into_iter().take(MAX_ADDRESSES).map(|hint| self.network.resolve(hint))).await;
        let found: Vec<_> =
            found.into_iter().flat_map(|it| it.map_err(|why| problem = why)).flatten().collect();
        for address in found {
            if !(self.network.may_dial)(address.ip(), reach) {
                // What a name resolves to inside is not for the guest to know.
                problem = Error::failed("the relay's dial policy does not allow the node's address");
            } else if labels.len() < MAX_ADDRESSES {
                let now = self.peer.raw().vat().now();
                let label = self.network.switchboard.lock().dial(now, guest, PublicKey(node), address);
                labels.extend(label.map(|label| label.0).map_err(|why| problem = why));
            }
        }
        if labels.is_empty() { Err(problem) } else { Ok(labels) }
    }
}

impl Network {
    async fn resolve(&self, hint: String) -> Result<Vec<SocketAddr>> {
        if let Ok(address) = hint.parse() {
            return Ok(vec![address]);
        }
        let turn = self.lookups.clone().acquire_owned().await;
        let look_up = move || {
            let _turn = turn;
            hint.to_socket_addrs().map(Vec::from_iter)
        };
        let found = tokio::task::spawn_blocking(look_up).await.map_err(Error::failed)?;
        found.map_err(Error::failed)
    }
}

fn calling_node() -> Result<PublicKey> {
    crate::caller().map(|it| it.node).ok_or_else(|| Error::failed("a node cannot be its own relay"))
}
