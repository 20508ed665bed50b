//! Turns a saved object's state into ledger records, and back.
//!
//! serde passes no context to the values that it visits, so a [`Table`](super::Table) finds the
//! save or load in progress in a thread-local. It takes it out while it works on its own rows,
//! which makes a table inside a row an ordinary map.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use grano_core::{Cap, Error, ErrorKind, Payload, Result};
use grano_ledger::Batch;
use scopeguard::{ScopeGuard, defer, guard};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::records::{self, Encoded, ObjectName, ObjectRecord, Space, TableId};
use super::reign::Reign;
use crate::codec;

thread_local! {
    static SAVING: Cell<Option<Saving>> = const { Cell::new(None) };
    static LOADING: Cell<Option<Loading>> = const { Cell::new(None) };
}

/// What the ledger holds of one object, once the saves queued so far have committed.
pub(super) struct Image {
    space: Space,
    key: Vec<u8>,
    tables: BTreeSet<TableId>,
    hash: Option<blake3::Hash>,
}

impl Image {
    pub fn empty(space: Space, name: &ObjectName) -> Self {
        Self { space, key: space.object(name), tables: BTreeSet::new(), hash: None }
    }

    /// Reads an object's state, or `None` if the ledger has no such object.
    pub fn load<T: DeserializeOwned>(
        reign: Arc<Reign>,
        space: Space,
        name: &ObjectName,
    ) -> Result<Option<(T, Self)>> {
        let mut image = Self::empty(space, name);
        let Some(ObjectRecord::Saved { state, tables }) = reign.read(&image.key)? else {
            return Ok(None);
        };
        image.tables.extend(tables);
        LOADING.set(Some(Loading { reign, space }));
        defer!(LOADING.set(None));
        let state = decode(state).map_err(|error| {
            Error::failed(format!("the saved state of {name} does not fit its type: {error}"))
        })?;
        Ok(Some((state, image)))
    }

    #[allow(dead_code)]
    pub fn save<T: Serialize + DeserializeOwned>(&mut self, state: &T) -> Result<Vec<Batch>> {
        Ok(Some(self.update(state)?).filter(|batch| !batch.is_empty()).into_iter().collect())
    }

    #[allow(dead_code)]
    pub fn save_if_changed<T: Serialize + DeserializeOwned>(
        &mut self,
        state: &T,
        _others_running: bool,
    ) -> Result<Vec<Batch>> {
        self.save(state)
    }

    /// The writes that bring the ledger up to `state`. Unless they commit, this image is useless.
    pub fn update(&mut self, state: &impl Serialize) -> Result<Batch> {
        let before = std::mem::take(&mut self.tables);
        SAVING.set(Some(Saving { space: self.space, before, after: BTreeSet::new(), batch: Batch::new() }));
        defer!(SAVING.set(None));
        let state = encode(state)?;
        let Saving { before: dropped, after, mut batch, .. } =
            SAVING.take().expect("tables put the save back");
        for id in dropped {
            batch.put(&records::trash_key(&self.space.table(id)), &[]);
        }
        let record =
            records::to_bytes(&ObjectRecord::Saved { state, tables: after.iter().copied().collect() });
        let hash = Some(blake3::hash(&record));
        if hash != self.hash {
            batch.put(&self.key, &record);
        }
        (self.tables, self.hash) = (after, hash);
        Ok(batch)
    }
}

/// Has the rows of a deleted object swept away.
#[allow(dead_code)]
pub(super) fn erase(space: Space, _name: &ObjectName, tables: Vec<TableId>, batch: &mut Batch) {
    for table in tables {
        batch.put(&records::trash_key(&space.table(table)), &[]);
    }
}

/// A save in progress.
pub(super) struct Saving {
    space: Space,
    /// The tables of the last save that this one has not met yet.
    before: BTreeSet<TableId>,
    after: BTreeSet<TableId>,
    batch: Batch,
}

impl Saving {
    /// Runs `work` if this thread is saving an object.
    pub fn with<R>(work: impl FnOnce(&mut Self) -> R) -> Option<R> {
        let mut saving = SAVING.take()?;
        let result = work(&mut saving);
        SAVING.set(Some(saving));
        Some(result)
    }

    /// Whether the ledger holds this table's rows as part of this object.
    pub fn keep_table(&mut self, id: TableId) -> bool {
        self.before.remove(&id) && self.after.insert(id)
    }

    pub fn new_table(&mut self) -> TableId {
        let id = rand::random();
        self.after.insert(id);
        id
    }

    pub fn set_row<K: Serialize, V: Serialize>(
        &mut self,
        table: TableId,
        key: &K,
        value: Option<&V>,
    ) -> Result<()> {
        // Hashed, because whoever calls the object may choose a row's key, and so its length.
        let hash = blake3::hash(&encode(key)?.bytes);
        let row = [&self.space.table(table), &hash.as_bytes()[..24]].concat();
        match value {
            Some(value) => self.batch.put(&row, &records::to_bytes(&encode(&(key, value))?)),
            None => self.batch.delete(&row),
        }
        Ok(())
    }
}

/// A load in progress.
pub(super) struct Loading {
    reign: Arc<Reign>,
    space: Space,
}

impl Loading {
    /// Borrows this thread's load, if it is loading an object.
    pub fn take() -> Option<ScopeGuard<Self, fn(Self)>> {
        let put_back: fn(Self) = |loading| LOADING.set(Some(loading));
        Some(guard(LOADING.take()?, put_back))
    }

    pub fn rows<K: Ord + DeserializeOwned, V: DeserializeOwned>(
        &self,
        table: TableId,
    ) -> Result<BTreeMap<K, V>> {
        let rows = self.reign.scan(self.space.table(table));
        rows.map(|row| decode(records::from_bytes(&row?.1)?)).collect()
    }
}

fn encode(value: &impl Serialize) -> Result<Encoded> {
    let Payload { bytes, caps } = codec::encode(value)?;
    Ok(Encoded { references: caps.len() as u32, bytes: bytes.into() })
}

fn decode<T: DeserializeOwned>(Encoded { references, bytes }: Encoded) -> Result<T> {
    let broken = || {
        let why = "this reference was saved in an object's state, where only tickets last";
        Cap::broken(Error::new(ErrorKind::NotDelivered, why))
    };
    codec::decode(Payload { bytes: bytes.into(), caps: (0..references).map(|_| broken()).collect() })
}
