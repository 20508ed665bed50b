//! Named peers, whose keys are kept in the ledger.

use std::collections::HashSet;
use std::sync::Arc;

use grano_ledger::Batch;
use grano_vat::{Error, ErrorKind, PublicKey, Result, SecretKey};
use tokio::sync::mpsc;

use crate::Peer;
use crate::durable::leadership::group::{Group, Tenant};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records;
use crate::durable::{Durable, Services, ledger_error};

impl Durable {
    pub async fn peer(&self, name: &str) -> Result<Peer> {
        let group = &self.own;
        if let Some(peer) = group.peer(name) {
            return Ok(peer);
        }
        records::check_name("the peer's name", name)?;
        let term = group.serving().await?;
        if group.peer(name).is_none() {
            self.check_not_taken_over(name)?;
        }
        let (group, name) = (group.clone(), name.to_owned());
        let creating = async move {
            let _name = group.names.lock(name.clone()).await;
            let key = records::peer_key(&name);
            let stored: Option<[u8; 32]> = term.read(&key)?;
            let seed = stored.unwrap_or_else(|| group.services.random_seed());
            let _not_retiring = term.may_add_peer()?;
            if stored.is_none() {
                term.check_unclaimed(&name)?;
                let mut batch = entering(&term, &name, seed)?;
                term.note_newcomer(&SecretKey::from_seed(seed).public(), &mut batch);
                term.write(batch)?.await?;
            }
            group.adopt(&term, name, SecretKey::from_seed(seed))
        };
        self.services.finish(creating).await
    }

    /// A new peer with the name of one that this node serves as a keeper would be taken for it.
    fn check_not_taken_over(&self, name: &str) -> Result<()> {
        let is_its_ledger = |group: &Arc<Group>| group.home != self.own.home && group.peer(name).is_some();
        let Some(group) = self.groups.values().find(is_its_ledger) else { return Ok(()) };
        let why = format!(
            "peer {name:?} is here already: this node serves it while its home {} is away",
            group.home
        );
        Err(Error::new(ErrorKind::Invalid, why))
    }

    pub async fn find_peer(&self, name: &str) -> Result<Option<Peer>> {
        let group = &self.own;
        if group.peer(name).is_none() {
            group.serving().await?;
        }
        Ok(group.peer(name))
    }

    pub async fn moved_to(&self, name: &str) -> Result<Option<PublicKey>> {
        self.own.serving().await?.moved_to(name)
    }

    pub async fn peers(&self) -> Result<Vec<Peer>> {
        let group = &self.own;
        group.serving().await?;
        let mut peers = group.peers();
        peers.sort_by(|a, b| a.name().cmp(&b.name()));
        Ok(peers)
    }

    pub fn peer_events(&self) -> PeerEvents {
        let (watcher, changes) = mpsc::unbounded_channel();
        self.services.watchers.lock().push(watcher);
        let earlier = self.hosted_peers();
        PeerEvents { earlier, changes, present: HashSet::new() }
    }
}

/// Whether a peer that this ledger does not hold is known to be gone for good. One that it never
/// heard of may come back, along with the data that the node is missing.
pub(in crate::durable) fn was_removed(term: &LeaderTerm, peer: &PublicKey) -> Result<bool> {
    if term.has_removed(peer)? {
        return term.has_removed_for_good(peer);
    }
    // In a ledger from before tombstones, absence is the only sign.
    Ok(term.read::<()>(records::RECORDS_REMOVALS)?.is_none() && has_peers(term)? && !term.is_ready(peer)?)
}

/// The write that makes a peer one of this ledger's.
pub(in crate::durable) fn entering(term: &LeaderTerm, name: &str, seed: [u8; 32]) -> Result<Batch> {
    let mut batch = Batch::new();
    batch.put(&records::peer_key(name), &records::to_bytes(&seed));
    if !has_peers(term)? {
        batch.put(records::RECORDS_REMOVALS, &[]);
    }
    Ok(batch)
}

fn has_peers(term: &LeaderTerm) -> Result<bool> {
    Ok(!term.leadership.scan(records::PEERS, None, 1).map_err(ledger_error)?.is_empty())
}

impl Peer {
    /// The name that its home node knows it by. A transient peer has none.
    pub fn name(&self) -> Option<&str> {
        Tenant::find(self).map(|tenant| tenant.name.as_str())
    }

    /// The key of its home node, which is another node's if this one has taken it over.
    pub fn home(&self) -> Option<PublicKey> {
        Tenant::find(self).map(|tenant| tenant.group.home)
    }
}

/// A change in the named peers that a node hosts.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum PeerEvent {
    /// The peer was created, loaded after a start, moved here, or taken over from its home.
    Arrived(Peer),
    /// The peer was removed, has moved, or has gone back to its home.
    Left(Peer),
}

pub(in crate::durable) type Watcher = mpsc::UnboundedSender<PeerEvent>;

/// See [`Node::peer_events`](crate::Node::peer_events).
pub struct PeerEvents {
    earlier: Vec<Peer>,
    changes: mpsc::UnboundedReceiver<PeerEvent>,
    /// By address, to drop the news of a change that `earlier` already shows.
    present: HashSet<usize>,
}

impl PeerEvents {
    /// The next change, or `None` once the node has shut down.
    pub async fn next(&mut self) -> Option<PeerEvent> {
        let address = |peer: &Peer| Arc::as_ptr(peer.raw()).addr();
        loop {
            let event = match self.earlier.pop() {
                Some(peer) => PeerEvent::Arrived(peer),
                None => self.changes.recv().await?,
            };
            let is_news = match &event {
                PeerEvent::Arrived(peer) => self.present.insert(address(peer)),
                PeerEvent::Left(peer) => self.present.remove(&address(peer)),
            };
            if is_news {
                return Some(event);
            }
        }
    }
}

impl Services {
    pub(in crate::durable) fn announce(&self, event: &PeerEvent) {
        self.watchers.lock().retain(|watcher| watcher.send(event.clone()).is_ok());
    }
}
