//! How much one document or share may store, so that the holder of one ticket cannot fill a node.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use grano::{Error, Result};

pub(crate) const DEFAULT_OBJECT_BYTES: usize = 256 << 20;

/// What a line or a file costs besides its content, so that empty ones count too.
const ROW_OVERHEAD: usize = 128;

/// A save holds 8 MiB. One that fails unloads the object, which would break its other holders' references.
const MAX_ROW: usize = (8 << 20) - 1024;

/// The ledger builds saved objects with no settings at hand, and a process runs one node.
static OBJECT_BYTES: AtomicUsize = AtomicUsize::new(DEFAULT_OBJECT_BYTES);

pub(crate) fn limit_objects_to(bytes: usize) {
    OBJECT_BYTES.store(bytes, Relaxed);
}

/// What an object's rows cost. It is not saved, but added up again when the object is loaded.
#[derive(grano::Trace)]
pub(super) struct Room {
    used: usize,
}

impl Room {
    pub fn taken_by(rows: impl Iterator<Item = usize>) -> Self {
        Self { used: rows.map(|bytes| bytes + ROW_OVERHEAD).sum() }
    }

    /// Makes room for a row, in place of an `old` one if any. An object that is over the limit may still shrink.
    pub fn put(&mut self, old: Option<usize>, new: usize, ceiling: usize) -> Result<()> {
        if new > MAX_ROW {
            return Err(Error::failed(format!(
                "{new} bytes is too much for one write; the most is {MAX_ROW}"
            )));
        }
        let used = self.used - old.map_or(0, |old| old + ROW_OVERHEAD) + new + ROW_OVERHEAD;
        let limit = OBJECT_BYTES.load(Relaxed).min(ceiling);
        if used > limit.max(self.used) {
            return Err(Error::failed(format!("the object is full: its host lets it store {limit} bytes")));
        }
        self.used = used;
        Ok(())
    }

    pub fn remove(&mut self, bytes: usize) {
        self.used -= bytes + ROW_OVERHEAD;
    }
}
