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

pub(super) fn check_write(bytes: usize) -> Result<()> {
    if bytes > MAX_ROW {
        return Err(Error::failed(format!("{bytes} bytes is too much for one write; the most is {MAX_ROW}")));
    }
    Ok(())
}

/// What an object's rows take. It is not saved, but added up again when the object is loaded.
#[derive(Clone, Copy, Default, grano::Trace)]
pub(super) struct Room {
    rows: usize,
    pub bytes: usize,
}

impl Room {
    pub fn taken_by(rows: impl Iterator<Item = usize>) -> Self {
        rows.fold(Self::default(), Self::with)
    }

    /// Makes room for a row, in place of an `old` one if any. An object that is over the limit may still shrink.
    pub fn put(&mut self, old: Option<usize>, new: usize) -> Result<()> {
        check_write(new)?;
        let after = old.map_or(*self, |old| self.without(old)).with(new);
        let limit = OBJECT_BYTES.load(Relaxed);
        if after.cost() > limit.max(self.cost()) {
            return Err(Error::failed(format!("the object is full: its host lets it store {limit} bytes")));
        }
        *self = after;
        Ok(())
    }

    fn with(self, row: usize) -> Self {
        Self { rows: self.rows + 1, bytes: self.bytes + row }
    }

    pub fn without(self, row: usize) -> Self {
        Self { rows: self.rows - 1, bytes: self.bytes - row }
    }

    fn cost(self) -> usize {
        self.bytes + self.rows * ROW_OVERHEAD
    }
}
