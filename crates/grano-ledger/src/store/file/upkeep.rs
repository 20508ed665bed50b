//! The store's background work: flushing writes to tables, merging tables, listing their keys, and checking them.

use std::{
    fs::{self, File},
    ops::RangeBounds,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use super::{fault::Fault, journal, tables::Tables, writer::Writer};

/// Held so that the work can go on when sockets have taken every other descriptor.
const SPARE_DESCRIPTORS: usize = 16;
const WAIT_FOR_DESCRIPTORS: Duration = Duration::from_millis(200);
const RETRY_COMPACTION: Duration = Duration::from_secs(60);
/// With this many flushes unmerged, a compaction must succeed first. The manifest holds up to 255.
const MAX_UNMERGED: usize = 64;
/// A keeper never reads its records, so only this finds their damage before they are needed.
const VERIFY_EVERY: Duration = Duration::from_secs(24 * 3600);
/// Verifying rests this many times as long as it works.
const VERIFY_REST: u32 = 19;

pub(super) struct Upkeep {
    writer: Arc<Writer>,
    spare: Vec<File>,
    /// A flush is under way, of the writes before this journal.
    flushing: Option<u64>,
    /// A flush or a compaction failed, and its files have not been cleared away.
    unfinished: bool,
    compact_at: Instant,
    verify_at: Instant,
    verify_from: u64,
    /// Tables from this id on are new, and their keys are yet to be listed.
    list_from: u64,
}

impl Upkeep {
    pub(super) fn new(writer: Arc<Writer>) -> Self {
        let now = Instant::now();
        let mut upkeep = Self {
            list_from: writer.tables.next_id(),
            writer,
            spare: Vec::new(),
            flushing: None,
            unfinished: false,
            compact_at: now,
            verify_at: now,
            verify_from: 0,
        };
        upkeep.take_spare_descriptors();
        upkeep
    }

    pub(super) fn run(mut self) {
        let mut is_waiting = false;
        while self.writer.is_running() {
            match Fault::catch(|| self.step()) {
                Ok(next) => {
                    is_waiting = false;
                    self.take_spare_descriptors();
                    thread::park_timeout(next.saturating_duration_since(Instant::now()));
                }
                Err(Fault::NoDescriptors(_)) if !self.spare.is_empty() => self.spare.clear(),
                Err(Fault::NoDescriptors(error)) => {
                    if !std::mem::replace(&mut is_waiting, true) {
                        tracing::warn!(%error, "the ledger is waiting for a free descriptor");
                    }
                    thread::park_timeout(WAIT_FOR_DESCRIPTORS);
                }
                Err(fault) => {
                    self.writer.health.fail(&fault);
                    let _ = Fault::catch(|| self.clear_away());
                }
            }
        }
    }

    /// Does a little of each kind of work that is due, and returns when more will be.
    fn step(&mut self) -> Result<Instant, Fault> {
        self.clear_away().map_err(Fault::of_writing)?;
        if self.writer.tables.unmerged() >= MAX_UNMERGED {
            self.merge()?;
        }
        if self.flushing.is_some() || self.writer.needs_flush() {
            Fault::catch(|| self.flush()).map_err(Fault::of_writing)?;
        }
        let now = Instant::now();
        let merged = now >= self.compact_at && self.compact()?;
        let next_id = self.writer.tables.next_id();
        if merged || next_id > self.list_from {
            self.list_keys(self.list_from..)?;
            self.list_from = next_id.max(self.list_from);
        }
        if now >= self.verify_at {
            self.verify()?;
        }
        Ok(match self.compact_at {
            _ if merged || self.unfinished || self.writer.needs_flush() => now,
            retry if retry > now => retry.min(self.verify_at),
            _ => self.verify_at,
        })
    }

    fn flush(&mut self) -> Result<(), Fault> {
        let next = self.flushing.map_or_else(|| self.writer.seal(), Ok)?;
        self.flushing = Some(next);
        self.change(Tables::flush)?;
        let store = &self.writer.health.path;
        for id in journal::list(store)?.into_iter().filter(|&id| id < next) {
            fs::remove_file(journal::path(store, id))?;
        }
        self.flushing = None;
        Ok(())
    }

    /// A compaction both reads and writes, so only a check of the tables shows which of the two failed.
    fn merge(&mut self) -> Result<bool, Fault> {
        self.change(Tables::compact).or_else(|fault| {
            if matches!(fault, Fault::Damaged(_)) {
                self.writer.tables.verify_all()?;
            }
            Err(fault.of_writing())
        })
    }

    fn compact(&mut self) -> Result<bool, Fault> {
        self.merge().or_else(|fault| {
            self.bear(fault, "the ledger cannot compact its tables, and will stop if that goes on")?;
            self.compact_at = Instant::now() + RETRY_COMPACTION;
            Ok(false)
        })
    }

    fn verify(&mut self) -> Result<(), Fault> {
        let start = Instant::now();
        let verified = self.writer.tables.verify(self.verify_from).or_else(|fault| {
            self.bear(fault, "some of the ledger's records cannot be read").map(|()| None)
        })?;
        if let Some(id) = verified {
            // A crash or an earlier release may have left it without a list.
            self.list_keys(id..=id)?;
        }
        (self.verify_from, self.verify_at) = match verified {
            Some(id) => (id + 1, Instant::now() + start.elapsed() * VERIFY_REST),
            None => (0, start + VERIFY_EVERY),
        };
        Ok(())
    }

    fn list_keys(&self, ids: impl RangeBounds<u64>) -> Result<(), Fault> {
        Fault::catch(|| self.writer.tables.list_keys(ids)).or_else(|fault| {
            self.bear(fault.of_writing(), "the ledger cannot list a table's keys, which a salvage would need")
        })
    }

    /// Passes on a fault that waiting or a repair will cure. Any other is only logged, since the
    /// node does more good by serving what it can.
    fn bear(&self, fault: Fault, message: &str) -> Result<(), Fault> {
        let health = &self.writer.health;
        if matches!(fault, Fault::NoDescriptors(_)) || health.is_repairable(&fault) {
            return Err(fault);
        }
        tracing::error!(why = fault.describe(&health.path), "{message}");
        Ok(())
    }

    fn change<T>(&mut self, change: fn(&Tables) -> Result<T, Fault>) -> Result<T, Fault> {
        self.unfinished = true;
        let result = change(&self.writer.tables)?;
        self.unfinished = false;
        Ok(result)
    }

    fn clear_away(&mut self) -> Result<(), Fault> {
        if self.unfinished {
            self.writer.tables.undo()?;
            self.unfinished = false;
        }
        Ok(())
    }

    fn take_spare_descriptors(&mut self) {
        let missing = self.spare.len()..SPARE_DESCRIPTORS;
        self.spare.extend(missing.map_while(|_| File::open(&self.writer.health.path).ok()));
    }
}
