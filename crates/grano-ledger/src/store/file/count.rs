//! How many writes the store must hold. A journal that has lost its end looks whole without this.
//!
//! The count is kept twice, so that losing one file loses nothing. The copy beside the store also
//! notices when the whole store is removed or swapped for an older one.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use parking_lot::Mutex;

use super::fault::Fault;
use crate::folder::{STORE, sync_parent};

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
    /// A copy outside the data folder, which a rollback of the folder leaves ahead.
    witness: OnceLock<File>,
    at_open: u64,
    is_condemned: Mutex<bool>,
}

impl Count {
    /// How much of a file it takes.
    pub(crate) const BYTES: usize = 16;

    pub(super) fn open(store: &Path, number: u64) -> io::Result<Self> {
        let (inside, beside) = (write(&inside(store), number)?, write(&beside(store), number)?);
        Ok(Self { inside, beside, witness: OnceLock::new(), at_open: number, is_condemned: false.into() })
    }

    /// The count of the store in `folder`, for another file to start with.
    pub(crate) fn copy_of(folder: &Path) -> Option<[u8; Self::BYTES]> {
        fs::read(inside(&folder.join(STORE))).ok()?.first_chunk().copied()
    }

    /// Whether the copy at the start of the file `seal` has counted writes that the store lacked.
    pub(crate) fn is_behind(&self, seal: &Path) -> bool {
        read(seal).is_ok_and(|seen| seen > Some(self.at_open))
    }

    /// Keeps a copy there from now on.
    pub(crate) fn copy_to(&self, witness: &Path) -> io::Result<()> {
        let _ = self.witness.set(File::options().write(true).open(witness)?);
        Ok(())
    }

    /// Not synced itself: after a power cut it may be low, but it is never high.
    pub(super) fn set(&self, number: u64) -> io::Result<()> {
        let is_condemned = self.is_condemned.lock();
        overwrite(&self.beside, if *is_condemned { CONDEMNED } else { number })?;
        [&self.inside].into_iter().chain(self.witness.get()).try_for_each(|file| overwrite(file, number))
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
