//! A newer program's table that a [`Rest`](crate::Rest) names. It moves, and is cloned and dropped, with that.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::SharedPin;
use super::record::{Written, handle, heads};
use crate::data::head::TABLE;
use crate::data::{Fault, Head, Reader, Result, Writer};
use crate::durable::records::TableId;

/// It is compared by its rows.
#[derive(Debug)]
pub struct OpaqueTable {
    /// Where they were last saved. They never change, so whichever clone a save meets first may keep that.
    id: AtomicU64,
    rows: Arc<[Row]>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Row {
    /// What follows its table's prefix.
    place: Vec<u8>,
    /// Its key and its value, as a list.
    pair: Bytes,
    pins: Box<[SharedPin]>,
}

impl OpaqueTable {
    /// For a value that `from` has passed over.
    pub fn all_in(from: &Reader<'_>, value: &[u8]) -> Result<Box<[Self]>> {
        let Some(loading) = from.loading else { return Ok(Box::default()) };
        let read = |id| {
            let (mut rows, prefix) = (Vec::new(), loading.borrow().rows.space.table(id).len());
            loading.borrow_mut().claim(id, |key, record, _, _| {
                if record.is_compact {
                    return Err(Fault::new(
                        "it has a table of version 0.1.0 that this program does not know",
                    ));
                }
                rows.push((key[prefix..].to_vec(), record.value.clone()));
                Ok(())
            })?;
            let row = |(place, pair): (_, Bytes)| Row { place, pins: SharedPin::all_in(from, &pair), pair };
            Ok(Self { id: id.into(), rows: rows.into_iter().map(row).collect() })
        };
        heads(value).filter_map(handle).map(read).collect()
    }

    /// Writes a value that names these `tables`, in order.
    pub fn write_all(tables: &[Self], value: &[u8], to: &mut Writer<'_>) -> Result<()> {
        let mut tables = tables.iter();
        for head in heads(value) {
            match handle(head).and_then(|_| tables.next()) {
                Some(table) => table.write(to)?,
                None => head.write(to.out),
            }
        }
        Ok(())
    }

    fn write(&self, to: &mut Writer<'_>) -> Result<()> {
        let Some(saving) = &mut to.saving else {
            // Inside a row, any table is an ordinary map.
            Head::Map(self.rows.len()).write(to.out);
            return self.rows.iter().try_for_each(|row| {
                let mut pair = &row.pair[..];
                Head::read(&mut pair).map(|_| to.out.extend_from_slice(pair))
            });
        };
        let mut id: TableId = self.id.load(Relaxed);
        if saving.has_unsaved_rows.is_none() {
            if !saving.before.remove(&id) {
                id = rand::random();
                self.id.store(id, Relaxed);
                let prefix = saving.space.table(id);
                saving.rows.extend(self.rows.iter().map(|row| {
                    let written = Written { value: row.pair.to_vec(), caps: Vec::new() };
                    ([&prefix[..], &row.place].concat().into(), Some(written))
                }));
            }
            saving.after.insert(id);
        }
        Head::Extension(TABLE, &id.to_be_bytes()).write(to.out);
        Ok(())
    }
}

impl Clone for OpaqueTable {
    fn clone(&self) -> Self {
        Self { id: self.id.load(Relaxed).into(), rows: self.rows.clone() }
    }
}

impl PartialEq for OpaqueTable {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows
    }
}

impl Eq for OpaqueTable {}

impl PartialOrd for OpaqueTable {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for OpaqueTable {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rows.cmp(&other.rows)
    }
}

impl Hash for OpaqueTable {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.rows.hash(hasher);
    }
}
