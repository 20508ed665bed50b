//! The store on fjall, with group commit and a check that recovery lost nothing.
//!
//! fjall treats a damaged journal record as the end of that journal and says nothing. Two things
//! expose that. Write number `n` adds the link `n` and removes the link `n - 1`, so any gap or
//! reordering leaves two links behind. And a file beside the store holds the number of the last
//! synced write, so a lost tail shows too.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread::{self, JoinHandle},
};

use fjall::{
    Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable,
    config::{PartitioningPolicy, PinningPolicy},
};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rustix::fs::{Advice, fadvise};

use super::{Done, Put, Read, Store, Until, Visit, closed};
use crate::{Error, Result, keys};

const STORE: &str = "ledger";
const SYNCED: &str = "ledger.synced";
const SET_ASIDE: &str = "ledger.damaged";
/// In place of a write's number: a read found damage, so the next start must not trust the store.
const CONDEMNED: u64 = u64::MAX;
const CACHE_BYTES: u64 = 16 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// A write that needs no sync and is no larger than this costs less than waking the disk's thread.
const SMALL_WRITE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OnDamage {
    /// There is no other copy.
    Fail,
    /// Set the store aside and start empty, to be refilled by the other members.
    Replace,
}

pub(crate) struct FileStore {
    open: RwLock<Option<(Arc<Writer>, mpsc::Sender<Job>)>>,
    thread: Mutex<Option<JoinHandle<()>>>,
    health: Arc<Health>,
}

struct Tables {
    database: Database,
    keyspace: Keyspace,
}

struct Health {
    path: PathBuf,
    on_damage: OnDamage,
    failure: OnceLock<String>,
    synced: Mutex<File>,
}

struct Job {
    puts: Vec<Put>,
    until: Until,
    done: Done,
}

enum OpenError {
    Io(io::Error),
    Damaged(String),
}

impl From<fjall::Error> for OpenError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))
                if error.raw_os_error().is_some() && error.kind() != io::ErrorKind::NotFound =>
            {
                Self::Io(error)
            }
            fjall::Error::Locked => Self::Io(io::Error::other("it is still open")),
            error => Self::Damaged(format!("{error:?}")),
        }
    }
}

impl FileStore {
    pub(crate) fn open(folder: &Path, on_damage: OnDamage) -> Result<Self> {
        let path = folder.join(STORE);
        let failed = |error| Error::Storage(format!("cannot open {}: {error}", path.display()));
        let synced =
            File::options().read(true).write(true).create(true).truncate(false).open(folder.join(SYNCED));
        let synced = synced.map_err(failed)?;
        let health =
            Health { path: path.clone(), on_damage, failure: OnceLock::new(), synced: Mutex::new(synced) };
        let (tables, written) = match recover(&path, health.last_synced()) {
            Ok(recovered) => recovered,
            Err(OpenError::Io(error)) => return Err(failed(error)),
            Err(OpenError::Damaged(why)) if on_damage == OnDamage::Replace => {
                tracing::error!(
                    ?path,
                    why,
                    "the ledger is damaged; setting it aside to copy it from the other members"
                );
                return replace(folder, health).map_err(failed);
            }
            Err(OpenError::Damaged(why)) => {
                let advice = "it has no keepers to repair it from, so restore a backup";
                return Err(Error::Storage(format!("{} is damaged ({why}); {advice}", path.display())));
            }
        };
        Self::start(tables, written, health).map_err(failed)
    }

    fn start(tables: Tables, written: u64, health: Health) -> io::Result<Self> {
        // fjall syncs what is inside its folder, but not the entry that names it.
        crate::folder::sync_parent(&health.path)?;
        let health = Arc::new(health);
        let (jobs, queue) = mpsc::channel();
        let writer =
            Arc::new(Writer { tables, health: health.clone(), written: written.into(), queued: 0.into() });
        let open = RwLock::new(Some((writer.clone(), jobs)));
        let thread = thread::Builder::new().name("ledger-disk".into()).spawn(move || writer.run(&queue))?;
        Ok(Self { open, thread: Mutex::new(Some(thread)), health })
    }
}

/// Opens the tables, and returns the number of their last write if no write is missing.
fn recover(path: &Path, last_synced: u64) -> Result<(Tables, u64), OpenError> {
    if last_synced == CONDEMNED {
        return Err(OpenError::Damaged("a record failed its checksum".into()));
    }
    let open = || -> fjall::Result<Tables> {
        let database = Database::builder(path)
            .worker_threads(1)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(64 << 20)
            .journal_compression(fjall::CompressionType::None)
            .open()?;
        let options = || {
            // Filters and indexes take a few bytes a record. Unpinned, they push each other out of the cache.
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                .index_block_partitioning_policy(PartitioningPolicy::all(false))
        };
        Ok(Tables { keyspace: database.keyspace("ledger", options)?, database })
    };
    // Some damaged lengths trip fjall's own assertions.
    let tables =
        std::panic::catch_unwind(open).map_err(|_| OpenError::Damaged("it cannot be parsed".into()))??;
    let links: Vec<_> = tables.keyspace.prefix([0]).map(|row| row.key()).collect::<Result<_, _>>()?;
    let written = match links.as_slice() {
        [] => 0,
        [link] => link[1..].try_into().map_or(0, u64::from_be_bytes),
        _ => return Err(OpenError::Damaged("writes are missing from the middle of its journal".into())),
    };
    if written < last_synced {
        return Err(OpenError::Damaged(format!("it holds {written} of {last_synced} synced writes")));
    }
    Ok((tables, written))
}

/// Each step leaves a store that is still seen as damaged, until the new one says what it replaced.
fn replace(folder: &Path, health: Health) -> io::Result<FileStore> {
    health.record_synced(CONDEMNED)?;
    health.synced.lock().sync_data()?;
    let set_aside = (1..).map(|n| folder.join(format!("{SET_ASIDE}.{n}"))).find(|path| !path.exists());
    if health.path.exists() {
        fs::rename(&health.path, set_aside.expect("the numbers never run out"))?;
    }
    let (tables, written) = recover(&health.path, 0).map_err(|error| match error {
        OpenError::Io(error) => error,
        OpenError::Damaged(why) => io::Error::other(why),
    })?;
    let store = FileStore::start(tables, written, health)?;
    <dyn Store>::write_blocking(&store, vec![(keys::REPLACED.to_vec(), Some(Vec::new()))])?;
    store.health.synced.lock().sync_data()?;
    Ok(store)
}

impl Health {
    /// The number is stored with its complement. If the file is torn it vouches for nothing.
    fn last_synced(&self) -> u64 {
        let mut bytes = [[0; 8]; 2];
        let read = self.synced.lock().read_exact_at(bytes.as_flattened_mut(), 0);
        let [number, complement] = bytes.map(u64::from_be_bytes);
        if read.is_ok() && number == !complement { number } else { 0 }
    }

    /// Not synced itself: after a power cut it may be low, but it is never high.
    fn record_synced(&self, number: u64) -> io::Result<()> {
        let file = self.synced.lock();
        if self.failure.get().is_some() && number != CONDEMNED {
            return Ok(());
        }
        file.write_all_at([number, !number].map(u64::to_be_bytes).as_flattened(), 0)
    }

    fn describe(&self, error: fjall::Error) -> (String, bool) {
        let path = self.path.display();
        match error {
            fjall::Error::Poisoned => {
                (format!("{path} failed in the background; the disk may be full"), false)
            }
            error => match OpenError::from(error) {
                OpenError::Io(error) => (format!("{path}: {error}"), false),
                OpenError::Damaged(why) => (format!("{path} is damaged ({why})"), true),
            },
        }
    }

    fn write_failed(&self, error: fjall::Error) {
        let _ = self.failure.set(self.describe(error).0);
        // Linux keeps the pages that it failed to write, and calls them clean. A restart would read
        // them, and go on writing behind a hole that only the next power cut reveals.
        for entry in fs::read_dir(&self.path).into_iter().flatten().flatten() {
            let _ = File::open(entry.path()).map(|file| fadvise(file, 0, None, Advice::DontNeed));
        }
    }

    /// With other copies to rely on, the node stops using this one. Without, it serves what it can.
    fn read_failed(&self, error: fjall::Error) -> io::Error {
        let (why, damaged) = self.describe(error);
        if damaged && self.on_damage == OnDamage::Replace {
            let _ = self.failure.set(format!("{why}; restart the node to repair it from the other members"));
            let _ = self.record_synced(CONDEMNED);
        }
        io::Error::other(why)
    }

    fn check(&self) -> io::Result<()> {
        self.failure.get().map_or(Ok(()), |why| Err(io::Error::other(why.clone())))
    }

    fn visit(&self, rows: fjall::Iter, visit: Visit<'_>) -> io::Result<()> {
        for row in rows {
            let (key, value) = row.into_inner().map_err(|error| self.read_failed(error))?;
            if !visit(&key, &value) {
                break;
            }
        }
        Ok(())
    }

    fn value(&self, found: fjall::Result<Option<fjall::Slice>>) -> io::Result<Option<Vec<u8>>> {
        Ok(found.map_err(|error| self.read_failed(error))?.map(|value| value.to_vec()))
    }
}

struct Writer {
    tables: Tables,
    health: Arc<Health>,
    /// The number of the last write. It is locked for each write and each sync.
    written: Mutex<u64>,
    /// How many jobs the thread has been sent and has yet to write.
    queued: AtomicUsize,
}

impl Writer {
    /// Everything that queued up during one sync shares the next.
    fn run(&self, queue: &mpsc::Receiver<Job>) {
        let finish = |waiting: Vec<Done>| waiting.into_iter().for_each(|done| done(self.health.check()));
        while let Ok(first) = queue.recv() {
            let (mut puts, mut visible, mut synced) = (Vec::new(), Vec::new(), Vec::new());
            for job in [first].into_iter().chain(queue.try_iter()) {
                puts.extend(job.puts);
                if job.until == Until::Synced { synced.push(job.done) } else { visible.push(job.done) }
            }
            self.attempt(self.written.lock(), |written| self.write(written, puts));
            self.queued.fetch_sub(visible.len() + synced.len(), SeqCst);
            finish(visible);
            if !synced.is_empty() {
                self.attempt(self.written.lock(), |written| self.sync(*written));
                finish(synced);
            }
        }
        self.attempt(self.written.lock(), |written| self.sync(*written));
    }

    /// Does a small job on the caller's thread, unless it would pass another or wait for a sync.
    fn try_at_once(&self, job: Job) -> Result<(), Job> {
        let size = || job.puts.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
        if job.until == Until::Visible
            && size().sum::<usize>() <= SMALL_WRITE_BYTES
            && self.queued.load(SeqCst) == 0
            && let Some(written) = self.written.try_lock()
        {
            self.attempt(written, |written| self.write(written, job.puts));
            (job.done)(self.health.check());
            return Ok(());
        }
        Err(job)
    }

    /// A failure is recorded before the lock is given up, so that no write follows it.
    fn attempt(&self, mut written: MutexGuard<u64>, work: impl FnOnce(&mut u64) -> fjall::Result<()>) {
        if self.health.failure.get().is_none()
            && let Err(error) = work(&mut written)
        {
            self.health.write_failed(error);
        }
    }

    fn write(&self, written: &mut u64, mut puts: Vec<Put>) -> fjall::Result<()> {
        // fjall gives all of a batch one sequence number, so only the last put of a key may go in.
        puts.reverse();
        puts.sort_by(|a, b| a.0.cmp(&b.0));
        puts.dedup_by(|a, b| a.0 == b.0);
        let link = |number: u64| [&[0][..], &number.to_be_bytes()].concat();
        puts.extend([(link(*written), None), (link(*written + 1), Some(Vec::new()))]);
        let Tables { database, keyspace } = &self.tables;
        // It stays in fjall's buffer until the next sync, which saves a system call.
        let mut batch = database.batch().durability(None);
        for (key, value) in puts {
            match value {
                Some(value) => batch.insert(keyspace, key, value),
                None => batch.remove(keyspace, key),
            }
        }
        *written += 1;
        batch.commit()
    }

    fn sync(&self, written: u64) -> fjall::Result<()> {
        self.tables.database.persist(PersistMode::SyncData)?;
        Ok(self.health.record_synced(written)?)
    }
}

impl FileStore {
    fn with_tables<T>(&self, read: impl FnOnce(&Tables) -> io::Result<T>) -> io::Result<T> {
        read(&self.open.read().as_ref().ok_or_else(closed)?.0.tables)
    }
}

impl Read for FileStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.with_tables(|tables| self.health.value(tables.keyspace.get(key)))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.with_tables(|tables| self.health.visit(tables.keyspace.range(from..to.max(from)), visit))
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
            let (snapshot, keyspace) = (tables.database.snapshot(), tables.keyspace.clone());
            Ok(Box::new(View { snapshot, keyspace, health: self.health.clone() }) as Box<dyn Read>)
        })
    }

    fn failure(&self) -> Option<String> {
        self.health.failure.get().cloned()
    }

    fn close(&self) {
        drop(self.open.write().take());
        if let Some(thread) = self.thread.lock().take() {
            let _ = thread.join();
        }
    }
}

struct View {
    snapshot: fjall::Snapshot,
    keyspace: Keyspace,
    health: Arc<Health>,
}

impl Read for View {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.health.value(self.snapshot.get(&self.keyspace, key))
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.health.visit(self.snapshot.range(&self.keyspace, from..to.max(from)), visit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
}
