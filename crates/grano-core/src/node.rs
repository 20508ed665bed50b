//! One node: its peers, its links and its queue of work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use event_listener::Event;
use foldhash::HashMap;
use parking_lot::RwLock;

use crate::cycles::Collector;
use crate::scheduler::{Job, Scheduler};
use crate::stats::Totals;
use crate::wire::Nonce;
use crate::{
    Config, Contact, Env, Error, Link, Payload, Peer, PublicKey, Responder, Result, SecretKey, Time,
};

/// Links, live or lingering, beyond which no more are opened.
const MAX_LINKS: usize = 16_384;

#[derive(Default)]
struct Links {
    /// The link that new sessions with each node use.
    current: HashMap<PublicKey, Arc<Link>>,
    /// Those, and broken links whose exports still linger.
    all: BTreeMap<Nonce, Arc<Link>>,
}

/// A node's whole CapTP state.
pub struct Core {
    pub(crate) config: Config,
    pub(crate) env: Arc<dyn Env>,
    pub(crate) secret: SecretKey,
    pub(crate) scheduler: Scheduler,
    pub(crate) collector: Collector,
    pub(crate) ticked: Event,
    pub(crate) totals: Totals,
    contact: Contact,
    peers: RwLock<BTreeMap<PublicKey, Arc<Peer>>>,
    links: RwLock<Links>,

    closed: AtomicBool,
}

impl Core {
    /// A node with no peers or links, which tells others to find it at `hints`.
    pub fn new(config: Config, secret: SecretKey, hints: Vec<String>, env: Arc<dyn Env>) -> Arc<Core> {
        Arc::new(Core {
            config,
            scheduler: Scheduler::new(env.clone()),
            env,
            contact: Contact { key: secret.public(), hints },
            secret,
            collector: Collector::default(),
            ticked: Event::new(),
            totals: Totals::default(),
            peers: RwLock::default(),
            links: RwLock::default(),

            closed: false.into(),
        })
    }

    /// The node's identity.
    pub fn key(&self) -> PublicKey {
        self.contact.key
    }

    /// How others reach this node.
    pub fn contact(&self) -> Contact {
        self.contact.clone()
    }

    /// The settings that it was made with.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The present, on the clock that leases use.
    pub fn now(&self) -> Time {
        self.env.now()
    }

    pub(crate) fn random_u128(&self) -> u128 {
        u128::from(self.env.random()) << 64 | u128::from(self.env.random())
    }

    /// The peer with this key, which is added unless it is here already.
    pub fn add_peer(self: &Arc<Self>, secret: SecretKey) -> Arc<Peer> {
        let peer = Peer::new(self.clone(), secret);
        let mut peers = self.peers.write();
        if self.closed.load(SeqCst) {
            peer.retire();
            return peer;
        }
        peers.entry(peer.key()).or_insert(peer).clone()
    }

    /// Breaks every reference to the peer's objects, and every one that it holds on other nodes.
    ///
    /// That waits for turns which other threads are starting: see [`Peer::removed`].
    pub fn remove_peer(&self, peer: &Peer) {
        let mut peers = self.peers.write();
        if !peers.get(&peer.key()).is_some_and(|present| std::ptr::eq(&**present, peer)) {
            return;
        }
        let peer = peers.remove(&peer.key()).expect("just found");
        drop(peers);
        peer.clone().stop_turns(move || {
            peer.retire();
            peer.core().links().iter().for_each(|link| link.break_sessions_of(&peer));
        });
    }

    /// The peer with this key, if it is here.
    pub fn peer(&self, key: &PublicKey) -> Option<Arc<Peer>> {
        self.peers.read().get(key).cloned()
    }

    /// Every peer.
    pub fn peers(&self) -> Vec<Arc<Peer>> {
        self.peers.read().values().cloned().collect()
    }

    /// Every link, including broken ones whose exports still linger.
    pub fn links(&self) -> Vec<Arc<Link>> {
        self.links.read().all.values().cloned().collect()
    }

    /// The open link to `node`, if there is one. Nothing is dialled.
    pub fn open_link(&self, node: &PublicKey) -> Option<Arc<Link>> {
        self.links.read().current.get(node).filter(|link| !link.is_closed()).cloned()
    }

    pub(crate) fn link_named(&self, nonce: Nonce) -> Option<Arc<Link>> {
        self.links.read().all.get(&nonce).cloned()
    }

    /// The open link to `node`. A new one takes frames at once, and the driver is asked to dial it.
    pub(crate) fn link_to<'a>(
        self: &Arc<Self>,
        node: PublicKey,
        hints: impl Iterator<Item = &'a str>,
    ) -> Result<Arc<Link>> {
        if let Some(link) = self.open_link(&node) {
            if !link.is_bound() {
                link.try_hints(hints);
            }
            return Ok(link);
        }
        let mut links = self.links.write();
        if self.closed.load(SeqCst) {
            return Err(Error::not_delivered("this node has shut down"));
        } else if let Some(link) = links.current.get(&node).filter(|link| !link.is_closed()) {
            return Ok(link.clone());
        } else if links.all.len() >= MAX_LINKS {
            return Err(Error::overloaded(format_args!("this node has {MAX_LINKS} links")));
        }
        let link = Link::new(self.clone(), node);
        link.learn_hints(hints);
        links.all.insert(link.nonce, link.clone());
        links.current.insert(node, link.clone());
        drop(links);
        self.link_ready(&link);
        Ok(link)
    }

    pub(crate) fn forget_link(&self, link: &Arc<Link>) {
        let mut links = self.links.write();
        links.all.remove(&link.nonce);
        if links.current.get(&link.remote).is_some_and(|current| Arc::ptr_eq(current, link)) {
            links.current.remove(&link.remote);
        }
    }

    pub(crate) fn link_ready(&self, link: &Arc<Link>) {
        self.scheduler.lanes.push_link(link.clone());
    }

    /// Appends the links that are new, have new or more urgent output, or have closed. One may appear twice.
    pub fn take_ready_links(&self, into: &mut Vec<Arc<Link>>) {
        self.scheduler.lanes.take_links(into);
    }

    /// Runs about `max_jobs` deliveries, polls and chores, and returns how many. Fewer means that none is left.
    pub fn run(&self, max_jobs: usize) -> usize {
        self.scheduler.run(max_jobs)
    }

    /// Whether steps of a hand-off wait to be run.
    pub fn has_urgent_jobs(&self) -> bool {
        self.scheduler.lanes.has_urgent()
    }

    /// Like [`Core::run`], but for those steps only.
    pub fn run_urgent(&self, max_jobs: usize) -> usize {
        self.scheduler.run_urgent(max_jobs)
    }

    /// How many jobs wait for this thread.
    pub fn queued_jobs(&self) -> usize {
        self.scheduler.lanes.queued()
    }

    /// Leaves this thread's jobs to the others, before it stops for a while.
    pub fn share_jobs(&self) {
        self.scheduler.lanes.share();
    }

    /// Queues the work that time brings: heartbeats, lapses, expiries and sweeps. Call it every [`TICK`](crate::TICK).
    pub fn tick(self: &Arc<Self>) {
        let now = self.now();
        let due: Vec<_> =
            self.links.read().all.values().filter(|link| link.needs_tick(now)).cloned().collect();
        due.into_iter().for_each(|link| self.scheduler.push(Job::Tick(link)));
        self.scheduler.wake_sleepers();
        self.collector.tick(self);
        self.ticked.notify(usize::MAX);
    }

    /// Does a tick's work on the links at once, for a driver whose every thread is held up in a job.
    pub fn keep_links_alive(&self) {
        self.links().iter().for_each(Link::tick);
    }

    /// Clears no more turns, and completes once those already cleared have started. Await it before
    /// [`Core::close`], so that no method begins after a holder has heard the goodbye.
    pub async fn stop_turns(&self) {
        let stop = |peer: &Arc<Peer>| {
            let (responder, stopped) = Responder::pair();
            peer.stop_turns(move || responder.reply(Ok(Payload::default())));
            stopped
        };
        for stopped in self.peers().iter().map(stop).collect::<Vec<_>>() {
            let _ = stopped.await;
        }
    }

    /// Removes every peer and says goodbye on every link, after the output that is ready.
    ///
    /// The driver goes on until [`Core::is_fenced`], and then calls [`Core::halt`].
    pub fn close(&self) {
        self.closed.store(true, SeqCst);
        self.links().iter().for_each(|link| link.close("the node shut down"));
        let peers = std::mem::take(&mut *self.peers.write());
        peers.values().for_each(Peer::retire);
    }

    /// Whether no message that this node sent can still be delivered.
    pub fn is_fenced(&self) -> bool {
        self.links().iter().all(|link| link.failure.get().is_some())
    }

    /// Fails whatever still waits, fenced or not, and frees the node's tables. No thread may run it afterwards.
    pub fn halt(&self) {
        self.close();
        self.links().iter().for_each(Link::discard);
        self.scheduler.halt();
        self.scheduler.lanes.forget_links();
    }
}
