//! Writing to the store, with group commit.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread::{self, Thread},
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};

use super::{
    fault::{Fault, Health},
    journal::{self, Journal, Record, UNFLUSHED},
    large,
    recover::Recovered,
    tables::Tables,
};
use crate::store::{Done, Put, Until};

/// A write that needs no sync and is no larger than this costs less than waking the disk's thread.
pub(super) const SMALL_WRITE_BYTES: usize = 16 << 10;
/// Writes go from memory to a table once there are this many bytes of them.
const FLUSH_BYTES: u64 = 16 << 20;
/// At this many, the next write waits for the flush.
const STALL_BYTES: u64 = 3 * FLUSH_BYTES;

pub(super) struct Job {
    pub puts: Vec<Put>,
    pub until: Until,
    pub done: Done,
}

pub(super) struct Writer {
    pub tables: Tables,
    pub health: Arc<Health>,
    /// Locked for each write and each sync.
    head: Mutex<Head>,
    /// How many jobs the thread has been sent and has yet to write.
    pub queued: AtomicUsize,
    /// The thread that flushes.
    pub upkeep: OnceLock<Thread>,
    closing: AtomicBool,
}

struct Head {
    journal: Journal,
    /// The number of the last write.
    written: u64,
}

impl Writer {
    pub(super) fn new(Recovered { tables, journal, written }: Recovered, health: Arc<Health>) -> Self {
        let head = Mutex::new(Head { journal, written });
        Self { tables, health, head, queued: 0.into(), upkeep: OnceLock::new(), closing: false.into() }
    }

    /// Everything that queued up during one sync shares the next.
    pub(super) fn run(&self, queue: &mpsc::Receiver<Job>) {
        let finish = |waiting: Vec<Done>| waiting.into_iter().for_each(|done| done(self.health.check()));
        while let Ok(first) = queue.recv() {
            while self.is_stalled() && self.is_running() {
                thread::sleep(Duration::from_millis(2));
            }
            let (mut puts, mut visible, mut synced) = (Vec::new(), Vec::new(), Vec::new());
            for job in [first].into_iter().chain(queue.try_iter()) {
                puts.extend(job.puts);
                if job.until == Until::Synced { synced.push(job.done) } else { visible.push(job.done) }
            }
            self.attempt(self.head.lock(), |head| self.write(head, puts));
            self.queued.fetch_sub(visible.len() + synced.len(), SeqCst);
            finish(visible);
            if !synced.is_empty() {
                self.attempt(self.head.lock(), |head| self.sync(head));
                finish(synced);
            }
        }
        self.attempt(self.head.lock(), |head| self.sync(head).and_then(|()| self.health.count.sync()));
    }

    /// Does a small job on the caller's thread, unless it would pass another or have to wait.
    pub(super) fn try_at_once(&self, job: Job) -> Result<(), Job> {
        let size = || job.puts.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
        if job.until == Until::Visible
            && size().sum::<usize>() <= SMALL_WRITE_BYTES
            && self.queued.load(SeqCst) == 0
            && !self.is_stalled()
            && let Some(head) = self.head.try_lock()
        {
            self.attempt(head, |head| self.write(head, job.puts));
            (job.done)(self.health.check());
            return Ok(());
        }
        Err(job)
    }

    /// Seals the writes so far, and returns the id of the journal that later ones go to.
    ///
    /// That is a new one, unless an earlier run has begun one and then failed to flush. Each start would leave another.
    pub(super) fn seal(&self) -> Result<u64, Fault> {
        let is_new = journal::list(&self.health.path, UNFLUSHED)?.len() <= 1;
        let id = self.head.lock().journal.id + u64::from(is_new);
        let next = is_new.then(|| Journal::open(&self.health.path, id, 0)).transpose()?;
        next.iter().for_each(|next| self.tables.journals.add(id, next.file()));
        self.attempt(self.head.lock(), |head| {
            self.sync(head)?;
            next.into_iter().for_each(|next| head.journal = next);
            self.tables.seal();
            Ok(())
        });
        self.health.check().map(|()| id).map_err(Fault::Io)
    }

    /// For the store's own keys. It passes the queue, and does nothing after the last sync.
    pub(super) fn write_now(&self, puts: Vec<Put>) {
        self.attempt(self.head.lock(), |head| {
            if self.is_running() && !puts.is_empty() { self.write(head, puts) } else { Ok(()) }
        });
    }

    /// Writes what these keys hold now, or that they hold nothing. No other write comes in between.
    pub(super) fn write_again(&self, keys: Vec<Vec<u8>>) -> Result<(), Fault> {
        let head = self.head.lock();
        let puts = keys.into_iter().map(|key| self.tables.get(&key).map(|value| (key, value)));
        let puts = puts.collect::<Result<_, _>>()?;
        self.attempt(head, |head| if self.is_running() { self.write(head, puts) } else { Ok(()) });
        self.health.check().map_err(Fault::Io)
    }

    pub(super) fn sync_now(&self) -> Result<(), Fault> {
        self.attempt(self.head.lock(), |head| self.sync(head));
        self.health.check().map_err(Fault::Io)
    }

    pub(super) fn needs_flush(&self) -> bool {
        self.tables.unsealed_bytes() >= FLUSH_BYTES
    }

    fn is_stalled(&self) -> bool {
        self.tables.unsealed_bytes() >= STALL_BYTES
    }

    pub(super) fn is_running(&self) -> bool {
        !self.closing.load(SeqCst) && !self.health.failure.initialized()
    }

    pub(super) fn begin_closing(&self) {
        self.closing.store(true, SeqCst);
        self.wake_upkeep();
    }

    fn wake_upkeep(&self) {
        self.upkeep.get().into_iter().for_each(Thread::unpark);
    }

    /// A failure is recorded before the lock is given up, so that no write follows it.
    fn attempt(&self, mut head: MutexGuard<Head>, work: impl FnOnce(&mut Head) -> io::Result<()>) {
        if !self.health.failure.initialized()
            && let Err(error) = work(&mut head)
        {
            self.health.journal_failed(error);
        }
    }

    fn write(&self, head: &mut Head, puts: Vec<Put>) -> io::Result<()> {
        head.written += 1;
        let record = Record::new(head.written, self.tables.next_seqno(), puts);
        let start = head.journal.end;
        head.journal.append(&record)?;
        if record.puts.iter().any(|(_, value)| value.as_deref().is_some_and(large::is_large)) {
            head.journal.flush()?;
        }
        let was_due = self.needs_flush();
        self.tables.apply(&record, head.journal.id, start);
        if !was_due && self.needs_flush() {
            self.wake_upkeep();
        }
        Ok(())
    }

    fn sync(&self, head: &mut Head) -> io::Result<()> {
        head.journal.sync()?;
        self.health.count.set(head.written, self.health.is_kept.load(SeqCst))
    }
}
