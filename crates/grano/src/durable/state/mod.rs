//! Turns a saved object's state into ledger records, and back.

mod carry;
mod caught;
mod clock;
pub(super) mod fingerprint;
mod graft;
mod loading;
mod names;
mod order;
mod pairing;
mod parked;
mod record;
mod redo;
mod renamed;
mod renumber;
mod rivals;
mod rows;
mod salvage;
mod saving;
pub(super) mod session;
pub(super) mod sharing;
mod steady;
mod tree;
mod unknown;
mod unread;
mod was;

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use grano_ledger::Batch;
use grano_vat::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::graft::Added;
use self::loading::Loading;
pub(super) use self::record::Record;
use self::record::{Depth, Read};
use self::redo::Log;
use self::rows::Oddities;
pub(super) use self::rows::References;
pub(super) use self::saving::{Old, Saving};
use self::session::{Probing, Session, Trial, during};
use self::unknown::Unknown;
use super::records::{self, ObjectName, ObjectRecord, Space, TableId};
use super::term::LeaderTerm;
use crate::codec::Spelling;
use crate::codec::head::Head;

/// What the ledger holds of one object, once the saves queued so far have committed.
pub(super) struct Image {
    space: Space,
    key: Vec<u8>,
    log: Log,
    depth: Depth,
    tables: BTreeMap<TableId, Oddities>,
    pub references: References,
    /// Of the state as it is encoded.
    hash: Option<blake3::Hash>,
    /// Of the state in memory, which is quicker to find.
    fingerprint: Option<u64>,
    /// The state's unknown parts, if it or any of its rows has some.
    unknown: Option<Box<Unknown>>,
    /// Whether the state's `Deserialize` may look at its rows, so that a change to them could keep it from loading.
    reads_rows: bool,
    /// The save of what loading has added to the state. It goes first, when a method has run and could show that.
    owed: Vec<Batch>,
}

impl Image {
    pub fn empty(space: Space, name: &ObjectName) -> Self {
        Self {
            space,
            key: space.object(name),
            log: Log::of(space, name),
            depth: Depth::USUAL,
            tables: BTreeMap::new(),
            references: References::default(),
            hash: None,
            fingerprint: None,
            unknown: None,
            reads_rows: true,
            owed: Vec::new(),
        }
    }

    /// Reads an object's state, or `None` if the ledger has no such object. It blocks.
    ///
    /// The state's references are broken, but for those in `references`.
    pub fn load<T: Serialize + DeserializeOwned>(
        term: Arc<LeaderTerm>,
        space: Space,
        name: &ObjectName,
        references: References,
    ) -> Result<Option<(T, Self)>> {
        let read = |may_save| Self::read::<T>(term.clone(), space, name, references.clone(), may_save);
        let Some((state, mut image, has_added)) = read(true)? else { return Ok(None) };
        let refusal = match if has_added { image.save(&state) } else { Ok(Vec::new()) } {
            Ok(owed) => return Ok(Some((state, Self { owed, ..image }))),
            Err(refusal) => refusal,
        };
        // A state that cannot be saved can still be read, if it is the same at each load.
        let Some((again, image, _)) = read(false)? else { return Ok(None) };
        if !image.depth.with_stack(|| image.depth.are_alike(&state, &again)) {
            return Err(Error::failed(format!(
                "loading {name} makes up a value that cannot be saved: {}",
                refusal.message()
            )));
        }
        Ok(Some((again, image)))
    }

    /// Also says whether loading has added something that must be saved.
    fn read<T: Serialize + DeserializeOwned>(
        term: Arc<LeaderTerm>,
        space: Space,
        name: &ObjectName,
        references: References,
        may_save: bool,
    ) -> Result<Option<(T, Self, bool)>> {
        let mut image = Self::empty(space, name);
        let Some(ObjectRecord::Saved { state, tables }) = term.read(&image.key)? else {
            return Ok(None);
        };
        let unwritten = image.log.recover(&term)?;
        let (record, live) = (Record::from_ledger(state)?, references.get(&image.key).to_vec());
        image.hash = (record.spelling == Spelling::Readable).then(|| blake3::hash(&record.bytes));
        let tables = tables.into_iter().map(|id| (id, Oddities::default())).collect();
        let (depth, has_added) = (record.depth, may_save.then_some(false));
        let loading = Loading {
            term,
            unwritten,
            space,
            tables,
            references,
            depth,
            failure: None,
            has_added,
            has_state: false,
        };
        let (read, loading) = during!(Loading(loading), || record.read::<T>(&live));
        loading.failure.map_or(Ok(()), Err)?;
        let Read { value: state, known, unknown, added } = read.map_err(|error| {
            Error::failed(format!("the saved state of {name} does not fit its type: {error}"))
        })?;
        (image.tables, image.references, image.depth) = (loading.tables, loading.references, loading.depth);
        let in_rows = image.tables.values().any(|odd| !odd.unknown.is_empty());
        image.unknown = unknown.or(in_rows.then(|| Unknown::none(known))).map(Box::new);
        image.fingerprint = image.probe(&state, false);
        Ok(Some((state, image, added > Added::Nothing || loading.has_added == Some(true))))
    }

    /// The writes that bring the ledger up to `state`. Unless they all commit, this image is useless.
    ///
    /// They must be written in order. If only some are, the object loads with all of the save or none of it.
    pub fn save<T: Serialize + DeserializeOwned>(&mut self, state: &T) -> Result<Vec<Batch>> {
        self.depth.with_stack(|| self.write(state, false))
    }

    /// The same after a `&self` method, which can change only what is in a lock or an atomic, and seldom does.
    pub fn save_if_changed<T: Serialize + DeserializeOwned>(
        &mut self,
        state: &T,
        others_running: bool,
    ) -> Result<Vec<Batch>> {
        if self.probe(state, others_running).is_some_and(|now| Some(now) == self.fingerprint) {
            return Ok(take(&mut self.owed));
        }
        self.depth.with_stack(|| self.write(state, others_running))
    }

    /// The state's fingerprint, if it has one and no row has changed.
    fn probe(&self, state: &impl Serialize, rows_are_out: bool) -> Option<u64> {
        let (fingerprint, changed_rows) = self.look(state, rows_are_out)?;
        changed_rows.is_none().then_some(fingerprint)
    }

    fn look(&self, state: &impl Serialize, rows_are_out: bool) -> Option<(u64, Option<u64>)> {
        let probe = || self.depth.with_stack(|| fingerprint::exact(state, self.depth.nesting()));
        let (fingerprint, probing) = during!(Probing(Probing { rows_are_out, changed_rows: None }), probe);
        Some((fingerprint.ok()?, probing.changed_rows))
    }

    fn write<T: Serialize + DeserializeOwned>(
        &mut self,
        state: &T,
        rows_are_out: bool,
    ) -> Result<Vec<Batch>> {
        let saving = Saving {
            space: self.space,
            depth: self.depth,
            rows_are_out,
            before: take(&mut self.tables),
            after: BTreeMap::new(),
            references: Vec::new(),
            carrier: self.unknown.as_ref().map(|_| Box::default()),
            changes: Vec::new(),
        };
        let spelling = Unknown::spelling(self.unknown.as_deref());
        let (encoded, saving) = during!(Saving(saving), || Record::encode(state, spelling, self.depth));
        let (known, caps) = encoded?;
        let mut record = known.clone();
        let Saving { before: mut dropped, after: mut tables, references, mut carrier, changes, .. } = saving;
        let hash = Some(blake3::hash(&record.bytes));
        if let (Some(carrier), Some(unknown)) = (&mut carrier, &mut self.unknown) {
            **unknown = carrier.state(unknown, record);
            record = unknown.full.clone();
        }
        if !dropped.is_empty() {
            // A table that this program does not know stays for as long as its id does.
            record.tree().walk(&mut |part| {
                if let Head::Unsigned(id) = part.head {
                    tables.extend(dropped.remove_entry(&id));
                }
            });
        }
        // The rows that are written may be all that this program saw of that table.
        if !changes.is_empty() && dropped.values().any(|odd| !odd.merged.is_empty()) {
            return Err(saving::merged());
        }
        if let Some(carrier) = &mut carrier {
            dropped.values().flat_map(|odd| odd.unknown.values()).for_each(|row| carrier.removed_row(row));
            carrier.finish()?;
        }
        let (mut head, fingerprint) = (Batch::new(), self.probe(state, rows_are_out));
        let is_new = hash != self.hash || !dropped.is_empty();
        // Two values can have the same bytes, and only one of them comes back.
        if is_new || fingerprint != self.fingerprint || self.reads_rows && !changes.is_empty() {
            self.check(state, &known, &mut record, &tables)?;
        }
        if is_new {
            let record =
                ObjectRecord::Saved { state: record.for_ledger(), tables: tables.keys().copied().collect() };
            head.put(&self.key, &records::to_bytes(&record));
        }
        dropped.keys().for_each(|&id| head.put(&records::trash_key(&self.space.table(id)), &[]));
        let batches = self.log.batches(head, &changes)?;

        // Only now, so that a refused save leaves the references of the last good one.
        dropped.keys().for_each(|&id| self.references.forget_under(&self.space.table(id)));
        references.into_iter().for_each(|(key, caps)| self.references.set(&key, caps));
        self.references.set(&self.key, renumber::references(self.unknown.as_deref(), &known, caps));
        (self.tables, self.hash, self.fingerprint) = (tables, hash, fingerprint);
        Ok(take(&mut self.owed).into_iter().chain(batches).collect())
    }

    /// Refuses a state that would not come back from its record. Rows are checked as they are written, so the
    /// copy gets them only if it looks at them as it loads, or fails without.
    fn check<T: Serialize + DeserializeOwned>(
        &mut self,
        state: &T,
        known: &Record,
        record: &mut Record,
        tables: &BTreeMap<TableId, Oddities>,
    ) -> Result<()> {
        let depth = self.depth;
        let mut check = |most_rows, reads_rows: &mut bool| {
            let rows = tables.keys().map(|&id| (id, Vec::new())).collect();
            let were_seen = Arc::new(AtomicBool::new(false));
            let trial = Trial { most_rows, depth, rows, were_seen: were_seen.clone() };
            let loaded = || *reads_rows |= were_seen.load(Relaxed);
            during!(Trial(trial), || record.check::<T>(state, known, loaded)).0.map(drop)
        };
        self.reads_rows = false;
        // One row is enough for a field that is skipped if its table is empty.
        for most_rows in [0, 1] {
            let outcome = check(most_rows, &mut self.reads_rows);
            if self.reads_rows {
                break;
            } else if outcome.is_ok() || tables.is_empty() {
                return outcome;
            }
        }
        check(usize::MAX, &mut self.reads_rows)
    }
}

/// Has the rows of a deleted object swept away.
pub(super) fn erase(space: Space, name: &ObjectName, tables: Vec<TableId>, batch: &mut Batch) {
    for prefix in tables.into_iter().map(|id| space.table(id)).chain([Log::of(space, name).prefix]) {
        batch.put(&records::trash_key(&prefix), &[]);
    }
}
