//! Reads the rows of an object's tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use grano_vat::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::record::{Depth, Read, Record};
use super::rows::{Oddities, Place, References, place};
use crate::durable::records::{self, Space, TableId};
use crate::durable::term::LeaderTerm;

/// A load in progress.
pub struct Loading {
    pub(super) term: Arc<LeaderTerm>,
    pub(super) space: Space,
    /// The tables that the object's record lists.
    pub(super) tables: BTreeMap<TableId, Oddities>,
    pub(super) references: References,
    pub(super) depth: Depth,
    /// The ledger failed. serde may pass over that, as it does when it tries an untagged enum's variants.
    pub(super) failure: Option<Error>,
}

impl Loading {
    pub fn rows<K, V>(&mut self, table: TableId) -> Result<BTreeMap<K, V>>
    where
        K: Ord + Serialize + DeserializeOwned,
        V: Serialize + DeserializeOwned,
    {
        if !self.tables.contains_key(&table) {
            return Err(Error::failed("a number was saved here, and not a table"));
        }
        let (prefix, mut rows, mut odd) = (self.space.table(table), BTreeMap::new(), Oddities::default());
        for row in self.term.scan(prefix.clone()) {
            let (found_at, bytes) = row.inspect_err(|error| self.failure = Some(error.clone()))?;
            let record = Record::from_ledger(records::from_bytes(&bytes)?)?;
            let depth = self.depth.max(record.depth);
            let live = self.references.get(&[&prefix[..], &found_at].concat());
            let Read { value: (key, value), unknown, .. } = record.read::<(K, V)>(live)?;
            let place = |key: &K| depth.with_stack(|| place(key, depth));
            let (at, mut places) = (place(&key)?, vec![Place::try_from(found_at).map_err(bad_key)?]);
            // The last of several equal keys stands for them all, so that removing it removes them all.
            if let Some((twin, _)) = rows.remove_entry(&key) {
                let twin = place(&twin)?;
                places.extend(odd.elsewhere.remove(&twin).unwrap_or_else(|| vec![twin]));
                if odd.unknown.remove(&twin).is_some() | odd.merged.remove(&twin) | unknown.is_some() {
                    odd.merged.insert(at);
                }
            }
            rows.insert(key, value);
            odd.elsewhere.extend((places != [at]).then_some((at, places)));
            odd.unknown.extend(unknown.map(|unknown| (at, unknown)));
            self.depth = depth;
        }
        self.tables.insert(table, odd);
        Ok(rows)
    }
}

fn bad_key(_: Vec<u8>) -> Error {
    records::unreadable("a row's key")
}
