//! How many writes the store must hold. A journal that has lost its end looks whole without this.
//!
//! The count is kept twice, so that losing one file loses nothing. The copy beside the store also
//! notices when the whole store is removed or swapped for an older one.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
};

use parking_lot::Mutex;

use super::fault::Fault;
use crate::folder::sync_parent;

/// In place of a count: damage was found, so the next start must not trust the store.
pub(super) const CONDEMNED: u64 = u64::MAX;

pub(super) fn beside(store: &Path) -> PathBuf {
    store.with_added_extension("synced")
}

pub(super) fn inside(store: &Path) -> PathBuf {
    store.join("synced")
}

/// `None` if the file is missing or damaged.
pub(super) fn read(path: &Path) -> Result<Option<u64>, Fault> {
    match fs::read(path).map_err(Fault::from) {
        Ok(bytes) => {
            let number = bytes.first_chunk().copied().map(u64::from_be_bytes);
            Ok(number.filter(|&number| bytes.starts_with(encode(number).as_flattened())))
        }
        Err(Fault::Damaged(_)) => Ok(None),
        Err(fault) => Err(fault),
    }
}

/// Sets one copy, and syncs it.
pub(super) fn write(path: &Path, number: u64) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    overwrite(&file, number)?;
    file.sync_data()?;
    sync_parent(path)?;
    Ok(file)
}

fn overwrite(file: &File, number: u64) -> io::Result<()> {
    file.write_all_at(encode(number).as_flattened(), 0)
}

fn encode(number: u64) -> [[u8; 8]; 2] {
    [number, !number].map(u64::to_be_bytes)
}

pub(crate) struct Count {
    inside: File,
    beside: File,
    /// Copies outside the data folder, which a rollback of the folder leaves ahead.
    witnesses: Mutex<BTreeMap<PathBuf, File>>,
    at_open: u64,
    latest: AtomicU64,
    is_condemned: Mutex<bool>,
}

impl Count {
    /// How much of a file it takes.
    pub(crate) const BYTES: usize = 16;

    pub(super) fn open(store: &Path, number: u64) -> io::Result<Self> {
        let (inside, beside) = (write(&inside(store), number)?, write(&beside(store), number)?);
        Ok(Self {
            inside,
            beside,
            witnesses: Mutex::default(),
            at_open: number,
            latest: number.into(),
            is_condemned: false.into(),
        })
    }

    /// The count, for another file to start with.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        encode(self.latest.load(SeqCst)).concat()
    }

    /// Whether the copy at the start of the file `seal` has counted writes that the store lacked.
    pub(crate) fn is_behind(&self, seal: &Path) -> bool {
        read(seal).is_ok_and(|seen| seen > Some(self.at_open))
    }

    /// Keeps a copy there from now on.
    pub(crate) fn copy_to(&self, witness: &Path) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(witness)?;
        let mut witnesses = self.witnesses.lock();
        overwrite(&file, self.latest.load(SeqCst))?;
        witnesses.insert(witness.into(), file);
        Ok(())
    }

    /// After a power cut a copy that is not synced may be low, but it is never high.
    /// With no keepers, only one that outlasts it tells a damaged last write from an unfinished one, and only a
    /// witness that outlasts it shows a folder that is put back before the next start.
    pub(super) fn set(&self, number: u64, is_kept: bool) -> io::Result<()> {
        let is_condemned = self.is_condemned.lock();
        overwrite(&self.beside, if *is_condemned { CONDEMNED } else { number })?;
        let witnesses = self.witnesses.lock();
        [&self.inside].into_iter().chain(witnesses.values()).try_for_each(|file| overwrite(file, number))?;
        self.latest.store(number, SeqCst);
        if is_kept { Ok(()) } else { self.sync_with(&witnesses) }
    }

    /// Neither has to be first, so a write waits for both at once.
    fn sync_with(&self, witnesses: &BTreeMap<PathBuf, File>) -> io::Result<()> {
        let sync_witnesses = || witnesses.values().try_for_each(File::sync_data);
        thread::scope(|scope| {
            let helper = thread::Builder::new().name("ledger-witness".into());
            let helper =
                (!witnesses.is_empty()).then(|| helper.spawn_scoped(scope, sync_witnesses).ok()).flatten();
            self.inside.sync_data()?;
            helper.map_or_else(sync_witnesses, |it| it.join().expect("a sync does not panic"))
        })
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.inside.sync_data().and_then(|()| self.beside.sync_data())
    }

    /// The store itself is not marked, so that an operator who has nothing better can put it back.
    pub(super) fn condemn(&self) -> io::Result<()> {
        *self.is_condemned.lock() = true;
        overwrite(&self.beside, CONDEMNED).and_then(|()| self.beside.sync_data())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `/dev/null` takes a write and refuses a sync.
    #[test]
    fn with_no_keepers_a_write_counts_only_once_its_count_is_synced() {
        for is_kept in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let store = folder.path().join("ledger");
            fs::create_dir(&store).unwrap();
            let inside = File::options().write(true).open("/dev/null").unwrap();
            let count = Count { inside, ..Count::open(&store, 1).unwrap() };
            assert_eq!(count.set(2, is_kept).is_ok(), is_kept);
        }
    }

    #[test]
    fn with_no_keepers_a_write_counts_only_once_its_witness_is_synced() {
        for is_kept in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let store = folder.path().join("ledger");
            fs::create_dir(&store).unwrap();
            let count = Count::open(&store, 1).unwrap();
            count.copy_to(Path::new("/dev/null")).unwrap();
            assert_eq!(count.set(2, is_kept).is_ok(), is_kept);
        }
    }
}
