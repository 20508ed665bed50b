//! Giving back the room of [large values](super::large) that have been replaced or removed.
//!
//! It goes round the kept journals, and asks the tree which of their values are in use. So a write does nothing for it,
//! and a crash leaves nothing to repair.

use std::{
    fs::{self, File},
    io,
    sync::Weak,
    time::{Duration, Instant},
};

use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

use super::{
    fault::Fault,
    journal::{self, KEPT},
    large::Place,
    tables::Survey,
    writer::Writer,
};

const BETWEEN_ROUNDS: Duration = Duration::from_secs(2);
/// It rests this many times as long as a survey takes.
const REST: u32 = 49;
const BLOCK: u64 = 4096;

pub(super) struct Holes {
    pub due: Instant,
    /// The next journal of this round.
    from: u64,
    /// Journals from this one on still hold their small writes.
    untrimmed_from: u64,
    /// The tree's sequence number when the round began.
    seqno: u64,
    /// With the readers that may still want its values.
    waiting: Option<(u64, Survey, Weak<()>)>,
}

impl Holes {
    pub(super) fn new() -> Self {
        Self { due: Instant::now(), from: 0, untrimmed_from: 0, seqno: 0, waiting: None }
    }

    pub(super) fn step(&mut self, writer: &Writer) -> Result<(), Fault> {
        self.due = Instant::now() + BETWEEN_ROUNDS;
        if self.waiting.is_none() {
            return self.survey(writer);
        }
        let Some((id, Survey { used, unused }, _)) = self.waiting.take_if(|it| it.2.strong_count() == 0)
        else {
            return Ok(());
        };
        let path = journal::path(&writer.health.path, id, KEPT);
        if !used.is_empty() {
            keep_only(&File::options().write(true).open(&path)?, &used)?;
        }
        writer.write_now(unused.into_iter().map(|key| (key, None)).collect());
        if used.is_empty() {
            // First, since no round would find the index of a journal that is gone.
            writer.sync_now()?;
            fs::remove_file(path)?;
            writer.tables.journals.close(id);
        }
        self.due = Instant::now();
        Ok(())
    }

    fn survey(&mut self, writer: &Writer) -> Result<(), Fault> {
        let (tables, began) = (&writer.tables, Instant::now());
        let is_kept = |&id: &u64| journal::path(&writer.health.path, id, KEPT).exists();
        let Some(id) = tables.journals.next(self.from).filter(is_kept) else {
            if std::mem::replace(&mut self.seqno, tables.next_seqno()) != self.seqno {
                self.from = 0;
            }
            return Ok(());
        };
        self.from = id + 1;
        let survey = tables.survey(id)?;
        self.due = Instant::now() + began.elapsed() * REST;
        if !survey.unused.is_empty() || id >= self.untrimmed_from {
            self.untrimmed_from = self.untrimmed_from.max(id + 1);
            // No crash may bring one back into use, and no later reader may see the write half made.
            writer.sync_now()?;
            self.waiting = Some((id, survey, tables.journals.readers_so_far()));
        }
        Ok(())
    }
}

/// Makes holes of the whole blocks between these places. Where the file system cannot, room comes back with the whole file.
fn keep_only(file: &File, places: &[Place]) -> io::Result<()> {
    let starts =
        [0].into_iter().chain(places.iter().map(|it| (it.offset + it.length).next_multiple_of(BLOCK)));
    let ends = places.iter().map(|it| it.offset / BLOCK * BLOCK).chain([file.metadata()?.len()]);
    for (start, end) in starts.zip(ends).filter(|(start, end)| start < end) {
        match fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start) {
            Err(Errno::OPNOTSUPP) => break,
            outcome => outcome?,
        }
    }
    Ok(())
}
