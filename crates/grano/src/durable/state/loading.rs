//! Reads the rows of an object's tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_vat::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::graft::Added;
use super::record::{Depth, Read, Record};
use super::redo::Unwritten;
use super::rows::{Oddities, Place, References, place};
use crate::durable::records::{self, Space, TableId};
use crate::durable::term::LeaderTerm;

/// A default that is blank in this many rows is taken to be so every time.
const ENOUGH_BLANKS: usize = 64;

/// A load in progress.
pub struct Loading {
    pub(super) term: Arc<LeaderTerm>,
    pub(super) unwritten: Unwritten,
    pub(super) space: Space,
    /// The tables that the object's record lists.
    pub(super) tables: BTreeMap<TableId, Oddities>,
    pub(super) references: References,
    pub(super) depth: Depth,
    /// The ledger failed. serde may pass over that, as it does when it tries an untagged enum's variants.
    pub(super) failure: Option<Error>,
    /// Whether the rows that loading has added to are to be saved again. `None` if none may be.
    pub(super) has_added: Option<bool>,
    /// The state has been loaded. Rows that are read from now on are for copies, whose defaults may be others.
    pub(super) has_state: bool,
}

impl Loading {
    /// For an empty table that was not stored, so that it is encoded as it will be when it is saved.
    pub fn new_table(&mut self) -> TableId {
        let id = rand::random();
        self.tables.insert(id, Oddities::default());
        id
    }

    /// The rows, and the keys of those that must be saved again: a default may be another at the next load.
    pub fn rows<K, V>(&mut self, table: TableId) -> Result<(BTreeMap<K, V>, Vec<K>)>
    where
        K: Ord + Clone + Serialize + DeserializeOwned,
        V: Serialize + DeserializeOwned,
    {
        if !self.tables.contains_key(&table) {
            return Err(Error::failed("a number was saved here, and not a table"));
        }
        let (prefix, mut rows, mut odd) = (self.space.table(table), BTreeMap::new(), Oddities::default());
        let (mut filled_in, mut has_values) = (Vec::new(), false);
        let is_replaced = |at: &[u8]| {
            !self.unwritten.is_empty() && self.unwritten.contains_key(&[&prefix, at].concat()[..])
        };
        let stored =
            self.term.scan(prefix.clone()).filter(|row| !row.as_ref().is_ok_and(|(at, _)| is_replaced(at)));
        let unwritten = self.unwritten.iter().filter_map(|(key, value)| {
            Some(Ok((key.strip_prefix(&prefix[..])?.to_vec(), value.as_ref()?.to_vec())))
        });
        for row in stored.chain(unwritten) {
            let (found_at, bytes) = row.inspect_err(|error| self.failure = Some(error.clone()))?;
            let record = Record::from_ledger(records::from_bytes(&bytes)?)?;
            let depth = self.depth.max(record.depth);
            let live = self.references.get(&[&prefix[..], &found_at].concat());
            let Read { value: (key, value), unknown, added, .. } = record.read::<(K, V)>(live)?;
            let place = |key: &K| depth.with_stack(|| place(key, depth));
            let (at, mut places) = (place(&key)?, vec![Place::try_from(found_at).map_err(bad_key)?]);
            odd.squatted.extend(places.iter().filter(|found_at| **found_at != at));
            // The last of several equal keys stands for them all, so that removing it removes them all.
            if let Some((twin, _)) = rows.remove_entry(&key) {
                let twin = place(&twin)?;
                places.extend(odd.elsewhere.remove(&twin).unwrap_or_else(|| vec![twin]));
                if odd.unknown.remove(&twin).is_some() | odd.merged.remove(&twin) | unknown.is_some() {
                    odd.merged.insert(at);
                }
            }
            filled_in.extend((added > Added::Nothing).then(|| (at, key.clone())));
            has_values |= added == Added::Values;
            rows.insert(key, value);
            odd.elsewhere.extend((places != [at]).then_some((at, places)));
            odd.unknown.extend(unknown.map(|unknown| (at, unknown)));
            self.depth = depth;
        }
        if self.has_state {
            return Ok((rows, Vec::new()));
        }
        let must_save = self.has_added.is_some() && (has_values || filled_in.len() < ENOUGH_BLANKS);
        filled_in.retain(|(at, _)| must_save && !odd.merged.contains(at));
        self.has_added.iter_mut().for_each(|has_added| *has_added |= !filled_in.is_empty());
        self.tables.insert(table, odd);
        Ok((rows, filled_in.into_iter().map(|(_, key)| key).collect()))
    }
}

fn bad_key(_: Vec<u8>) -> Error {
    records::unreadable("a row's key")
}
