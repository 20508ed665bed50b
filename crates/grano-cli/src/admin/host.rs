//! A running node as its operator names it.

use std::sync::Arc;
use std::time::Duration;

use grano::{LedgerStatus, Node, Peer, PublicKey};
use tokio::time::{sleep, timeout};

use crate::config::NodeConfig;
use crate::failure::{Exit, Failure, Outcome};
use crate::kinds::Kinds;
use crate::monitor::Monitor;

/// How many rows of a listing go in one reply.
pub(super) const PAGE: usize = 4096;
/// A node that serves its own ledger lists its tenants with no wait.
const AT_ONCE: Duration = Duration::from_millis(100);
/// A keeper that has its copy says so within a few heartbeats.
const KEEPER_PATIENCE: Duration = Duration::from_secs(5);

/// A running node, and what its operator knows of it.
pub(crate) struct Host {
    pub node: Node,
    pub config: NodeConfig,
    pub kinds: Arc<Kinds>,
    pub monitor: Arc<Monitor>,
    pub ocapn: Option<grano_ocapn::Ocapn>,
    /// Held from the start of a change of keepers until the file says so.
    pub replacing: tokio::sync::Mutex<()>,
    /// Has the node stop, and start again.
    pub restart: tokio::sync::mpsc::Sender<crate::restart::Restart>,
    /// Why it could not start at a new address, and so runs as it did before.
    pub setback: Option<String>,
    /// Read-locked while an object or a grant is being made, so that a removal can count it first.
    pub making: tokio::sync::RwLock<()>,
    /// The keys of the tenants that a rebalance is moving from here.
    pub sending: parking_lot::Mutex<std::collections::HashSet<String>>,
}

fn several(name: &str) -> Failure {
    bad_input(format!("several tenants here are called `{name}`; give the key of one"))
}

pub(super) fn has_key(peer: &Peer, start: &str) -> bool {
    start.len() >= 12 && peer.key().to_string().starts_with(start)
}

impl Host {
    /// A tenant that is served here, by its name or by the start of its key. That includes those taken over, whose
    /// tickets must be revocable while their home is down.
    pub(super) async fn tenant(&self, name: &str) -> Outcome<Peer> {
        let has_key = |peer: &Peer| has_key(peer, name);
        let knows_its_own = matches!(timeout(AT_ONCE, self.node.peers()).await, Ok(Ok(_)));
        let mut found = self.node.hosted_peers();
        found.retain(|peer| peer.name() == Some(name) || has_key(peer));
        match &found[..] {
            [peer] if self.other_home(peer).is_some() && (knows_its_own || has_key(peer)) => Ok(peer.clone()),
            [peer] if self.other_home(peer).is_some() => Err(bad_input(format!(
                "this node does not serve its own tenants just now, and one of them may be called `{name}`. \
                 For the `{name}` that it has taken over, give the key {}",
                peer.key()
            ))),
            [_, _, ..] => Err(several(name)),
            _ => self.own_tenant(found.first().and_then(Peer::name).unwrap_or(name)).await,
        }
    }

    /// Whether `name` can mean any tenant that is served here.
    pub(super) fn hosts(&self, name: &str) -> bool {
        self.node.hosted_peers().iter().any(|peer| peer.name() == Some(name) || has_key(peer, name))
    }

    /// Whether a keeper serves this node's tenants, and `name` cannot mean one that this node has taken over.
    pub(super) fn is_away(&self, name: &str) -> bool {
        let is_meant = |peer: &Peer| peer.name() == Some(name) || has_key(peer, name);
        self.monitor.stand_in().is_some()
            && !self.node.hosted_peers().iter().any(|peer| self.other_home(peer).is_some() && is_meant(peer))
    }

    /// The name of the tenant here that `name` means by its key, or else `name` itself.
    pub(super) fn name_for(&self, name: String) -> Outcome<String> {
        let mut found = self.node.hosted_peers();
        found.retain(|peer| peer.name() == Some(&name) || has_key(peer, &name));
        match &found[..] {
            [_, _, ..] => Err(several(&name)),
            _ => Ok(found.first().and_then(Peer::name).map_or(name, str::to_owned)),
        }
    }

    /// The home of a tenant that this node has taken over.
    pub(super) fn other_home(&self, peer: &Peer) -> Option<PublicKey> {
        peer.home().filter(|home| *home != self.node.key())
    }

    pub(super) async fn add_tenant(&self, name: &str) -> Outcome<Peer> {
        self.check_not_away()?;
        let peer = self.node.peer(super::checked_name(name)?).await?;
        tracing::info!(tenant = ?name, "tenant added");
        Ok(peer)
    }

    async fn own_tenant(&self, name: &str) -> Outcome<Peer> {
        self.check_not_away()?;
        if let Some(peer) = self.node.find_peer(name).await? {
            return Ok(peer);
        }
        Err(bad_input(match self.node.moved_to(name).await? {
            Some(home) => format!("`{name}` has moved to node {home}"),
            None => format!("no tenant `{name}`; see `grano tenant list`, or `grano tenant add`"),
        }))
    }

    /// Fails at once, rather than after a wait for tenants that are elsewhere.
    pub(super) fn check_not_away(&self) -> Outcome {
        let Some(keeper) = self.monitor.stand_in() else { return Ok(()) };
        let message = format!(
            "keeper {keeper} serves this node's tenants just now, as far as it knows. Their objects and tickets \
             can be administered there, by a tenant's key. For anything else, wait for them, or `grano undrain`"
        );
        Err(Failure::new(Exit::NotDelivered, message))
    }

    /// Fails unless a keeper of this node's ledger is soon seen to hold a current copy.
    pub(super) async fn await_keeper(&self, keeper: PublicKey) -> Outcome {
        let is_in_step = |own: &LedgerStatus| own.is_serving && !own.absent.contains(&keeper);
        let waiting = async {
            while !self.node.ledger_status().first().is_some_and(is_in_step) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let message = format!(
            "{keeper} is a keeper already, but is not known to have a current copy; see `grano status`. \
             The old key is no keeper's, so nothing was changed"
        );
        timeout(KEEPER_PATIENCE, waiting).await.map_err(|_| Failure::new(Exit::Failed, message))
    }

    /// The number of the object that an operator named by that number, or as KIND/NAME.
    pub(super) async fn object_id(&self, tenant: &Peer, object: &str) -> Outcome<u64> {
        match object.split_once('/') {
            Some((kind, name)) => {
                Ok((self.kinds.storage(kind)?.object_id)(tenant.clone(), name.to_owned()).await?)
            }
            None => u64::from_str_radix(object, 16)
                .map_err(|_| bad_input(format!("`{object}` is neither an object's id nor KIND/NAME"))),
        }
    }
}

pub(super) fn bad_input(message: String) -> Failure {
    Failure::new(Exit::BadInput, message)
}
