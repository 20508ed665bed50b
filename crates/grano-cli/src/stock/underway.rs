//! Writes that wait for their content. One that began later must stand, even if an earlier one's content comes last.

use std::collections::BTreeSet;
use std::sync::Arc;

use grano::{Error, Result, Trace};
use parking_lot::Mutex;

#[derive(Clone, Default, Trace)]
pub(super) struct Underway(#[trace(skip)] Arc<Mutex<Writes>>);

#[derive(Default)]
struct Writes {
    begun: u64,
    /// The path and the number of each that may still be stored.
    current: BTreeSet<(String, u64)>,
}

/// A write's place among those to its path.
pub(super) struct Place {
    among: Underway,
    key: (String, u64),
}

impl Underway {
    pub fn begin(&self, path: String) -> Place {
        let mut writes = self.0.lock();
        writes.begun += 1;
        let key = (path, writes.begun);
        writes.current.insert(key.clone());
        Place { among: self.clone(), key }
    }

    /// Has `store` write to the path, unless a later write has. All earlier ones then fail.
    ///
    /// So does one that began before its share was loaded again, since nothing is known of the writes between.
    pub fn finish(self, place: Place, store: impl FnOnce(String) -> Result<()>) -> Result<()> {
        if !Arc::ptr_eq(&self.0, &place.among.0) || !self.0.lock().current.contains(&place.key) {
            return Err(Error::failed("it was not stored, since that could undo a later write to its path"));
        }
        let path = &place.key.0;
        store(path.clone())?;
        self.0.lock().current.extract_if((path.clone(), 0)..place.key.clone(), |_| true).for_each(drop);
        Ok(())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.among.0.lock().current.remove(&self.key);
    }
}
