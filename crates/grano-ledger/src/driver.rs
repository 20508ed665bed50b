//! The ledger's thread, or in a test its task. It runs the node, and starts it again on a new store if the old one is damaged.

use std::{future, sync::Arc, thread, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use parking_lot::{Mutex, RwLock};
use tokio::{
    runtime::{self, Handle, Runtime},
    sync::{SetOnce, mpsc, oneshot, watch},
};

use crate::{
    Config, Error, Folder, Leadership, Result, Transport,
    host::World,
    node::{self, Node},
    salvage,
    seal::Seals,
    slate::{self, Slates},
    store::{Fault, FileStore, MemoryStore, OnDamage, Paced, Store},
    tasks::{Guests, Spawner},
    time::{BootClock, Clock, RuntimeClock, ms},
};

const COMPACT_ENTRIES: u64 = 4096;
/// Keeps a disk that damages every store from being filled with them at full speed.
const BEFORE_REPAIR: Duration = ms(500);

/// What a ledger in a test runs on, in place of its own thread, the machine's clock and chance.
#[derive(Clone)]
pub struct TestBed {
    /// It runs the ledger's tasks, and its clock times them.
    pub runtime: Handle,
    /// Decides the ledger's random choices.
    pub seed: u64,
    /// How long the store takes to sync, by that clock.
    pub sync_time: watch::Receiver<Duration>,
}

/// Ends once the store is closed.
pub(crate) type Stopped = futures_util::future::Shared<BoxFuture<'static, ()>>;

/// What the ledger's handles share with its thread.
pub(crate) struct Shared {
    pub current: RwLock<(Arc<Node>, Spawner)>,
    pub clock: Arc<dyn Clock>,
    pub stop: SetOnce<()>,
    pub failed: SetOnce<Error>,
}

pub(crate) struct Driver {
    folder: Option<Folder>,
    seals: Option<Arc<Mutex<Seals>>>,
    site: u128,
    config: Config,
    transport: Arc<dyn Transport>,
    leaderships: mpsc::UnboundedSender<Leadership>,
    clock: Arc<dyn Clock>,
    rng: Mutex<fastrand::Rng>,
    bed: Option<TestBed>,
}

/// A node on one store.
struct Run {
    node: Arc<Node>,
    executor: Executor,
    disk: Option<Arc<FileStore>>,
    leaderships: mpsc::UnboundedReceiver<Leadership>,
}

enum Executor {
    Own(Runtime),
    Test(Arc<Guests>),
}

impl Executor {
    fn spawner(&self) -> Spawner {
        match self {
            Self::Own(runtime) => Spawner::Own(runtime.handle().clone()),
            Self::Test(guests) => Spawner::Guests(guests.clone()),
        }
    }

    /// Runs the node's tasks until `work` is done. A runtime of its own blocks the thread for that.
    async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        match self {
            Self::Own(runtime) => runtime.block_on(work),
            Self::Test(guests) => work.inspect(|_| guests.end()).await,
        }
    }
}

impl Driver {
    pub(crate) fn spawn(
        folder: Option<Folder>,
        config: Config,
        transport: Arc<dyn Transport>,
        bed: Option<TestBed>,
    ) -> Result<(Arc<Shared>, Stopped, mpsc::UnboundedReceiver<Leadership>)> {
        let seals = folder.as_ref().map(|folder| Seals::inspect(folder.path(), &config)).transpose()?;
        let seals = seals.map(|seals| Arc::new(Mutex::new(seals)));
        let (sender, leaderships) = mpsc::unbounded_channel();
        let site = folder.as_ref().map_or(0, |folder| folder.lock().site);
        let (clock, rng): (Arc<dyn Clock>, _) = match &bed {
            Some(bed) => {
                (Arc::new(RuntimeClock::of(bed.runtime.clone())), fastrand::Rng::with_seed(bed.seed))
            }
            None => (Arc::new(BootClock), fastrand::Rng::new()),
        };
        let driver =
            Self { folder, seals, site, config, transport, leaderships: sender, clock, rng: rng.into(), bed };
        if let Some(folder) = driver.folder.as_ref().filter(|_| driver.on_damage() == OnDamage::Fail) {
            salvage::if_asked(folder.path(), driver.config.me.id).map_err(|fault| driver.refusal(fault))?;
        }
        let run = driver.start().map_err(|fault| driver.refusal(fault))?;
        let current = RwLock::new((run.node.clone(), run.executor.spawner()));
        let shared = Arc::new(Shared {
            current,
            stop: SetOnce::new(),
            clock: driver.clock.clone(),
            failed: SetOnce::new(),
        });
        let (bed, driving) = (driver.bed.clone(), driver.drive(run, shared.clone()));
        let stopped = match bed {
            // Whoever waits for this drives it too, so a stop needs no turn of a runtime that it may be blocking.
            Some(bed) => {
                let driving = driving.boxed().shared();
                bed.runtime.spawn(driving.clone());
                driving
            }
            None => {
                let (running, stopped) = oneshot::channel::<()>();
                thread::Builder::new().name("ledger".into()).spawn(move || {
                    // Nothing else would notice, and the node would go on looking healthy.
                    scopeguard::defer_on_unwind!(std::process::abort());
                    driving.now_or_never().expect("it blocks its own thread wherever it waits");
                    drop(running);
                })?;
                stopped.map(drop).boxed().shared()
            }
        };
        Ok((shared, stopped, leaderships))
    }

    fn start(&self) -> Result<Run, Fault> {
        let (me, on_damage) = (self.config.me.id, self.on_damage());
        let open = |folder: &Folder| {
            FileStore::open_if(folder.path(), on_damage, |store| node::is_owned(store, me).map(drop))
                .map(Arc::new)
        };
        let disk = self.folder.as_ref().map(open).transpose()?;
        let store: Arc<dyn Store> = match &disk {
            Some(disk) => disk.clone(),
            None => Arc::new(MemoryStore::default()),
        };
        let opened = disk.clone();
        let run = || -> Result<Run, Fault> {
            let sealing = self.seals.clone().zip(disk.clone());
            sealing.iter().try_for_each(|(seals, disk)| seals.lock().start(disk, &self.config))?;
            let executor = match &self.bed {
                Some(bed) => Executor::Test(Guests::on(bed.runtime.clone())),
                None => Executor::Own(runtime::Builder::new_current_thread().enable_all().build()?),
            };
            let spawner = executor.spawner();
            let world = World {
                store: match &self.bed {
                    Some(bed) => {
                        Arc::new(spawner.enter(|| Paced::start(store.clone(), bed.sync_time.clone())))
                    }
                    None => store.clone(),
                },
                transport: self.transport.clone(),
                clock: self.clock.clone(),
                seed: self.rng.lock().u64(..),
                folder: self.folder.as_ref().map(|folder| folder.path().to_owned()),
                left: self.seals.iter().flat_map(|seals| seals.lock().left.clone()).collect(),
                before_joining: Box::new(move |left| {
                    sealing.iter().try_for_each(|(seals, disk)| seals.lock().take_over(disk.count(), left))
                }),
                site: self.site,
                slates: self.slates(),
                compact_entries: COMPACT_ENTRIES,
            };
            let started = spawner.enter(|| Node::start(self.config.clone(), world));
            // Only now, so that the earlier release can still open a folder after a refused start.
            let started = started.map_err(Fault::from).and_then(|started| {
                self.folder.iter().try_for_each(Folder::mark_format)?;
                Ok(started)
            });
            match started {
                Ok((node, leaderships)) => Ok(Run { node: Arc::new(node), executor, disk, leaderships }),
                Err(error) => {
                    match executor {
                        Executor::Own(runtime) => runtime.shutdown_background(),
                        Executor::Test(guests) => guests.end(),
                    }
                    Err(error)
                }
            }
        };
        let started = run().inspect_err(|_| store.close());
        // The check in the background may find damage before the start has written. The next open sets that store aside.
        if started.is_err() && opened.is_some_and(|disk| disk.is_repairable()) {
            drop(store);
            return self.start();
        }
        started
    }

    fn slates(&self) -> Slates {
        let has_company = !(self.config.keepers.is_empty() && self.config.keeps_for.is_empty());
        match &self.folder {
            Some(folder) if has_company => slate::in_memory(folder),
            _ => Box::new(|_| None),
        }
    }

    fn refusal(&self, fault: Fault) -> Error {
        fault.into_refusal(self.folder.as_ref().map_or("".as_ref(), Folder::path), self.on_damage())
    }

    fn on_damage(&self) -> OnDamage {
        let folder = self.folder.as_ref().filter(|_| !self.config.keepers.is_empty());
        folder.map_or(OnDamage::Fail, |folder| OnDamage::in_folder(folder.path()))
    }

    /// Returns once it has been told to stop, and the store is closed.
    async fn drive(mut self, mut run: Run, shared: Arc<Shared>) {
        loop {
            let disk = run.disk.clone();
            if !self.run_until_damaged(run, &shared).await {
                return self.seals.iter().zip(disk).for_each(|(seals, disk)| seals.lock().stop(disk.count()));
            }
            drop(disk);
            self.config.keepers = shared.current.read().0.host.keepers();
            self.config.keeps_for = shared.current.read().0.host.keeps_for.lock().clone();
            let Some(repaired) = self.repair(&shared).await else { return };
            let mut current = shared.current.write();
            repaired.node.set_draining(current.0.host.is_draining());
            *current = (repaired.node.clone(), repaired.executor.spawner());
            run = repaired;
        }
    }

    /// Stops the node and closes its store, and says whether that was because of damage.
    async fn run_until_damaged(
        &self,
        Run { node, executor, disk, mut leaderships }: Run,
        shared: &Shared,
    ) -> bool {
        let damage = async {
            let disk_failed = async {
                let Some(disk) = &disk else { return future::pending().await };
                disk.failed().await
            };
            let error = tokio::select! {
                biased;
                failure = disk_failed => match failure.repairable {
                    true => return Error::Storage(failure.why.clone()),
                    false => Error::Storage(failure.why.clone()),
                },
                error = node.host.failed.wait() => error.clone(),
            };
            let _ = shared.failed.set(error);
            future::pending().await
        };
        let announce = async {
            while let Some(leadership) = leaderships.recv().await {
                let _ = self.leaderships.send(leadership);
            }
        };
        let damage = executor.run(async {
            tokio::select! {
                biased;
                _ = shared.stop.wait() => None,
                error = damage => Some(error),
                () = announce => None,
            }
        });
        let damage = damage.await;
        damage.iter().for_each(|error| tracing::error!(%error, "stopping the ledger to repair it"));
        node.stop(damage.clone().unwrap_or_else(Error::shut_down));
        drop(executor);
        node.host.store.close();
        damage.is_some()
    }

    /// `None` once it has been told to stop.
    async fn repair(&self, shared: &Shared) -> Option<Run> {
        loop {
            match &self.bed {
                Some(_) if shared.stop.initialized() => {}
                Some(_) => _ = tokio::time::timeout(BEFORE_REPAIR, shared.stop.wait()).await,
                None => thread::sleep(BEFORE_REPAIR),
            }
            if shared.stop.initialized() {
                return None;
            }
            if !shared.failed.initialized() {
                match self.start() {
                    Ok(run) => return Some(run),
                    Err(Fault::NoDescriptors(_)) => {}
                    Err(fault) => drop(shared.failed.set(self.refusal(fault))),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::FileExt, time::Instant};

    use super::*;
    use crate::{BoxFuture, Member, MemberId, keys};

    struct Silence;

    impl Transport for Silence {
        fn call(&self, _: &Member, _: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, String>> {
            Box::pin(future::pending())
        }
    }

    fn until(condition: impl Fn() -> bool) {
        let began = Instant::now();
        while !condition() {
            assert!(began.elapsed() < ms(120_000), "it never happened");
            thread::sleep(ms(10));
        }
    }

    #[test]
    fn damage_that_is_found_before_a_start_has_written_is_set_aside() {
        let data = tempfile::tempdir().unwrap();
        let (folder, path) = (Folder::open(data.path()).unwrap(), |name| data.path().join(name));
        let store: &dyn Store = &FileStore::open(data.path(), OnDamage::Fail).unwrap();
        let filler = (0..17).map(|key| {
            ([keys::RECORDS, &[key]].concat(), Some((0..1 << 20).map(|_| fastrand::u8(..)).collect()))
        });
        store.write_blocking(filler.collect()).unwrap();
        until(|| fs::read(path("ledger/keyspaces/1/current")).unwrap()[0] > 0);
        store.set_kept(true).unwrap();
        store.close();
        let table = fs::read_dir(path("ledger/keyspaces/1/tables")).unwrap().next().unwrap().unwrap();
        let table = fs::File::options().write(true).open(table.path()).unwrap();
        table.write_all_at(b"damage", table.metadata().unwrap().len() / 2).unwrap();
        // The start of a copy writes its doubts.
        fs::write(path("ledger.seal"), "").unwrap();

        let member = |id| Member { id: MemberId([id; 32]), hints: Vec::new() };
        let config = Config { keepers: vec![member(2), member(3)], ..Config::new(member(1)) };
        let seals = Arc::new(Mutex::new(Seals::inspect(data.path(), &config).unwrap()));
        let driver = Driver {
            folder: Some(folder),
            seals: Some(seals.clone()),
            site: 0,
            config,
            transport: Arc::new(Silence),
            leaderships: mpsc::unbounded_channel().0,
            clock: Arc::new(BootClock),
            rng: Mutex::default(),
            bed: None,
        };
        // The start waits for this, with its store open.
        let held = seals.lock();
        let starting = thread::spawn(move || driver.start().map(|run| run.node.host.store.close()).is_ok());
        until(|| fs::read(path("ledger.synced")).unwrap().starts_with(&[0xff; 8]));
        thread::sleep(ms(200));
        assert!(!path("ledger.damaged.1").exists(), "the open itself found the damage");
        drop(held);
        assert!(starting.join().unwrap());
    }
}
