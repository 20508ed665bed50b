//! Reads the rows of an object's tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::changes::Changes;
use super::held::{References, SavedRefs, saved_ids};
use super::record::{Depth, Record, Written, handle, heads, of_the_ledger};
use super::redo::Unwritten;
use super::saving::place;
use crate::data::{Fault, Head, Mode, OwnedData, Read, Result};
use crate::durable::leadership::term::LeaderTerm;
use crate::durable::records::{self, Space, TableId};

/// A load in progress.
pub struct Loading {
    pub(super) rows: Rows,
    pub(super) mode: Mode,
    /// The tables that the object's record lists, and that nothing has read yet.
    pub(super) unclaimed: BTreeSet<TableId>,
    pub(super) references: References,
    pub(super) saved_refs: SavedRefs,
    pub(super) depth: Depth,
}

/// A table's rows, and which of them the next save must write. With `None` that is all.
type Loaded<K, V> = (BTreeMap<K, V>, Option<Changes<K>>);

/// One object's rows in the ledger.
pub(super) struct Rows {
    pub term: Arc<LeaderTerm>,
    pub space: Space,
    pub unwritten: Unwritten,
}

impl Rows {
    /// With their keys in the ledger.
    pub fn of(&self, table: TableId) -> impl Iterator<Item = Result<(Vec<u8>, Record)>> {
        let prefix = self.space.table(table);
        let is_in_table = |(key, _): &(&bytes::Bytes, _)| key.starts_with(&self.space.table(table));
        let unwritten = Vec::from_iter(self.unwritten.iter().filter(is_in_table));
        let stored = self
            .term
            .scan(prefix.clone())
            .map(move |row| row.map(|(at, it)| ([&prefix, &at[..]].concat(), it)));
        let stored =
            stored.filter(|row| !row.as_ref().is_ok_and(|(key, _)| self.unwritten.contains_key(&key[..])));
        let unwritten =
            unwritten.into_iter().filter_map(|(key, it)| Some(Ok((key.to_vec(), it.as_ref()?.to_vec()))));
        stored.chain(unwritten).map(|row| {
            let (key, bytes) = row.map_err(of_the_ledger)?;
            Ok((key, Record::parse(records::from_bytes(&bytes).map_err(of_the_ledger)?)?))
        })
    }
}

impl Loading {
    /// Shows each row of a table to `read`.
    pub(super) fn claim(
        &mut self,
        table: TableId,
        mut read: impl FnMut(&[u8], &Record, &References, Depth) -> Result<()>,
    ) -> Result<()> {
        if !self.unclaimed.remove(&table) {
            return Err(Fault::new("it names a table that is not its own"));
        }
        for row in self.rows.of(table) {
            let (key, record) = row?;
            self.depth = self.depth.max(record.depth);
            self.saved_refs.set(&key, saved_ids(&record.value));
            record.depth.with_stack(|| read(&key, &record, &self.references, self.depth))?;
        }
        Ok(())
    }

    pub fn table<K, V>(&mut self, table: TableId) -> Result<Loaded<K, V>>
    where
        K: OwnedData + Ord + Clone,
        V: OwnedData,
    {
        let (mode, space, mut rows, mut changes) =
            (self.mode, self.rows.space, BTreeMap::new(), Some(Changes::none(table)));
        self.claim(table, |found_at, record, references, depth| {
            let row = <(K, V)>::read(&mut record.reader(mode, references.get(found_at)));
            let (key, value) = row.map_err(|fault| Fault::new(format_args!("in a row: {fault}")))?;
            // The key's bytes are others now, as when its fields have changed places.
            if place(space, table, &Written::of(&key, depth, None)?) != found_at {
                changes = None;
            }
            if let Some(changes) = changes.as_mut().filter(|_| mode != Mode::Load)
                && (record.is_compact || Written::of(&(&key, &value), depth, None)?.value != record.value)
            {
                changes.set(&key, true);
            }
            if rows.remove(&key).is_some() {
                // Version 0.1.0 saved equal keys as several rows, and showed the last.
                if mode == Mode::Load || !record.is_compact {
                    return Err(Fault::merged_keys());
                }
                changes = None;
            }
            rows.insert(key, value);
            Ok(())
        })?;
        Ok((rows, changes))
    }

    /// For a migration of what serde reads: the value with its tables as ordinary maps, if it has any.
    pub fn with_rows_in_place(&mut self, value: &[u8]) -> Result<Option<Vec<u8>>> {
        if !heads(value).any(|head| handle(head).is_some()) {
            return Ok(None);
        }
        let mut whole = Vec::new();
        for head in heads(value) {
            let Some(table) = handle(head) else {
                head.write(&mut whole);
                continue;
            };
            let (mut entries, mut count) = (Vec::new(), 0);
            self.claim(table, |_, record, _, _| {
                let mut pair = &record.value[..];
                count += 1;
                Head::read(&mut pair).map(|_| entries.extend_from_slice(pair))
            })?;
            Head::Map(count).write(&mut whole);
            whole.append(&mut entries);
        }
        Ok(Some(whole))
    }
}
