//! A *large* value has [`BULK`] in it. It stays in the journal that it was written to, and the tree holds only its [`Place`].
//!
//! So no flush or compaction copies it, and it takes no memory. A flushed journal that has such values is kept under
//! another name, and [reclaimed](super::holes) as they go out of use.

use std::{
    collections::BTreeMap,
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, Weak},
};

use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64;

use super::{fault::Fault, journal};
use crate::batch::{BULK, has_bulk};

/// A shorter value would waste much of the blocks that it keeps.
const LARGE_BYTES: usize = 32 << 10;
/// The first byte of an [index key](Place::index_key). No other key has it.
const INDEX: u8 = 0xff;

/// A place starts with that mark, so any value that does counts too.
pub(crate) fn is_large(value: &[u8]) -> bool {
    value.len() >= LARGE_BYTES && has_bulk(value) || value.starts_with(&BULK)
}

/// The prefix of the index keys of one journal.
pub(super) fn index_of(journal: u64) -> Vec<u8> {
    [&[INDEX][..], &journal.to_be_bytes()].concat()
}

pub(super) fn journal_of(index_key: &[u8]) -> Option<u64> {
    index_key.strip_prefix(&[INDEX])?.first_chunk().copied().map(u64::from_be_bytes)
}

#[derive(Clone, Copy)]
pub(super) struct Place {
    journal: u64,
    pub offset: u64,
    pub length: u64,
    checksum: u64,
}

impl Place {
    pub(super) fn of(value: &[u8], journal: u64, offset: u64) -> Self {
        Self { journal, offset, length: value.len() as u64, checksum: xxh3_64(value) }
    }

    /// `None` for an ordinary value.
    pub(super) fn parse(stored: &[u8]) -> Option<Self> {
        let words: [_; 4] = stored.strip_prefix(&BULK)?.as_chunks().0.try_into().ok()?;
        let [journal, offset, length, checksum] = words.map(u64::from_be_bytes);
        Some(Self { journal, offset, length, checksum })
    }

    pub(super) fn to_bytes(self) -> Vec<u8> {
        let words = [self.journal, self.offset, self.length, self.checksum].map(u64::to_be_bytes);
        [&BULK, words.as_flattened()].concat()
    }

    /// Under this the tree has the key that the value was written for, until its room is reclaimed.
    pub(super) fn index_key(self) -> Vec<u8> {
        [&index_of(self.journal)[..], &self.offset.to_be_bytes()].concat()
    }
}

/// Every journal stays open, so that no read needs a free descriptor.
#[derive(Default)]
pub(super) struct Journals {
    files: RwLock<BTreeMap<u64, Arc<File>>>,
    readers: Mutex<Arc<()>>,
}

impl Journals {
    pub(super) fn open_all(&self, store: &Path) -> Result<(), Fault> {
        for kind in [journal::UNFLUSHED, journal::KEPT] {
            for id in journal::list(store, kind)? {
                self.add(id, File::open(journal::path(store, id, kind))?.into());
            }
        }
        Ok(())
    }

    pub(super) fn add(&self, id: u64, file: Arc<File>) {
        self.files.write().insert(id, file);
    }

    pub(super) fn close(&self, id: u64) {
        // Closing a deleted file frees its blocks, which readers need not wait for.
        let _file = self.files.write().remove(&id);
    }

    /// The least id that is `from` or more.
    pub(super) fn next(&self, from: u64) -> Option<u64> {
        self.files.read().range(from..).next().map(|(&id, _)| id)
    }

    /// Call this before finding a place in the tree.
    pub(super) fn reader(self: &Arc<Self>) -> Reader {
        Reader { journals: self.clone(), _counted: self.readers.lock().clone() }
    }

    /// Counts the readers that have begun since the last call, and no later one.
    pub(super) fn readers_so_far(&self) -> Weak<()> {
        Arc::downgrade(&std::mem::take(&mut *self.readers.lock()))
    }
}

/// No value that was in use when this began is reclaimed while it lasts.
pub(super) struct Reader {
    journals: Arc<Journals>,
    _counted: Arc<()>,
}

impl Reader {
    pub(super) fn read(&self, place: Place) -> Result<Vec<u8>, Fault> {
        let damaged = |why| Fault::Damaged(format!("a value in journal {} {why}", place.journal));
        let file = self.journals.files.read().get(&place.journal).cloned();
        let mut value = vec![0; place.length as usize];
        file.ok_or_else(|| damaged("is missing"))?.read_exact_at(&mut value, place.offset)?;
        if xxh3_64(&value) == place.checksum { Ok(value) } else { Err(damaged("failed its checksum")) }
    }
}
