//! Opening the store's files. Nothing is changed until a trial run has found every write in them.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use super::{
    OnDamage,
    count::{self, CONDEMNED},
    fault::Fault,
    journal::{self, Journal, KEPT, KEYSPACE, LINK, Record, UNFLUSHED},
    tables::Tables,
};
use crate::{
    Error,
    folder::sync_parent,
    keys,
    store::{Put, Read, Visit},
};

pub(super) struct Recovered {
    pub tables: Tables,
    pub journal: Journal,
    /// The number of the last write.
    pub written: u64,
}

/// How far the journals reach.
struct Replayed {
    written: u64,
    last_journal: u64,
    end: u64,
}

/// Fails unless the store holds every synced write and `accept` takes it. It changes nothing.
pub(super) fn inspect(
    store: &Path,
    on_damage: OnDamage,
    accept: impl Fn(&dyn Read) -> crate::Result<()>,
) -> Result<(), Fault> {
    let beside = count::beside(store);
    let synced = count::read(&beside)?.max(count::read(&count::inside(store))?);
    if !store.try_exists()? {
        let is_new = synced == Some(0) || !beside.try_exists()?;
        return if is_new { Ok(()) } else { Err(Fault::Damaged("it is missing".into())) };
    }
    let synced = match synced {
        Some(CONDEMNED) => return Err(Fault::Damaged("an earlier run found damage in it".into())),
        Some(synced) => synced,
        None => return Err(Fault::Damaged("it does not say how many writes there were".into()).at(&beside)),
    };
    let scratch = Scratch::beside(store).map_err(Fault::Io)?;
    Fault::catch(|| {
        let tables = Tables::open_untouched(&tree(store), &scratch.0)?;
        let Replayed { written, .. } = replay(store, &tables)?;
        if written < synced {
            return Err(Fault::Damaged(format!("it holds {written} of {synced} synced writes")));
        }
        if on_damage == OnDamage::Fail {
            check_tables(store, &tables)?;
        } else {
            // A start reads all but the groups' records, so damage there must not be found only later.
            for (from, to) in [(keys::FIRST, keys::RECORDS), (&keys::end_of(keys::RECORDS), keys::END)] {
                tables.snapshot().scan(from, to, &mut |_, _| true)?;
            }
        }
        Ok(accept(&tables)?)
    })
}

/// With no keepers, the cure for a damaged record is a backup. Writes that were acknowledged between this start and
/// the restore would be lost, so only an operator who has no backup may go on.
fn check_tables(store: &Path, tables: &Tables) -> Result<(), Fault> {
    let consent = store.with_added_extension("salvage");
    tables.verify_all().map_err(|fault| match fault {
        Fault::Damaged(_) => Fault::Refused(Error::Storage(format!(
            "{} is damaged (a table failed its checksum); it has no keepers to repair it from, so restore a \
             backup, or create the file {} to go on with the records that can still be read",
            store.display(),
            consent.display()
        ))),
        fault => fault,
    })
}

/// Opens a store that has passed [`inspect`], and clears away what a crash left in it.
pub(super) fn open(store: &Path) -> Result<Recovered, Fault> {
    if !store.try_exists()? {
        create(store, Vec::new())?;
    }
    let tables = Fault::catch(|| Tables::open(&tree(store)))?;
    let Replayed { written, last_journal, end } = replay(store, &tables)?;
    // After a kill, some of what was replayed may be only in the kernel's memory.
    for id in journal::list(store, UNFLUSHED)? {
        File::open(journal::path(store, id, UNFLUSHED))?.sync_data()?;
    }
    let journal = Journal::open(store, last_journal, end)?;
    tables.journals.add(journal.id, journal.file());
    Ok(Recovered { tables, journal, written })
}

/// Puts an empty store in the place of a damaged one, and returns where that one now is.
/// Each step leaves a store that is still seen as damaged, until the new one says what it replaced.
pub(super) fn replace(store: &Path) -> Result<PathBuf, Fault> {
    count::write(&count::beside(store), CONDEMNED)?;
    let set_aside = set_aside(store)?;
    create(store, vec![(keys::REPLACED.to_vec(), Some(Vec::new()))])?;
    Ok(set_aside)
}

pub(super) fn set_aside(store: &Path) -> Result<PathBuf, Fault> {
    let set_aside =
        (1..).map(|n| store.with_added_extension(format!("damaged.{n}"))).find(|path| !path.exists());
    let set_aside = set_aside.expect("the numbers never run out");
    if store.try_exists()? {
        fs::rename(store, &set_aside)?;
    }
    Ok(set_aside)
}

/// Makes a store that appears whole, with its first write, or not at all.
fn create(store: &Path, first: Vec<Put>) -> Result<(), Fault> {
    let scratch = Scratch::beside(store)?;
    // Format 1 is the layout of a fjall database with one keyspace.
    let database = fjall::Database::builder(&scratch.0).worker_threads(1).open()?;
    database.keyspace("ledger", Default::default)?;
    let seqno = database.seqno();
    drop(database);
    let mut journal = Journal::open(&scratch.0, 0, 0)?;
    journal.append(&Record::new(1, seqno, first))?;
    journal.sync()?;
    count::write(&count::inside(&scratch.0), 1)?;
    fs::rename(&scratch.0, store)?;
    sync_parent(store)?;
    count::write(&count::beside(store), 1)?;
    Ok(())
}

pub(super) fn tree(store: &Path) -> PathBuf {
    store.join(format!("keyspaces/{KEYSPACE}"))
}

/// Applies the writes that follow those in the tables. A power cut can leave any part of the
/// unsynced ones, so each journal ends at its first record that is not whole.
fn replay(store: &Path, tables: &Tables) -> Result<Replayed, Fault> {
    let gap = || Fault::Damaged("writes are missing from the middle of its journal".into());
    let mut links = Vec::new();
    tables.snapshot().scan(&[LINK], keys::FIRST, &mut |key, _| {
        links.push(journal::number_of_link(key));
        true
    })?;
    let written = match links[..] {
        [] => 0,
        [Some(number)] => number,
        _ => return Err(gap()),
    };
    tables.journals.open_all(store)?;
    let last_journal = journal::list(store, KEPT)?.last().map_or(0, |kept| kept + 1);
    let mut replayed = Replayed { written, last_journal, end: 0 };
    for id in journal::list(store, UNFLUSHED)? {
        let mut reader = journal::Reader::open(&journal::path(store, id, UNFLUSHED))?;
        while let (start, Some(mut record)) = (reader.end, reader.next()?) {
            match record.number() {
                Some(number) if number <= replayed.written => continue,
                Some(number) if number == replayed.written + 1 => replayed.written = number,
                _ => return Err(gap()),
            }
            // The checksum does not cover the sequence number.
            let next = tables.next_seqno();
            if !(next..next + (1 << 20)).contains(&record.seqno) {
                record.seqno = next;
            }
            tables.apply(&record, id, start);
        }
        (replayed.last_journal, replayed.end) = (id, reader.end);
    }
    Ok(replayed)
}

impl Read for Tables {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Tables::get(self, key).map_err(io::Error::other)
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: Visit<'_>) -> io::Result<()> {
        self.snapshot().scan(from, to, visit).map_err(io::Error::other)
    }
}

/// A name for a folder that is removed when this is dropped, or after a crash by the next start.
struct Scratch(PathBuf);

impl Scratch {
    fn beside(store: &Path) -> io::Result<Self> {
        let path = store.with_added_extension("scratch");
        if path.try_exists()? {
            fs::remove_dir_all(&path)?;
        }
        Ok(Self(path))
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
    }
}
