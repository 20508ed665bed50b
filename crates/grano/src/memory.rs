//! The transport of test networks. A tokio task drives each vat, and hands its batches straight to the others.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use grano_vat::{Config, Cursor, Env, LinkId, PublicKey, SecretKey, TICK, Time, Vat};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, MissedTickBehavior};

use crate::Result;

/// How many jobs a node runs before the other tasks get their turn.
const JOBS_PER_ROUND: usize = 256;

/// How long a data folder takes to sync, unless a test says otherwise. If it took no time, a loop of
/// writes would keep a paused clock from moving.
#[cfg(feature = "ledger")]
const SYNC_TIME: Duration = Duration::from_millis(1);

/// What the nodes of a network share.
pub(crate) struct Medium {
    rng: Mutex<StdRng>,
    stations: Mutex<BTreeMap<PublicKey, Weak<Station>>>,
    faults: Mutex<HashSet<Fault>>,
    /// When its first node started. All count the date from then, so that a restart does not set it back.
    origin: OnceLock<(Instant, SystemTime)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Fault {
    Mute { from: PublicKey, to: PublicKey },
    Isolated(PublicKey),
    Paused(PublicKey),
}

/// A node's place on a test network. Dropping it stops the node.
pub(crate) struct Port {
    station: Arc<Station>,
    task: AbortHandle,
}

struct Station {
    key: PublicKey,
    vat: Arc<Vat>,
    clock: Arc<Clock>,
    medium: Arc<Medium>,
    /// This node's links, and their connections once they have shaken hands.
    ends: Mutex<BTreeMap<LinkId, Option<Connection>>>,
    /// Links that other nodes have dialled, on their way into `ends`.
    accepted: Mutex<Vec<(LinkId, Connection)>>,
    sync_time: watch::Sender<Duration>,
    /// The keepers that are told if it is killed.
    watchers: Mutex<BTreeMap<PublicKey, oneshot::Sender<()>>>,
}

/// The same link as the other node sees it.
struct Connection {
    far: Weak<Station>,
    link: LinkId,
    cursor: Cursor,
}

struct Clock {
    start: Instant,
    start_date: Mutex<SystemTime>,
    /// Blocking threads ask for the time too, and only the runtime knows whether it is paused.
    runtime: tokio::runtime::Handle,
    news: Arc<Notify>,
    rng: Mutex<StdRng>,
}

impl Env for Clock {
    fn now(&self) -> Time {
        let _entered = self.runtime.enter();
        Time(1 + self.start.elapsed().as_nanos() as u64)
    }

    fn instant(&self) -> std::time::Instant {
        let _entered = self.runtime.enter();
        Instant::now().into_std()
    }

    fn date(&self) -> SystemTime {
        *self.start_date.lock() + Duration::from_nanos(self.now().0 - 1)
    }

    fn random(&self) -> u64 {
        self.rng.lock().random()
    }

    fn wake(&self) {
        self.news.notify_one();
    }

    fn wake_at(&self, time: Time) {
        if let Some(due) = self.start.checked_add(Duration::from_nanos(time.0 - 1)) {
            let news = self.news.clone();
            self.runtime.spawn(async move {
                tokio::time::sleep_until(due).await;
                news.notify_one();
            });
        }
    }
}

impl Medium {
    pub fn seeded(seed: u64) -> Self {
        let (stations, faults, origin) = Default::default();
        Self { rng: StdRng::seed_from_u64(seed).into(), stations, faults, origin }
    }

    pub fn new_key(&self) -> SecretKey {
        SecretKey::from_seed(self.rng.lock().random())
    }

    /// `None` if the node is not running.
    pub fn set_sync_time(&self, node: &PublicKey, time: Duration) -> Option<()> {
        self.station(node).map(|station| _ = station.sync_time.send_replace(time))
    }

    pub fn add(&self, fault: Fault) {
        self.faults.lock().insert(fault);
    }

    pub fn kill(&self, node: PublicKey) {
        let watchers = self.station(&node).map(|it| std::mem::take(&mut *it.watchers.lock()));
        for (_, told) in watchers.into_iter().flatten().filter(|(keeper, _)| self.carries(node, *keeper)) {
            let _ = told.send(());
        }
        self.add(Fault::Isolated(node));
    }

    pub fn heal(&self) {
        self.faults.lock().clear();
        self.stations.lock().values().filter_map(Weak::upgrade).for_each(|station| station.wake());
    }

    pub fn date(&self, node: &PublicKey) -> Option<SystemTime> {
        Some(self.station(node)?.clock.date())
    }

    pub fn set_date(&self, node: &PublicKey, date: SystemTime) {
        if let Some(Station { clock, .. }) = self.station(node).as_deref() {
            *clock.start_date.lock() = date - Duration::from_nanos(clock.now().0 - 1);
        }
    }

    fn station(&self, key: &PublicKey) -> Option<Arc<Station>> {
        self.stations.lock().get(key)?.upgrade()
    }

    fn is_paused(&self, node: PublicKey) -> bool {
        self.faults.lock().contains(&Fault::Paused(node))
    }

    fn carries(&self, from: PublicKey, to: PublicKey) -> bool {
        let faults = self.faults.lock();
        let is_off = |node| faults.contains(&Fault::Isolated(node)) || faults.contains(&Fault::Paused(node));
        !(is_off(from) || is_off(to) || faults.contains(&Fault::Mute { from, to }))
    }
}

impl Port {
    pub fn open(medium: Arc<Medium>, config: Config, secret: SecretKey) -> Result<Self> {
        config.validate()?;
        let runtime = tokio::runtime::Handle::current();
        let start = Instant::now();
        let &(origin, origin_date) = medium.origin.get_or_init(|| (start, SystemTime::now()));
        let (start_date, news) = (origin_date + (start - origin), Arc::default());
        let rng = StdRng::from_rng(&mut *medium.rng.lock()).into();
        let clock = Arc::new(Clock { start, start_date: start_date.into(), runtime, news, rng });
        let key = secret.public();
        let vat = Vat::new(config, secret, vec!["test.invalid:1".into()], clock.clone());
        let (ends, accepted, sync_time, watchers) = Default::default();
        let station = Arc::new(Station { key, vat, clock, medium, ends, accepted, sync_time, watchers });
        station.medium.stations.lock().insert(key, Arc::downgrade(&station));
        Ok(Self { task: tokio::spawn(station.clone().run()).abort_handle(), station })
    }

    pub fn vat(&self) -> &Arc<Vat> {
        &self.station.vat
    }

    /// What its ledger runs on.
    #[cfg(feature = "ledger")]
    pub fn test_bed(&self, has_folder: bool) -> grano_ledger::TestBed {
        let Station { clock, sync_time, .. } = &*self.station;
        sync_time.send_replace(if has_folder { SYNC_TIME } else { Duration::ZERO });
        let (runtime, seed) = (clock.runtime.clone(), clock.random());
        grano_ledger::TestBed { runtime, seed, sync_time: sync_time.subscribe() }
    }

    #[cfg(feature = "ledger")]
    pub fn vigils(&self) -> crate::durable::Vigils {
        use grano_runtime::VigilOutcome::{Ended, Over};
        let (medium, keeper) = (self.station.medium.clone(), self.station.key);
        Arc::new(move |home| {
            let (tell, told) = oneshot::channel();
            medium.station(&home.key).map(|station| station.watchers.lock().insert(keeper, tell));
            Box::pin(async { told.await.map_or(Over, |()| Ended) })
        })
    }

    /// Gets what the node has accepted to where it was going, and drops its objects.
    pub async fn leave(&self) {
        self.vat().leave();
        self.run_until(|| self.vat().has_left()).await;
        self.run_until(self.vat().clear_out()).await;
    }

    async fn run_until(&self, mut is_done: impl FnMut() -> bool) {
        while !self.task.is_finished() && !self.station.medium.is_paused(self.station.key) && !is_done() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub fn shutdown(&self) {
        let Station { key, vat, medium, .. } = &*self.station;
        self.task.abort();
        medium.stations.lock().retain(|other, station| other != key || station.as_ptr() != &*self.station);
        vat.close();
        self.station.exchange();
        vat.halt();
        vat.collect_last_cycles();
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.shutdown();
    }
}

impl Station {
    fn wake(&self) {
        self.clock.wake();
    }

    async fn run(self: Arc<Self>) {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_tick = tokio::select! {
                biased;
                _ = ticks.tick() => true,
                () = self.clock.news.notified() => false,
            };
            if self.medium.is_paused(self.key) {
                continue;
            }
            if is_tick {
                self.vat.tick();
            }
            self.vat.run(JOBS_PER_ROUND);
            self.exchange();
            if self.vat.has_jobs() {
                self.wake();
                tokio::task::yield_now().await;
            }
        }
    }

    /// Dials new links, and sends all that the network lets through.
    fn exchange(self: &Arc<Self>) {
        let mut ends = self.ends.lock();
        ends.extend(self.accepted.lock().drain(..).map(|(link, connection)| (link, Some(connection))));
        while let Some(link) = self.vat.links().next_ready_link() {
            ends.entry(link).or_default();
        }
        ends.retain(|&link, connection| {
            let Some(status) = self.vat.links().status(link) else { return false };
            if self.medium.carries(self.key, status.remote) {
                if connection.is_none() && !status.is_closed {
                    *connection = self.dial(link, status.remote);
                }
                connection.take_if(|connection| self.send(link, connection).is_none());
            }
            !status.is_closed
        });
    }

    /// Returns `None` if the connection is over.
    fn send(&self, link: LinkId, connection: &mut Connection) -> Option<()> {
        let far = connection.far.upgrade()?;
        loop {
            let Some(packet) = self.vat.links().transmit(link, &mut connection.cursor) else {
                return Some(());
            };
            far.vat.links().receive(connection.link, &packet.bytes).ok()?;
        }
    }

    fn dial(self: &Arc<Self>, link: LinkId, remote: PublicKey) -> Option<Connection> {
        let other = self.medium.station(&remote).filter(|_| self.medium.carries(remote, self.key))?;
        let hello = self.vat.links().hello(link)?;
        let answer = other.vat.links().accept(self.key, &hello);
        let cursor = self.vat.links().confirm(link, &answer.reply).ok()?;
        let (far_link, far_cursor) = answer.link?;
        other
            .accepted
            .lock()
            .push((far_link, Connection { far: Arc::downgrade(self), link, cursor: far_cursor }));
        other.wake();
        Some(Connection { far: Arc::downgrade(&other), link: far_link, cursor })
    }
}
