//! What the groups of one node share, and all that they know of the world.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use tokio::sync::{SetOnce, mpsc};

use crate::{
    Config, Error, Leadership, Member, MemberId, Transport,
    slate::Slates,
    store::{Store, Timed},
    time::{Clock, Time},
};

type Hook = Box<dyn Fn(&[u64]) -> crate::Result<()> + Send + Sync>;

pub(crate) struct World {
    pub store: Arc<dyn Store>,
    pub transport: Arc<dyn Transport>,
    pub clock: Arc<dyn Clock>,
    pub seed: u64,
    /// Called before the store takes part in a group, with the latest of `left`.
    pub before_joining: Hook,
    /// The histories that the node's own group has gone on from, as its witness has them.
    pub left: Vec<u64>,
    /// Where records are set aside.
    pub folder: Option<PathBuf>,
    /// See [`Lock::site`](crate::Lock::site).
    pub site: u128,
    pub slates: Slates,
    /// How many entries a log grows by between compactions.
    pub compact_entries: u64,
}

pub(crate) struct Host {
    pub config: Config,
    pub store: Arc<dyn Store>,
    /// The same store.
    pub disk: Arc<Timed>,
    pub transport: Arc<dyn Transport>,
    pub site: u128,
    pub slates: Slates,
    pub compact_entries: u64,
    pub before_joining: Hook,
    pub left: Mutex<Vec<u64>>,
    pub folder: Option<PathBuf>,
    /// Why the first group to stop for good did so.
    pub failed: SetOnce<Error>,
    /// The homes whose records this node's program cannot wholly serve.
    pub unfit_for: Mutex<BTreeSet<MemberId>>,
    /// Those of the configuration, until one is replaced.
    keepers: Mutex<Vec<Member>>,
    /// The same, until one is added or dropped.
    pub keeps_for: Mutex<Vec<Member>>,
    clock: Arc<dyn Clock>,
    rng: Mutex<fastrand::Rng>,
    draining: AtomicBool,
    leaderships: Mutex<Option<mpsc::UnboundedSender<Leadership>>>,
}

impl Host {
    pub(crate) fn new(config: Config, world: World, leaderships: mpsc::UnboundedSender<Leadership>) -> Self {
        let World {
            store,
            transport,
            clock,
            seed,
            before_joining,
            left,
            folder,
            site,
            slates,
            compact_entries,
        } = world;
        let disk = Arc::new(Timed::new(store, clock.clone()));
        Self {
            before_joining,
            left: Mutex::new(left),
            folder,
            keepers: Mutex::new(config.keepers.clone()),
            keeps_for: Mutex::new(config.keeps_for.clone()),
            failed: SetOnce::new(),
            unfit_for: Mutex::default(),
            config,
            store: disk.clone(),
            disk,
            transport,
            site,
            slates,
            compact_entries,
            clock,
            rng: Mutex::new(fastrand::Rng::with_seed(seed)),
            draining: AtomicBool::new(false),
            leaderships: Mutex::new(Some(leaderships)),
        }
    }

    pub(crate) fn keepers(&self) -> Vec<Member> {
        self.keepers.lock().clone()
    }

    pub(crate) fn set_keepers(&self, keepers: Vec<Member>) {
        *self.keepers.lock() = keepers;
    }

    /// The address that the operator gives for `id` today, which beats one recorded earlier.
    pub(crate) fn find(&self, id: MemberId) -> Option<Member> {
        let (keepers, homes) = (self.keepers.lock(), self.keeps_for.lock());
        let others = keepers.iter().chain(&*homes).chain(&self.config.spares);
        [&self.config.me].into_iter().chain(others).find(|it| it.id == id).cloned()
    }

    pub(crate) fn now(&self) -> Time {
        self.clock.now()
    }

    pub(crate) fn random(&self) -> u64 {
        self.rng.lock().u64(..)
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.draining.load(Ordering::Relaxed)
    }

    pub(crate) fn set_draining(&self, draining: bool) {
        self.draining.store(draining, Ordering::Relaxed);
    }

    pub(crate) fn stop_announcing(&self) {
        self.leaderships.lock().take();
    }

    pub(crate) fn announce(&self, leadership: Leadership) {
        self.leaderships.lock().iter().for_each(|queue| drop(queue.send(leadership.clone())));
    }
}
