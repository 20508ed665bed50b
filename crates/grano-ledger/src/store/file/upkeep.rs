//! The store's background work: flushing writes to tables, merging tables, listing their keys, and checking them.
//!
//! One thread does it all, so that a failed change can be taken back. A merge pauses for the flushes.

use std::{
    fs::{self, File},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    evacuation::Evacuation,
    fault::Fault,
    holes::Holes,
    journal::{self, KEPT, UNFLUSHED},
    writer::Writer,
};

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
/// A journal that has held this much in large values for this long is flushed, though it is not full.
const LINGERING: (u64, Duration) = (4 << 20, Duration::from_secs(30));
/// The same for records in memory, which take about twice their size there. A busy store is full sooner than this.
const LINGERING_IN_MEMORY: (u64, Duration) = (4 << 20, Duration::from_secs(10));
/// How often it looks whether outdated records take this much, and this share of the tables. It then merges them all.
const RECLAIM_EVERY: Duration = Duration::from_secs(10);
const RECLAIM_BYTES: u64 = 8 << 20;
const RECLAIM_ONE_IN: u64 = 5;
/// That rests this many times as long as it works.
const RECLAIM_REST: u32 = 9;
/// It also looks whenever the tables have grown by this much and by an eighth. If as much is outdated, and half of
/// them, it waits for nothing.
const PRESSING_BYTES: u64 = 48 << 20;
/// Writes wait for a merge once it has let this much be flushed, and as much as the tables had.
const MOST_FLUSHED_MEANWHILE: u64 = 64 << 20;
/// What a merge leaves free. A full disk would stop the journal too.
const MARGIN: u64 = 32 << 20;

#[derive(Default)]
struct Flusher {
    /// A flush is under way, of the writes before this journal.
    flushing: Option<u64>,
    /// Present once a merge has been given up, with the fault of a flush if that is why.
    interruption: Option<Result<(), Fault>>,
}

impl Flusher {
    fn flush(&mut self, writer: &Writer) -> Result<(), Fault> {
        let flushing = || {
            let next = self.flushing.map_or_else(|| writer.seal(), Ok)?;
            self.flushing = Some(next);
            writer.tables.flush()?;
            let store = &writer.health.path;
            for id in journal::list(store, UNFLUSHED)?.into_iter().filter(|&id| id < next) {
                let path = journal::path(store, id, UNFLUSHED);
                if writer.tables.next_indexed(id).is_ok_and(|next| next != Some(id)) {
                    fs::remove_file(path)?;
                    writer.tables.journals.close(id);
                } else {
                    fs::rename(path, journal::path(store, id, KEPT))?;
                }
            }
            self.flushing = None;
            Ok(())
        };
        Fault::catch(flushing).map_err(Fault::of_writing)
    }

    /// Returns whether the merge should go on.
    fn pause(&mut self, writer: &Writer, is_whole: bool, most_bytes: u64) -> bool {
        let is_crowded = writer.tables.unmerged() >= MAX_UNMERGED;
        if !writer.is_running() || is_whole && is_crowded {
            self.interruption = Some(Ok(()));
        } else if writer.needs_flush() && !is_crowded && writer.tables.bytes() < most_bytes {
            self.interruption = self.flush(writer).err().map(Err);
        }
        self.interruption.is_none()
    }
}

pub(super) struct Upkeep {
    writer: Arc<Writer>,
    spare: Vec<File>,
    flusher: Arc<Mutex<Flusher>>,
    /// A flush or a compaction failed, and its files have not been cleared away.
    unfinished: bool,
    compact_at: Instant,
    reclaim_at: Instant,
    /// The bytes of outdated records at the last look, and how far the writes and the tables had got by then.
    outdated: (u64, [u64; 2]),
    /// The least that the tables have taken since the last look.
    least_bytes: u64,
    /// It has logged that it lacks room to merge.
    is_short: bool,
    verify_at: Instant,
    verify_from: u64,
    /// Tables from this id on are new, and their keys are yet to be listed.
    list_from: u64,
    holes: Holes,
    /// Since when the journal has held much in large values. Only a flushed one gives room back.
    large_since: Option<Instant>,
    /// Since when much has been in memory.
    crowded_since: Option<Instant>,
}

impl Upkeep {
    pub(super) fn new(writer: Arc<Writer>) -> Self {
        let now = Instant::now();
        let mut upkeep = Self {
            list_from: writer.tables.next_id(),
            writer,
            spare: Vec::new(),
            flusher: Arc::default(),
            unfinished: false,
            compact_at: now,
            reclaim_at: now + RECLAIM_EVERY,
            outdated: Default::default(),
            least_bytes: 0,
            is_short: false,
            verify_at: now,
            verify_from: 0,
            holes: Holes::new(),
            large_since: None,
            crowded_since: None,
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
        self.flusher.lock().interruption.take().transpose()?;
        self.clear_away().map_err(Fault::of_writing)?;
        if self.writer.tables.unmerged() >= MAX_UNMERGED {
            self.merge(false)?;
        }
        let has_lingered = |bytes, since: &mut Option<Instant>, (least, time)| {
            *since = (bytes >= least).then(|| since.unwrap_or_else(Instant::now));
            since.is_some_and(|since| since.elapsed() >= time)
        };
        let lingers = has_lingered(self.writer.tables.large_bytes(), &mut self.large_since, LINGERING)
            | has_lingered(self.writer.tables.memory_bytes(), &mut self.crowded_since, LINGERING_IN_MEMORY);
        if self.flusher.lock().flushing.is_some() || self.writer.needs_flush() || lingers {
            (self.large_since, self.crowded_since) = (None, None);
            self.flush()?;
        }
        let now = Instant::now();
        let merged = now >= self.compact_at && self.compact()?;
        let bytes = self.writer.tables.bytes();
        self.least_bytes = self.least_bytes.min(bytes);
        let has_grown = bytes >= self.least_bytes + PRESSING_BYTES.max(self.least_bytes / 8);
        if (now >= self.reclaim_at || has_grown) && !self.unfinished {
            self.reclaim(now >= self.reclaim_at)?;
        }
        // One at a time, so that no flush waits for long.
        while let Some(id) = self.writer.tables.first_id(self.list_from) {
            self.list_keys(Some(id))?;
            self.list_from = id + 1;
            if self.writer.needs_flush() {
                break;
            }
        }
        if merged {
            self.list_keys(None)?;
        }
        if now >= self.verify_at {
            self.verify()?;
        }
        if now >= self.holes.due {
            Fault::catch(|| self.holes.step(&self.writer)).or_else(|fault| {
                self.bear(fault.of_writing(), "the ledger cannot give back the room of files")
            })?;
        }
        let due = self.verify_at.min(self.reclaim_at).min(self.holes.due);
        Ok(match self.compact_at {
            _ if merged || self.unfinished || self.writer.needs_flush() => now,
            retry if retry > now => retry.min(due),
            _ => due,
        })
    }

    fn flush(&mut self) -> Result<(), Fault> {
        self.unfinished = true;
        self.flusher.lock().flush(&self.writer)?;
        self.unfinished = false;
        Ok(())
    }

    /// A compaction both reads and writes, so only a check of the tables shows which of the two failed.
    fn merge(&mut self, is_whole: bool) -> Result<bool, Fault> {
        let (flusher, writer) = (self.flusher.clone(), self.writer.clone());
        let (bytes, live) = (writer.tables.bytes(), self.live_bytes());
        let output = if is_whole { live } else { live.min(writer.tables.next_merge_bytes()) };
        // Each flush has a journal before it.
        let spare = self.room().saturating_sub(output + MARGIN) / 2;
        let most_bytes = bytes + live.max(MOST_FLUSHED_MEANWHILE).min(spare);
        let pause = move || flusher.lock().pause(&writer, is_whole, most_bytes);
        self.unfinished = true;
        match self.writer.tables.compact(is_whole, Box::new(pause)) {
            Ok(merged) => {
                self.unfinished = false;
                Ok(merged)
            }
            Err(_) if self.flusher.lock().interruption.is_some() => Ok(false),
            Err(fault @ Fault::Damaged(_)) => self.writer.tables.verify_all().and(Err(fault.of_writing())),
            Err(fault) => Err(fault),
        }
    }

    /// Ordinary merges come only with new writes, and may never reach what has been removed.
    fn reclaim(&mut self, is_time: bool) -> Result<(), Fault> {
        const FAILURE: &str = "the ledger cannot give back the disk that removed records take";
        let (start, earlier) = (Instant::now(), self.outdated.0);
        let (outdated, all) = self.survey();
        let has_settled = is_time && outdated <= earlier + earlier / 20;
        let is_short = self.room() < 2 * (all - outdated + MARGIN + PRESSING_BYTES);
        let is_pressing = outdated >= PRESSING_BYTES.max(if is_short { 0 } else { all / 2 });
        let mut rest = Duration::ZERO;
        if (has_settled || is_pressing) && outdated >= RECLAIM_BYTES.max(all / RECLAIM_ONE_IN) {
            self.flush()?;
            let has_freed = self.free().or_else(|fault| self.bear(fault, FAILURE).map(|()| false))?;
            rest = if has_freed { rest } else { RETRY_COMPACTION };
            self.list_keys(None)?;
            self.compact_at = Instant::now();
            self.survey();
        }
        if is_time {
            self.reclaim_at = start + RECLAIM_EVERY + rest + start.elapsed() * RECLAIM_REST;
        }
        Ok(())
    }

    /// Returns the bytes of the outdated records, and of all.
    fn survey(&mut self) -> (u64, u64) {
        let tables = &self.writer.tables;
        let (all, progress) = (tables.bytes(), [tables.next_seqno(), tables.bytes()]);
        // Damage is for the check of the tables to report.
        if progress != self.outdated.1 {
            let outdated = || Ok(tables.outdated_by_table()?.iter().map(|(_, bytes)| bytes).sum::<u64>());
            self.outdated = (Fault::catch(outdated).unwrap_or(0).min(all), progress);
        }
        self.least_bytes = all;
        (self.outdated.0, all)
    }

    /// At most, as far as it knows. What has been flushed since the last look counts in full.
    fn live_bytes(&self) -> u64 {
        let (outdated, [_, then]) = self.outdated;
        let all = self.writer.tables.bytes();
        all.min(then - outdated + all.saturating_sub(self.least_bytes))
    }

    fn room(&self) -> u64 {
        rustix::fs::statvfs(&self.writer.health.path).map_or(u64::MAX, |disk| disk.f_bavail * disk.f_frsize)
    }

    /// Merges all the tables, or else drops those that are mostly outdated. Returns whether it has done either.
    fn free(&mut self) -> Result<bool, Fault> {
        if self.live_bytes() + MARGIN <= self.room() && self.merge(true)? {
            self.is_short = false;
            return Ok(true);
        }
        let mut has_freed = false;
        while !self.unfinished && self.writer.tables.unmerged() < MAX_UNMERGED / 2 && self.evacuate()? {
            has_freed = true;
        }
        if !has_freed && !self.unfinished {
            self.report_lack(self.live_bytes());
        }
        Ok(has_freed)
    }

    fn evacuate(&mut self) -> Result<bool, Fault> {
        let (writer, flusher) = (self.writer.clone(), self.flusher.clone());
        for plan in Fault::catch(|| Evacuation::all(&writer.tables))? {
            let is_worth_it =
                plan.outdated_bytes >= RECLAIM_BYTES.max(plan.live_bytes / (RECLAIM_ONE_IN - 1));
            // Each record goes to a journal, and then to a table.
            if is_worth_it && plan.live_bytes + plan.live_bytes.min(MARGIN) + MARGIN / 4 <= self.room() {
                self.unfinished = true;
                let is_gone = Fault::catch(|| plan.run(&writer, || flusher.lock().flush(&writer)))?;
                self.unfinished = false;
                if is_gone {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn report_lack(&mut self, needed: u64) {
        if !std::mem::replace(&mut self.is_short, true) {
            let (needed, free) = (needed + MARGIN, self.room());
            tracing::warn!(needed, free, "the ledger's disk has too few free bytes to merge its tables");
        }
    }

    /// One that would fill the disk waits until it cannot be put off.
    fn compact(&mut self) -> Result<bool, Fault> {
        let output = self.writer.tables.next_merge_bytes().min(self.live_bytes());
        if output > 0 && output + MARGIN / 4 > self.room() {
            self.report_lack(output);
            return Ok(false);
        }
        self.merge(false).or_else(|fault| {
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
            self.list_keys(Some(id))?;
        }
        (self.verify_from, self.verify_at) = match verified {
            Some(id) => (id + 1, Instant::now() + start.elapsed() * VERIFY_REST),
            None => (0, start + VERIFY_EVERY),
        };
        Ok(())
    }

    fn list_keys(&self, id: Option<u64>) -> Result<(), Fault> {
        Fault::catch(|| self.writer.tables.list_keys(id)).or_else(|fault| {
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
