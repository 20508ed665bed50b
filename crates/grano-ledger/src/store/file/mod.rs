//! The store in a data folder: a journal of the latest writes, and an LSM tree of the rest.

mod count;
mod edition;
mod evacuation;
mod fault;
mod holes;
mod journal;
mod key_list;
mod large;
#[cfg(test)]
mod large_tests;
mod pauses;
mod recover;
pub(crate) mod remains;
#[cfg(test)]
mod room_tests;
mod tables;
mod upkeep;
mod writer;

use std::{
    io,
    path::Path,
    sync::{Arc, Weak, atomic::Ordering::SeqCst, mpsc},
    thread::{self, JoinHandle},
};

use parking_lot::{Mutex, RwLock};
use tokio::sync::SetOnce;

pub(crate) use self::{
    count::Count,
    fault::{Failure, Fault},
    large::is_large,
};
use self::{
    fault::Health,
    tables::{Snapshot, Tables},
    upkeep::Upkeep,
    writer::{Job, Writer},
};
use super::{Done, Put, Read, Store, Until, Visit, closed};
use crate::{
    Error, Result,
    folder::{self, STORE},
    keys,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OnDamage {
    /// There is no other copy.
    Fail,
    /// Set the store aside and start empty, to be refilled by the other members.
    Replace,
}

impl OnDamage {
    /// Going by the mark that [`Store::set_kept`] leaves in `folder`.
    pub(crate) fn in_folder(folder: &Path) -> Self {
        if folder.join(KEPT).exists() { Self::Replace } else { Self::Fail }
    }
}

/// It is outside the store, to be read when that is damaged.
const KEPT: &str = "ledger.kept";

pub(crate) struct FileStore {
    open: RwLock<Option<(Arc<Writer>, mpsc::Sender<Job>)>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    views: Mutex<Vec<Weak<RwLock<Option<Snapshot>>>>>,
    health: Arc<Health>,
}

impl FileStore {
    pub(crate) fn open(folder: &Path, on_damage: OnDamage) -> Result<Self> {
        Self::open_if(folder, on_damage, |_| Ok(())).map_err(|fault| fault.into_refusal(folder, on_damage))
    }

    /// Shows an existing store to `accept` before it changes anything.
    pub(crate) fn open_if(
        folder: &Path,
        on_damage: OnDamage,
        accept: impl Fn(&dyn Read) -> Result<()>,
    ) -> Result<Self, Fault> {
        let path = folder.join(STORE);
        // An inspection writes scratch files, and one error there or in a read is no reason to give up a store.
        let inspect = || recover::inspect(&path, on_damage, &accept);
        match inspect()
            .or_else(|fault| if matches!(fault, Fault::Damaged(_)) { inspect() } else { Err(fault) })
        {
            Err(Fault::Damaged(why)) if on_damage == OnDamage::Replace => {
                let set_aside = recover::replace(&path)?;
                tracing::error!(why, ?set_aside, "the ledger is damaged; copying it from the other members");
            }
            inspected => inspected?,
        }
        let recovered = recover::open(&path).map_err(Fault::of_writing)?;
        let count = Count::open(&path, recovered.written).map_err(Fault::Io)?;
        let health = Arc::new(Health {
            path,
            is_kept: (on_damage == OnDamage::Replace).into(),
            is_damaged: false.into(),
            count,
            failure: SetOnce::new(),
        });
        let writer = Arc::new(Writer::new(recovered, health.clone()));
        let (jobs, queue) = mpsc::channel();
        let open = RwLock::new(Some((writer.clone(), jobs)));
        let store = Self { open, threads: Mutex::default(), views: Mutex::default(), health };

        let upkeep = Upkeep::new(writer.clone());
        let upkeep = thread::Builder::new().name("ledger-upkeep".into()).spawn(|| {
            scopeguard::defer_on_unwind!(std::process::abort());
            upkeep.run();
        })?;
        writer.upkeep.get_or_init(|| upkeep.thread().clone());
        store.threads.lock().push(upkeep);
        let writing = thread::Builder::new().name("ledger-disk".into()).spawn(move || {
            scopeguard::defer_on_unwind!(std::process::abort());
            writer.run(&queue);
        })?;
        store.threads.lock().push(writing);
        Ok(store)
    }

    /// What an open would find wrong with the store. It changes nothing.
    pub(crate) fn check(folder: &Path) -> Result<(), Fault> {
        recover::inspect(&folder.join(STORE), OnDamage::Fail, |_| Ok(()))
    }

    /// Puts the closed store in `from` in the place of the one in `folder`, which it sets aside. It can be repeated.
    pub(crate) fn move_in(from: &Path, folder: &Path) -> Result<(), Fault> {
        let (new, store) = (from.join(STORE), folder.join(STORE));
        if new.try_exists()? {
            recover::set_aside(&store)?;
            std::fs::rename(&new, &store)?;
        }
        if count::beside(&new).try_exists()? {
            std::fs::rename(count::beside(&new), count::beside(&store))?;
        }
        Ok(folder::sync_parent(&store)?)
    }

    pub(crate) fn count(&self) -> &Count {
        &self.health.count
    }

    /// Whether it has stopped for damage that the next open sets aside.
    pub(crate) fn is_repairable(&self) -> bool {
        self.health.failure.get().is_some_and(|failure| failure.repairable)
    }

    /// Waits for the store to stop.
    pub(crate) async fn failed(&self) -> &Failure {
        self.health.failure.wait().await
    }

    fn with_tables<T>(&self, read: impl FnOnce(&Tables) -> Result<T, Fault>) -> io::Result<T> {
        let open = self.open.read();
        read(&open.as_ref().ok_or_else(closed)?.0.tables).map_err(|fault| self.health.read_failed(fault))
    }
}

impl Fault {
    /// Why the store in `folder` could not be opened.
    pub(crate) fn into_refusal(self, folder: &Path, on_damage: OnDamage) -> Error {
        let why = self.describe(&folder.join(STORE));
        match self {
            Self::Refused(error) => error,
            Self::Damaged(_) if on_damage == OnDamage::Fail => Error::Storage(format!(
                "{why}; it has no keepers to repair it from, so restore a backup, or empty the folder if it does have them"
            )),
            Self::Damaged(_) => Error::Storage(format!("{why}, and cannot be replaced")),
            Self::Io(_) | Self::NoDescriptors(_) => Error::Storage(format!("cannot open {why}")),
        }
    }
}

impl Read for FileStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.with_tables(|tables| tables.get(key))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.with_tables(|tables| tables.snapshot().scan(from, to, visit))
    }

    fn scan_keys(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.with_tables(|tables| tables.snapshot().scan_keys(from, to, visit))
    }
}

impl Store for FileStore {
    fn submit(&self, puts: Vec<Put>, until: Until, done: Done) {
        let job = Job { puts, until, done };
        let refused = match &*self.open.read() {
            Some((writer, jobs)) => writer.try_at_once(job).err().and_then(|job| {
                writer.queued.fetch_add(1, SeqCst);
                jobs.send(job).err().map(|refused| refused.0)
            }),
            None => Some(job),
        };
        if let Some(job) = refused {
            (job.done)(Err(closed()));
        }
    }

    fn view(&self) -> io::Result<Box<dyn Read>> {
        self.with_tables(|tables| {
            let snapshot = Arc::new(RwLock::new(Some(tables.snapshot())));
            let mut views = self.views.lock();
            views.retain(|view| view.strong_count() > 0);
            views.push(Arc::downgrade(&snapshot));
            Ok(Box::new(View { snapshot, health: self.health.clone() }) as Box<dyn Read>)
        })
    }

    fn bytes_between(&self, from: &[u8], to: &[u8]) -> u64 {
        self.with_tables(|tables| Ok(tables.bytes_between(from, to))).unwrap_or(0)
    }

    fn failure(&self) -> Option<String> {
        self.health.failure.get().map(|failure| failure.why.clone())
    }

    fn is_damaged(&self) -> bool {
        self.health.is_damaged.load(SeqCst)
    }

    fn set_kept(&self, is_kept: bool) -> io::Result<()> {
        let mark = self.health.path.with_file_name(KEPT);
        match (is_kept, mark.try_exists()?) {
            (true, false) => folder::write_atomically(&mark, |_| Ok(()))?,
            (false, true) => std::fs::remove_file(&mark).and_then(|()| folder::sync_parent(&mark))?,
            _ => {}
        }
        self.health.is_kept.store(is_kept, SeqCst);
        Ok(())
    }

    fn close(&self) {
        let open = self.open.write().take();
        open.into_iter().for_each(|(writer, _)| writer.begin_closing());
        // A snapshot deletes its merged tables when it is dropped, by names that the next store may reuse.
        self.views.lock().iter().filter_map(Weak::upgrade).for_each(|view| *view.write() = None);
        self.threads.lock().drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Drop for FileStore {
    fn drop(&mut self) {
        self.open.get_mut().iter().for_each(|(writer, _)| writer.begin_closing());
    }
}

struct View {
    snapshot: Arc<RwLock<Option<Snapshot>>>,
    health: Arc<Health>,
}

impl Read for View {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let mut found = None;
        self.scan(key, &keys::after(key), &mut |_, value| {
            found = Some(value.to_vec());
            false
        })?;
        Ok(found)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        let snapshot = self.snapshot.read();
        snapshot
            .as_ref()
            .ok_or_else(closed)?
            .scan(from, to, visit)
            .map_err(|fault| self.health.read_failed(fault))
    }
}

#[cfg(test)]
mod tests {
    use super::{writer::SMALL_WRITE_BYTES, *};

    #[test]
    fn a_small_write_never_passes_an_earlier_one() {
        let folder = tempfile::tempdir().unwrap();
        let store: &dyn Store = &FileStore::open(folder.path(), OnDamage::Fail).unwrap();
        for round in 0..100 {
            drop(store.write(vec![(b"key".into(), Some(vec![0; 2 * SMALL_WRITE_BYTES]))], Until::Visible));
            drop(store.write(vec![(b"key".into(), Some(vec![round]))], Until::Visible));
            store.write_blocking(Vec::new()).unwrap();
            assert!(store.get(b"key").unwrap() == Some(vec![round]));
        }
        store.close();
    }

    #[tokio::test]
    async fn a_flush_that_cannot_write_stops_the_store_and_keeps_it() {
        let folder = tempfile::tempdir().unwrap();
        let store = FileStore::open(folder.path(), OnDamage::Replace).unwrap();
        let (tables, away) = (folder.path().join("ledger/keyspaces/1/tables"), folder.path().join("away"));
        std::fs::rename(&tables, &away).unwrap();
        (&store as &dyn Store).write_blocking(vec![(b"key".into(), Some(vec![1; 17 << 20]))]).ok();
        assert!(!store.failed().await.repairable);
        store.close();

        std::fs::rename(&away, &tables).unwrap();
        let store = FileStore::open(folder.path(), OnDamage::Replace).unwrap();
        assert_eq!(store.get(b"key").unwrap().map(|value| value.len()), Some(17 << 20));
        store.close();
    }

    /// Whatever only a journal holds is also held in memory.
    #[test]
    fn small_writes_at_full_speed_keep_being_flushed() {
        let folder = tempfile::tempdir().unwrap();
        let store: &dyn Store = &FileStore::open(folder.path(), OnDamage::Fail).unwrap();
        for write in 0..80_000u32 {
            let key = [b"key", &(write % 5000).to_le_bytes()[..]].concat();
            drop(store.write(vec![(key, Some(vec![1; 4096]))], Until::Visible));
            if write % 1000 == 0 {
                store.write_blocking(Vec::new()).unwrap();
            }
        }
        let files = std::fs::read_dir(folder.path().join("ledger")).unwrap().map(Result::unwrap);
        let journals = files.filter(|file| file.path().extension().is_some_and(|it| it == "jnl"));
        let bytes: u64 = journals.flat_map(|journal| journal.metadata()).map(|it| it.len()).sum();
        assert!(bytes < 220 << 20, "the journals hold {bytes} bytes");
        store.close();
    }

    #[test]
    fn records_leave_memory_with_no_further_write() {
        let folder = tempfile::tempdir().unwrap();
        let store = FileStore::open(folder.path(), OnDamage::Fail).unwrap();
        let puts = (0..5000u16).map(|key| ([b"key", &key.to_be_bytes()[..]].concat(), Some(vec![1; 1000])));
        (&store as &dyn Store).write_blocking(puts.collect()).unwrap();
        let in_memory = || store.with_tables(|tables| Ok(tables.memory_bytes())).unwrap();
        assert!(in_memory() > 5_000_000);
        assert!((0..600).any(|_| {
            thread::sleep(std::time::Duration::from_millis(100));
            in_memory() < 1000
        }));
        assert_eq!(store.get(b"key\0\0").unwrap(), Some(vec![1; 1000]));
        store.close();
    }

    #[test]
    fn removed_records_give_their_disk_back_with_no_further_write() {
        let folder = tempfile::tempdir().unwrap();
        let store: &dyn Store = &FileStore::open(folder.path(), OnDamage::Fail).unwrap();
        let value = |key: u16| {
            let mut value = vec![0; 64 << 10];
            fastrand::Rng::with_seed(key.into()).fill(&mut value);
            value
        };
        let (name, is_kept) = (|key: u16| [b"key", &key.to_be_bytes()[..]].concat(), |key| key % 32 == 0);
        (0..2400).for_each(|key| drop(store.write(vec![(name(key), Some(value(key)))], Until::Visible)));
        store.write_blocking(Vec::new()).unwrap();
        let tables = folder.path().join("ledger/keyspaces/1/tables");
        let await_size = |sizes: std::ops::Range<u64>| {
            let size =
                || std::fs::read_dir(&tables).unwrap().flat_map(|it| it?.metadata()).map(|it| it.len());
            let is_reached = (0..1200).any(|_| {
                thread::sleep(std::time::Duration::from_millis(100));
                sizes.contains(&size().sum())
            });
            assert!(is_reached, "the tables take {} bytes", size().sum::<u64>());
        };
        await_size(100 << 20..u64::MAX);
        let removals = (0..2400).filter(|&key| !is_kept(key)).map(|key| (name(key), None));
        store.write_blocking(removals.collect()).unwrap();
        await_size(0..10 << 20);
        assert!((0..2400).all(|key| store.get(&name(key)).unwrap() == is_kept(key).then(|| value(key))));
        store.close();
    }

    #[test]
    fn the_files_are_those_of_a_fjall_database() {
        let folder = tempfile::tempdir().unwrap();
        let store: &dyn Store = &FileStore::open(folder.path(), OnDamage::Fail).unwrap();
        for key in 1..=20 {
            store.write_blocking(vec![(vec![key], Some(vec![key; 1 << 20]))]).unwrap();
        }
        store.write_blocking(vec![(vec![1], None)]).unwrap();
        store.close();

        let database = fjall::Database::builder(folder.path().join(STORE)).open().unwrap();
        let keyspace = database.keyspace("ledger", Default::default).unwrap();
        assert_eq!(keyspace.get([1]).unwrap(), None);
        assert!((2..=20).all(|key| keyspace.get([key]).unwrap().unwrap() == vec![key; 1 << 20]));
        assert_eq!(keyspace.prefix([journal::LINK]).count(), 1);
    }
}
