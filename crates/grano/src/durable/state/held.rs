//! What an object's records hold beside their values, by each record's key in the ledger.

use std::collections::{BTreeMap, HashMap};

use grano_vat::Cap;

use super::record::heads;
use crate::data::Head;
use crate::data::head::{FILE, SAVED_REF};

/// What names a saved reference or a file.
pub type SavedId = [u8; 16];

#[derive(Clone)]
pub struct ByRecord<T>(BTreeMap<Vec<u8>, Vec<T>>);

/// The live references that were saved, so that a rollback can put them back.
pub type References = ByRecord<Cap>;

impl<T> Default for ByRecord<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> ByRecord<T> {
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.values().flatten()
    }

    pub(super) fn get(&self, key: &[u8]) -> &[T] {
        self.0.get(key).map_or(&[], Vec::as_slice)
    }

    /// Returns what it held before.
    pub(super) fn set(&mut self, key: &[u8], items: Vec<T>) -> Vec<T> {
        if items.is_empty() { self.0.remove(key) } else { self.0.insert(key.to_vec(), items) }
            .unwrap_or_default()
    }

    pub(super) fn forget_under(&mut self, prefix: &[u8]) -> Vec<T> {
        let under = self.0.extract_if(prefix.to_vec().., |key, _| key.starts_with(prefix));
        under.flat_map(|(_, items)| items).collect()
    }
}

/// The saved references and files in a value, also in the parts that this program only carries.
pub(super) fn saved_ids(value: &[u8]) -> Vec<SavedId> {
    // Each starts with one of these bytes, which few values have.
    const EXTENSIONS: [u8; 2] = [0xd8, 0xc7];
    let id = |head| {
        if let Head::Extension(SAVED_REF | FILE, id) = head { id.first_chunk().copied() } else { None }
    };
    if EXTENSIONS.iter().any(|byte| value.contains(byte)) {
        heads(value).filter_map(id).collect()
    } else {
        Vec::new()
    }
}

#[derive(Default)]
pub(super) struct SavedRefs {
    records: ByRecord<SavedId>,
    counts: HashMap<SavedId, usize>,
    /// Whether each that has changed since the last [`Self::take_uses`] was held then.
    were_held: BTreeMap<SavedId, bool>,
}

/// The saved references that an object holds for the first time after a save, and those that it no longer holds at all.
#[derive(Default)]
pub struct Uses {
    pub gained: Vec<SavedId>,
    pub lost: Vec<SavedId>,
}

impl SavedRefs {
    pub fn set(&mut self, key: &[u8], ids: Vec<SavedId>) {
        ids.iter().for_each(|&id| self.count(id, 1));
        self.records.set(key, ids).into_iter().for_each(|id| self.count(id, -1));
    }

    pub fn forget_under(&mut self, prefix: &[u8]) {
        self.records.forget_under(prefix).into_iter().for_each(|id| self.count(id, -1));
    }

    fn count(&mut self, id: SavedId, change: isize) {
        let before = self.counts.remove(&id).unwrap_or(0);
        self.were_held.entry(id).or_insert(before > 0);
        self.counts.extend(before.checked_add_signed(change).filter(|now| *now > 0).map(|now| (id, now)));
    }

    pub fn take_uses(&mut self) -> Uses {
        let mut uses = Uses::default();
        for (id, was_held) in std::mem::take(&mut self.were_held) {
            match (was_held, self.counts.contains_key(&id)) {
                (false, true) => uses.gained.push(id),
                (true, false) => uses.lost.push(id),
                _ => {}
            }
        }
        uses
    }
}
