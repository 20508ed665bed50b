//! The peers of one ledger, on a node that is that ledger's home or one of its keepers.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use grano_vat::{Contact, Error, ErrorKind, PEERS_AT_ONCE, PublicKey, Result, SecretKey, Vat};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Peer;
use crate::durable::grants::record::GrantKey;
use crate::durable::leadership::hand_over::PutOff;
use crate::durable::leadership::term::{LeaderTerm, moved};
use crate::durable::leadership::{bootstrap, stays};
use crate::durable::moves::{Arrival, RollCall};
use crate::durable::objects::finding::Loaded;
use crate::durable::records::{ObjectName, Space};
use crate::durable::slots::Slots;
use crate::durable::{PATIENCE, PeerEvent, Services, contact, within};
use crate::tickets::address::{Address, Notice};
use crate::tickets::{GrantId, Routes};

/// A node's own group, and those that it keeps.
pub(in crate::durable) struct Groups {
    pub own: Arc<Group>,
    all: RwLock<HashMap<PublicKey, Arc<Group>>>,
}

impl Groups {
    pub fn new(services: Arc<Services>) -> Self {
        let own = Group::new(services.clone(), services.key);
        Self { all: RwLock::new([(own.home, own.clone())].into()), own }
    }

    pub fn add(&self, home: PublicKey) {
        self.all.write().entry(home).or_insert_with(|| Group::new(self.own.services.clone(), home));
    }

    pub fn remove(&self, home: &PublicKey) {
        let group = self.all.write().remove(home);
        group.inspect(|group| group.stop_serving());
    }

    pub fn get(&self, home: &PublicKey) -> Option<Arc<Group>> {
        self.all.read().get(home).cloned()
    }

    pub fn values(&self) -> impl Iterator<Item = Arc<Group>> + use<> {
        Vec::from_iter(self.all.read().values().cloned()).into_iter()
    }
}

pub(in crate::durable) struct Group {
    pub services: Arc<Services>,
    pub home: PublicKey,
    pub started: Instant,
    /// Held by the task that serves a leadership, so that it has cleaned up before the next starts.
    pub term_lock: tokio::sync::Mutex<()>,
    /// Held while a peer of that name is created or removed.
    pub names: Slots<String, ()>,
    pub put_off: PutOff,
    pub roll_call: RollCall,
    term: watch::Sender<Serving>,
    peers: Mutex<HashMap<String, Peer>>,
    /// Those that have left this node. Each lasts while the node delivers what it had sent.
    moved: Mutex<Vec<Weak<grano_vat::Peer>>>,
    /// The members of the other ledgers that those have moved to.
    pub later_hosts: Mutex<HashSet<PublicKey>>,
}

#[derive(Clone)]
enum Serving {
    No,
    Yes(Arc<LeaderTerm>),
    Stopped,
}

/// What a named peer has beyond a transient one.
pub(in crate::durable) struct Tenant {
    pub name: String,
    pub key: PublicKey,
    pub space: Space,
    pub group: Arc<Group>,
    /// Minted objects that cannot be rebuilt. No other node can have changed them, so they
    /// outlast terms.
    pub unrestorable: Slots<ObjectName, Option<Loaded>>,
    /// How many homes it has left.
    pub moves: u64,
    peer: Weak<grano_vat::Peer>,
    pub secret: SecretKey,
    turns: crate::threads::Turns,
}

impl Tenant {
    pub fn find(peer: &Peer) -> Option<&Arc<Self>> {
        peer.raw().extension().get()?.downcast_ref()
    }

    pub fn of(peer: &Peer) -> Result<Arc<Self>> {
        let transient =
            || Error::new(ErrorKind::Invalid, "a transient peer has no ledger: use `node.peer(name)`");
        let tenant = Self::find(peer).ok_or_else(transient)?;
        tenant.peer().map(|_| tenant.clone())
    }

    pub fn peer(&self) -> Result<Peer> {
        let gone = || Error::new(ErrorKind::NotDelivered, format!("peer {:?} has left this node", self.name));
        self.peer.upgrade().filter(|peer| !peer.is_removed()).map(Peer::from_raw).ok_or_else(gone)
    }

    pub fn grant_key(&self, id: GrantId) -> GrantKey {
        GrantKey { host: self.key, id }
    }

    /// Its word that it is to be found there.
    pub fn sign(&self, address: Address) -> Vec<u8> {
        Notice::sign(&self.secret, self.moves, address)
    }

    pub fn services(&self) -> &Services {
        &self.group.services
    }

    /// [`Services::blocking`], for work that this tenant's callers can ask for without limit.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let panicked = |_| Error::failed("a task of the node's has panicked");
        self.turns.run(&self.services().runtime, work).await.map_err(panicked)?
    }

    pub async fn serving(&self) -> Result<Arc<LeaderTerm>> {
        self.term_in(&*self.group.serving().await?)
    }

    /// Its own term, if that holds the lease right now.
    pub fn leased(&self) -> Result<Arc<LeaderTerm>> {
        self.term_in(&*self.group.leased().ok_or_else(moved)?)
    }

    /// Its own term within the ledger's, or beside a neighbour's.
    pub fn term_in(&self, term: &LeaderTerm) -> Result<Arc<LeaderTerm>> {
        // In this order, so that one which has left never gets the term of its return.
        let own = term.of(self.space);
        self.peer().and(own.ok_or_else(moved))
    }
}

impl Group {
    fn new(services: Arc<Services>, home: PublicKey) -> Arc<Self> {
        let (term_lock, names, peers, moved) = Default::default();
        Arc::new(Self {
            services,
            home,
            started: Instant::now(),
            term_lock,
            names,
            put_off: PutOff::default(),
            roll_call: RollCall::default(),
            term: watch::Sender::new(Serving::No),
            peers,
            moved,
            later_hosts: Mutex::default(),
        })
    }

    pub fn is_own(&self) -> bool {
        self.home == self.services.key
    }

    /// At the home: the keeper that serves its ledger, as far as it knows.
    pub fn stand_in(&self) -> Option<Contact> {
        let own = self.services.ledger.status().into_iter().next().filter(|_| self.is_own())?;
        let server = own.members.into_iter().find(|it| Some(it.id) == own.serving);
        server.map(contact).filter(|it| it.key != self.services.key)
    }

    /// Whether what `term` has read so far is still the truth.
    pub fn is_leased(&self, term: &LeaderTerm) -> bool {
        term.tenure.holds_at(self.services.core.now())
    }

    /// The term, if it holds the lease right now.
    pub fn leased(&self) -> Option<Arc<LeaderTerm>> {
        match self.term.borrow().clone() {
            Serving::Yes(term) => Some(term),
            Serving::No | Serving::Stopped => None,
        }
        .filter(|term| self.is_leased(term))
    }

    /// Waits while the term goes on without its lease. Returns whether a lease is held afterwards.
    pub async fn outlast_lapse(&self) -> bool {
        let runtime = &self.services.runtime;
        let mut changes = self.term.subscribe();
        let waiting = async {
            while self.leased().is_none() && matches!(*changes.borrow_and_update(), Serving::Yes(_)) {
                within(runtime, Duration::from_millis(100), changes.changed()).await;
            }
        };
        within(runtime, grano_vat::LONGEST_LAPSE, waiting).await;
        self.leased().is_some()
    }

    /// Waits for a term that holds the lease.
    pub async fn serving(&self) -> Result<Arc<LeaderTerm>> {
        if let Some(term) = self.leased() {
            return Ok(term);
        }
        let runtime = &self.services.runtime;
        let mut changes = self.term.subscribe();
        let waiting = async {
            while !matches!(*changes.borrow_and_update(), Serving::Stopped) {
                if let Some(term) = self.leased() {
                    return Ok(term);
                }
                // A lapsed lease comes back without a change of term.
                within(runtime, Duration::from_millis(100), changes.changed()).await;
            }
            Err(Error::new(ErrorKind::NotDelivered, "the node has shut down"))
        };
        within(runtime, PATIENCE, waiting).await.unwrap_or_else(|| {
            let status =
                self.services.ledger.status().into_iter().find(|status| status.home.0 == self.home.0);
            let phase = self.roll_call.describe().or(status.map(|it| it.describe()));
            let phase = phase.unwrap_or_else(|| "not started".to_owned());
            let why = format!("this node has not been able to serve its ledger for {PATIENCE:?} ({phase})");
            Err(Error::new(ErrorKind::NotDelivered, why))
        })
    }

    /// Brings the hosted peers in line with the ledger, and starts serving.
    pub fn install(self: &Arc<Self>, term: Arc<LeaderTerm>) -> Result<()> {
        stays::allow_for_unmet(self, &term);
        let keys = term.peer_keys()?;
        self.evict(|name, peer| keys.get(name).is_none_or(|key| key.public() != peer.key()));
        Routes::of(&self.services.core).expect_openers(&self.services.core, keys.len());
        let mut keys = keys.into_iter();
        while keys.len() > 0 {
            self.adopt_few(&term, keys.by_ref().take(PEERS_AT_ONCE).collect())?;
        }
        self.term.send_if_modified(|serving| {
            let starts = matches!(serving, Serving::No);
            if starts {
                *serving = Serving::Yes(term);
            }
            starts
        });
        Ok(())
    }

    pub fn stop_serving(&self) {
        self.leave(Serving::No);
    }

    pub fn stop(&self) {
        self.leave(Serving::Stopped);
        self.peers.lock().clear();
    }

    fn leave(&self, next: Serving) {
        let mut previous = Serving::Stopped;
        self.term.send_modify(|serving| {
            if !matches!(serving, Serving::Stopped) {
                previous = std::mem::replace(serving, next);
            }
        });
        if let Serving::Yes(term) = previous {
            term.end();
        }
    }

    pub fn peer(&self, name: &str) -> Option<Peer> {
        self.peers.lock().get(name).cloned()
    }

    pub fn peers(&self) -> Vec<Peer> {
        self.peers.lock().values().cloned().collect()
    }

    pub fn peer_keys(&self) -> Vec<PublicKey> {
        self.peers.lock().values().map(Peer::key).collect()
    }

    /// Hosts a peer whose key `term` has found in the ledger, unless it is here already.
    pub fn adopt(self: &Arc<Self>, term: &LeaderTerm, name: String, key: SecretKey) -> Result<Peer> {
        Ok(self.adopt_few(term, vec![(name, key)])?.pop().expect("there is one for each key"))
    }

    fn adopt_few(self: &Arc<Self>, term: &LeaderTerm, keys: Vec<(String, SecretKey)>) -> Result<Vec<Peer>> {
        let mut peers = self.peers.lock();
        if term.is_ended() {
            return Err(moved());
        }
        let arrivals = keys.iter().map(|(_, key)| term.arrival(&key.public())).collect::<Result<Vec<_>>>()?;
        let absent =
            Vec::from_iter(keys.iter().filter(|(name, _)| !peers.contains_key(name)).map(|it| it.1.clone()));
        // That stops every worker.
        let added = (!absent.is_empty()).then(|| self.services.core.add_peers(absent, !self.is_own()));
        let mut added = added.into_iter().flatten();
        let adopt = |((name, key), arrival): ((String, _), Arrival)| {
            if let Some(peer) = peers.get(&name) {
                term.take_in(peer.raw(), arrival);
                return peer.clone();
            }
            let peer = self.lodge(term, added.next().expect("it was absent"), name.clone(), key, arrival);
            // These handles are the peer's own, even if a shared call has asked for it.
            peer.raw().enter(|| {
                peers.insert(name, peer.clone());
                self.services.announce(&PeerEvent::Arrived(peer.clone()));
            });
            peer
        };
        Ok(keys.into_iter().zip(arrivals).map(adopt).collect())
    }

    /// Makes a tenant of a peer that has just been added.
    fn lodge(
        self: &Arc<Self>,
        term: &LeaderTerm,
        raw: Arc<grano_vat::Peer>,
        name: String,
        key: SecretKey,
        arrival: Arrival,
    ) -> Peer {
        term.take_in(&raw, arrival);
        if !self.is_own() {
            raw.keep_for(term.tenure.clone());
        }
        let tenant = Arc::new(Tenant {
            name,
            key: raw.key(),
            space: Space::of(&raw.key()),
            group: self.clone(),
            unrestorable: Slots::default(),
            turns: Default::default(),
            moves: arrival.moves,
            peer: Arc::downgrade(&raw),
            secret: key,
        });
        raw.extension().get_or_init(|| Box::new(tenant.clone()));
        bootstrap::install(&raw, tenant);
        Peer::from_raw(raw)
    }

    /// For peers that have been removed.
    pub fn evict(&self, leaves: impl FnMut(&str, &Peer) -> bool) {
        self.let_go(leaves, |core, peers| peers.iter().for_each(|peer| core.remove_peer(peer)));
    }

    /// For a peer that is leaving its ledger. It fails if a later term may have taken the peer up.
    pub fn see_off(&self, term: &LeaderTerm, key: PublicKey) -> Result<()> {
        self.evict_moved(|peer| peer.key() == key && !term.is_ended());
        if term.is_ended() { Err(moved()) } else { Ok(()) }
    }

    pub fn evict_moved(&self, has_moved: impl Fn(&Peer) -> bool) {
        let mut moved = self.moved.lock();
        moved.retain(|peer| peer.strong_count() > 0);
        let leaves =
            |_: &str, peer: &Peer| has_moved(peer).then(|| moved.push(Arc::downgrade(peer.raw()))).is_some();
        self.let_go(leaves, |core, peers| {
            // A node that is stopping starts none of its methods, and has yet to deliver what it has sent.
            if !core.has_stopped_work() {
                core.remove_moved_peers(peers);
            }
        });
    }

    /// At a keeper: another member has removed this peer. Returns once nothing that it sent from here can start.
    pub async fn forget_moved(&self, key: PublicKey) {
        self.evict(|_, peer| peer.key() == key);
        let mut stays = self.moved_peers();
        stays.retain(|peer| peer.key() == key);
        stays.iter().for_each(|peer| self.end_stay(peer));
        while stays.iter().any(|peer| peer.may_still_deliver()) {
            within(&self.services.runtime, Duration::from_millis(20), std::future::pending::<()>()).await;
        }
    }

    pub fn moved_peers(&self) -> Vec<Arc<grano_vat::Peer>> {
        self.moved.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// Drops what one of those has sent that has yet to start.
    pub fn end_stay(&self, peer: &Arc<grano_vat::Peer>) {
        if self.services.core.has_stopped_work() && !peer.is_removed() {
            self.services.core.remove_peer(peer);
        }
        peer.end_flushes();
    }

    fn let_go(&self, mut leaves: impl FnMut(&str, &Peer) -> bool, remove: fn(&Vat, &[Arc<grano_vat::Peer>])) {
        let left: Vec<_> = self.peers.lock().extract_if(|name, peer| leaves(name, peer)).collect();
        remove(&self.services.core, &Vec::from_iter(left.iter().map(|(_, peer)| peer.raw().clone())));
        for (_, peer) in left {
            self.services.announce(&PeerEvent::Left(peer));
        }
    }
}
